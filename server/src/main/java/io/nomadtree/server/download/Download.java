package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Chunks;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Scope;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.auth.Grants;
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
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The download of one sync, on the node that accepted it. It picks the watermark, sends tasks to
 * the shards in scope in rounds, and forwards their chunks without decoding them. The pending tasks
 * go to the device as a resume token, so any node can continue. Its steps run one after another.
 *
 * <p>The watermark has to cover the acknowledged commits of every shard in scope, but only the
 * download reveals those shards. So it probes the shards of the previous download first, and starts
 * again if it reaches another one that is ahead. If a shard does not answer, it tries an {@link
 * AncestorBypass}.
 */
public final class Download {
  private static final int DEFAULT_PAGE_BYTES = 256 << 10;
  private static final int MIN_PAGE_BYTES = 2 << 10;
  private static final int MAX_TASKS_PER_ROUND = 2048;
  private static final int MAX_SHARDS_PER_ROUND = 8;
  private static final ByteString CLEAR_REPLICA =
      Chunks.compress(Changes.newBuilder().addRemoved(NodeId.ROOT.toBytes()).build().toByteArray());

  private final ReadServices services;
  private final String subject;
  private final long homeKey;
  private final int pageBytes;
  private final @Nullable ResumeState resumed;
  private final List<Subscription> subscriptions;
  private final Scope scope;
  private final boolean isScopeUnchanged;
  private final long registration;
  private final Map<Integer, NomadtreeException> probeErrors = new ConcurrentHashMap<>();
  private final Map<Integer, Long> probedTimestamps = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<Long>> earlyProbes = new HashMap<>();
  private final Deque<ScanTask> tasks = new ArrayDeque<>();

  private final Set<Integer> shardIds = new TreeSet<>();
  private final List<SyncFrame> unsentFrames = new ArrayList<>();
  private @Nullable CursorState cursor;
  private Epochs epochs = Epochs.INITIAL;
  private Anchors anchors;
  private @Nullable AncestorBypass bypass;
  private boolean needsPathCheck;
  private long from;
  private long watermark;
  private long unsentByteCount;
  private boolean isUploading;
  private boolean canRestart;
  private boolean mayAssumeChildren;

