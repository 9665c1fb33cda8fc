package io.nomadtree.server.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.download.Download;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.download.ScanService;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.proto.UploadResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Epochs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One sync request on the node that accepted it: the upload goes to the home shard in bounded
 * chunks, each chunk's verdicts go to the device at once, and then the download runs. A transient
 * error ends the request, and the device retries. Its steps run one after another.
 */
final class Sync {
  private static final int MAX_CHUNK_OPERATIONS = 4096;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final ReadServices services;
  private final Duration maxWatermarkAge;
  private final Principal principal;
  private final SyncRequest request;
  private final List<SyncInput.SerializedTransaction> transactions;
  private final NodeService.FrameSink sink;
  private final Set<Integer> coveredShardIds = new HashSet<>();
  private Epochs epochs = Epochs.INITIAL;
  private long knownPast;
  private long minimumWatermark;
  private CursorState cursor = CursorState.getDefaultInstance();
  private int decidedCount;
  private boolean isRevoked;

  private Sync(
      ReadServices services,
      Duration maxWatermarkAge,
      Principal principal,
      SyncInput input,
      NodeService.FrameSink sink) {
    this.services = services;
    this.maxWatermarkAge = maxWatermarkAge;
    this.principal = principal;
    request = input.request();
    transactions = input.transactions();
    this.sink = sink;
  }

