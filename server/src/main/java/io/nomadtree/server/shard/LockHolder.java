package io.nomadtree.server.shard;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.replication.CommitWitness;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An attempt that holds locks on this shard. Confined to the shard's scheduler. */
final class LockHolder {
  final AttemptKey attempt;

  /** Issued with the first lock. No transaction of the attempt gets a lower timestamp. */
  final long token;

  final long grantedMillis;
  final List<LockEntry> locks = new ArrayList<>();

  /**
   * By read number. The release completes them. It can take hours, so a read that times out removes
   * its own.
   */
  final Map<Long, CompletableFuture<Void>> waitingReads = new LinkedHashMap<>();

  PartitionSet writtenPartitions = PartitionSet.EMPTY;

  /** The last round whose locks are known to be durable. */
  int confirmedRound;

  /**
   * The attempt commits above it. Until the first answer it is LATEST, because that answer's
   * proposal will exceed each read that has arrived by then.
   */
  long lowestProposal = NodeHistory.LATEST;

  /** Completes once {@link #confirmedRound} includes each round that has been answered. */
  CompletableFuture<?> confirmation = CompletableFuture.completedFuture(null);

  /** Of the coordinator's log. It is from before the first answer, and so before the decision. */
  @Nullable CommitWitness witness;

  boolean hasExclusivePartition;
  boolean isFinishing;
  boolean isResolving;

  LockHolder(AttemptKey attempt, long token, long grantedMillis) {
    this.attempt = attempt;
    this.token = token;
    this.grantedMillis = grantedMillis;
  }
}