  /** Validates the request, and throws if its subscriptions, cursor or token are unusable. */
  public Download(ReadServices services, Principal principal, SyncRequest request) {
    this.services = services;
    subject = principal.subject();
    homeKey = request.getHomeKey();
    registration =
        Grants.hashRegistration(subject, homeKey, Grants.toGrantSet(principal).toByteString());
    int requestedBytes = request.getPageBytes();
    // Powers of two, so that devices share cached pages.
    pageBytes =
        requestedBytes <= 0
            ? DEFAULT_PAGE_BYTES
            : Integer.highestOneBit(Math.clamp(requestedBytes, MIN_PAGE_BYTES, DEFAULT_PAGE_BYTES));
    cursor = verifyCursor(services, request);
    resumed =
        request.getResumeToken().isEmpty()
            ? null
            : services
                .signer()
                .verify(
                    TokenSigner.Purpose.RESUME_TOKEN,
                    request.getResumeToken(),
                    ResumeState.parser());
    List<Subscription> requested =
        resumed == null ? request.getSubscriptionsList() : resumed.getTarget().getScopeList();
    Scope requestedScope = Scope.of(requested);
    Grants grants = Grants.of(principal);
    subscriptions = new ArrayList<>(requested.size());
    for (Subscription subscription : requested) {
      subscriptions.addAll(grants.narrow(subscription));
    }
    if (resumed != null && !subscriptions.equals(requested)) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID, "the resume token covers more than the current grants");
    }
    scope = subscriptions.equals(requested) ? requestedScope : Scope.of(subscriptions);
    isScopeUnchanged = cursor != null && cursor.getScopeList().equals(subscriptions);
    // With a small page, a round reaches only one shard.
    mayAssumeChildren = isScopeUnchanged && pageBytes == DEFAULT_PAGE_BYTES;
    anchors = new Anchors(scope);
    services
        .clock()
        .observe(
            Math.max(
                cursor == null ? 0 : cursor.getWatermark(),
                resumed == null ? 0 : resumed.getTarget().getWatermark()));
  }

  /** Returns null if {@code request} has no cursor. Throws if this cluster did not issue it. */
  public static @Nullable CursorState verifyCursor(ReadServices services, SyncRequest request) {
    return request.getCursor().isEmpty()
        ? null
        : services
            .signer()
            .verify(TokenSigner.Purpose.CURSOR, request.getCursor(), CursorState.parser());
  }

  /** Returns the result of {@link #verifyCursor}. */
  public @Nullable CursorState getRequestCursor() {
    return cursor;
  }

  /** Returns whether the cursor proves that the home shard has recorded the pin and the grants. */
  public boolean isRegistered() {
    return (cursor != null && cursor.getRegistration() == registration)
        || (resumed != null && resumed.getTarget().getRegistration() == registration);
  }

  /**
   * Starts the probes that the upload is unlikely to replace, so that they run alongside it. Call
   * it at most once, before {@link #run}.
   */
  public Download startProbes(boolean hasTransactions) {
    isUploading = hasTransactions;
    for (int shardId : listLikelyShardIds()) {
      if (!hasTransactions || !services.clock().isUsuallyCovered(shardId)) {
        earlyProbes.put(shardId, services.clock().probe(shardId));
      }
    }
    return this;
  }

  private List<Integer> listLikelyShardIds() {
    List<Integer> ids = new ArrayList<>();
    ShardMap shardMap = services.router().getShardMap();
    if (resumed == null && cursor != null && isScopeUnchanged) {
      ids.addAll(cursor.getShardIdsList());
      ids.removeIf(id -> !shardMap.containsShard(id));
    } else if (resumed == null) {
      shardMap.shards().forEach(shard -> ids.add(shard.id()));
    }
    return ids;
  }

  private CompletableFuture<?> probeLikelyShards() {
    List<Integer> ids = listLikelyShardIds();
    if (isUploading) {
      ids.forEach(id -> services.clock().recordCoverage(id, probedTimestamps.containsKey(id)));
    }
    ids.removeIf(probedTimestamps::containsKey);
    // A shard that does not answer matters only if the download reaches it.
    return probe(ids).whenComplete((_, _) -> probeErrors.clear()).exceptionally(_ -> null);
  }

  /** Adds each shard to {@link #probedTimestamps} or to {@link #probeErrors}. */
  private CompletableFuture<?> probe(Collection<Integer> ids) {
    List<CompletableFuture<Void>> probes = new ArrayList<>();
    for (int id : ids) {
      CompletableFuture<Long> early = earlyProbes.remove(id);
      probes.add(
          (early != null ? early : services.clock().probe(id))
              .handle(
                  (timestamp, error) -> {
                    if (error == null) {
                      probedTimestamps.merge(id, timestamp, Math::max);
                      return null;
                    }
                    NomadtreeException cause = Futures.toError(error);
                    if (!Futures.isShardUnavailable(cause)) {
                      throw cause;
                    }
                    probeErrors.put(id, cause);
                    return null;
                  }));
    }
    return Futures.collect(probes);
  }

  /**
   * Sends the chunks, resume tokens and the end frame.
   *
   * @param coveredShardIds the shards that need no probe, since {@code minimumWatermark} covers
   *     every commit that they had acknowledged when the sync began
   */
  public CompletableFuture<Void> run(
      Epochs currentEpochs,
      long minimumWatermark,
      Set<Integer> coveredShardIds,
      Function<SyncFrame, CompletableFuture<Void>> sink) {
    epochs = currentEpochs;
    if (cursor != null) {
      epochs.checkCursor(cursor);
    }
    if (resumed != null) {
      epochs.checkCursor(resumed.getTarget());
    }
    coveredShardIds.forEach(id -> probedTimestamps.put(id, minimumWatermark));
    return probeLikelyShards()
        .thenComposeAsync(_ -> runRounds(minimumWatermark, sink), services.executor());
  }

  private CompletableFuture<Void> runRounds(
      long minimumWatermark, Function<SyncFrame, CompletableFuture<Void>> sink) {
    if (resumed == null) {
      watermark = Math.max(minimumWatermark, cursor == null ? 1 : cursor.getWatermark());
      restart();
    } else {
      from = resumed.getFrom();
      watermark = resumed.getTarget().getWatermark();
      tasks.addAll(ScanTask.decode(resumed.getTasks()));
      anchors.addAll(resumed.getTarget().getAnchorsList());
      shardIds.addAll(resumed.getTarget().getShardIdsList());
    }
    // A round ends on the executor or after a page, and the next one only has to send its calls.
    return Futures.repeat(
        Runnable::run,
        () ->
            tasks.isEmpty()
                ? logWatermark().thenCompose(_ -> sendEnd(sink)).thenApply(_ -> false)
                : services.router().route(map -> runRound(map, sink)).thenApply(_ -> true));
  }

  private void restart() {
    canRestart = true;
    for (long timestamp : probedTimestamps.values()) {
      watermark = Math.max(watermark, timestamp);
    }
    tasks.clear();
    anchors = new Anchors(scope);
    shardIds.clear();
    unsentFrames.clear();
    unsentByteCount = 0;
    needsPathCheck = bypass != null;
    if (cursor == null) {
      from = 0;
      unsentFrames.add(SyncFrame.newBuilder().setChunk(CLEAR_REPLICA).build());
      tasks.add(ScanTask.createFullWalk(NodeId.ROOT, scope));
    } else if (bypass != null) {
      anchors = Anchors.ofCursor(scope, cursor.getAnchorsList());
      tasks.addAll(bypass.getTasks());
    } else {
      from = cursor.getWatermark();
      tasks.addAll(
          anchors.createDeltaTasks(
              isScopeUnchanged ? scope : Scope.of(cursor.getScopeList()),
              cursor.getAnchorsList(),
              mayAssumeChildren ? MAX_SHARDS_PER_ROUND : 0));
    }
  }

  private CompletableFuture<Void> runRound(
      ShardMap shardMap, Function<SyncFrame, CompletableFuture<Void>> sink) {
    Map<Integer, List<ScanTask>> tasksByShard = peekRound(shardMap);
    AncestorBypass unchecked = needsPathCheck ? bypass : null;
    List<Integer> unprobedIds =
        new ArrayList<>(unchecked != null ? unchecked.getWitnessShardIds() : tasksByShard.keySet());
    unprobedIds.removeIf(id -> resumed != null || probedTimestamps.containsKey(id));
    for (int id : unprobedIds) {
      NomadtreeException error = probeErrors.get(id);
      if (error != null) {
        return startBypass(shardMap, error);
      }
    }
    if (!unprobedIds.isEmpty()) {
      return probe(unprobedIds)
          .thenCompose(
              _ ->
                  unprobedIds.stream()
                          .anyMatch(id -> probedTimestamps.getOrDefault(id, 0L) > watermark)
                      ? raiseWatermark(sink)
                      : CompletableFuture.completedFuture(null));
    }
    if (unchecked != null) {
      return checkPaths(unchecked);
    }
    List<CompletableFuture<ScanResponse>> responses = new ArrayList<>();
    tasksByShard.forEach(
        (shardId, shardTasks) -> {
          ScanRequest.Builder scan =
              ScanRequest.newBuilder()
                  .setFrom(from)
                  .setTo(watermark)
                  .setTasks(ScanTask.encode(shardTasks))
                  .setPageBytes(pageBytes)
                  .setSubject(subject);
          responses.add(new ScanClient(services, shardMap.getShard(shardId), scan.build()).scan());
        });
    return Futures.collect(responses)
        .thenComposeAsync(
            received -> {
              shardIds.addAll(tasksByShard.keySet());
              tasksByShard.values().forEach(sent -> sent.forEach(_ -> tasks.removeFirst()));
              return addResponses(received, sink);
            },
            services.executor())
        .exceptionallyCompose(this::recover);
  }

  /** Starts again without the shards whose probes have failed, or else fails with {@code error}. */
  private CompletableFuture<Void> startBypass(ShardMap shardMap, NomadtreeException error) {
    if (!canRestart
        || cursor == null
        || !isScopeUnchanged
        || (bypass != null && bypass.avoidsAll(probeErrors.keySet()))) {
      return CompletableFuture.failedFuture(error);
    }
    bypass = new AncestorBypass(scope, cursor.getAnchorsList(), shardMap, probeErrors.keySet());
    if (!bypass.isPossible()) {
      return CompletableFuture.failedFuture(error);
    }
    restart();
    return CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> checkPaths(AncestorBypass plan) {
    return plan.checkPaths(services.router(), from, watermark)
        .handle(
            (isUnchanged, error) -> {
              if (error != null || !isUnchanged) {
                throw Futures.createUnavailable(
                    "the paths of the subscriptions need the shards " + probeErrors.keySet());
              }
              shardIds.addAll(plan.getWitnessShardIds());
              needsPathCheck = false;
              return null;
            });
  }

  /** Groups the first pending tasks by shard. A small page goes to one shard at a time. */
  private Map<Integer, List<ScanTask>> peekRound(ShardMap shardMap) {
    int maxShardCount = pageBytes < DEFAULT_PAGE_BYTES ? 1 : MAX_SHARDS_PER_ROUND;
    Map<Integer, List<ScanTask>> tasksByShard = new TreeMap<>();
    int taskCount = 0;
    for (ScanTask task : tasks) {
      int shardId = shardMap.getShardId(task.node().placementKey());
      if (taskCount++ == MAX_TASKS_PER_ROUND
          || (tasksByShard.size() == maxShardCount && !tasksByShard.containsKey(shardId))) {
        break;
      }
      tasksByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(task);
    }
    return tasksByShard;
  }

  private CompletableFuture<Void> raiseWatermark(
      Function<SyncFrame, CompletableFuture<Void>> sink) {
    if (canRestart) {
      restart();
      return CompletableFuture.completedFuture(null);
    }
    // A device syncs once more after a resumed download, and that sync probes the new shard.
    return sendPage(sink)
        .thenCompose(
            _ ->
                CompletableFuture.failedFuture(
                    Futures.createUnavailable(
                        "the scope reached another shard; resume the download")));
  }

  private CompletableFuture<Void> recover(Throwable error) {
    if (!canRestart
        || cursor == null
        || Futures.toError(error).getCode() != ErrorCode.HISTORY_PRUNED) {
      return CompletableFuture.failedFuture(error);
    }
    cursor = null;
    bypass = null;
    restart();
    return CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> addResponses(
      List<ScanResponse> responses, Function<SyncFrame, CompletableFuture<Void>> sink) {
    for (ScanResponse scan : responses) {
      scan.getChunksList()
          .forEach(chunk -> unsentFrames.add(SyncFrame.newBuilder().setChunk(chunk).build()));
      anchors.addAll(scan.getAnchorsList());
      ScanTask.decode(scan.getRemainingTasks()).reversed().forEach(tasks::addFirst);
      unsentByteCount += scan.getByteCount();
    }
    if (anchors.hasUnconfirmedAssumption()) {
      mayAssumeChildren = false;
      restart();
    }
    return unsentByteCount >= pageBytes && !tasks.isEmpty()
        ? sendPage(sink)
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> sendPage(Function<SyncFrame, CompletableFuture<Void>> sink) {
    ResumeState state =
        ResumeState.newBuilder()
            .setFrom(from)
            .setTarget(createCursor())
            .setTasks(ScanTask.encode(tasks))
            .build();
    return flush(
        SyncFrame.newBuilder()
            .setResumeToken(services.signer().sign(TokenSigner.Purpose.RESUME_TOKEN, state)),
        sink);
  }

  /** A scan logs a ceiling above the watermark, but an empty scope has no scan. */
  private CompletableFuture<?> logWatermark() {
    return shardIds.isEmpty() && (cursor == null || watermark > cursor.getWatermark())
        ? services.clock().logCeiling(watermark, homeKey)
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> sendEnd(Function<SyncFrame, CompletableFuture<Void>> sink) {
    SyncEnd.Builder end =
        epochs
            .createSyncEnd()
            .setWatermark(watermark)
            .setCursor(services.signer().sign(TokenSigner.Purpose.CURSOR, createCursor()))
            .addAllScope(subscriptions);
    Timeline timeline = services.clock().getTime().getTimeline();
    if (timeline.getVersion() > 0) {
      end.setTimeCorrections(timeline.toMessage());
    }
    return flush(SyncFrame.newBuilder().setEnd(end), sink);
  }

  private CursorState createCursor() {
    return CursorState.newBuilder()
        .setEpoch(epochs.getCurrent())
        .setRegistration(registration)
        .setWatermark(watermark)
        .addAllScope(subscriptions)
        .addAllAnchors(anchors.encode(resumed == null && tasks.isEmpty()))
        .addAllShardIds(shardIds)
        .build();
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