  static CompletableFuture<Void> run(
      ReadServices services,
      Duration maxWatermarkAge,
      Principal principal,
      SyncInput input,
      NodeService.FrameSink sink) {
    SyncRequest request = input.request();
    if (request.getProtocolVersion() != Limits.PROTOCOL_VERSION) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "protocol_version is "
              + request.getProtocolVersion()
              + "; this server supports "
              + Limits.PROTOCOL_VERSION);
    }
    if (request.getHomeKey() == 0) {
      throw new NomadtreeException(ErrorCode.MALFORMED, "home_key must not be 0");
    }
    if (request.getEpochOriginsCount() > Limits.MAX_EPOCH_ORIGINS) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "epoch_origins has %d entries; the limit is %d"
              .formatted(request.getEpochOriginsCount(), Limits.MAX_EPOCH_ORIGINS));
    }
    KeepAliveSink keepAlive = new KeepAliveSink(sink, services.router().getScheduler());
    CompletableFuture<Void> done =
        new Sync(services, maxWatermarkAge, principal, input, keepAlive).start();
    keepAlive.start();
    return done.whenComplete((_, _) -> keepAlive.close());
  }

  private CompletableFuture<Void> start() {
    // An unusable cursor or subscription fails the download only, after the verdicts.
    CompletableFuture<Download> download =
        request.getSkipDownload()
            ? new CompletableFuture<>()
            : CompletableFuture.completedFuture(request)
                .thenApply(_ -> new Download(services, principal, request))
                .thenApply(created -> created.startProbes(!transactions.isEmpty()));
    cursor = Objects.requireNonNullElse(findCursor(download), cursor);
    long highestTimestamp = Math.max(request.getMinimumWatermark(), request.getOldestBase());
    for (SyncInput.SerializedTransaction transaction : transactions) {
      highestTimestamp = Math.max(highestTimestamp, transaction.base());
    }

    return services
        .clock()
        .confirmPast(highestTimestamp)
        .thenCompose(
            past -> {
              knownPast = past;
              minimumWatermark = Math.min(request.getMinimumWatermark(), past);
              return Futures.repeat(Runnable::run, this::uploadNextChunk)
                  .exceptionallyCompose(error -> skipHomeShard(download, Futures.toError(error)));
            })
        .thenCompose(
            _ -> {
              if (isRevoked) {
                throw ScanService.createRevokedError(principal.subject());
              }
              if (request.getSkipDownload()) {
                return sink.send(SyncFrame.newBuilder().setEnd(epochs.createSyncEnd()).build());
              }
              ClusterClock.checkPast(request.getMinimumWatermark(), knownPast);
              return download.thenCompose(this::runDownload);
            });
  }

  /** Returns null if the request has no valid cursor. */
  private @Nullable CursorState findCursor(CompletableFuture<Download> download) {
    try {
      return download.state() == Future.State.SUCCESS
          ? download.resultNow().getRequestCursor()
          : Download.verifyCursor(services, request);
    } catch (NomadtreeException _) {
      return null;
    }
  }

  /**
   * Goes on without the home shard if the device has nothing to upload, and the shard already has
   * its pin, which also holds the history above any later watermark.
   */
  private CompletableFuture<Void> skipHomeShard(
      CompletableFuture<Download> download, NomadtreeException error) {
    if (!Futures.isShardUnavailable(error)
        || !transactions.isEmpty()
        || download.state() != Future.State.SUCCESS
        || !download.resultNow().isRegistered()) {
      return CompletableFuture.failedFuture(error);
    }
    return services
        .clock()
        .getEpochs()
        .thenAccept(
            current -> {
              current.checkSyncEpoch(request.getEpoch());
              epochs = current;
            });
  }

  /** A download that had to wait is admitted on the HTTP layer's thread, and must leave it. */
  private CompletableFuture<Void> runDownload(Download download) {
    // An empty or idle scope has no newer commit, but its store's pin must still advance.
    long oldestWatermark = knownPast - Timestamps.fromDurationMillis(maxWatermarkAge.toMillis());
    minimumWatermark = Math.max(minimumWatermark, oldestWatermark);
    CompletableFuture<Void> admitted = sink.beginDownload();
    return admitted.thenComposeAsync(
        _ -> download.run(epochs, minimumWatermark, coveredShardIds, sink::send),
        admitted.isDone() ? Runnable::run : services.executor());
  }

  private CompletableFuture<Boolean> uploadNextChunk() {
    UploadRequest.Builder upload =
        UploadRequest.newBuilder()
            .setHomeKey(request.getHomeKey())
            .setSubject(principal.subject())
            .setGrants(Grants.toGrantSet(principal).toByteString())
            .setKnownPast(knownPast)
            .setCursorRegistration(cursor.getRegistration())
            .setCursorWatermark(cursor.getWatermark())
            .setEpoch(request.getEpoch())
            .addAllEpochOrigins(request.getEpochOriginsList())
            .addAllFailedNonces(request.getFailedNoncesList())
            .setMinimumWatermark(minimumWatermark)
            .addAllTransactions(getNextChunk());
    if (decidedCount + upload.getTransactionsCount() == transactions.size()) {
      upload
          .setOldestBase(Math.clamp(request.getOldestBase(), 0, knownPast))
          .setNeedsPin(!request.getSkipDownload())
          .addAllUnresolvedNonces(request.getUnresolvedNoncesList())
          .addAllUnresolvedNonces(request.getFailedNoncesList());
    }

    return services
        .router()
        .callOwner(request.getHomeKey(), ShardRequest.newBuilder().setUpload(upload))
        .thenCompose(response -> sendVerdicts(response.getUpload()));
  }

  private List<ByteString> getNextChunk() {
    List<ByteString> chunk = new ArrayList<>();
    long operationCount = 0;
    long byteCount = 0;
    for (SyncInput.SerializedTransaction transaction :
        transactions.subList(decidedCount, transactions.size())) {
      operationCount += 1 + transaction.operationCount();
      byteCount += transaction.bytes().size();
      if (!chunk.isEmpty()
          && (operationCount > MAX_CHUNK_OPERATIONS || byteCount > MAX_CHUNK_BYTES)) {
        break;
      }
      chunk.add(transaction.bytes());
    }

    return chunk;
  }

  /** Completes with whether transactions remain. */
  private CompletableFuture<Boolean> sendVerdicts(UploadResponse response) {
    VerdictBatch batch = response.getBatch();
    decidedCount += batch.getVerdictsCount();
    isRevoked = response.getIsRevoked();
    epochs = new Epochs(response.getEpochState());
    coveredShardIds.addAll(response.getCoveredShardIdsList());
    minimumWatermark = Math.max(minimumWatermark, response.getMinimumWatermark());
    for (Verdict verdict : batch.getVerdictsList()) {
      minimumWatermark = Math.max(minimumWatermark, verdict.getTimestamp());
    }

    services.clock().observe(minimumWatermark);
    boolean hasMore = decidedCount < transactions.size();
    return batch.getVerdictsCount() + batch.getResolutionsCount() == 0
        ? CompletableFuture.completedFuture(hasMore)
        : sink.send(SyncFrame.newBuilder().setVerdicts(batch).build()).thenApply(_ -> hasMore);
  }
}
