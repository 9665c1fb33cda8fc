package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.replication.CommitWitness;
import io.nomadtree.server.replication.ReplicatedLog;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.StageEvent;
import io.nomadtree.server.time.ClusterTime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One term in which this replica leads its shard: the log, the hybrid logical clock and the timers.
 * Everything that a leader keeps in memory hangs off one instance and is discarded with it.
 * Confined to the shard's scheduler, except for the getters.
 */
public final class Leadership implements Scheduler {
  /** The entry usually arrives with the offer, and needs only the follower's fsync. */
  private static final long WITNESS_TIMEOUT_MILLIS = 150;

  /** See {@link #confirmRecentMajority}. A shard with 20 log rounds a second needs no others. */
  private static final long RECENT_MAJORITY_MILLIS = 50;

  private static final int RECENT_MAJORITY_ROUND_COUNT = 4;

  private final int shardId;
  private final long term;
  private final ShardState state;
  private final ReplicatedLog log;
  private final Scheduler scheduler;
  private final Environment environment;
  private final ClusterTime time;
  private final TaskMonitor tasks;
  private volatile KeyRange range;

  /**
   * The first timestamp of each attempt that has drawn some and is undecided, in ascending order.
   */
  private final SequencedMap<AttemptKey, Long> undecidedTimestamps = new LinkedHashMap<>();

  private final LogLatency logLatency = new LogLatency();
  private boolean isSamplingLatency;
  private volatile long lastMajorityMillis = Long.MIN_VALUE;
  private long clock;
  private boolean isClosed;
  private CompletableFuture<Void> lastTimestampedAppend = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> lastOfferedAppend = CompletableFuture.completedFuture(null);

  public Leadership(
      int shardId,
      KeyRange range,
      long term,
      ShardState state,
      ReplicatedLog log,
      Scheduler scheduler,
      Environment environment,
      ClusterTime time) {
    this.shardId = shardId;
    this.range = range;
    this.term = term;
    this.state = state;
    this.log = log;
    this.scheduler = scheduler;
    this.environment = environment;
    this.time = time;
    tasks = new TaskMonitor(shardId, environment::getMonotonicMillis);
    // Earlier leaders can have served reads up to the ceiling.
    observe(Math.max(state.getCounters().getCeiling(), state.getCounters().getClock()));
  }

  public int getShardId() {
    return shardId;
  }

  /** The store can also hold records of other keys, left by a split. They must be ignored. */
  public KeyRange getRange() {
    return range;
  }

  public void setRange(KeyRange narrowed) {
    range = narrowed;
  }

  public long getTerm() {
    return term;
  }

