package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AcceptQueueTest {
  @Test
  void holdsConnectionsUntilTheEventLoopsCanTakeThem() {
    CompletableFuture<Void> listening = new CompletableFuture<>();
    EmbeddedChannel socket =
        new EmbeddedChannel(new AcceptQueue(new ConnectionTable(10), 10, 1, listening));
    EmbeddedChannel accepted = new EmbeddedChannel();

    socket.writeInbound(accepted);
    assertThat(socket.inboundMessages()).isEmpty();

    listening.complete(null);
    socket.runPendingTasks();
    assertThat(socket.inboundMessages()).containsExactly(accepted);
  }
}
