package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Scope;
import io.nomadtree.core.Timeline;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.ResumeState;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.shard.Epochs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The download of one sync, on the node that accepted it. It sends tasks to the shards in scope in
 * rounds, and forwards their chunks without decoding them. The pending tasks go to the device as a
 * resume token, so any node can continue. Until the first page has been sent, it can start again,
 * as the {@link WatermarkSelector} needs. Its steps run one after another.
 */
public final class Download {
  /**
   * What the upload has established.
   *
   * @param coveredShardIds the shards for which {@code minimumWatermark} covers every commit that
   *     they had acknowledged when the sync began. It also exceeds their logical clocks of then
   */
  public record Start(Epochs epochs, long minimumWatermark, Set<Integer> coveredShardIds) {}

  /** A first round that was sent before {@link #run}. */
  private record Prefetch(Start start, CompletableFuture<ScanRound> round) {}

  private static final ByteString CLEAR_REPLICA =
      Chunks.compress(Changes.newBuilder().addRemoved(NodeId.ROOT.toBytes()).build().toByteArray());

  /** A download that finds no memory for a round halves its pages, down to this size. */
  private static final int REDUCED_PAGE_BYTES = 32 << 10;

  private final ReadServices services;
  private final DownloadRequest request;
  private final ShardClocks clocks;
  private final WatermarkSelector selector;
  private final PathResolution paths;
  private final DownloadTokens tokens;

  /** The first tasks for an unchanged scope, or none. Nobody modifies the list. */
  private final List<ScanTask> initialTasks;

  private final Deque<ScanTask> tasks;
  private final BitSet readShardIds = new BitSet();
  private final List<SyncFrame> unsentFrames = new ArrayList<>(4);
  private volatile @Nullable Prefetch prefetch;
  private volatile EarlyConfirmations confirmations = EarlyConfirmations.NONE;
  private @Nullable CompletableFuture<ScanRound> prefetchedRound;
  private @Nullable CursorState cursor;
  private Epochs epochs = Epochs.INITIAL;
  private Set<Integer> committedShardIds = Set.of();
  private long from;
  private long pin;
  private long unsentByteCount;
  private int pageBytes;
  private Predicate<List<ByteString>> chunkReserver = _ -> true;
  private boolean usesAnchors;
  private boolean canRestart;
  private boolean needsRestart;
  private boolean hasScanned;

  /**
   * Validates the request, and throws if its subscriptions or its resume token are unusable.
   *
   * @param grants the serialized grants of {@code principal}
   * @param values after {@link NamedValues#loadScopes}
   * @param verifiedCursor the result of {@link #verifyCursor}
   */
  public Download(
      ReadServices services,
      Principal principal,
      ByteString grants,
      SyncRequest syncRequest,
      NamedValues values,
      @Nullable CursorState verifiedCursor) {
    this.services = services;
    request =
        new DownloadRequest(
            services.signer(), principal, grants, syncRequest, values, verifiedCursor);
    tokens = new DownloadTokens(services.signer(), request, values);
    cursor = request.cursor;
    // A sync without the home shard has no pending work, so no lower base.
    pin = cursor == null ? 0 : cursor.getWatermark();
    usesAnchors = request.anchors != null;
    pageBytes = request.pageBytes;
    clocks = new ShardClocks(services.clock());
    paths = new PathResolution(request);
    ResumeState resumed = request.resumed;
    initialTasks = resumed == null && usesAnchors ? planDelta() : List.of();
    tasks = new ArrayDeque<>(initialTasks.size());
    selector = new WatermarkSelector(services, request, clocks);
  }

  /** Returns null if {@code signed} is empty. Throws if this cluster did not issue it. */
  public static @Nullable CursorState verifyCursor(
      ReadServices services, SyncRequest request, ByteString signed) {
    return verifyToken(services, request, TokenSigner.Purpose.CURSOR, signed);
  }

  /** Returns null if the request has no pin proof that this cluster has issued. */
  public static @Nullable CursorState verifyPinProof(ReadServices services, SyncRequest request) {
    try {
      return verifyToken(services, request, TokenSigner.Purpose.PIN_PROOF, request.getPinProof());
    } catch (NomadtreeException _) {
      // The store keeps it after CURSOR_INVALID, and the download replaces it.
      return null;
    }
  }

