package io.nomadtree.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.server.api.FakeNodeService.SyncCall;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class SyncStreamTest {
  private static final SyncRequest REQUEST = SyncRequest.newBuilder().setHomeKey(7).build();
  private static final SyncFrame VERDICTS =
      SyncFrame.newBuilder().setVerdicts(VerdictBatch.getDefaultInstance()).build();
  private static final SyncFrame END =
      SyncFrame.newBuilder().setEnd(SyncEnd.newBuilder().setWatermark(9)).build();

  private final NomadtreeException failure =
      new NomadtreeException(ErrorCode.UNAVAILABLE, "shard 3 has no leader");

  @AutoClose private ApiFixture api;

  @Test
  void deliversVerdictsBeforeTheDownloadEnds() throws Exception {
    api = new ApiFixture(ApiLimits.createDefault());
    var response = api.client.sendAsync(createSync().build(), BodyHandlers.ofInputStream());
    SyncCall call = api.service.syncCalls.take();
    assertThat(call.principal()).isEqualTo(ApiFixture.REP);
    assertThat(call.input().request()).isEqualTo(REQUEST);

    call.sink().send(VERDICTS).get();
    try (InputStream stream = response.get().body()) {
      assertThat(SyncFrame.parseDelimitedFrom(stream)).isEqualTo(VERDICTS);
      call.sink().send(END).get();
      call.result().complete(null);
      assertThat(SyncFrame.parseDelimitedFrom(stream)).isEqualTo(END);
      assertThat(stream.read()).isEqualTo(-1);
    }
  }

  @Test
  void preservesFramesOfEverySize() throws Exception {
    api = new ApiFixture(ApiLimits.createDefault());
    var response = api.sendRequest(createSync());
    SyncCall call = api.service.syncCalls.take();
    Random random = new Random(1);
    List<SyncFrame> frames = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      byte[] chunk = new byte[random.nextInt(1 << random.nextInt(21))];
      random.nextBytes(chunk);
      frames.add(SyncFrame.newBuilder().setChunk(ByteString.copyFrom(chunk)).build());
      call.sink().send(frames.getLast()).get();
    }
    call.result().complete(null);

    assertThat(parseFrames(response.get().body())).isEqualTo(frames);
  }

  @Test
  void replacesChunkWithChangesInJson() throws Exception {
    api = new ApiFixture(ApiLimits.createDefault());
    var response = api.sendRequest(api.createJsonRequest("/v1/sync", "{}"));
    SyncCall call = api.service.syncCalls.take();
    Changes changes = Changes.newBuilder().addNodes(Node.newBuilder().setName("a\nb")).build();
    ByteString chunk = Chunks.compress(changes.toByteArray());
    call.sink().send(SyncFrame.newBuilder().setChunk(chunk).build()).get();
    call.sink().send(END).get();
    call.result().complete(null);

    assertThat(new String(response.get().body(), UTF_8).lines())
        .containsExactly(
            "{\"changes\":{\"nodes\":[{\"name\":\"a\\nb\"}]}}", "{\"end\":{\"watermark\":\"9\"}}");
  }

  @Test
  void reportsFailureAsStatusBeforeTheFirstFrameAndAsFrameAfterIt() throws Exception {
    api = new ApiFixture(ApiLimits.createDefault());
    var early = api.sendRequest(createSync());
    api.service.syncCalls.take().result().completeExceptionally(failure);
    assertThat(early.get().statusCode()).isEqualTo(503);
    assertThat(ErrorDetail.parseFrom(early.get().body())).isEqualTo(failure.toDetail());

    var late = api.sendRequest(createSync());
    SyncCall call = api.service.syncCalls.take();
    call.sink().send(VERDICTS).get();
    call.result().completeExceptionally(failure);
    assertThat(late.get().statusCode()).isEqualTo(200);
    assertThat(parseFrames(late.get().body()))
        .containsExactly(VERDICTS, SyncFrame.newBuilder().setError(failure.toDetail()).build());
  }

  @Test
  void stopsProducerForStalledReaderThenAbortsAndFreesItsPermit() throws Exception {
    api = new ApiFixture(new ApiLimits(1, 0, 60_000, 0, 0, 0, 300, 0));
    try (Socket _ = api.sendSyncHeaders(api.token, 0)) {
      AtomicLong acceptedBytes = new AtomicLong();
      SyncCall call = api.service.syncCalls.take();

      assertThatThrownBy(() -> sendUntilFailure(call, acceptedBytes))
          .hasMessageContaining("connection is closed");
      assertThat(acceptedBytes.get()).isLessThan(32 << 20);

      call.result().completeExceptionally(failure);
      var next = api.sendRequest(createSync());
      api.service.syncCalls.take().result().complete(null);
      assertThat(next.get().statusCode()).isEqualTo(200);
    }
  }

  /** The two sockets take about 200 KiB. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void queuesNoFurtherPageForStalledReader() throws Exception {
    api = new ApiFixture(new ApiLimits(0, 0, 0, 0, 0, 0, 1000, 0));
    try (Socket _ = api.sendSyncHeaders(api.token, 0)) {
      SyncCall call = api.service.syncCalls.take();

      assertThatThrownBy(() -> call.sink().send(createChunk(512 << 10)).get())
          .hasMessageContaining("connection is closed");
      call.result().completeExceptionally(failure);
    }
  }

  /** The stall timeout of 60 s, which also frees the buffers, exceeds that of the test. */
  @Test
  @Timeout(45)
  void givesTheBufferOfOneStalledReaderToAnother() throws Exception {
    api = new ApiFixture(new ApiLimits(0, 0, 0, 16, 0, 0, 0, 0));
    SyncFrame page = createChunk(3 << 20);
    List<Socket> sockets = new ArrayList<>();
    List<SyncCall> calls = new ArrayList<>();
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    try {
      for (int index = 0; index < 3; index++) {
        sockets.add(api.sendSyncHeaders(api.token, 0));
        calls.add(api.service.syncCalls.take());
        while (!calls.getLast().sink().tryReserveChunks(List.of(page.getChunk()))) {
          Thread.sleep(50);
        }
        writes.add(calls.getLast().sink().send(page));
      }

      CompletableFuture.anyOf(writes.get(0), writes.get(1)).exceptionally(_ -> null).get();
      int keptIndex = writes.get(0).isDone() ? 1 : 0;
      assertThat(writes.get(1 - keptIndex)).isCompletedExceptionally();
      assertThat(sockets.get(keptIndex).getInputStream().readNBytes(3 << 20)).hasSize(3 << 20);
    } finally {
      calls.forEach(call -> call.result().completeExceptionally(failure));
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void keepsTheBufferOfADeviceThatReturnsAfterItsEviction() throws Exception {
    // One page fits, and a reader counts as stalled after 2 s.
    api = new ApiFixture(new ApiLimits(0, 0, 0, 16, 0, 0, 24_000, 0));
    SyncFrame page = createChunk(4 << 20);
    List<Socket> sockets = new ArrayList<>();
    List<SyncCall> calls = new ArrayList<>();
    try {
      for (long homeKey : List.of(1L, 2L, 1L, 3L)) {
        SyncRequest request = SyncRequest.newBuilder().setHomeKey(homeKey).build();
        sockets.add(api.sendSyncHeaders(api.token, request.getSerializedSize()));
        request.writeTo(sockets.getLast().getOutputStream());
        calls.add(api.service.syncCalls.take());
        if (homeKey != 3) {
          while (!calls.getLast().sink().tryReserveChunks(List.of(page.getChunk()))) {
            Thread.sleep(50);
          }
          var _ = calls.getLast().sink().send(page);
        }
      }
      Thread.sleep(3000);

      assertThat(calls.getLast().sink().tryReserveChunks(List.of(page.getChunk()))).isFalse();
      assertThat(sockets.get(2).getInputStream().readNBytes(4 << 20)).hasSize(4 << 20);
    } finally {
      calls.forEach(call -> call.result().completeExceptionally(failure));
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void failsProducerWhenDeviceDisconnects() throws Exception {
    api = new ApiFixture(ApiLimits.createDefault());
    SyncCall call;
    try (Socket _ = api.sendSyncHeaders(api.token, 0)) {
      call = api.service.syncCalls.take();
    }

    assertThatThrownBy(() -> sendUntilFailure(call, new AtomicLong()))
        .hasMessageContaining("connection is closed");
  }

  @Test
  void closesStalledUploadAndFreesItsQuota() throws Exception {
    api = new ApiFixture(new ApiLimits(0, 0, 0, 0, 0, 1, 300, 0));
    try (Socket stalled = api.sendSyncHeaders(api.token, 100)) {
      assertThat(stalled.getInputStream().read()).isEqualTo(-1);
    }

    // The quota is freed just after the close. The class timeout fails the test if it never is.
    int statusCode;
    do {
      statusCode = api.sendRequest(api.createRequest("/v1/read", new byte[0])).get().statusCode();
    } while (statusCode == 429);
    assertThat(statusCode).isEqualTo(200);
  }

  @Test
  void asksSyncToRetryAfterTheQueueTimeout() throws Exception {
    api = new ApiFixture(new ApiLimits(1, 0, 50, 0, 0, 0, 0, 0));
    var first = api.sendRequest(createSync());
    SyncCall call = api.service.syncCalls.take();

    var second = api.assertError(createSync(), 429, ErrorCode.OVERLOADED, "queued for 50 ms");

    assertThat(second.headers().firstValue("Retry-After")).hasValue("1");
    call.result().complete(null);
    assertThat(first.get().statusCode()).isEqualTo(200);
  }

  @Test
  void finishesSyncInProgressWhileDraining() throws Exception {
    api = new ApiFixture(ApiLimits.createDefault());
    var response = api.sendRequest(createSync());
    SyncCall call = api.service.syncCalls.take();

    var drained = CompletableFuture.runAsync(() -> api.server.drainRequests(Duration.ofHours(1)));
    while (api.sendRequest(api.createRequest("/v1/read", new byte[0]))
        .handle((_, error) -> error == null)
        .get()) {
      assertThat(drained).isNotDone();
    }
    call.sink().send(END).get();
    call.result().complete(null);

    assertThat(parseFrames(response.get().body())).containsExactly(END);
    drained.get();
  }

  @Test
  void admitsUploadWhileStalledReaderHoldsEveryDownloadPermit() throws Exception {
    api = new ApiFixture(new ApiLimits(1, 0, 50, 0, 0, 0, 0, 0));
    try (Socket _ = api.sendSyncHeaders(api.token, 0)) {
      SyncCall stalled = api.service.syncCalls.take();
      stalled.sink().beginDownload().get();
      var _ =
          stalled
              .sink()
              .send(
                  SyncFrame.newBuilder().setChunk(ByteString.copyFrom(new byte[1 << 20])).build());

      var response = api.sendRequest(createSync());
      SyncCall call = api.service.syncCalls.take();
      call.sink().send(VERDICTS).get();
      var _ =
          call.sink()
              .beginDownload()
              .whenComplete((_, error) -> call.result().completeExceptionally(error));

      List<SyncFrame> frames = parseFrames(response.get().body());
      assertThat(frames).hasSize(2).startsWith(VERDICTS);
      assertThat(frames.getLast().getError().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    }
  }

  @Test
  void closesIdleConnectionAtTheLimitAndNewOneIfAllAreBusy() throws Exception {
    api = new ApiFixture(new ApiLimits(0, 0, 0, 0, 0, 0, 0, 2));
    var busy = api.sendRequest(createSync());
    SyncCall call = api.service.syncCalls.take();
    try (Socket idle = api.sendSyncHeaders("invalid", 0)) {
      assertThat(ApiFixture.readStatusLine(idle)).isEqualTo("HTTP/1.1 401");

      try (Socket _ = api.sendSyncHeaders(api.token, 0)) {
        api.service.syncCalls.take();
        idle.getInputStream().readAllBytes();
        try (Socket rejected = api.openConnection()) {
          assertThat(rejected.getInputStream().read()).isEqualTo(-1);
        }
      }
    }
    call.result().complete(null);
    assertThat(busy.get().statusCode()).isEqualTo(200);
  }

  private HttpRequest.Builder createSync() {
    return api.createRequest("/v1/sync", REQUEST);
  }

  private static SyncFrame createChunk(int byteCount) {
    return SyncFrame.newBuilder().setChunk(ByteString.copyFrom(new byte[byteCount])).build();
  }

  private static void sendUntilFailure(SyncCall call, AtomicLong acceptedBytes) throws Exception {
    SyncFrame frame = SyncFrame.newBuilder().setChunk(ByteString.copyFrom(new byte[9_000])).build();
    while (true) {
      call.sink().send(frame).get();
      acceptedBytes.addAndGet(frame.getSerializedSize());
    }
  }

  private static List<SyncFrame> parseFrames(byte[] body) throws Exception {
    InputStream stream = new ByteArrayInputStream(body);
    List<SyncFrame> frames = new ArrayList<>();
    while (stream.available() > 0) {
      frames.add(SyncFrame.parseDelimitedFrom(stream));
    }
    return frames;
  }
}
