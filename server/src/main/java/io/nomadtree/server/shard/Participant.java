package io.nomadtree.server.shard;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.PrepareRequest;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.proto.PreparedRound;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.StageEvent;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.PendingIndexException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A shard leader's side of the two-phase commit. It takes locks, logs them, and returns facts; it
 * never votes and never aborts a prepared attempt by itself. Confined to the shard's scheduler.
 *
 * <p>The locks of an attempt that this leader also coordinates are not logged: its decision enters
 * the same log in the same term, or not at all.
 */
public final class Participant {
  /** Of an attempt that takes its locks in shard order. */
  public static final int MAX_LOCK_TIMEOUT_MILLIS = 20_000;

  private static final int RELEASE_0_4_ORDERED_TIMEOUT_MILLIS = 1000;

  private final Leadership leadership;
  private final ShardRouter router;
  private final LockTable lockTable;
  private final PositionLeases leases;
  private final PartitionLeases partitionLeases;
  private final AttemptResolver resolver;
  private final ProvisionalFolds folds;

  public Participant(Leadership leadership, ShardRouter router) {
    this.leadership = leadership;
    this.router = router;
    lockTable = new LockTable(leadership);
    leases = new PositionLeases(leadership, lockTable);
    partitionLeases = new PartitionLeases(leadership, lockTable, router);
    resolver = new AttemptResolver(leadership, router, lockTable, this::abortAttempt);
    folds = new ProvisionalFolds(leadership, router, resolver);
    for (List<PreparedRound> rounds : leadership.getState().getPreparedAttempts()) {
      for (PreparedRound round : rounds) {
        LockHolder holder =
            lockTable.grant(
                round.getAttempt(),
                PackedLocks.decode(round.getLocks(), round.getDeclaresAllWrites()),
                round::getToken);
        holder.confirmedRound = Math.max(holder.confirmedRound, round.getRound());
        // An earlier leader can have answered.
        holder.lowestTimestamp = holder.token;
        leadership.observe(round.getToken());
      }
    }
    // These are as old as the election, and their coordinators can have failed with the last
    // leader.
    List.copyOf(lockTable.getHolders()).forEach(resolver::resolveAttempt);
    resolver.schedulePoll();
  }

  public boolean holdsLocks(AttemptKey attempt) {
    return lockTable.getHolder(attempt) != null;
  }

  /** Returns whether no attempt holds a lock. */
  public boolean isIdle() {
    return lockTable.getHolders().isEmpty() && leadership.getState().getPreparedAttemptCount() == 0;
  }

  /** Returns whether the last call to the coordinator of a prepared attempt has failed. */
  public boolean hasAttemptInDoubt() {
    return lockTable.getHolders().stream()
        .anyMatch(holder -> holder.hasFailedCall && !holder.isFinishing);
  }

  PositionLeases getLeases() {
    return leases;
  }

  public PartitionLeases getPartitionLeases() {
    return partitionLeases;
  }

  AttemptResolver getResolver() {
    return resolver;
  }

  ProvisionalFolds getFolds() {
    return folds;
  }

  LockTable getLockTable() {
    return lockTable;
  }

  public CompletableFuture<PrepareResponse> prepare(PrepareRequest request) {
    CommitLimit.LOCKS.checkSize(request.getLocks().size());
    LockHolder holder = lockTable.getHolder(request.getAttempt());
    if (holder != null && !holder.confirmation.isDone()) {
      // The coordinator's witness has learned of the last round's commit first.
      return holder.confirmation.thenComposeAsync(_ -> prepare(request), leadership.getExecutor());
    }
    CompletableFuture<PrepareResponse> result = new CompletableFuture<>();
    if (request.getLocks().isEmpty()) {
      continuePrepare(request, result);
      return result;
    }
    lockTable.acquire(
        request.getAttempt(),
        PackedLocks.decode(request.getLocks(), request.getDeclaresAllWrites()),
        request.getPriority() != 0
            ? request.getPriority()
            : leadership.getTime().getCurrentTimestamp(),
        getLockTimeoutMillis(request),
        outcome -> {
          if (outcome == PrepareResponse.Outcome.PREPARED) {
            continuePrepare(request, result);
          } else {
            result.complete(PrepareResponse.newBuilder().setOutcome(outcome).build());
          }
        });
    return result;
  }

