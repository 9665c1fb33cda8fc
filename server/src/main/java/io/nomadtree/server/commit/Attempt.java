package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.PrepareRequest;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.replication.CommitWitness;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.rpc.StaleShardMapException;
import io.nomadtree.server.runtime.StageEvent;
import io.nomadtree.server.shard.CommitLimit;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.shard.Participant;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.validation.PredecessorLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One try to decide a chunk: rounds of prepare and evaluation, until the evaluation lacks nothing.
 * A usual upload needs one round; a conflict, move or delete can need more.
 *
 * <p>A first attempt asks all shards at once and waits only briefly for locks. After a clash, an
 * ordered attempt takes all locks known so far in ascending shard order, so its longer waits cannot
 * deadlock. The steps run one after another, on the scheduler or on the commit pool.
 */
final class Attempt {
  /** Outlasts a usual holder, and is also how long a deadlock between shards lasts. */
  private static final int SHORT_LOCK_TIMEOUT_MILLIS = 50;

  private static final int MIN_ORDERED_LOCK_TIMEOUT_MILLIS = 2000;

  /** Of the answers to all rounds that ask for optional facts. */
  private static final int MAX_OPTIONAL_FACT_BYTES = 16 << 20;

  /** The shards of such a round share this many times the remainder of that limit. */
  private static final int OPTIONAL_ANSWER_FACTOR = 4;

  /**
   * The attempt can commit {@code entry}.
   *
   * @param witnessNodeIdsByShard the participants that can learn of that commit from their own node
   */
  record Proposal(
      ShardEntry entry,
      List<Evaluator.Outcome> outcomes,
      @Nullable DeviceRecord device,
      Map<Integer, Integer> witnessNodeIdsByShard) {}

  /** A shard did not prepare. */
  static final class Blocked extends NomadtreeException {
    private static final long serialVersionUID = 1L;

    final int shardId;

    /** Null if the shard did not answer. */
    final PrepareResponse.@Nullable Outcome outcome;

    Blocked(int shardId, PrepareResponse.@Nullable Outcome outcome, String message) {
      super(ErrorCode.UNAVAILABLE, message);
      this.shardId = shardId;
      this.outcome = outcome;
    }
  }

  interface MemoryReserver {
    /** Returns whether the attempt may hold {@code usage}. */
    boolean tryReserve(EvaluationMemory.Usage usage);
  }

  /** What the attempt is about to hold exceeds its share of the {@link EvaluationMemory}. */
  static final class InsufficientMemory extends NomadtreeException {
    private static final long serialVersionUID = 1L;

    final transient EvaluationMemory.Usage usage;

    InsufficientMemory(EvaluationMemory.Usage usage) {
      super(ErrorCode.OVERLOADED, "the node has no memory for " + usage);
      this.usage = usage;
    }
  }

  /** The result of a rehearsal, which has no proposal. */
  static final class Rehearsed extends NomadtreeException {
    private static final long serialVersionUID = 1L;

    Rehearsed() {
      super(ErrorCode.UNAVAILABLE, "the attempt has only learned its locks and facts");
    }
  }

  private record Answer(int shardId, PrepareResponse response) {}

  private final AttemptKey key;
  private final Upload upload;
  private final AttemptPlan.Mode mode;

  /** From {@link UploadPriorities}. */
  private final long priority;

  private final LockBudget budget = new LockBudget();
  private final Leadership leadership;
  private final Participant homeParticipant;
  private final ShardRouter router;

  private final EvaluationMemory memory;
  private final MemoryReserver memoryReserver;

  /** All rounds and the decision use one map, because locks are recorded by shard. */
  private final ShardMap shardMap;

  private final ReadSet facts;
  private final ReadRequests plan;
  private final AncestorLoader ancestorLoader;
  private final Map<Integer, Integer> roundsByShard = new ConcurrentSkipListMap<>();
  private final Map<Integer, Long> tokensByShard = new TreeMap<>();
  private final Map<Integer, Integer> witnessNodeIdsByShard = new TreeMap<>();
  private final boolean isDistant;
  private final CompletableFuture<Proposal> result = new CompletableFuture<>();

  /** The parts of the round in progress. */
  private Map<Integer, ShardRound> shardRounds = Map.of();

  /** By how much that round has raised the limits of its answers. */
  private final AtomicLong raisedAnswerBytes = new AtomicLong();

