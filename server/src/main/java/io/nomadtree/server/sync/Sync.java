package io.nomadtree.server.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErasureNotice;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.server.archive.ArchiveGate;
import io.nomadtree.server.auth.EndedTokens;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.commit.DecisionListeners;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.download.Download;
import io.nomadtree.server.download.MissingValueException;
import io.nomadtree.server.download.NamedValues;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.proto.UploadResponse;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.StageEvent;
import io.nomadtree.server.shard.Epochs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One sync request on the node that accepted it: the upload goes to the home shard in bounded
 * chunks, each chunk's verdicts go to the device, and then the download runs. A transient error
 * ends the request, and the device retries. Its steps run one after another.
 */
final class Sync {
  private static final int MAX_CHUNK_OPERATIONS = 4096;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /**
   * What the syncs of a node share.
   *
   * @param homeLocator returns the {@code home_address} for a home key
   */
  record Resources(
      ReadServices services,
      DecisionListeners listeners,
      ArchiveGate archiveGate,
      Duration maxWatermarkAge,
      LongFunction<String> homeLocator) {}

  private final Resources resources;
  private final ReadServices services;
  private final Principal principal;
  private final ByteString grants;
  private final SyncRequest request;
  private final NodeService.FrameSink sink;
  private List<SyncInput.SerializedTransaction> transactions;

  /** What the responses so far have established. */
  private Download.Start start = new Download.Start(Epochs.INITIAL, 0, Set.of());

  private long knownPast;

  /** The request's cursor, or else its pin proof. */
  private CursorState cursor = CursorState.getDefaultInstance();

  private @Nullable Download download;

  /** An unusable cursor or subscription fails the download only, after the verdicts. */
  private @Nullable NomadtreeException downloadError;

  private int decidedCount;
  private boolean isRevoked;
  private @Nullable ErasureNotice erasures;

  private Sync(
      Resources resources, Principal principal, SyncInput input, NodeService.FrameSink sink) {
    this.resources = resources;
    services = resources.services;
    this.principal = principal;
    grants = Grants.toGrantSet(principal).toByteString();
    request = input.request();
    transactions = input.transactions();
    this.sink = sink;
  }