  private static @Nullable CursorState verifyToken(
      ReadServices services, SyncRequest request, TokenSigner.Purpose purpose, ByteString signed) {
    if (signed.isEmpty()) {
      return null;
    }
    CursorState cursor = services.signer().verify(purpose, signed, CursorState.parser());
    // A restored cluster can have other shards, and can have lost the record of the pin.
    return request.getEpoch() == 0 || request.getEpoch() == cursor.getEpoch()
        ? cursor
        : cursor.toBuilder().clearShardIds().clearRegistration().build();
  }

  /** Sets the device's pin, which the next cursor records. */
  public void setPin(long pin) {
    this.pin = pin;
  }

  /** Returns whether the cursor proves that the home shard has recorded the pin and the grants. */
  public boolean isRegistered() {
    return (cursor != null && cursor.getRegistration() == request.registration)
        || (request.resumed != null
            && request.resumed.getTarget().getRegistration() == request.registration);
  }

  /** Returns whether the download of a sync with transactions can start with {@link #prefetch}. */
  public boolean canPrefetch() {
    return !initialTasks.isEmpty() && request.pageBytes == DownloadRequest.MAX_PAGE_BYTES;
  }

  /** Starts what the download of an unchanged scope can do alongside the upload. */
  public void startProbes(boolean hasTransactions) {
    if (hasTransactions && canPrefetch()) {
      confirmations = EarlyConfirmations.start(services, initialTasks, request.homeKey);
    } else if (!hasTransactions && !initialTasks.isEmpty()) {
      var _ = probeExpectedShards();
    }
  }

  /**
   * Sends the first round, which {@link #run} uses if it gets an equal {@code start}. The shards
   * need not have applied the upload yet. Any thread can call it, also during {@link #run}.
   */
  public void prefetch(Start start) {
    CursorState known = request.cursor;
    if (known != null && known.getEpoch() == start.epochs.getCurrent()) {
      long to = selector.computeFirstWatermark(start);
      prefetch =
          new Prefetch(
              start,
              new ScanRound(services.router().getShardMap(), initialTasks, request.pageBytes)
                  .send(
                      services,
                      createScan(known.getWatermark(), to),
                      shardId -> !start.coveredShardIds.contains(shardId),
                      start.coveredShardIds,
                      confirmations));
    }
  }

  /**
   * Sends the chunks, the resume tokens and the end frame, to which it adds its fields.
   *
   * @param chunkReserver returns whether the download may buffer these chunks
   */
  public CompletableFuture<Void> run(
      Start start,
      SyncEnd.Builder end,
      Function<SyncFrame, CompletableFuture<Void>> sink,
      Predicate<List<ByteString>> chunkReserver) {
    this.chunkReserver = chunkReserver;
    epochs = start.epochs;
    committedShardIds = start.coveredShardIds;
    if (cursor != null) {
      epochs.checkCursor(cursor);
    }
    // A round ends on the executor or after a page, and the next one only has to send its calls.
    return begin(start).thenCompose(_ -> Futures.repeat(Runnable::run, () -> runStep(end, sink)));
  }