  /**
   * A coordinator of release 0.4.0 sends no priority, so each of its attempts joins the end of the
   * queue. With its own timeout, it would never reach the head of a long one.
   */
  private static int getLockTimeoutMillis(PrepareRequest request) {
    boolean isOrderedWithoutPriority =
        request.getPriority() == 0
            && request.getLockTimeoutMillis() >= RELEASE_0_4_ORDERED_TIMEOUT_MILLIS;
    return isOrderedWithoutPriority ? MAX_LOCK_TIMEOUT_MILLIS : request.getLockTimeoutMillis();
  }

  private void continuePrepare(PrepareRequest request, CompletableFuture<PrepareResponse> result) {
    LockHolder holder = lockTable.getHolder(request.getAttempt());
    boolean takesLocks = !request.getLocks().isEmpty();
    // A deposed leader can lack a round, and with it the commits that the round waited for.
    if (holder == null
        || holder.isFinishing
        || holder.confirmedRound < request.getRound() - (takesLocks ? 1 : 0)) {
      resolver.schedulePoll();
      result.completeExceptionally(
          Futures.createUnavailable("attempt is not prepared on this replica"));
      return;
    }
    if (request.getWitnessNodeId() != 0 && holder.lowestTimestamp == NodeHistory.LATEST) {
      holder.witness = router.findWitness(holder.attempt.getShardId());
    }
    boolean needsParents = request.getQuery().getNeedsParents();
    CompletableFuture<Void> leased =
        needsParents ? leases.coverShortLease() : CompletableFuture.completedFuture(null);
    CompletableFuture<LogPosition> logged;
    if (takesLocks && !isCoordinatedHere(holder)) {
      logged = logRound(holder, request);
    } else {
      holder.confirmedRound = Math.max(holder.confirmedRound, request.getRound());
      logged = CompletableFuture.completedFuture(LogPosition.getDefaultInstance());
    }
    long releaseCount = lockTable.getExclusiveReleaseCount();
    KeyRange parentRange = needsParents ? leadership.getRange() : null;
    CompletableFuture<FactReader.Result> facts =
        PendingIndexException.retryRead(
            leadership,
            () ->
                CompletableFuture.supplyAsync(
                    () ->
                        StageEvent.measure(
                            "readFacts",
                            leadership.getShardId(),
                            () ->
                                FactReader.read(
                                    leadership.getState(), request.getQuery(), parentRange)),
                    leadership.getEnvironment().getCommitPool()));
    Futures.onComplete(
        CompletableFuture.allOf(facts, logged, leased, partitionLeases.closeLeases(holder)),
        leadership.getExecutor(),
        _ -> result.complete(createResponse(holder, facts.join(), releaseCount, logged.join())),
        result::completeExceptionally);
  }

  /**
   * Completes with the round's position once that is offered to the coordinator's witness, or with
   * the default instance if it is applied first.
   */
  private CompletableFuture<LogPosition> logRound(LockHolder holder, PrepareRequest request) {
    PreparedRound.Builder round =
        PreparedRound.newBuilder()
            .setAttempt(holder.attempt)
            .setToken(holder.token)
            .setRound(request.getRound())
            .setLocks(request.getLocks())
            .setDeclaresAllWrites(request.getDeclaresAllWrites());
    CompletableFuture<Void> applied = leadership.append(ShardEntry.newBuilder().setPrepare(round));
    CompletableFuture<LogPosition> logged = new CompletableFuture<>();
    CompletableFuture<Void> confirmation =
        applied.whenComplete(
            (_, error) -> {
              if (error != null) {
                logged.completeExceptionally(error);
              } else {
                holder.confirmedRound = Math.max(holder.confirmedRound, request.getRound());
                logged.complete(LogPosition.getDefaultInstance());
              }
            });
    if (request.getWitnessNodeId() != 0) {
      holder.confirmation = confirmation;
      leadership.offerToWitness(applied, request.getWitnessNodeId(), logged::complete);
    }
    resolver.schedulePoll();
    return logged;
  }

