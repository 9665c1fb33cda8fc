package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.StageEvent;
import io.nomadtree.server.time.ClusterTime;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Decides when a snapshot at a timestamp is final on this shard. That takes a durable promise that
 * all later proposals are higher, and that each prepared attempt that can write one of the read's
 * {@link ReadKeys} has ended or commits above it. A deposed leader is safe too: its successors
 * start above the logged ceiling. Confined to the shard's scheduler.
 */
public final class ReadGate {
  /**
   * How far the ceiling is logged ahead of the cluster's time, so that few reads wait for the log.
   * The next leader starts at the ceiling, so this also bounds the wait for its first verdicts.
   */
  private static final long CEILING_LEAD_MILLIS = 300;

  /** Applies above a timestamp that is itself ahead. It is 4,096 steps of the logical counter. */
  private static final long MIN_CEILING_LEAD = Timestamps.fromDurationMillis(4);

  private static final long WAIT_TIMEOUT_MILLIS = 3000;

  /**
   * Applies behind an attempt whose coordinator's shard is down. A waiting sync holds permits that
   * the syncs of other scopes need, and its verdicts.
   */
  private static final long OUTAGE_WAIT_TIMEOUT_MILLIS = 50;

  private record Blocker(long lowestTimestamp, WrittenKeys keys) {}

  /** The permission to read at one timestamp. Immutable and thread-safe. */
  public static final class Admission {
    private final long[] sortedKeys;
    private final List<Blocker> blockers;

    private Admission(long[] sortedKeys, List<Blocker> blockers) {
      this.sortedKeys = sortedKeys;
      this.blockers = blockers;
    }

    /** Returns whether a reader that is opened from now on sees the final data of {@code key}. */
    public boolean allows(long key) {
      // An attempt that has locked one of those since the read arrived has a higher proposal.
      return Arrays.binarySearch(sortedKeys, key) >= 0
          || getLowestPendingTimestamp(key) == NodeHistory.LATEST;
    }

    /** Returns the lowest timestamp at which {@code key} can still be written, or LATEST. */
    public long getLowestPendingTimestamp(long key) {
      long lowest = NodeHistory.LATEST;
      for (Blocker blocker : blockers) {
        if (blocker.keys.contains(key)) {
          lowest = Math.min(lowest, blocker.lowestTimestamp);
        }
      }
      return lowest;
    }
  }

  private final Leadership leadership;
  private final LockTable lockTable;
  private final AttemptResolver resolver;
  private final ProvisionalFolds folds;
  private final ReadLeases leases;
  private long readCount;
  private long requestedCeiling;
  private CompletableFuture<Void> ceilingLogged = CompletableFuture.completedFuture(null);

  public ReadGate(Leadership leadership, Participant participant, ShardRouter router) {
    this.leadership = leadership;
    lockTable = participant.getLockTable();
    resolver = participant.getResolver();
    folds = participant.getFolds();
    leases = new ReadLeases(leadership, router);
  }

  /**
   * Completes on the scheduler once {@code keys} can be read at {@code timestamp}, which the caller
   * has confirmed to be in the past. Other keys may or may not be allowed.
   */
  public CompletableFuture<Admission> admit(long timestamp, long... keys) {
    long[] sorted = keys.clone();
    Arrays.sort(sorted);
    return admit(timestamp, sorted, holder -> holder.writtenKeys.containsAny(sorted));
  }

  /** As {@link #admit}, for the headers of {@code nodes} and of their local ancestors. */
  public CompletableFuture<Admission> admitHeaders(long timestamp, List<NodeId> nodes) {
    return admit(timestamp, nodes.stream().mapToLong(ReadKeys::getStructureKey).toArray())
        .thenCompose(
            admission ->
                nodes.stream().allMatch(node -> admission.allows(node.placementKey()))
                    ? CompletableFuture.completedFuture(admission)
                    : admitAbsentNodes(timestamp, nodes));
  }

  /** A node without a header can be one that a prepared attempt creates. */
  private CompletableFuture<Admission> admitAbsentNodes(long timestamp, List<NodeId> nodes) {
    return CompletableFuture.supplyAsync(
            () -> {
              try (TreeReader reader = leadership.getState().getTree().openReader()) {
                return nodes.stream()
                    .filter(node -> reader.getHistory(node).isEmpty())
                    .mapToLong(NodeId::placementKey)
                    .toArray();
              }
            },
            leadership.getEnvironment().getCommitPool())
        .thenComposeAsync(partitions -> admit(timestamp, partitions), leadership.getExecutor());
  }

  /**
   * Returns the limits of the folds of a compaction that starts now. They ignore the attempts that
   * {@link ProvisionalFolds} lets it pass. {@code timestamp} is admitted.
   */
  public Admission admitFolds(long timestamp) {
    return new Admission(new long[0], getBlockers(timestamp, holder -> !folds.tryPass(holder)));
  }

  /**
   * {@code truncator} runs after the compactions that have started, and completes once no index
   * covers a timestamp of the finish's records.
   */
  public void setIndexTruncator(Function<Finish, CompletableFuture<?>> truncator) {
    folds.setTruncator(truncator);
  }

  /** As {@link #admit}, but waits for every attempt that could commit at or below the timestamp. */
  public CompletableFuture<Admission> admitAll(long timestamp) {
    return admit(timestamp, new long[0], _ -> true);
  }