  /** The first of the timestamps that it can still commit at, or LATEST. For the scheduler. */
  private long firstTimestamp = NodeHistory.LATEST;

  private int roundCount;
  private long optionalFactBytes;
  private long chainHeapBytes;

  Attempt(
      AttemptKey key,
      Upload upload,
      AttemptPlan.Mode mode,
      long priority,
      Leadership leadership,
      Participant homeParticipant,
      ShardRouter router,
      Set<Integer> downShardIds,
      EvaluationMemory memory,
      MemoryReserver memoryReserver) {
    this.key = key;
    this.upload = upload;
    this.mode = mode;
    this.priority = priority;
    this.leadership = leadership;
    this.homeParticipant = homeParticipant;
    this.router = router;
    this.memory = memory;
    this.memoryReserver = memoryReserver;
    isDistant = leadership.getLogLatency().isDistant();
    shardMap = router.getShardMap();
    ancestorLoader = new AncestorLoader(upload, router, shardMap, downShardIds);
    facts =
        new ReadSet(upload.chunk(), ancestorLoader::isShardDown, ancestorLoader::isShardBlocked);
    facts.omitsOptionalFacts =
        upload.chunk().stream().anyMatch(QueuedTransaction::omitsOptionalFacts);
    plan = Planner.plan(upload.chunk(), facts, upload.context().getRules());
    if (!upload.chunk().isEmpty()) {
      // The verdicts change what a concurrent resolve of one of them has read.
      plan.addLock(LockKey.ofUndecidedIds(upload.context().request().getHomeKey()), Lock.EXCLUSIVE);
    }
  }

  /**
   * Encodes the first round, and returns the step that sends it.
   *
   * @param earlier as {@link AttemptPlan#earlierFacts}
   */
  Supplier<CompletableFuture<?>> createFirstRound(@Nullable ReadSet earlier) {
    if (earlier != null) {
      plan.widenLocks(earlier.listHeldLocks());
      if (mode == AttemptPlan.Mode.REHEARSED) {
        plan.repeatQueries(earlier);
      }
    }
    // Grants and rules follow paths, unless the token may write everywhere under no rule.
    boolean needsParents =
        !upload.context().grants().allows(Grants.Right.WRITE)
            || !upload.context().getRules().isEmpty();
    return createRound(plan, needsParents, earlier != null);
  }

  CompletableFuture<Proposal> getResult() {
    return result;
  }

  /**
   * Returns a timestamp at or above which the attempt commits. It exceeds {@code readTimestamp}
   * unless the attempt has its timestamps. Call it on the scheduler.
   */
  long pushAbove(long readTimestamp) {
    leadership.observe(readTimestamp);
    return firstTimestamp == NodeHistory.LATEST ? leadership.issueTimestamp() : firstTimestamp;
  }

  private void setFirstTimestamp(long timestamp) {
    firstTimestamp = timestamp;
    homeParticipant.setLocalTimestamp(key, timestamp);
  }

  /** The next round draws new timestamps, so no read has to wait for it. */
  private void discardTimestamps() {
    leadership.execute(() -> setFirstTimestamp(NodeHistory.LATEST));
  }

  ReadSet getFacts() {
    return facts;
  }

  /**
   * Records a shard that is down, or has a conflicting lock in doubt. Returns whether another
   * attempt can then succeed, without locks on that shard's ancestors and optional facts.
   */
  boolean recordBlockedShard(NomadtreeException error) {
    return facts.hasAvoidableLock
        && error instanceof Blocked blocked
        && blocked.outcome != PrepareResponse.Outcome.LOCK_TIMEOUT
        && upload.context().blockedShardIds().add(blocked.shardId);
  }

  /** Returns whether an evaluation has asked for more than the first round had. */
  boolean hasLaterRound() {
    return roundCount > 1;
  }

  boolean usesOptionalFacts() {
    return facts.usesOptionalFacts;
  }

  /** Returns the shards that can hold locks of this attempt. */
  Set<Integer> getLockedShardIds() {
    return roundsByShard.keySet();
  }

