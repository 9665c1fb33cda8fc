package io.nomadtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.client.connection.WatchCall;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.WatchFrame;
import io.nomadtree.protocol.WatchRequest;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WatchTimeoutTest {
  /** Each stream times out. The third has a frame before that. */
  private static final class SilentConnection implements Connection, WatchCall {
    final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private int streamCount;

    @Override
    public WatchCall watch(Call call, WatchRequest request) {
      calls.add(call);
      return this;
    }

    @Override
    public void readFrames(Consumer<WatchFrame> frameConsumer) throws IOException {
      if (++streamCount == 3) {
        frameConsumer.accept(WatchFrame.getDefaultInstance());
      }
      throw new SocketTimeoutException("timeout");
    }

    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
        throws IOException {
      throw new ConnectException("connection refused");
    }

    @Override
    public <T extends Message> T send(Call call, String path, Message request, Parser<T> parser)
        throws IOException {
      throw new ConnectException("connection refused");
    }

    @Override
    public void cancel() {}

    @Override
    public void close() {}
  }

  @Test
  void aFrameResetsTheTimeoutOfLaterStreams() throws InterruptedException {
    SilentConnection connection = new SilentConnection();
    ClientOptions options =
        ClientOptions.of(List.of("http://node1", "http://node2"), "token")
            .withConnection(connection);
    try (Device device = Device.open(new MemoryStore(), options)) {
      LiveSync live = device.startLiveSync(failure -> {});
      try (live) {
        for (long expectedMillis : new long[] {3000, 3000, 6000, 3000, 6000}) {
          assertThat(connection.calls.take().idleTimeoutMillis()).isEqualTo(expectedMillis);
        }
      }
    }
  }
}
