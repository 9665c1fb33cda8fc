package io.nomadtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.protocol.ReadRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SlowUploadTest {
  /** A request that waits in the buffers of a slow link looks like a silent node. */
  @Test
  void sendsALargeRequestOnceAlthoughItOutlastsTheIdleTimeout() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.getRequestBody().readAllBytes();
          LockSupport.parkNanos(
              TimeUnit.MILLISECONDS.toNanos(Failover.MIN_IDLE_TIMEOUT_MILLIS + 500));
          exchange.getResponseHeaders().add("Content-Type", "application/x-protobuf");
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    try (ServerClient client = new ServerClient(ClientOptions.of(List.of(url), "token"))) {
      client.readPage(
          ReadRequest.newBuilder().setPageToken(ByteString.copyFrom(new byte[1 << 20])).build());
    } finally {
      server.stop(0);
    }

    assertThat(requestCount).hasValue(1);
  }
}