  static CompletableFuture<Void> run(
      Resources resources, Principal principal, SyncInput input, NodeService.FrameSink sink) {
    SyncRequest request = input.request();
    int version = request.getProtocolVersion();
    if (version < Limits.OLDEST_PROTOCOL_VERSION || version > Limits.PROTOCOL_VERSION) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "protocol_version is "
              + version
              + "; this server supports "
              + Limits.OLDEST_PROTOCOL_VERSION
              + " to "
              + Limits.PROTOCOL_VERSION);
    }
    // The home shard's leader can be any node, and would give an unknown field a failed verdict.
    if (version == Limits.PROTOCOL_VERSION
        && resources.services().router().getClusterVersion().supported()
            < ClusterVersion.RELEASE_0_5) {
      throw Futures.createUnavailable(
          "protocol_version %d needs release 0.5.0 on all nodes; see 'nomadtree cluster upgrade status'"
              .formatted(version));
    }
    if (request.getHomeKey() == 0) {
      throw new NomadtreeException(ErrorCode.MALFORMED, "home_key must not be 0");
    }
    if (!request.getTransactionDigest().isEmpty() && !input.transactions().isEmpty()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "a request with transaction_digest must have no transactions");
    }
    if (request.getEpochOriginsCount() > Limits.MAX_EPOCH_ORIGINS) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "epoch_origins has %d entries; the limit is %d"
              .formatted(request.getEpochOriginsCount(), Limits.MAX_EPOCH_ORIGINS));
    }
    KeepAliveSink keepAlive = new KeepAliveSink(sink, resources.services.router().getScheduler());
    NodeService.FrameSink output =
        resources.archiveGate.holdsSyncs()
            ? new GatedSink(keepAlive, resources.archiveGate)
            : keepAlive;
    CompletableFuture<Void> done =
        StageEvent.start("sync", principal.subject())
            .finishWith(new Sync(resources, principal, input, output).runSteps());
    keepAlive.start();
    return done.whenComplete((_, _) -> keepAlive.close());
  }

  private CompletableFuture<Void> runSteps() {
    NamedValues values =
        new NamedValues(services, principal.subject(), request, sink::reserveMemory);
    // The cursor also proves the store's pin and grants to the upload.
    return values
        .loadCursor()
        .thenCompose(
            signedCursor ->
                loadTransaction(values).thenCompose(_ -> prepareDownload(values, signedCursor)))
        .thenCompose(_ -> uploadAndDownload())
        .exceptionallyCompose(
            failure -> {
              NomadtreeException error = Futures.toError(failure);
              return error instanceof MissingValueException missing
                  ? sink.send(missing.toFrame())
                  : CompletableFuture.failedFuture(error);
            });
  }

  private CompletableFuture<Void> loadTransaction(NamedValues values) {
    if (request.getTransactionDigest().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return values
        .loadValue(request.getTransactionDigest())
        .thenAccept(
            bytes -> {
              try {
                transactions = List.of(SyncInput.scanTransaction(bytes));
              } catch (IOException e) {
                throw new NomadtreeException(
                    ErrorCode.MALFORMED,
                    "the value of transaction_digest is not a Transaction: " + e.getMessage(),
                    e);
              }
            });
  }

  private CompletableFuture<Void> uploadAndDownload() {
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
              long minimumWatermark = Math.min(request.getMinimumWatermark(), past);
              start = new Download.Start(Epochs.INITIAL, minimumWatermark, Set.of());
              return Futures.repeat(Runnable::run, this::uploadNextChunk)
                  .exceptionallyCompose(error -> skipHomeShard(Futures.toError(error)));
            })
        .thenCompose(
            _ -> StageEvent.start("download", principal.subject()).finishWith(runDownload()));
  }

  private CompletableFuture<Void> prepareDownload(NamedValues values, ByteString signedCursor) {
    return Futures.composeOn(Runnable::run, () -> createDownload(values, signedCursor))
        .exceptionally(
            failure -> {
              downloadError = Futures.toError(failure);
              return null;
            });
  }

  private CompletableFuture<Void> createDownload(NamedValues values, ByteString signedCursor) {
    CursorState verified = Download.verifyCursor(services, request, signedCursor);
    CursorState proof = verified != null ? verified : Download.verifyPinProof(services, request);
    cursor = Objects.requireNonNullElse(proof, cursor);
    if (request.getSkipDownload()) {
      return CompletableFuture.completedFuture(null);
    }
    return values
        .loadScopes(cursor)
        .thenRun(
            () -> {
              download = new Download(services, principal, grants, request, values, verified);
              download.startProbes(!transactions.isEmpty());
            });
  }

  /**
   * Goes on without the home shard if the device has nothing to upload, and the shard already has
   * its pin, which also holds the history above any later watermark.
   */
  private CompletableFuture<Void> skipHomeShard(NomadtreeException error) {
    if (!Futures.isShardUnavailable(error)
        || !transactions.isEmpty()
        || download == null
        || !download.isRegistered()) {
      return CompletableFuture.failedFuture(error);
    }
    return services
        .clock()
        .getEpochs()
        .thenAccept(
            current -> {
              current.checkSyncEpoch(request.getEpoch());
              start = new Download.Start(current, start.minimumWatermark(), Set.of());
            });
  }

  private CompletableFuture<Void> runDownload() {
    if (isRevoked) {
      throw EndedTokens.createRevokedError(principal.subject());
    }
    SyncEnd.Builder end =
        start
            .epochs()
            .createSyncEnd()
            .setHomeAddress(resources.homeLocator.apply(request.getHomeKey()));
    if (erasures != null) {
      end.setErasures(erasures);
    }
    if (request.getSkipDownload()) {
      return sink.send(SyncFrame.newBuilder().setEnd(end).build());
    }
    ClusterClock.checkPast(request.getMinimumWatermark(), knownPast);
    Download prepared = download;
    if (prepared == null) {
      throw Objects.requireNonNull(downloadError);
    }
    // A download that had to wait is admitted on the HTTP layer's thread, and must leave it.
    CompletableFuture<Void> admitted = sink.beginDownload();
    return admitted.thenComposeAsync(
        _ ->
            prepared.run(
                limitWatermarkAge(start),
                end,
                new ChunkSplitter(request, sink::send, services.executor())::sendFrame,
                sink::tryReserveChunks),
        admitted.isDone() ? Runnable::run : services.executor());
  }

  /** An empty or idle scope has no newer commit, but its store's pin must still advance. */
  private Download.Start limitWatermarkAge(Download.Start known) {
    long oldestWatermark =
        Math.max(
            knownPast - Timestamps.fromDurationMillis(resources.maxWatermarkAge.toMillis()),
            known.epochs().getFirstTimestamp());
    return new Download.Start(
        known.epochs(),
        Math.max(known.minimumWatermark(), oldestWatermark),
        known.coveredShardIds());
  }

  private CompletableFuture<Boolean> uploadNextChunk() {
    UploadRequest.Builder upload =
        UploadRequest.newBuilder()
            .setHomeKey(request.getHomeKey())
            .setSubject(principal.subject())
            .setGrants(grants)
            .setKnownPast(knownPast)
            .setIsImport(request.getIsImport())
            .setCursorRegistration(cursor.getRegistration())
            .setCursorWatermark(cursor.getWatermark())
            .setCursorPin(cursor.getPin())
            .setEpoch(request.getEpoch())
            .addAllEpochOrigins(request.getEpochOriginsList())
            .addAllFailedNonces(request.getFailedNoncesList())
            .putAllClaims(request.getClaimsMap())
            .putAllReceipts(request.getReceiptsMap())
            .setOmitsReceipts(request.getProtocolVersion() == 1)
            // The verdict of a superseded retry must not precede the resolution.
            .addAllUnresolvedNonces(request.getUnresolvedNoncesList())
            .setMinimumWatermark(start.minimumWatermark())
            .addAllTransactions(getNextChunk());
    for (int i = 0; i < upload.getTransactionsCount(); i++) {
      upload.setOperationCount(
          upload.getOperationCount() + transactions.get(decidedCount + i).operationCount());
    }
    if (decidedCount + upload.getTransactionsCount() == transactions.size()) {
      upload
          .setOldestBase(Math.clamp(request.getOldestBase(), 0, knownPast))
          .setNeedsPin(!request.getSkipDownload())
          .addAllUnresolvedNonces(request.getFailedNoncesList())
          .setListenerId(addPrefetchListener(upload.getTransactionsCount()));
      if (request.hasRulesDigest()) {
        upload.setRulesDigest(request.getRulesDigest());
      }
      if (request.hasErasures()) {
        upload.setErasures(request.getErasures());
      }
    }
    long listenerId = upload.getListenerId();
    return services
        .router()
        .callOwner(request.getHomeKey(), ShardRequest.newBuilder().setUpload(upload))
        .whenComplete((_, _) -> resources.listeners.removeListener(listenerId))
        .thenCompose(response -> addOtherResolutions(response.getUpload()))
        .thenCompose(this::sendVerdicts);
  }

  private CompletableFuture<UploadResponse> addOtherResolutions(UploadResponse response) {
    if (response.getOtherFirstAttemptsCount() == 0) {
      return CompletableFuture.completedFuture(response);
    }
    return RetryResolutions.listResolutions(
            services.router(), response.getOtherFirstAttemptsList(), principal.subject())
        .thenApply(
            resolutions ->
                response.toBuilder()
                    .setBatch(response.getBatch().toBuilder().addAllResolutions(resolutions))
                    .build());
  }

  /**
   * If this node leads the home shard, the download starts once the last {@code transactionCount}
   * transactions are decided. Returns the listener's ID, or 0.
   */
  private long addPrefetchListener(int transactionCount) {
    Download prepared = download;
    if (transactionCount == 0 || prepared == null || !prepared.canPrefetch()) {
      return 0;
    }
    Download.Start before = start;
    return resources.listeners.addListener(
        response -> {
          if (response.getBatch().getVerdictsCount() == transactionCount
              && !response.getIsRevoked()) {
            prepared.prefetch(limitWatermarkAge(addResponse(before, response)));
          }
        });
  }

  private static Download.Start addResponse(Download.Start before, UploadResponse response) {
    long minimumWatermark = Math.max(before.minimumWatermark(), response.getMinimumWatermark());
    for (Verdict verdict : response.getBatch().getVerdictsList()) {
      minimumWatermark = Math.max(minimumWatermark, verdict.getTimestamp());
    }
    Set<Integer> coveredShardIds = new HashSet<>(before.coveredShardIds());
    coveredShardIds.addAll(response.getCoveredShardIdsList());
    return new Download.Start(
        new Epochs(response.getEpochState()), minimumWatermark, coveredShardIds);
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
    erasures = response.hasErasures() ? response.getErasures() : null;
    start = addResponse(start, response);
    if (download != null) {
      download.setPin(response.getPin());
    }
    services.clock().observe(start.minimumWatermark());
    boolean hasMore = decidedCount < transactions.size();
    if (batch.getVerdictsCount() + batch.getResolutionsCount() == 0 && !batch.hasRules()) {
      return CompletableFuture.completedFuture(hasMore);
    }
    SyncFrame frame = SyncFrame.newBuilder().setVerdicts(batch).build();
    return (hasMore ? sink.send(frame) : sink.sendWithNext(frame)).thenApply(_ -> hasMore);
  }
}