  /** As {@link #admitAll}, but it does not wait for an attempt that only reads on this shard. */
  public CompletableFuture<Admission> admitAllPartitions(long timestamp) {
    return admit(timestamp, new long[0], holder -> !holder.writtenKeys.isEmpty());
  }

  private CompletableFuture<Admission> admit(
      long timestamp, long[] sortedKeys, Predicate<LockHolder> overlapsRead) {
    leadership.observe(timestamp);
    List<CompletableFuture<Void>> conditions = new ArrayList<>(0);
    long lead = getCeilingLead(timestamp);
    if (timestamp + lead / 2
        > Math.max(requestedCeiling, leadership.getState().getCounters().getCeiling())) {
      requestedCeiling = timestamp + lead;
      ceilingLogged =
          leadership.append(
              ShardEntry.newBuilder()
                  .setCounters(ShardCounters.newBuilder().setCeiling(requestedCeiling)));
    }
    // A successor also starts above the last commit, which is usually the watermark of a sync.
    ShardCounters counters = leadership.getState().getCounters();
    if (timestamp > Math.max(counters.getCeiling(), counters.getClock())) {
      conditions.add(ceilingLogged);
    }
    long readNumber = readCount++;
    List<LockHolder> awaitedHolders = new ArrayList<>(0);
    for (LockHolder holder : lockTable.getHolders()) {
      if (holder.lowestTimestamp <= timestamp && overlapsRead.test(holder)) {
        CompletableFuture<Void> admitted = new CompletableFuture<>();
        holder.waitingReads.put(readNumber, new LockHolder.WaitingRead(timestamp, admitted));
        awaitedHolders.add(holder);
        conditions.add(admitted);
      }
    }
    awaitedHolders.forEach(resolver::schedulePush);
    if (conditions.isEmpty()) {
      return CompletableFuture.completedFuture(new Admission(sortedKeys, getBlockers(timestamp)));
    }
    CompletableFuture<Admission> result = new CompletableFuture<>();
    String message =
        "a commit that overlaps the read is in doubt on shard " + leadership.getShardId();
    Scheduler.Timer timer =
        leadership.schedule(
            () -> {
              awaitedHolders.forEach(holder -> holder.waitingReads.remove(readNumber));
              result.completeExceptionally(Futures.createUnavailable(message));
            },
            awaitedHolders.stream().anyMatch(resolver::isCoordinatorDown)
                ? OUTAGE_WAIT_TIMEOUT_MILLIS
                : WAIT_TIMEOUT_MILLIS);
    leadership.whenDone(
        CompletableFuture.allOf(conditions.toArray(CompletableFuture<?>[]::new)),
        () -> {
          timer.cancel();
          result.complete(new Admission(sortedKeys, getBlockers(timestamp)));
        });
    return StageEvent.start("gate", leadership.getShardId()).finishWith(result);
  }

  /** The leads of successive leaders must not add up, so they are measured from the time. */
  private long getCeilingLead(long timestamp) {
    ClusterTime time = leadership.getTime();
    return Math.max(
        MIN_CEILING_LEAD,
        time.getTimestampAfter(CEILING_LEAD_MILLIS)
            - Math.max(timestamp, time.getCurrentTimestamp()));
  }

  /**
   * Keeps the history above {@code timestamp} for the next page of a read, unless it is pruned.
   * Check that only after the result has completed, and then return the page.
   */
  public CompletableFuture<Void> renewLease(long timestamp) {
    return leases.renewLease(timestamp);
  }

  /** As {@link #renewLease}, but fails with {@code HISTORY_PRUNED} if that is too late. */
  public CompletableFuture<Void> requireLease(long timestamp) {
    // The tree at timestamp 0 is empty, and needs no history.
    return timestamp == 0
        ? CompletableFuture.completedFuture(null)
        : renewLease(timestamp).thenRun(() -> leadership.getState().checkRetained(timestamp));
  }

  /** Completes with {@code horizon} or a lower lease, once this shard has durably agreed to it. */
  public CompletableFuture<Long> proposeHorizon(long horizon) {
    return leases.proposeHorizon(horizon);
  }

  /** As {@link #renewLease}, on the root's shard and between two advances of its horizon. */
  public CompletableFuture<Void> renewLocalLease(long timestamp) {
    return leases.renewLocalLease(timestamp);
  }

  /** Returns the lowest timestamp that a running read or an undecided attempt needs, or LATEST. */
  public long getLowestTimestampInUse() {
    return lockTable.getHolders().stream()
        .mapToLong(holder -> holder.token - 1)
        .reduce(leases.updateLowestLease(), Math::min);
  }

  private List<Blocker> getBlockers(long timestamp) {
    return getBlockers(timestamp, _ -> true);
  }

  private List<Blocker> getBlockers(long timestamp, Predicate<LockHolder> filter) {
    List<Blocker> blockers = new ArrayList<>();
    for (LockHolder holder : lockTable.getHolders()) {
      if (holder.lowestTimestamp <= timestamp
          && !holder.writtenKeys.isEmpty()
          && filter.test(holder)) {
        blockers.add(new Blocker(holder.lowestTimestamp, holder.writtenKeys));
      }
    }
    return blockers;
  }
}
