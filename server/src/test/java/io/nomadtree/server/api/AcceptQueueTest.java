package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptQueueTest {
  @Test
  void holdsConnectionsUntilTheEventLoopsCanTakeThem() {
    EmbeddedChannel socket = new EmbeddedChannel(new AcceptQueue(new ConnectionTable(100), 100, 1));
    EmbeddedChannel worker = new EmbeddedChannel();
    worker.freezeTime();
    List<Channel> accepted = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      accepted.add(
          new EmbeddedChannel() {
            @Override
            public EventLoop eventLoop() {
              return accepted.contains(this) ? worker.eventLoop() : super.eventLoop();
            }
          });
      socket.writeInbound(accepted.getLast());
    }
    assertThat(socket.inboundMessages()).containsExactlyElementsOf(accepted.subList(0, 16));
    socket.inboundMessages().clear();

    worker.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    worker.runPendingTasks();
    socket.runPendingTasks();

    assertThat(socket.inboundMessages())
        .containsExactlyElementsOf(accepted.subList(24, 40).reversed());
  }
}