  private Supplier<CompletableFuture<?>> createRound(
      ReadRequests needs, boolean needsParents, boolean isOrdered) {
    memory.checkFitsInHeap(
        QueuedTransaction.countOperations(upload.chunk()),
        upload.context().request().getSerializedSize(),
        facts.getPartitionCount());
    roundCount++;
    int lockTimeoutMillis = isOrdered ? computeOrderedTimeoutMillis() : SHORT_LOCK_TIMEOUT_MILLIS;
    Map<Integer, PrepareRequest> requests = new TreeMap<>();
    shardRounds =
        needs.encodeByShard(
            shardMap, router.getClusterVersion(), mode == AttemptPlan.Mode.REHEARSAL);
    raisedAnswerBytes.set(0);
    long maxAnswerBytes =
        needs.hasOptionalFacts
            ? (MAX_OPTIONAL_FACT_BYTES - optionalFactBytes)
                * OPTIONAL_ANSWER_FACTOR
                / Math.max(OPTIONAL_ANSWER_FACTOR, shardRounds.size())
            : CommitLimit.FACTS.getMaxSize();
    for (Map.Entry<Integer, ShardRound> round : shardRounds.entrySet()) {
      int shardId = round.getKey();
      ByteString locks = round.getValue().getLocks();
      round.getValue().query.setNeedsParents(needsParents);
      round.getValue().limitAnswer(shardRounds.size(), maxAnswerBytes);
      PrepareRequest request =
          PrepareRequest.newBuilder()
              .setAttempt(key)
              .setRound(roundsByShard.merge(shardId, locks.isEmpty() ? 0 : 1, Integer::sum))
              .setLocks(locks)
              .setDeclaresAllWrites(true)
              .setPriority(priority)
              .setLockTimeoutMillis(lockTimeoutMillis)
              .setQuery(round.getValue().buildQuery())
              .build();
      requests.put(shardId, request);
    }
    return () -> sendRound(requests, needs, isOrdered);
  }

  /** It grows with the upload's age, so an old upload outlasts the waits of younger holders. */
  private int computeOrderedTimeoutMillis() {
    long ageMillis =
        Timestamps.toUnixMillis(leadership.getTime().getCurrentTimestamp())
            - Timestamps.toUnixMillis(priority);
    return Math.clamp(
        MIN_ORDERED_LOCK_TIMEOUT_MILLIS + ageMillis,
        MIN_ORDERED_LOCK_TIMEOUT_MILLIS,
        Participant.MAX_LOCK_TIMEOUT_MILLIS);
  }

  /** Completes once all shards have answered. */
  private CompletableFuture<?> sendRound(
      Map<Integer, PrepareRequest> requests, ReadRequests needs, boolean isOrdered) {
    String subject = upload.context().request().getSubject();
    StageEvent round = StageEvent.start("prepare", subject);
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    requests.forEach(
        (shardId, request) ->
            answers.add(
                isOrdered && !answers.isEmpty()
                    ? answers.getLast().thenCompose(_ -> send(shardId, request))
                    : send(shardId, request)));
    CompletableFuture<List<Map<NodeId, AncestorCache.Entry>>> ancestors =
        ancestorLoader.loadRequired(needs.ancestors);
    CompletableFuture<Map<NodeId, Optional<AncestorCache.Entry>>> recentAncestors =
        ancestorLoader.loadRecent(needs.recentAncestors);
    CompletableFuture<List<Answer>> allAnswers = Futures.collect(answers);
    // A decision that finds no majority would block the participants' reads until one returns.
    CompletableFuture<Void> majority =
        roundsByShard.size() > 1
            ? leadership.confirmRecentMajority()
            : CompletableFuture.completedFuture(null);
    Futures.onComplete(
        round.finishWith(
            allAnswers
                .thenCombine(majority, (received, _) -> received)
                .thenCombine(ancestors, (received, _) -> received)
                .thenCombine(recentAncestors, (received, _) -> received)
                .thenCombine(upload.context().sources().loadMissing(), (received, _) -> received)),
        leadership.getExecutor(),
        received -> {
          received.forEach(answer -> leadership.observe(answer.response.getProposal()));
          long[] timestamps = issueTimestamps();
          Futures.runAsync(
              () -> {
                StageEvent evaluation = StageEvent.start("evaluate", subject);
                ancestors.join().forEach(facts.ancestors::putAll);
                recentAncestors.join().forEach(facts.recentAncestors::putIfAbsent);
                received.forEach(answer -> countFactBytes(answer, needs));
                reserveMemory(/* answerBytes= */ 0, /* effectBytes= */ 0);
                received.forEach(this::addAnswer);
                evaluate(timestamps);
                evaluation.finish();
              },
              leadership.getEnvironment().getCommitPool(),
              result);
        },
        result::completeExceptionally);
    return allAnswers;
  }

