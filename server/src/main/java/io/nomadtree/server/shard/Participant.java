package io.nomadtree.server.shard;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.PrepareRequest;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.proto.PreparedRound;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardRouter;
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
  private static final long RESOLVE_INTERVAL_MILLIS = 250;

  /** In log rounds: twice the age of a usual attempt. */
  private static final int RESOLVE_ROUND_COUNT = 8;

  private final Leadership leadership;
  private final ShardRouter router;
  private final LockTable lockTable;
  private final PositionLeases leases;
  private boolean isResolveScheduled;

  public Participant(Leadership leadership, ShardRouter router) {
    this.leadership = leadership;
    this.router = router;
    lockTable = new LockTable(leadership);
    leases = new PositionLeases(leadership, lockTable);
    for (List<PreparedRound> rounds : leadership.getState().getPreparedAttempts()) {
      for (PreparedRound round : rounds) {
        LockHolder holder =
            lockTable.grant(
                round.getAttempt(), PackedLocks.decode(round.getLocks()), round::getToken);
        holder.confirmedRound = Math.max(holder.confirmedRound, round.getRound());
        // An earlier leader can have answered.
        holder.lowestProposal = holder.token;
        leadership.observe(round.getToken());
      }
    }
    scheduleResolve();
  }

  public boolean holdsLocks(AttemptKey attempt) {
    return lockTable.getHolder(attempt) != null;
  }

  /** Returns whether no attempt holds a lock. */
  public boolean isIdle() {
    return lockTable.getHolders().isEmpty() && leadership.getState().getPreparedAttemptCount() == 0;
  }

  PositionLeases getLeases() {
    return leases;
  }

  LockTable getLockTable() {
    return lockTable;
  }

  public CompletableFuture<PrepareResponse> prepare(PrepareRequest request) {
    CommitLimit.LOCKS.checkSize(request.getLocks().size());
    CompletableFuture<PrepareResponse> result = new CompletableFuture<>();
    if (request.getLocks().isEmpty()) {
      continuePrepare(request, result);
      return result;
    }
    lockTable.acquire(
        request.getAttempt(),
        PackedLocks.decode(request.getLocks()),
        request.getLockTimeoutMillis(),
        outcome -> {
          if (outcome == PrepareResponse.Outcome.PREPARED) {
            continuePrepare(request, result);
          } else {
            result.complete(PrepareResponse.newBuilder().setOutcome(outcome).build());
          }
        });
    return result;
  }

  private void continuePrepare(PrepareRequest request, CompletableFuture<PrepareResponse> result) {
    LockHolder holder = lockTable.getHolder(request.getAttempt());
    boolean takesLocks = !request.getLocks().isEmpty();
    // A deposed leader can lack a round, and with it the commits that the round waited for.
    if (holder == null
        || holder.isFinishing
        || holder.confirmedRound < request.getRound() - (takesLocks ? 1 : 0)) {
      scheduleResolve();
      result.completeExceptionally(
          Futures.createUnavailable("attempt is not prepared on this replica"));
      return;
    }
    CompletableFuture<Void> logged = CompletableFuture.completedFuture(null);
    if (takesLocks && !isCoordinatedHere(holder)) {
      PreparedRound.Builder round =
          PreparedRound.newBuilder()
              .setAttempt(holder.attempt)
              .setToken(holder.token)
              .setRound(request.getRound())
              .setLocks(request.getLocks());
      logged = leadership.append(ShardEntry.newBuilder().setPrepare(round));
      scheduleResolve();
    }
    boolean needsParents = request.getQuery().getNeedsParents();
    if (needsParents) {
      logged = CompletableFuture.allOf(logged, leases.coverShortLease());
    }
    long releaseCount = lockTable.getExclusiveReleaseCount();
    KeyRange parentRange = needsParents ? leadership.getRange() : null;
    CompletableFuture<FactReader.Result> facts =
        CompletableFuture.supplyAsync(
            () -> FactReader.read(leadership.getState(), request.getQuery(), parentRange),
            leadership.getEnvironment().getCommitPool());
    Futures.onComplete(
        facts.thenCombine(logged, (read, _) -> read),
        leadership.getExecutor(),
        read -> {
          holder.confirmedRound = Math.max(holder.confirmedRound, request.getRound());
          result.complete(createResponse(holder, read, releaseCount));
        },
        result::completeExceptionally);
  }

  private PrepareResponse createResponse(
      LockHolder holder, FactReader.Result read, long releaseCount) {
    PrepareResponse.Builder response =
        PrepareResponse.newBuilder()
            .setOutcome(PrepareResponse.Outcome.PREPARED)
            .setToken(holder.token)
            .setFacts(read.facts());
    if (!read.parents().isEmpty()) {
      response.setParents(
          leases
              .grantLeases(read.parents(), releaseCount, /* allowsLongLeases= */ false)
              .setHistories(PackedHistories.encode(read.parents())));
    }
    leases.addRunningLeases(holder, response);
    // It exceeds every commit that the facts name, and every lease that has ended.
    long proposal = leadership.issueTimestamp();
    holder.lowestProposal = Math.min(holder.lowestProposal, proposal);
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
    CompletableFuture<Void> logged = leadership.append(ShardEntry.newBuilder().setFinish(finish));
    if (holder != null) {
      leadership.whenDone(logged, () -> lockTable.release(holder));
    }
    return logged;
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

  private void scheduleResolve() {
    if (!isResolveScheduled && !lockTable.getHolders().isEmpty()) {
      isResolveScheduled = true;
      leadership.schedule(this::resolveOldAttempts, RESOLVE_INTERVAL_MILLIS);
    }
  }

  /** Asks the coordinators about attempts whose abort may have been lost. */
  private void resolveOldAttempts() {
    long oldBeforeMillis =
        leadership.getEnvironment().getMonotonicMillis()
            - leadership.getLogLatency().scaleTimeout(RESOLVE_INTERVAL_MILLIS, RESOLVE_ROUND_COUNT);
    for (LockHolder holder : List.copyOf(lockTable.getHolders())) {
      if (holder.grantedMillis <= oldBeforeMillis
          && !holder.isFinishing
          && !holder.isResolving
          && !isCoordinatedHere(holder)) {
        resolve(holder);
      }
    }
    isResolveScheduled = false;
    scheduleResolve();
  }

  private void resolve(LockHolder holder) {
    holder.isResolving = true;
    Futures.onComplete(
        router.call(
            holder.attempt.getShardId(), ShardRequest.newBuilder().setResolve(holder.attempt)),
        leadership.getExecutor(),
        response -> {
          holder.isResolving = false;
          if (response.getIsAborted() && !holder.isFinishing) {
            var _ = finish(Finish.newBuilder().setAttempt(holder.attempt).build());
          }
        },
        _ -> holder.isResolving = false);
  }
}
