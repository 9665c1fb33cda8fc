package io.nomadtree.server.commit;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.Decision;
import io.nomadtree.server.proto.RemoteFinish;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends logged decisions to their participants until each has applied its part, and then has the
 * decision records removed. Confined to the shard's scheduler.
 */
final class DecisionFinisher {
  private static final long RETRY_DELAY_MILLIS = 100;

  /** How long a finished decision waits for another entry to carry its removal. */
  private static final long FORGET_DELAY_MILLIS = 1000;

  private final Leadership leadership;
  private final ShardRouter router;
  private final Set<AttemptKey> finishing = new HashSet<>();

  /** Those of {@link #finishing} for which a call to a participant has failed. */
  private final Set<AttemptKey> delayed = new HashSet<>();

  private List<AttemptKey> finished = new ArrayList<>();
  private boolean isForgetScheduled;

  DecisionFinisher(Leadership leadership, ShardRouter router) {
    this.leadership = leadership;
    this.router = router;
  }

  boolean isIdle() {
    return finishing.isEmpty();
  }

  boolean hasDelayedDecision() {
    return !delayed.isEmpty();
  }

  boolean isFinishing(AttemptKey attempt) {
    return finishing.contains(attempt);
  }

  /**
   * Sends the finishes of the decision that was just appended to the participants with a witness,
   * without waiting for {@code logged}. The result gets those calls by shard, as they are made.
   */
  Map<Integer, CompletableFuture<?>> offerFinishes(
      Decision decision,
      CompletableFuture<Void> logged,
      Map<Integer, Integer> witnessNodeIdsByShard) {
    Map<Integer, CompletableFuture<?>> calls = new HashMap<>();
    for (RemoteFinish remote : decision.getRemoteFinishesList()) {
      Integer nodeId = witnessNodeIdsByShard.get(remote.getShardId());
      if (nodeId != null) {
        leadership.offerToWitness(
            logged,
            nodeId,
            position -> {
              if (!logged.isDone()) {
                calls.put(
                    remote.getShardId(),
                    router.call(
                        remote.getShardId(), createRequest(remote).setOfferedDecision(position)));
              }
            });
      }
    }
    return calls;
  }

  /**
   * Completes on the scheduler once every participant that has writes has applied them.
   *
   * @param earlyCalls from {@link #offerFinishes}
   */
  CompletableFuture<Void> finish(Decision decision, Map<Integer, CompletableFuture<?>> earlyCalls) {
    List<CompletableFuture<Void>> all = new ArrayList<>();
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    for (RemoteFinish remote : decision.getRemoteFinishesList()) {
      CompletableFuture<Void> applied = new CompletableFuture<>();
      CompletableFuture<?> early = earlyCalls.get(remote.getShardId());
      if (early == null) {
        send(remote, applied);
      } else {
        Futures.onComplete(
            early,
            leadership.getExecutor(),
            _ -> applied.complete(null),
            _ -> send(remote, applied));
      }
      all.add(applied);
      if (!remote.getFinish().getWrites().isEmpty()) {
        writers.add(applied);
      }
    }
    if (!all.isEmpty()) {
      finishing.add(decision.getAttempt());
      Futures.onComplete(
          Futures.collect(all), Runnable::run, _ -> forget(decision.getAttempt()), _ -> {});
    }
    return CompletableFuture.allOf(writers.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the decisions that the caller's next entry has to remove. */
  List<AttemptKey> takeFinished() {
    List<AttemptKey> taken = finished;
    finished = new ArrayList<>();
    return taken;
  }

  private void send(RemoteFinish remote, CompletableFuture<Void> applied) {
    Futures.onComplete(
        router.call(remote.getShardId(), createRequest(remote)),
        leadership.getExecutor(),
        _ -> applied.complete(null),
        _ -> {
          delayed.add(remote.getFinish().getAttempt());
          leadership.schedule(() -> send(remote, applied), RETRY_DELAY_MILLIS);
        });
  }

  private static ShardRequest.Builder createRequest(RemoteFinish remote) {
    return ShardRequest.newBuilder().setFinish(remote.getFinish());
  }

  private void forget(AttemptKey attempt) {
    finishing.remove(attempt);
    delayed.remove(attempt);
    finished.add(attempt);
    if (!isForgetScheduled) {
      isForgetScheduled = true;
      leadership.schedule(this::logFinished, FORGET_DELAY_MILLIS);
    }
  }

  private void logFinished() {
    isForgetScheduled = false;
    if (!finished.isEmpty()) {
      var _ = leadership.append(ShardEntry.newBuilder().addAllForgottenDecisions(takeFinished()));
    }
  }
}