  private CompletableFuture<Answer> send(int shardId, PrepareRequest request) {
    return prepareShard(shardId, request)
        .handle(
            (answer, error) -> {
              if (error != null) {
                NomadtreeException cause = Futures.toError(error);
                throw cause instanceof StaleShardMapException
                        || cause instanceof InsufficientMemory
                        || cause.getCode() == ErrorCode.LIMIT_EXCEEDED
                    ? cause
                    : new Blocked(shardId, null, String.valueOf(cause.getMessage()));
              }
              if (answer.getOutcome() != PrepareResponse.Outcome.PREPARED) {
                throw new Blocked(
                    shardId,
                    answer.getOutcome(),
                    "another commit holds a conflicting lock on shard " + shardId);
              }
              return new Answer(shardId, answer);
            });
  }

  /** Repeats {@code request} with a higher limit for its answer, once it has reserved that. */
  private CompletableFuture<PrepareResponse> prepareShard(int shardId, PrepareRequest request) {
    ShardRound round = Objects.requireNonNull(shardRounds.get(shardId));
    CompletableFuture<PrepareResponse> response =
        shardId == key.getShardId()
            ? Futures.composeOn(leadership.getExecutor(), () -> homeParticipant.prepare(request))
            : callParticipant(shardId, request, isDistant ? router.findWitness(shardId) : null);
    return response.exceptionallyCompose(
        error -> {
          NomadtreeException cause = Futures.toError(error);
          long addedBytes =
              cause.getCode() == ErrorCode.LIMIT_EXCEEDED ? round.raiseAnswerLimit() : 0;
          if (addedBytes == 0) {
            throw cause;
          }
          reserveMemory(raisedAnswerBytes.addAndGet(addedBytes), /* effectBytes= */ 0);
          return prepareShard(shardId, request.toBuilder().setQuery(round.buildQuery()).build());
        });
  }

  /** With a {@code witness}, the answer comes while its locks are being replicated. */
  private CompletableFuture<PrepareResponse> callParticipant(
      int shardId, PrepareRequest request, @Nullable CommitWitness witness) {
    PrepareRequest sent =
        witness == null
            ? request
            : request.toBuilder().setWitnessNodeId(router.getNodeId()).build();
    return router
        .call(shardMap.getShard(shardId), ShardRequest.newBuilder().setPrepare(sent))
        .thenCompose(
            response -> {
              PrepareResponse answer = response.getPrepare();
              if (witness == null || !answer.hasOfferedRound()) {
                return CompletableFuture.completedFuture(answer);
              }
              return leadership
                  .awaitWitness(witness, answer.getOfferedRound())
                  .thenCompose(
                      isCommitted ->
                          isCommitted
                              ? CompletableFuture.completedFuture(answer)
                              : callParticipant(shardId, request, /* witness= */ null));
            });
  }

  /** A base in the future counts as the present. */
  private long getHighestBase() {
    long highestBase = 0;
    for (QueuedTransaction queued : upload.chunk()) {
      highestBase = Math.max(highestBase, queued.base());
    }
    return Math.min(highestBase, upload.context().request().getKnownPast());
  }

  /** Issues consecutive timestamps above the proposals, the bases and all earlier verdicts. */
  private long[] issueTimestamps() {
    leadership.observe(getHighestBase());
    long[] timestamps = new long[upload.chunk().size()];
    Arrays.setAll(
        timestamps,
        _ ->
            mode == AttemptPlan.Mode.REHEARSAL
                ? leadership.issueTimestamp()
                : leadership.issueVerdictTimestamp(key));
    if (timestamps.length > 0 && mode != AttemptPlan.Mode.REHEARSAL) {
      setFirstTimestamp(timestamps[0]);
    }
    return timestamps;
  }

  private void countFactBytes(Answer answer, ReadRequests needs) {
    int byteCount = answer.response.getFacts().getSerializedSize();
    facts.byteCount += byteCount;
    optionalFactBytes += needs.hasOptionalFacts ? byteCount : 0;
    facts.listByteCount += ShardRound.countListBytes(answer.response.getFacts());
    CommitLimit.FACTS.checkSize(facts.byteCount);
    CommitLimit.LISTS.checkSize(facts.listByteCount);
    CommitLimit.FACTS.checkSize(optionalFactBytes, MAX_OPTIONAL_FACT_BYTES);
  }

