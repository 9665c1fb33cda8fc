package io.nomadtree.client.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.client.TestFrames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.QueueStatus;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.WatchFrame;
import io.nomadtree.protocol.WatchRequest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OkHttpConnectionTest {
  private static final long LONG_TIMEOUT_MILLIS = 60_000;
  private static final SyncRequest REQUEST =
      SyncRequest.newBuilder().setCursor(ByteString.copyFrom(new byte[5000])).build();

  private final Connection connection = new OkHttpConnection();
  private final List<SyncFrame> frames = new ArrayList<>();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
  }

  @AfterEach
  void stopServer() {
    connection.close();
    server.stop(0);
  }

  @Test
  void compressesTheRequestAndStreamsTheFrames() throws IOException {
    sync(
        exchange -> {
          SyncRequest request =
              SyncRequest.parseFrom(Zstd.decompress(exchange.getRequestBody().readAllBytes()));
          try (OutputStream body = startReply(exchange, 200)) {
            SyncFrame.newBuilder()
                .setResumeToken(request.getCursor())
                .build()
                .writeDelimitedTo(body);
            TestFrames.createEnd(5).writeDelimitedTo(body);
          }
        });

    assertThat(frames).hasSize(2).endsWith(TestFrames.createEnd(5));
    assertThat(frames.get(0).getResumeToken()).isEqualTo(REQUEST.getCursor());
  }

  @Test
  void reportsAnErrorWithRetryAfter() {
    HttpHandler handler =
        exchange -> {
          exchange.getResponseHeaders().add("Retry-After", "2");
          try (OutputStream body = startReply(exchange, 429)) {
            ErrorDetail.newBuilder().setCode(ErrorCode.OVERLOADED).build().writeTo(body);
          }
        };

    assertThatThrownBy(() -> sync(handler))
        .isInstanceOfSatisfying(
            RetryAfterException.class, e -> assertThat(e.getDelayMillis()).isEqualTo(2000));
  }

  @Test
  void treatsACaptivePortalAsTransient() {
    HttpHandler handler =
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "text/html");
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        };

    assertThatThrownBy(() -> sync(handler))
        .isInstanceOfSatisfying(
            NomadtreeException.class, e -> assertThat(e.isTransient()).isTrue());
  }

  @Test
  void treatsRejectedHeadersAsPermanent() {
    HttpHandler handler =
        exchange -> {
          exchange.sendResponseHeaders(431, -1);
          exchange.close();
        };

    assertThatThrownBy(() -> sync(handler))
        .hasMessageContaining("header limit")
        .isInstanceOfSatisfying(
            NomadtreeException.class, e -> assertThat(e.isTransient()).isFalse());
  }

  @Test
  void endsASilentStreamAtEitherTimeout() {
    server.createContext("/v1/sync", exchange -> startReply(exchange, 200).flush());

    assertThatThrownBy(() -> sync(LONG_TIMEOUT_MILLIS, 100))
        .isInstanceOf(InterruptedIOException.class);
    assertThatThrownBy(() -> sync(100, LONG_TIMEOUT_MILLIS))
        .isInstanceOf(InterruptedIOException.class);
  }

  @Test
  void waitsForTheFrameThatAQueueStatusAnnounces() throws IOException {
    server.createContext(
        "/v1/sync",
        exchange -> {
          try (OutputStream body = startReply(exchange, 200)) {
            SyncFrame.newBuilder()
                .setQueued(QueueStatus.newBuilder().setNextFrameMillis(60_000))
                .build()
                .writeDelimitedTo(body);
            body.flush();
            Thread.sleep(2500);
            TestFrames.createEnd(5).writeDelimitedTo(body);
          } catch (InterruptedException e) {
            throw new InterruptedIOException();
          }
        });

    sync(LONG_TIMEOUT_MILLIS, 2000);

    assertThat(frames).hasSize(2).endsWith(TestFrames.createEnd(5));
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void watchAppliesTheIdleTimeoutUntilItsFirstFrame() throws IOException {
    server.createContext("/v1/watch", exchange -> startReply(exchange, 200).flush());

    try (ServerSocket silentNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (String url : List.of("http://localhost:" + silentNode.getLocalPort(), getUrl())) {
        assertThatThrownBy(() -> readWatchFrames(url, 100))
            .isInstanceOf(InterruptedIOException.class);
      }
    }
  }

  @Test
  void watchOutlastsTheIdleTimeoutAfterItsFirstFrame() throws IOException {
    server.createContext(
        "/v1/watch",
        exchange -> {
          try (OutputStream body = startReply(exchange, 200)) {
            WatchFrame.getDefaultInstance().writeDelimitedTo(body);
            body.flush();
            Thread.sleep(2500);
            WatchFrame.getDefaultInstance().writeDelimitedTo(body);
          } catch (InterruptedException e) {
            throw new InterruptedIOException();
          }
        });

    assertThat(readWatchFrames(getUrl(), 2000)).hasSize(2);
  }

  @Test
  void leavesASilentNodeOnceTheNextAnswersAndReusesThatConnection() throws IOException {
    List<InetSocketAddress> peers = new CopyOnWriteArrayList<>();
    server.createContext(
        "/",
        exchange -> {
          peers.add(exchange.getRemoteAddress());
          exchange.getRequestBody().readAllBytes();
          startReply(exchange, 200).close();
        });

    // The kernel accepts the connection, but nobody answers the TLS handshake.
    try (ServerSocket silentNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Call call = createCall("https://localhost:" + silentNode.getLocalPort(), getUrl());
      assertThatThrownBy(() -> connection.sync(call, REQUEST, frames::add))
          .isInstanceOf(ConnectException.class)
          .hasMessageContaining("the next node");
    }
    sync(LONG_TIMEOUT_MILLIS, LONG_TIMEOUT_MILLIS);

    assertThat(peers).hasSize(2).containsOnly(peers.get(0));
  }

  @Test
  void waitsForALateNodeIfTheNextIsNotHealthy() throws Exception {
    try (ServerSocket lateNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.createContext(
          "/health",
          exchange -> {
            startReply(exchange, 503).close();
            lateNode.accept().close();
          });
      Call call = createCall("https://localhost:" + lateNode.getLocalPort(), getUrl());

      assertThatThrownBy(() -> connection.sync(call, REQUEST, frames::add))
          .isInstanceOf(IOException.class)
          .hasMessageNotContaining("the next node");
    }
  }

  @Test
  void endsASyncOnlyIfTheNextNodeReportsTheFailureOfItsNode() {
    server.createContext("/v1/sync", exchange -> startReply(exchange, 200).flush());
    Queue<String> answers = new ConcurrentLinkedQueue<>(List.of("failed\n", "unknown\n"));
    List<String> queries = new CopyOnWriteArrayList<>();
    server.createContext(
        "/peer-failure",
        exchange -> {
          queries.add(exchange.getRequestURI().getQuery());
          try (OutputStream body = startReply(exchange, 200)) {
            body.write(answers.remove().getBytes(UTF_8));
          }
        });
    String address = "127.0.0.1:" + server.getAddress().getPort();
    long idleMillis = Failover.MIN_IDLE_TIMEOUT_MILLIS;
    Call call =
        new Call(
            "http://" + address,
            "token",
            LONG_TIMEOUT_MILLIS,
            idleMillis,
            idleMillis,
            0,
            "http://" + address);

    assertThatThrownBy(() -> connection.sync(call, REQUEST, frames::add))
        .hasMessage("the next node reports that this one has failed");
    assertThatThrownBy(() -> connection.sync(call, REQUEST, frames::add))
        .isInstanceOf(InterruptedIOException.class);
    assertThat(queries).containsExactly("address=" + address, "address=" + address);
  }

  private static Call createCall(String url, String nextUrl) {
    return new Call(
        url, "token", LONG_TIMEOUT_MILLIS, LONG_TIMEOUT_MILLIS, LONG_TIMEOUT_MILLIS, 0, nextUrl);
  }

  private List<WatchFrame> readWatchFrames(String url, long idleTimeoutMillis) throws IOException {
    Call call =
        new Call(
            url, "token", LONG_TIMEOUT_MILLIS, idleTimeoutMillis, LONG_TIMEOUT_MILLIS, 0, null);
    List<WatchFrame> watchFrames = new ArrayList<>();
    connection.watch(call, WatchRequest.getDefaultInstance()).readFrames(watchFrames::add);
    return watchFrames;
  }

  private String getUrl() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  private void sync(HttpHandler handler) throws IOException {
    server.createContext("/v1/sync", handler);
    sync(LONG_TIMEOUT_MILLIS, LONG_TIMEOUT_MILLIS);
  }

  private void sync(long timeoutMillis, long idleTimeoutMillis) throws IOException {
    connection.sync(
        new Call(getUrl(), "token", timeoutMillis, idleTimeoutMillis), REQUEST, frames::add);
  }

  private static OutputStream startReply(HttpExchange exchange, int status) throws IOException {
    exchange.getResponseHeaders().add("Content-Type", "application/x-protobuf");
    exchange.sendResponseHeaders(status, 0);
    return exchange.getResponseBody();
  }
}
