package io.nomadtree.server.backup;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.commit.Coordinator;
import io.nomadtree.server.proto.CommitQuery;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.LossRecord;
import io.nomadtree.server.proto.LossRequest;
import io.nomadtree.server.proto.LossResponse;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardPolicy;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.SurvivingResolution;
import io.nomadtree.server.proto.WriterQuery;
import io.nomadtree.server.replication.ReplicatedLog;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.Participant;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.LostEdges;
import io.nomadtree.server.tree.WriterScanner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reconciles a shard with the others after an override of the rejoin rule, which can have lost the
 * end of its log. The shard serves nothing until it has done the following. Confined to the shard's
 * scheduler, except for {@link #isPending}.
 *
 * <ol>
 *   <li>It adopts the token endings, revocations and rules of the other shards.
 *   <li>It waits for the outcome of its prepared attempts, and then has each home replace the
 *       verdicts of the commits whose effects it lacks. Devices ask for their verdicts again only
 *       once, when they learn of the epoch, so this comes first.
 *   <li>It begins an epoch on all shards, so that devices and feed consumers act as after a
 *       restore.
 *   <li>It stores an invalid verdict for each transaction whose verdict it has lost while another
 *       shard has kept effects, so that a resend applies at most the rest. The work that such a
 *       commit had retried becomes resolved again.
 *   <li>It completes the inserts, moves and deletes whose headers another shard has kept. A {@link
 *       PositionRepairer} gets those whose parent is lost. The edges of moved nodes that are lost
 *       are removed.
 * </ol>
 */
public final class LossRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossRecovery.class);
  private static final long MAX_RETRY_DELAY_MILLIS = 500;

  /**
   * An attempt gets its timestamps before its evaluation, so later ones can precede it in the log.
   */
  private static final long EVALUATION_MARGIN = Timestamps.fromDurationMillis(60_000);

  private final Leadership leadership;
  private final ShardRouter router;
  private final ShardState state;
  private final Coordinator coordinator;
  private final Participant participant;
  private final LostCommits lostCommits;
  private final PositionRepairer positions;
  private volatile LossRecord record;

  /** This leader has written the lost headers that the edges on other shards must follow. */
  private boolean hasRewrittenHeaders;

  public LossRecovery(
      Leadership leadership, ShardRouter router, Coordinator coordinator, Participant participant) {
    this.leadership = leadership;
    this.router = router;
    this.coordinator = coordinator;
    this.participant = participant;
    lostCommits = new LostCommits(leadership);
    positions = new PositionRepairer(leadership, router);
    state = leadership.getState();
    record =
        Objects.requireNonNullElse(
            Messages.load(LossRecord.parser(), state.getStore(), ShardKeys.getLossKey()),
            LossRecord.newBuilder().setIsRecovered(true).build());
  }

  /**
   * Call it in the term's first task, before an entry can raise the shard's counters.
   *
   * @param isUnused whether the shard has never accepted data, and so has lost nothing
   */
  public void start(boolean isUnused) {
    long overrideCount = leadership.getTerm() / ReplicatedLog.TERMS_PER_OVERRIDE;
    if (overrideCount > record.getOverrideCount()) {
      record =
          record.toBuilder()
              .setOverrideCount(overrideCount)
              .setCompleteThrough(
                  isPending() ? record.getCompleteThrough() : computeCompleteThrough())
              .setIsRecovered(isUnused)
              .build();
      var _ = leadership.append(createEntry(record));
    }
    if (isPending()) {
      adoptPolicy();
    } else {
      positions.scheduleRepairs();
    }
  }

  /** Continues the repairs that a backup had pending. Call it when its restore has finished. */
  public void resumeRestoredRepairs() {
    if (positions.loadRestoredPositions() && !isPending()) {
      positions.scheduleRepairs();
    }
  }

  public boolean isPending() {
    return !record.getIsRecovered();
  }

  /** Answers a shard that recovers, which can be this one. */
  public CompletableFuture<LossResponse> handleRequest(LossRequest request) {
    if (request.getReadsPolicy()) {
      return leadership
          .confirm()
          .thenApply(
              _ ->
                  LossResponse.newBuilder()
                      .setPolicy(ShardPolicies.readPolicy(state).setIsRecovering(isPending()))
                      .build());
    }
    if (request.hasCommitQuery()) {
      // An attempt that the lost log had prepared can still commit. No later one gets that far.
      CompletableFuture<Void> decided =
          request.getCommitQuery().getLastTimestamp() == 0
              ? coordinator.awaitRunningAttempts()
              : CompletableFuture.completedFuture(null);
      return decided
          .thenComposeAsync(_ -> leadership.confirm(), leadership.getExecutor())
          .thenApplyAsync(
              _ -> lostCommits.readPage(request.getCommitQuery()),
              leadership.getEnvironment().getBulkPool());
    }
    if (request.hasLostPart()) {
      return lostCommits
          .replaceVerdict(request.getLostPart())
          .thenApply(_ -> LossResponse.getDefaultInstance());
    }
    if (request.hasDanglingEdge()) {
      return removeDanglingEdge(request.getDanglingEdge())
          .thenApply(_ -> LossResponse.getDefaultInstance());
    }
    if (request.hasWriterQuery()) {
      WriterQuery query = request.getWriterQuery();
      // The lost decision can still be on its way, and would add effects behind the scan.
      if (participant.hasAttemptOfOtherTerm(query.getShardId(), query.getTerm())) {
        throw Futures.createUnavailable(
            "an attempt of shard " + query.getShardId() + " is in doubt");
      }
      long lastKey = leadership.getRange().lastKey();
      return leadership
          .confirm()
          .thenApplyAsync(
              _ ->
                  WriterScanner.readPage(state.getStore(), state.getTree(), query, lastKey)
                      .toBuilder()
                      .setHorizon(state.getCounters().getHorizon())
                      .build(),
              leadership.getEnvironment().getBulkPool());
    }
    CompletableFuture<Void> logged =
        request.getOriginsCount() == 0
            ? leadership.confirm()
            : leadership.append(
                ShardEntry.newBuilder().addAllEpochOrigins(request.getOriginsList()));
    return logged.thenApply(
        _ ->
            LossResponse.newBuilder()
                .addAllOrigins(state.getEpochs().getState().getOriginsList())
                .setCanLackHeaders(isPending() && !hasRewrittenHeaders)
                .setLogicalClock(
                    Math.max(leadership.getLogicalClock(), state.getCounters().getClock()))
                .build());
  }

  private long computeCompleteThrough() {
    // The restore has to run again before the recovery can begin, and loads the whole backup.
    if (state.getEpochs().getState().getIsRestoring()) {
      return state.getEpochs().getRestoredTimestamp();
    }
    ShardCounters counters = state.getCounters();
    long logged = Math.max(counters.getClock(), counters.getCeiling()) - EVALUATION_MARGIN;
    return Math.max(
        counters.getHorizon(),
        Timestamps.roundToRejoinPoint(Math.min(logged, state.getLowestPreparedToken() - 1)));
  }

  private void adoptPolicy() {
    callUntilAnswered(
        () -> router.callAll(wrapRequest(LossRequest.newBuilder().setReadsPolicy(true))),
        responses -> {
          List<ShardPolicy> copies =
              responses.stream().map(response -> response.getLoss().getPolicy()).toList();
          copies.forEach(
              copy ->
                  leadership.observe(copy.getRules().getRules().getCommit().getCommitTimestamp()));
          ShardWrites.Builder writes =
              ShardPolicies.createUpdate(ShardPolicies.readPolicy(state).build(), copies);
          leadership.whenDone(
              leadership.append(ShardEntry.newBuilder().setWrites(writes)),
              this::awaitPreparedAttempts);
        });
  }

  private void awaitPreparedAttempts() {
    if (participant.isIdle()) {
      checkCommits(
          CommitQuery.newBuilder()
              .setFirstKey(leadership.getRange().firstKey())
              .setLastKey(leadership.getRange().lastKey())
              .setAfter(record.getCompleteThrough())
              .build());
    } else {
      scheduleRetry(this::awaitPreparedAttempts);
    }
  }

  private void checkCommits(CommitQuery query) {
    callUntilAnswered(
        () ->
            router
                .callOwner(
                    query.getHomeKey(), wrapRequest(LossRequest.newBuilder().setCommitQuery(query)))
                // A successor of this leader can have added commits that this store lacks.
                .thenComposeAsync(
                    response -> leadership.confirm().thenApply(_ -> response.getLoss()),
                    leadership.getExecutor())
                .thenComposeAsync(
                    page -> reportMissingParts(page).thenApply(_ -> page),
                    leadership.getEnvironment().getBulkPool()),
        page -> {
          if (page.hasNextCommitQuery()) {
            checkCommits(page.getNextCommitQuery());
          } else {
            beginEpoch();
          }
        });
  }

  private CompletableFuture<?> reportMissingParts(LossResponse page) {
    return Futures.collect(
        lostCommits.listMissingParts(page.getCommitPartsList()).stream()
            .map(
                part ->
                    router.callOwner(
                        part.getTransaction().getHomeKey(),
                        wrapRequest(LossRequest.newBuilder().setLostPart(part))))
            .toList());
  }

  /** Extends the longest list of origins. Another shard can do the same at the same time. */
  private void beginEpoch() {
    callUntilAnswered(
        () -> router.callAll(wrapRequest(LossRequest.newBuilder())),
        responses -> {
          List<EpochOrigin> origins = new ArrayList<>();
          for (ShardResponse response : responses) {
            leadership.observe(response.getLoss().getLogicalClock());
            if (response.getLoss().getOriginsCount() > origins.size()) {
              origins = new ArrayList<>(response.getLoss().getOriginsList());
            }
          }
          origins.add(
              EpochOrigin.newBuilder()
                  .setEpoch(2 + Math.floorMod(getRandomLong(), Integer.MAX_VALUE - 2))
                  .setParentEpoch(
                      new Epochs(EpochState.newBuilder().addAllOrigins(origins).build())
                          .getCurrent())
                  .setTimestamp(record.getCompleteThrough())
                  .setIsForcedRejoin(true)
                  .build());
          installOrigins(origins);
        });
  }

  private void installOrigins(List<EpochOrigin> origins) {
    callUntilAnswered(
        () -> router.callAll(wrapRequest(LossRequest.newBuilder().addAllOrigins(origins))),
        responses -> {
          if (responses.stream()
              .allMatch(
                  response -> response.getLoss().getOriginsList().contains(origins.getLast()))) {
            startScan(LostEdges.Phase.DETACH, this::awaitHeaders);
          } else {
            scheduleRetry(this::beginEpoch);
          }
        });
  }

  /** Another shard that recovers can write a header after this one has scanned it. */
  private void awaitHeaders() {
    hasRewrittenHeaders = true;
    callUntilAnswered(
        () -> router.callAll(wrapRequest(LossRequest.newBuilder())),
        responses -> {
          if (responses.stream().anyMatch(response -> response.getLoss().getCanLackHeaders())) {
            scheduleRetry(this::awaitHeaders);
          } else {
            startScan(LostEdges.Phase.DETACH, this::startLastScan);
          }
        });
  }

  /** An override of another shard can have lost records that the earlier scans have found. */
  private void startLastScan() {
    record =
        record.toBuilder()
            .setRecoveryEpoch(state.getEpochs().getCurrent())
            .setScanTerm(leadership.getTerm())
            .build();
    startScan(LostEdges.Phase.ATTACH, this::finishRecovery);
  }

  private void startScan(LostEdges.Phase phase, Runnable onEnd) {
    scanChanges(
        WriterQuery.newBuilder()
            .setShardId(leadership.getShardId())
            .setTerm(leadership.getTerm())
            .setFirstKey(leadership.getRange().firstKey())
            .setLastKey(leadership.getRange().lastKey())
            .setAfter(record.getCompleteThrough())
            .build(),
        phase,
        onEnd);
  }

  private void scanChanges(WriterQuery query, LostEdges.Phase phase, Runnable onEnd) {
    callUntilAnswered(
        () ->
            router.callOwner(
                query.getPlacementKey(),
                wrapRequest(LossRequest.newBuilder().setWriterQuery(query))),
        response -> {
          LossResponse page = response.getLoss();
          if (page.getHorizon()
              > Math.max(record.getCompleteThrough(), record.getPrunedThrough())) {
            record = record.toBuilder().setPrunedThrough(page.getHorizon()).build();
          }
          LostEdges.Repairs repairs =
              LostEdges.createRepairs(
                  state.getStore(),
                  state.getTree(),
                  leadership.getRange()::contains,
                  page.getPositionsList(),
                  phase);
          repairs.orphans().forEach(positions::addPosition);
          Runnable nextStep =
              page.hasNextQuery() ? () -> scanChanges(page.getNextQuery(), phase, onEnd) : onEnd;
          leadership.whenDone(
              applyPage(page, repairs.records()),
              () -> callUntilAnswered(() -> reportDanglingEdges(repairs), _ -> nextStep.run()));
        });
  }

  /** A resend inserts a lost node at its first position, where it would have a second edge. */
  private CompletableFuture<List<ShardResponse>> reportDanglingEdges(LostEdges.Repairs repairs) {
    return Futures.collect(
        repairs.danglingEdges().stream()
            .map(
                move ->
                    router.callOwner(
                        NodeId.of(move.getHeader().getParent()).placementKey(),
                        wrapRequest(LossRequest.newBuilder().setDanglingEdge(move))))
            .toList());
  }

  private CompletableFuture<Void> removeDanglingEdge(HeaderWrite move) {
    long timestamp = leadership.issueTimestamp();
    ShardEntry.Builder entry =
        ShardEntry.newBuilder().setCounters(ShardCounters.newBuilder().setClock(timestamp));
    addRecords(entry, LostEdges.createRemoval(state.getStore(), state.getTree(), move, timestamp));
    return leadership.append(entry);
  }

  private static void addRecords(ShardEntry.Builder entry, List<PartitionWrite> records) {
    records.forEach(edges -> entry.getWritesBuilder().addPartitionWrites(edges.toByteString()));
  }

  private CompletableFuture<Void> applyPage(LossResponse page, List<PartitionWrite> records) {
    ShardEntry.Builder entry = ShardEntry.newBuilder();
    Set<TransactionId> ids =
        new HashSet<>(lostCommits.addPlaceholders(entry, page.getRecordsList(), record));
    List<SurvivingResolution> resolutions = new ArrayList<>(page.getResolutionsList());
    resolutions.sort(Comparator.comparingInt(copy -> -copy.getResolution().getRedirectsCount()));
    for (SurvivingResolution surviving : resolutions) {
      if (ids.add(surviving.getResolution().getTransaction())) {
        lostCommits.addLostResolution(entry, surviving);
      }
    }
    addRecords(entry, records);
    return entry.hasWrites() ? leadership.append(entry) : CompletableFuture.completedFuture(null);
  }

  private void finishRecovery() {
    LossRecord recovered = record.toBuilder().setIsRecovered(true).build();
    // Reads can have been served up to a ceiling that is lost too.
    ShardCounters.Builder counters =
        ShardCounters.newBuilder().setClock(leadership.issueTimestamp());
    ShardEntry.Builder entry = createEntry(recovered).setCounters(counters);
    positions.savePositions(entry);
    leadership.whenDone(
        leadership.append(entry),
        () -> {
          record = recovered;
          positions.scheduleRepairs();
          LOGGER.warn(
              "Shard {}: serving in a new epoch; the override can have lost commits after {}",
              leadership.getShardId(),
              Timestamps.format(recovered.getCompleteThrough()));
        });
  }

  private <T> void callUntilAnswered(Supplier<CompletableFuture<T>> call, Consumer<T> onAnswer) {
    Futures.onComplete(
        call.get(),
        leadership.getExecutor(),
        onAnswer,
        _ -> scheduleRetry(() -> callUntilAnswered(call, onAnswer)));
  }

  private void scheduleRetry(Runnable step) {
    leadership.schedule(step, Math.floorMod(getRandomLong(), MAX_RETRY_DELAY_MILLIS));
  }

  private long getRandomLong() {
    return leadership.getEnvironment().nextRandomLong();
  }

  private static ShardEntry.Builder createEntry(LossRecord value) {
    ShardEntry.Builder entry = ShardEntry.newBuilder();
    ShardState.addPut(entry.getWritesBuilder(), ShardKeys.getLossKey(), value);
    return entry;
  }

  private static ShardRequest.Builder wrapRequest(LossRequest.Builder request) {
    return ShardRequest.newBuilder().setLoss(request);
  }
}