  private CompletableFuture<Void> begin(Start start) {
    selector.selectFirstWatermark(start);
    ResumeState resumed = request.resumed;
    if (resumed != null) {
      epochs.checkCursor(resumed.getTarget());
      from = resumed.getFrom();
      tasks.addAll(tokens.decodeTasks(resumed));
      resumed.getTarget().getShardIdsList().forEach(readShardIds::set);
      return CompletableFuture.completedFuture(null);
    }
    if (cursor == null
        || selector.findProbes() != null
        || !canPrefetch()
        || start.coveredShardIds.isEmpty()) {
      return probeExpectedShards().thenRunAsync(this::restart, services.executor());
    }
    canRestart = true;
    from = cursor.getWatermark();
    tasks.addAll(initialTasks);
    Prefetch sent = prefetch;
    if (sent != null
        && sent.start.minimumWatermark == start.minimumWatermark
        && sent.start.coveredShardIds.equals(start.coveredShardIds)) {
      prefetchedRound = sent.round;
    }
    return CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<?> probeExpectedShards() {
    CompletableFuture<?> probes = selector.findProbes();
    if (probes != null) {
      return probes;
    }
    return cursor != null && usesAnchors
        ? selector.probeKnownShards(cursor, initialTasks)
        : selector.discoverShards();
  }

  private List<ScanTask> planDelta() {
    return paths.planDelta(services.router().getShardMap(), clocks.getUnavailableShardIds());
  }

  /** Drops all results, and starts again with what has been learned about shards and paths. */
  private void restart() {
    canRestart = true;
    selector.raiseWatermark();
    tasks.clear();
    readShardIds.clear();
    hasScanned = false;
    unsentFrames.clear();
    unsentByteCount = 0;
    from = cursor == null ? 0 : cursor.getWatermark();
    if (cursor != null && usesAnchors) {
      tasks.addAll(planDelta());
      if (pageBytes < DownloadRequest.MAX_PAGE_BYTES) {
        moveChecksToFront();
      }
      return;
    }
    paths.clear();
    Scope scope = request.buildScope();
    if (cursor == null) {
      unsentFrames.add(SyncFrame.newBuilder().setChunk(CLEAR_REPLICA).build());
      tasks.add(ScanTask.createFullWalk(NodeId.ROOT, scope));
    } else {
      tasks.add(ScanTask.createDelta(NodeId.ROOT, DownloadRequest.buildScope(cursor), scope));
    }
  }

  /** Completes with whether another step follows. */
  private CompletableFuture<Boolean> runStep(
      SyncEnd.Builder end, Function<SyncFrame, CompletableFuture<Void>> sink) {
    if (tasks.isEmpty()) {
      return (hasScanned ? CompletableFuture.completedFuture(null) : selector.logWatermark(cursor))
          .thenCompose(_ -> sendEnd(end, sink))
          .thenApply(_ -> false);
    }
    // On a weak link, the resume tokens of empty pages would keep a download from ever ending.
    if (unsentByteCount >= (unsentFrames.isEmpty() ? DownloadRequest.MAX_PAGE_BYTES : pageBytes)) {
      // The anchors yield all their tasks at once, whereas a walk yields a page of them at a time.
      if (canRestart && usesAnchors && request.hasCompactTokens) {
        usesAnchors = false;
        return selector
            .discoverShards()
            .thenRunAsync(this::restart, services.executor())
            .thenApply(_ -> true);
      }
      // Before the first page, everything that could cause a restart has to be known.
      if (canRestart && selector.findProbes() == null) {
        return probeExpectedShards().thenApplyAsync(_ -> true, services.executor());
      }
      if (canRestart && selector.isBelowAnyShard()) {
        restart();
      } else if (!canRestart || !moveChecksToFront()) {
        return sendPage(sink)
            .thenApply(
                _ -> {
                  var _ = chunkReserver.test(List.of());
                  return true;
                });
      }
    }
    return services
        .router()
        .route(
            shardMap ->
                sendRound(shardMap)
                    .thenComposeAsync(round -> receiveRound(round, sink), services.executor()))
        .thenApply(_ -> true);
  }

  /** Separates the pending checks from their deltas, and returns whether there are any. */
  private boolean moveChecksToFront() {
    List<ScanTask> checks = new ArrayList<>();
    for (int count = tasks.size(); count > 0; count--) {
      ScanTask task = tasks.removeFirst();
      if (task.kind() == ScanTask.Kind.CHECKED_DELTA) {
        checks.add(ScanTask.createHeaderCheck(task.node()));
        tasks.add(task.continueAs(ScanTask.Kind.DELTA, null));
      } else {
        (task.hasCheck() ? checks : tasks).add(task);
      }
    }
    checks.reversed().forEach(tasks::addFirst);
    return !checks.isEmpty();
  }

  private CompletableFuture<ScanRound> sendRound(ShardMap shardMap) {
    CompletableFuture<ScanRound> sent = prefetchedRound;
    if (sent != null) {
      prefetchedRound = null;
      return sent;
    }
    ScanRound round = new ScanRound(shardMap, tasks, pageBytes);
    round.getTasksByShard().keySet().forEach(clocks::checkAvailable);
    return round.send(
        services,
        createScan(from, selector.getWatermark()),
        selector::needsClock,
        committedShardIds,
        confirmations);
  }

  private ScanRequest createScan(long scanFrom, long to) {
    return ScanRequest.newBuilder().setFrom(scanFrom).setTo(to).setSubject(request.subject).build();
  }

  private CompletableFuture<Void> receiveRound(
      ScanRound round, Function<SyncFrame, CompletableFuture<Void>> sink) {
    needsRestart = false;
    round.forEachOutcome(this::inspectResponse, this::recover);
    if (!needsRestart) {
      if (tryReserveChunks(round)) {
        addResponses(round);
      } else {
        reducePages();
      }
    } else if (canRestart) {
      restart();
    } else {
      // A device syncs once more after a resumed download, and that sync probes the new shard.
      return sendPage(sink)
          .thenCompose(
              _ ->
                  CompletableFuture.failedFuture(
                      Futures.createUnavailable(
                          "the scope reached another shard; resume the download")));
    }
    return CompletableFuture.completedFuture(null);
  }

  private boolean tryReserveChunks(ScanRound round) {
    List<ByteString> chunks = new ArrayList<>();
    unsentFrames.forEach(frame -> chunks.add(frame.getChunk()));
    round.forEachOutcome((_, response) -> chunks.addAll(response.getChunksList()), (_, _) -> {});
    return chunkReserver.test(chunks);
  }

  /** The tasks of the dropped round run again, on one shard at a time. */
  private void reducePages() {
    if (pageBytes <= REDUCED_PAGE_BYTES) {
      throw new NomadtreeException(
          ErrorCode.OVERLOADED,
          "the node has no memory for a page of large values, because others wait for slow readers");
    }
    pageBytes /= 2;
    moveChecksToFront();
  }

  private void inspectResponse(int shardId, ScanResponse response) {
    selector.recordResponse(shardId, response);
    paths.markChanged(response.getChangedAnchorsList());
    needsRestart |= response.getHasLaterCommit() || response.getChangedAnchorsCount() > 0;
  }

  /** Prepares a restart that avoids {@code error}, or else throws it. */
  private void recover(int shardId, NomadtreeException error) {
    if (!canRestart || request.cursor == null || from == 0) {
      throw error;
    }
    if (error.getCode() == ErrorCode.HISTORY_PRUNED) {
      cursor = null;
    } else if (usesAnchors && Futures.isShardUnavailable(error)) {
      clocks.addError(shardId, error);
    } else {
      throw error;
    }
    needsRestart = true;
  }

  private void addResponses(ScanRound round) {
    ByteString uncompressed = ByteString.EMPTY;
    for (ScanResponse scan : round.takeResponses(tasks)) {
      scan.getChunksList().forEach(this::addChunk);
      uncompressed = uncompressed.concat(scan.getUncompressedChanges());
      paths.addResolved(scan.getAnchorsList());
      ScanTask.decode(scan.getRemainingTasks()).reversed().forEach(tasks::addFirst);
      unsentByteCount += scan.getByteCount();
    }
    if (!uncompressed.isEmpty()) {
      addChunk(Chunks.compress(uncompressed));
    }
    hasScanned = true;
    round
        .getTasksByShard()
        .forEach(
            (shardId, sent) -> {
              for (int i = 0; i < sent.size() && !readShardIds.get(shardId); i++) {
                readShardIds.set(shardId, sent.get(i).scope().carriesFields());
              }
            });
  }

  private void addChunk(ByteString chunk) {
    unsentFrames.add(SyncFrame.newBuilder().setChunk(chunk).build());
  }

  private CompletableFuture<Void> sendPage(Function<SyncFrame, CompletableFuture<Void>> sink) {
    ByteString token = tokens.createResumeToken(from, createCursor(), paths::serialize, tasks);
    return flush(SyncFrame.newBuilder().setResumeToken(token), sink);
  }

  private CompletableFuture<Void> sendEnd(
      SyncEnd.Builder end, Function<SyncFrame, CompletableFuture<Void>> sink) {
    tokens.completeEnd(
        end.setWatermark(selector.getWatermark()), createCursor(), paths.serialize());
    Timeline timeline = services.clock().getTime().getTimeline();
    if (timeline.getVersion() > 0) {
      end.setTimeCorrections(timeline.toMessage());
    }
    return flush(SyncFrame.newBuilder().setEnd(end), sink);
  }

  private CursorState.Builder createCursor() {
    long watermark = selector.getWatermark();
    CursorState.Builder next =
        CursorState.newBuilder()
            .setRegistration(request.registration)
            .setEpoch(epochs.getCurrent())
            .setWatermark(watermark)
            .setPin(pin < watermark ? pin : 0);
    for (int id = readShardIds.nextSetBit(0); id >= 0; id = readShardIds.nextSetBit(id + 1)) {
      next.addShardIds(id);
    }
    return next;
  }

  private CompletableFuture<Void> flush(
      SyncFrame.Builder lastFrame, Function<SyncFrame, CompletableFuture<Void>> sink) {
    canRestart = false;
    unsentFrames.add(lastFrame.build());
    CompletableFuture<Void> sent = CompletableFuture.completedFuture(null);
    for (SyncFrame frame : unsentFrames) {
      sent = sent.thenCompose(_ -> sink.apply(frame));
    }
    unsentFrames.clear();
    unsentByteCount = 0;
    return sent;
  }
}