  private void reserveMemory(long answerBytes, long effectBytes) {
    var usage =
        new EvaluationMemory.Usage(facts.byteCount, answerBytes, effectBytes, chainHeapBytes);
    if (!memoryReserver.tryReserve(usage)) {
      throw new InsufficientMemory(usage);
    }
  }

  private PredecessorLoader createPredecessorLoader() {
    ShardState state = upload.context().state();
    return new PredecessorLoader(
        state.getStore(),
        upload.context().request().getHomeKey(),
        state.getCounters().getHorizon(),
        memory.getChainMemory(),
        heapBytes -> {
          if (heapBytes > chainHeapBytes) {
            chainHeapBytes = heapBytes;
            reserveMemory(/* answerBytes= */ 0, /* effectBytes= */ 0);
          }
        });
  }

  private void addAnswer(Answer answer) {
    Objects.requireNonNull(shardRounds.get(answer.shardId)).addAnswers(answer.response);
    if (answer.shardId != key.getShardId()) {
      tokensByShard.put(answer.shardId, answer.response.getToken());
      if (answer.response.getWitnessNodeId() != 0) {
        witnessNodeIdsByShard.put(answer.shardId, answer.response.getWitnessNodeId());
      }
    }
  }

  private void evaluate(long[] timestamps) {
    Evaluator evaluator =
        new Evaluator(
            upload.context(), upload.chunk(), facts, createPredecessorLoader(), timestamps);
    ReadRequests needs = evaluator.getNeeds();
    List<Evaluator.Outcome> outcomes = new ArrayList<>(timestamps.length);
    evaluateChunk(evaluator, timestamps, outcomes);
    if (needs.planNextRound()) {
      if (mode == AttemptPlan.Mode.BUDGETED) {
        budget.chargeRound(timestamps.length);
      }
      discardTimestamps();
      var _ = createRound(needs, /* needsParents= */ false, /* isOrdered= */ false).get();
      return;
    }
    if (mode == AttemptPlan.Mode.REHEARSAL) {
      throw new Rehearsed();
    }
    LeaseConflict conflict =
        outcomes.isEmpty() || Trials.isDiscarded(upload.context().request(), outcomes)
            ? null
            : LeaseConflict.find(facts, timestamps[0]);
    if (conflict != null) {
      awaitLeases(conflict, needs);
      return;
    }
    long effectBytes = 0;
    for (Evaluator.Outcome outcome : outcomes) {
      for (EffectWriter.Part part : outcome.effects()) {
        effectBytes += part.serialized().size();
      }
    }
    reserveMemory(/* answerBytes= */ 0, effectBytes);
    DeviceRecord device =
        upload.isComplete() ? upload.context().getUpdatedDevice(!outcomes.isEmpty()) : null;
    ShardEntry entry =
        new DecisionEncoder(upload.context(), shardMap)
            .encode(key, outcomes, tokensByShard, device);
    result.complete(new Proposal(entry, outcomes, device, witnessNodeIdsByShard));
  }

  private void evaluateChunk(
      Evaluator evaluator, long[] timestamps, List<Evaluator.Outcome> outcomes) {
    try {
      for (int i = 0; i < timestamps.length; i++) {
        outcomes.add(evaluator.evaluate(upload.chunk().get(i), timestamps[i]));
        budget.chargeTransaction(i, timestamps.length, evaluator.getStepCount());
      }
    } catch (NomadtreeException e) {
      // A limit counts only on real facts, and the next round replaces the assumed ones.
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED || !evaluator.getNeeds().hasAssumptions) {
        throw e;
      }
    } catch (IllegalStateException e) {
      // Under its weak locks, the facts of two rounds can contradict each other.
      throw mode == AttemptPlan.Mode.REHEARSAL ? new Rehearsed() : e;
    }
  }

  /**
   * The first conflict ends the attempt, so that the uploads below those nodes go on. Other nodes
   * can have leases by the next one, which so keeps its locks while it waits.
   */
  private void awaitLeases(LeaseConflict conflict, ReadRequests needs) {
    if (upload.context().hasRevokedLeases().compareAndSet(false, true)) {
      throw conflict;
    }
    discardTimestamps();
    Futures.onComplete(
        conflict.awaitEnd(leadership),
        leadership.getExecutor(),
        _ -> {
          var _ = createRound(needs, /* needsParents= */ false, /* isOrdered= */ false).get();
        },
        result::completeExceptionally);
  }
}