  public ShardState getState() {
    return state;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public TaskMonitor getTasks() {
    return tasks;
  }

  public LogLatency getLogLatency() {
    return logLatency;
  }

  public ClusterTime getTime() {
    return time;
  }

  /** Returns a timestamp above all that this shard has applied, served or observed. */
  public long issueTimestamp() {
    observe(Math.max(state.getCounters().getClock(), time.getCurrentTimestamp()));
    clock = Timestamps.getNext(clock, shardId);
    return clock;
  }

  /** As {@link #issueTimestamp}, for a verdict. It stays open until {@link #endAttempt}. */
  public long issueVerdictTimestamp(AttemptKey attempt) {
    long timestamp = issueTimestamp();
    undecidedTimestamps.putIfAbsent(attempt, timestamp);
    return timestamp;
  }

  /** The attempt is aborted, or its decision is in the log. */
  void endAttempt(AttemptKey attempt) {
    undecidedTimestamps.remove(attempt);
  }

  /**
   * Returns a timestamp above which all verdicts lie that follow {@code entry} in the log. This
   * leader issues only higher ones from now on, and its successors start above the logged counters.
   */
  private long closeTimestamp(ShardEntry.Builder entry) {
    if (entry.hasDecision()) {
      endAttempt(entry.getDecision().getAttempt());
    }
    ShardCounters applied = state.getCounters();
    long loggedClock = Math.max(applied.getClock(), entry.getCounters().getClock());
    observe(loggedClock);
    long loggedCeiling = Math.max(applied.getCeiling(), entry.getCounters().getCeiling());
    long closed = Math.min(clock, Math.max(loggedClock, loggedCeiling));
    Map.Entry<AttemptKey, Long> oldest = undecidedTimestamps.firstEntry();
    return oldest == null ? closed : Math.min(closed, oldest.getValue() - 1);
  }

  /** Returns a timestamp that is at least that of each read that any term has served. */
  public long getLogicalClock() {
    return clock;
  }

  public void observe(long timestamp) {
    clock = Math.max(clock, timestamp);
    time.observeTimestamp(clock);
  }

  /** Completes on the scheduler once the entry is applied. It fails only if the term has ended. */
  public CompletableFuture<Void> append(ShardEntry.Builder entry) {
    if (entry.hasCounters()) {
      long closed = closeTimestamp(entry);
      entry.getCountersBuilder().setClosed(closed);
    }
    if (!entry.hasDecision() && !entry.hasWrites()) {
      return append(entry.build().toByteString());
    }
    long verdictTimestamp = entry.hasDecision() ? entry.getCounters().getClock() : 0;
    entry.setTimestamp(verdictTimestamp != 0 ? verdictTimestamp : issueTimestamp());
    lastTimestampedAppend = append(entry.build().toByteString());
    return lastTimestampedAppend;
  }

  /** Completes once all entries that have been appended with a timestamp are applied. */
  public CompletableFuture<Void> getLastTimestampedAppend() {
    return lastTimestampedAppend;
  }

  public CompletableFuture<Void> append(ByteString serializedEntry) {
    CompletableFuture<Void> applied =
        StageEvent.start("replicate", shardId).finishWith(log.append(term, serializedEntry));
    if (!isSamplingLatency) {
      isSamplingLatency = true;
      long startMillis = environment.getMonotonicMillis();
      var _ =
          applied.thenRun(
              () -> {
                isSamplingLatency = false;
                lastMajorityMillis = environment.getMonotonicMillis();
                logLatency.addSample(lastMajorityMillis - startMillis);
              });
    }
    return applied;
  }

  /**
   * See {@link ReplicatedLog#offerToWitness}. Others can then act on the last entry before {@code
   * applied}, its result, completes.
   */
  public void offerToWitness(
      CompletableFuture<Void> applied, int nodeId, Consumer<LogPosition> onOffer) {
    lastOfferedAppend = applied;
    log.offerToWitness(term, nodeId, position -> execute(() -> onOffer.accept(position)));
  }

  /** Completes with whether {@code witness} has proved the commit in time. Thread-safe. */
  public CompletableFuture<Boolean> awaitWitness(CommitWitness witness, LogPosition offered) {
    CompletableFuture<Boolean> isCommitted = witness.awaitCommit(offered);
    if (!isCommitted.isDone()) {
      Timer timer = scheduler.schedule(() -> isCommitted.complete(false), WITNESS_TIMEOUT_MILLIS);
      var _ = isCommitted.thenRun(timer::cancel);
    }
    return isCommitted;
  }

  /** As {@link #append}, and the state after the entry also becomes that of a new shard. */
  public CompletableFuture<Void> appendFork(ShardEntry.Builder entry, int newShardId) {
    return log.appendFork(term, entry.build().toByteString(), newShardId);
  }

  /** Completes once the shard's horizon is durably at least {@code horizon}. */
  public CompletableFuture<Void> advanceHorizon(long horizon) {
    return horizon <= state.getCounters().getHorizon()
        ? CompletableFuture.completedFuture(null)
        : append(
            ShardEntry.newBuilder().setCounters(ShardCounters.newBuilder().setHorizon(horizon)));
  }

  /**
   * Completes once a majority has confirmed that no later leader existed when it was called, and
   * the state has each entry that another node has acted on by then.
   */
  public CompletableFuture<Void> confirm() {
    CompletableFuture<Void> confirmed = log.confirmLeadership(term);
    return lastOfferedAppend.isDone()
        ? confirmed
        : CompletableFuture.allOf(confirmed, lastOfferedAppend);
  }

  /**
   * Completes at once if a majority has just logged an entry, and otherwise once one has confirmed
   * the term. It proves nothing, but the next entry is then likely to commit. It never completes if
   * the term ends first. Thread-safe.
   */
  public CompletableFuture<Void> confirmRecentMajority() {
    long maxAgeMillis =
        logLatency.scaleTimeout(RECENT_MAJORITY_MILLIS, RECENT_MAJORITY_ROUND_COUNT);
    if (lastMajorityMillis >= environment.getMonotonicMillis() - maxAgeMillis) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> confirmed = new CompletableFuture<>();
    execute(() -> whenDone(log.confirmLeadership(term), () -> confirmed.complete(null)));
    return confirmed;
  }

  /** Runs {@code task} on the scheduler unless the term has ended by then. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    scheduler.execute(() -> runIfOpen(task));
  }

  /** Returns {@link #execute} as an executor. */
  public Executor getExecutor() {
    return this;
  }

  @Override
  public Timer schedule(Runnable task, long delayMillis) {
    return scheduler.schedule(() -> runIfOpen(task), delayMillis);
  }

  /** Runs {@code task} after an {@link #append} or {@link #confirm} succeeds. */
  public void whenDone(CompletableFuture<Void> logOperation, Runnable task) {
    Futures.onComplete(logOperation, getExecutor(), _ -> task.run(), _ -> {});
  }

  public void close() {
    isClosed = true;
  }

  private void runIfOpen(Runnable task) {
    if (!isClosed) {
      task.run();
    }
  }
}