  private PrepareResponse createResponse(
      LockHolder holder, FactReader.Result read, long releaseCount, LogPosition offered) {
    PrepareResponse.Builder response =
        PrepareResponse.newBuilder()
            .setOutcome(PrepareResponse.Outcome.PREPARED)
            .setToken(holder.token)
            .setFacts(read.facts())
            .setWitnessNodeId(holder.witness == null ? 0 : router.getNodeId());
    if (offered.getIndex() != 0) {
      response.setOfferedRound(offered);
    }
    if (!read.parents().isEmpty()) {
      response.setParents(
          leases
              .grantLeases(read.parents(), releaseCount, /* allowsLongLeases= */ false)
              .setHistories(PackedHistories.encode(read.parents())));
    }
    leases.addRunningLeases(holder, response);
    // It exceeds every commit that the facts name, and every lease that has ended.
    long proposal = leadership.issueTimestamp();
    if (holder.lowestTimestamp == NodeHistory.LATEST && !isCoordinatedHere(holder)) {
      holder.lowestTimestamp = proposal;
    }
    return response.setProposal(proposal).build();
  }

  /** Applies or aborts an attempt of another shard, and completes once that is durable. */
  public CompletableFuture<Void> finish(Finish finish) {
    LockHolder holder = lockTable.getHolder(finish.getAttempt());
    if (holder != null) {
      holder.isFinishing = true;
    }
    lockTable.cancelWaitersOf(finish.getAttempt());
    // Also without a holder: only the log proves that this replica is not a deposed leader.
    ShardEntry.Builder entry = ShardEntry.newBuilder().setFinish(finish);
    CompletableFuture<?> truncation = holder == null ? null : folds.truncateIndexes(holder, finish);
    CompletableFuture<Void> logged =
        truncation == null
            ? leadership.append(entry)
            : truncation.thenComposeAsync(_ -> leadership.append(entry), leadership.getExecutor());
    if (holder != null) {
      leadership.whenDone(logged, () -> lockTable.release(holder));
    }
    return logged;
  }

  /** As {@link #finish}, for a decision that counts once the attempt's witness has proved it. */
  public CompletableFuture<Void> finishOffered(Finish finish, LogPosition decision) {
    LockHolder holder = lockTable.getHolder(finish.getAttempt());
    CompletableFuture<Boolean> isCommitted =
        holder == null || holder.witness == null
            ? CompletableFuture.completedFuture(false)
            : leadership.awaitWitness(holder.witness, decision);
    return isCommitted.thenComposeAsync(
        isProved ->
            isProved
                ? finish(finish)
                : CompletableFuture.failedFuture(
                    Futures.createUnavailable("no witness has proved the decision's commit")),
        leadership.getExecutor());
  }

  private void abortAttempt(AttemptKey attempt) {
    var _ = finish(Finish.newBuilder().setAttempt(attempt).build());
  }

  /** Records the first timestamp of an attempt that this leader coordinates, or LATEST for none. */
  public void setLocalTimestamp(AttemptKey attempt, long timestamp) {
    LockHolder holder = lockTable.getHolder(attempt);
    if (holder != null) {
      holder.setLowestTimestamp(timestamp);
    }
  }

  /** Releases the locks of an attempt that this leader coordinates. */
  public void releaseLocal(AttemptKey attempt) {
    leadership.endAttempt(attempt);
    lockTable.cancelWaitersOf(attempt);
    LockHolder holder = lockTable.getHolder(attempt);
    if (holder != null) {
      lockTable.release(holder);
    }
  }

  private boolean isCoordinatedHere(LockHolder holder) {
    return holder.attempt.getShardId() == leadership.getShardId();
  }
}
