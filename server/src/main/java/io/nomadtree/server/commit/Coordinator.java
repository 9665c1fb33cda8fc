package io.nomadtree.server.commit;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.Decision;
import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.proto.RemoteFinish;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.proto.UploadResponse;
import io.nomadtree.server.redaction.RedactionLookup;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.rpc.StaleShardMapException;
import io.nomadtree.server.rules.SourceCache;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.runtime.StageEvent;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.Participant;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.validation.Failure;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Decides the uploads whose home is on this shard, one at a time for each home key, so that a
 * concurrent resend finds the verdicts of the first copy. Confined to the shard's scheduler, except
 * that an upload is loaded and its attempt is started in one task of the commit pool.
 *
 * <p>Aborts are presumed: an attempt that is neither running nor in a stored decision can never
 * commit, because a decision is appended only in the attempt's own term.
 */
public final class Coordinator {
  private static final int MAX_ENTRY_BYTES = 47 << 20;
  private static final int MAX_LOCK_RETRY_COUNT = 3;
  private static final int MAX_QUEUED_UPLOADS_PER_SENDER = 16;
  private static final long POLL_INTERVAL_MILLIS = 2;
  private static final long WAIT_TIMEOUT_MILLIS = 5000;

  /** Any subject can name any home key, so each has its own share of that key's queue. */
  private record Sender(long homeKey, String subject) {}

  private final Leadership leadership;
  private final Participant participant;
  private final ShardRouter router;
  private final AncestorCache ancestors;
  private final SourceCache sources;
  private final RedactionLookup redactions;

  private final DecisionListeners listeners;
  private final EvaluationMemory memory;
  private final DecisionFinisher finisher;
  private final AttemptBatcher batcher;
  private final UploadPriorities priorities = new UploadPriorities();
  private final Map<AttemptKey, Attempt> runningAttempts = new ConcurrentHashMap<>();

  /** The running attempts that never commit. */
  private final Set<AttemptKey> rehearsals = ConcurrentHashMap.newKeySet();

  /** The running attempts whose decision has been appended. */
  private final Set<AttemptKey> loggingAttempts = new HashSet<>();

  private final Map<Long, Deque<Runnable>> queuesByHomeKey = new HashMap<>();
  private final Map<Long, MemoryBudget.Reservation> reservationsByHomeKey =
      new ConcurrentHashMap<>();
  private final Map<Sender, Integer> uploadCountsBySender = new ConcurrentHashMap<>();
  private final Set<Integer> downShardIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong nextSequence = new AtomicLong();
  private boolean isClosed;

  public Coordinator(
      Leadership leadership,
      Participant participant,
      ShardRouter router,
      AncestorCache ancestors,
      SourceCache sources,
      RedactionLookup redactions,
      DecisionListeners listeners,
      EvaluationMemory memory) {
    this.leadership = leadership;
    this.participant = participant;
    this.router = router;
    this.ancestors = ancestors;
    this.sources = sources;
    this.redactions = redactions;

    this.listeners = listeners;
    this.memory = memory;
    batcher =
        new AttemptBatcher(
            leadership,
            leadership.getEnvironment()::getMonotonicMillis,
            leadership.getLogLatency());
    finisher = new DecisionFinisher(leadership, router);
    // A stored verdict is not acknowledged before its participants have applied it.
    Messages.forEach(
        Decision.parser(),
        leadership.getState().getStore(),
        ShardKeys.getDecisionPrefix(),
        decision -> {
          CompletableFuture<Void> applied = finisher.finish(decision, Map.of());
          enqueue(decision.getHomeKey(), () -> applied);
        });
  }

  /** Returns the verdicts of a prefix of the request's transactions. */
  public CompletableFuture<UploadResponse> upload(UploadRequest request) {
    if (batcher.isFull()) {
      String message =
          "shard %d has %d uploads queued"
              .formatted(leadership.getShardId(), AttemptBatcher.MAX_QUEUED_COUNT);
      return CompletableFuture.failedFuture(new NomadtreeException(ErrorCode.OVERLOADED, message));
    }
    CompletableFuture<UploadResponse> result = new CompletableFuture<>();
    Sender sender = new Sender(request.getHomeKey(), request.getSubject());
    if (uploadCountsBySender.getOrDefault(sender, 0) >= MAX_QUEUED_UPLOADS_PER_SENDER) {
      return CompletableFuture.failedFuture(
          Futures.createUnavailable("an earlier upload of this store has not finished"));
    }
    uploadCountsBySender.merge(sender, 1, Integer::sum);
    var _ =
        StageEvent.start("upload", request.getSubject())
            .finishWith(result)
            .whenComplete(
                (_, _) ->
                    uploadCountsBySender.computeIfPresent(
                        sender, (_, count) -> count == 1 ? null : count - 1));
    enqueue(
        request.getHomeKey(),
        () -> {
          reservationsByHomeKey.put(request.getHomeKey(), memory.createReservation(leadership));
          loadUpload(request, estimateHeapBytes(request, EvaluationMemory.Usage.NONE), result);
          return result;
        });
    return result;
  }

  /**
   * Call it at the end of the term, whose uploads need not complete. It aborts the attempts without
   * a decision, because the shard can lack a leader to ask for long.
   */
  public void close() {
    isClosed = true;
    runningAttempts.entrySet().stream()
        .filter(entry -> !loggingAttempts.contains(entry.getKey()))
        .sorted(Comparator.comparingLong(entry -> entry.getKey().getSequence()))
        .forEach(entry -> sendAborts(entry.getKey(), entry.getValue()));
    reservationsByHomeKey.values().forEach(MemoryBudget.Reservation::close);
  }

  private long estimateHeapBytes(UploadRequest request, EvaluationMemory.Usage usage) {
    // The message remembers its size, and an evaluation asks once for each stored predecessor.
    return memory.estimateHeapBytes(
        request.getOperationCount(), request.getSerializedSize(), usage);
  }

  /** Reads the shard's state and starts the upload, once it has {@code heapBytes}. */
  private void loadUpload(
      UploadRequest request, long heapBytes, CompletableFuture<UploadResponse> result) {
    if (isClosed) {
      return;
    }
    Runnable step =
        () -> {
          long timestamp = leadership.getTime().getCurrentTimestamp();
          UploadContext context =
              UploadContext.load(
                  request, leadership.getState(), ancestors, sources, redactions, timestamp);
          start(Upload.load(context), result);
        };
    try {
      getReservation(request).reserveMemory(heapBytes, () -> runOnPool(step, result));
    } catch (NomadtreeException e) {
      result.completeExceptionally(e);
    }
  }

  private MemoryBudget.Reservation getReservation(UploadRequest request) {
    return Objects.requireNonNull(reservationsByHomeKey.get(request.getHomeKey()));
  }

  /**
   * Completes once each attempt that can have drawn a timestamp up to {@code timestamp} has been
   * aborted, or has its decision in the store. One that still waits for a lock draws later ones.
   */
  CompletableFuture<Void> awaitRunningAttempts(long timestamp) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Set<AttemptKey> attempts = new HashSet<>(runningAttempts.keySet());
    attempts.removeAll(rehearsals);
    awaitAttempts(attempts, timestamp, 0, ended);
    return ended;
  }

  /** Polls, so that the commit path has no waiters to look for. */
  private void awaitAttempts(
      Set<AttemptKey> attempts, long timestamp, long waitedMillis, CompletableFuture<Void> ended) {
    attempts.removeIf(
        key -> {
          Attempt attempt = runningAttempts.get(key);
          return attempt == null || attempt.pushAbove(timestamp) > timestamp;
        });
    if (attempts.isEmpty()) {
      ended.complete(null);
    } else if (waitedMillis >= WAIT_TIMEOUT_MILLIS) {
      ended.completeExceptionally(
          Futures.createUnavailable(
              "an earlier commit on shard " + leadership.getShardId() + " is still undecided"));
    } else {
      leadership.schedule(
          () -> awaitAttempts(attempts, timestamp, waitedMillis + POLL_INTERVAL_MILLIS, ended),
          POLL_INTERVAL_MILLIS);
    }
  }

  /** Returns whether no upload is in progress, and all participants have applied all decisions. */
  public boolean isIdle() {
    return queuesByHomeKey.isEmpty() && finisher.isIdle();
  }

  /** Returns whether a decision waits for a participant that is unavailable. */
  public boolean hasDelayedDecision() {
    return finisher.hasDelayedDecision();
  }

  /**
   * Answers a participant with {@link Attempt#pushAbove} while the attempt of {@code key} runs, and
   * otherwise with whether it can never commit.
   */
  public CompletableFuture<ShardResponse> resolveAttempt(AttemptKey key, long readTimestamp) {
    ShardResponse.Builder response = ShardResponse.newBuilder();
    if (key.getTerm() > leadership.getTerm()) {
      // Only a deposed leader is asked about a later term, and its confirmation fails.
      return leadership.confirm().thenApply(_ -> response.setIsAborted(true).build());
    }
    Attempt attempt = runningAttempts.get(key);
    return CompletableFuture.completedFuture(
        (attempt != null
                ? response.setTimestamp(attempt.pushAbove(readTimestamp))
                : response.setIsAborted(!finisher.isFinishing(key)))
            .build());
  }

  /** Runs {@code task} after the queued uploads of {@code homeKey}, and before the later ones. */
  public CompletableFuture<Void> runBetweenUploads(
      long homeKey, Supplier<CompletableFuture<Void>> task) {
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> result = started.thenCompose(_ -> task.get());
    enqueue(
        homeKey,
        () -> {
          started.complete(null);
          return result;
        });
    return result;
  }

  /** Completes once the uploads that are queued or running now have ended. */
  public CompletableFuture<?> awaitQueuedUploads() {
    return Futures.collect(
        List.copyOf(queuesByHomeKey.keySet()).stream()
            .map(key -> runBetweenUploads(key, () -> CompletableFuture.completedFuture(null)))
            .toList());
  }

  private void enqueue(long homeKey, Supplier<CompletableFuture<?>> task) {
    Deque<Runnable> queue = queuesByHomeKey.computeIfAbsent(homeKey, _ -> new ArrayDeque<>(1));
    Runnable next =
        () -> {
          MemoryBudget.Reservation reservation = reservationsByHomeKey.remove(homeKey);
          if (reservation != null) {
            reservation.close();
          }
          queue.removeFirst();
          if (queue.isEmpty()) {
            queuesByHomeKey.remove(homeKey);
          } else {
            queue.getFirst().run();
          }
        };
    queue.addLast(
        () ->
            Futures.onComplete(
                task.get(), leadership.getExecutor(), _ -> next.run(), _ -> next.run()));
    if (queue.size() == 1) {
      queue.getFirst().run();
    }
  }

  private void start(Upload upload, CompletableFuture<UploadResponse> result) {
    if (upload.hasUnknownPredecessor() && upload.storedVerdicts().isEmpty()) {
      String message = "the first transaction's predecessor has no verdict; upload it first";
      leadership.whenDone(
          Futures.composeOn(leadership.getExecutor(), leadership::confirm),
          () ->
              result.completeExceptionally(
                  new NomadtreeException(ErrorCode.PREDECESSOR_UNKNOWN, message)));
    } else if (upload.chunk().isEmpty()
        && (!upload.isComplete() || upload.context().getUpdatedDevice(false) == null)) {
      result.complete(upload.createResponse(List.of(), null).build());
    } else {
      Planner.prefetchSources(upload.chunk(), upload.context());
      runAttempt(upload, AttemptPlan.FIRST, result);
    }
  }

  private void runOnPool(Runnable step, CompletableFuture<UploadResponse> result) {
    Futures.runAsync(step, leadership.getEnvironment().getCommitPool(), result);
  }

  private void retry(Upload upload, AttemptPlan plan, CompletableFuture<UploadResponse> result) {
    runOnPool(() -> runAttempt(upload, plan, result), result);
  }

  private void runAttempt(
      Upload upload, AttemptPlan fullPlan, CompletableFuture<UploadResponse> result) {
    // The callbacks must not keep the facts of the last attempt, for which no memory is reserved.
    AttemptPlan plan = fullPlan.withEarlierFacts(null);
    boolean isRetry = fullPlan.earlierFacts() != null;
    AttemptKey key =
        AttemptKey.newBuilder()
            .setShardId(leadership.getShardId())
            .setTerm(leadership.getTerm())
            .setSequence(nextSequence.getAndIncrement())
            .build();
    UploadRequest request = upload.context().request();
    MemoryBudget.Reservation reservation = getReservation(request);
    Attempt attempt =
        new Attempt(
            key,
            upload,
            plan.mode(),
            priorities.getPriority(request.getHomeKey(), upload.context().currentTimestamp()),
            leadership,
            participant,
            router,
            downShardIds,
            memory,
            usage -> reservation.tryGrow(estimateHeapBytes(request, usage)));
    Supplier<CompletableFuture<?>> firstRound;
    try {
      firstRound = attempt.createFirstRound(fullPlan.earlierFacts());
    } catch (NomadtreeException e) {
      retryPrefix(upload, e, result);
      return;
    }
    if (plan.mode() == AttemptPlan.Mode.REHEARSAL) {
      rehearsals.add(key);
    }
    runningAttempts.put(key, attempt);
    leadership.execute(() -> batcher.add(key, isRetry, firstRound));
    Futures.onComplete(
        attempt.getResult(),
        leadership.getExecutor(),
        proposal -> {
          if (Trials.isDiscarded(request, proposal.outcomes())) {
            abort(key, attempt);
            result.complete(upload.createResponse(proposal.outcomes(), null).build());
          } else if (proposal.entry().getSerializedSize() <= MAX_ENTRY_BYTES) {
            commit(upload, proposal, result);
          } else {
            abort(key, attempt);
            String problem = "the transaction and its effects exceed " + MAX_ENTRY_BYTES + " bytes";
            retry(shrinkOversized(upload, attempt, problem), AttemptPlan.FIRST, result);
          }
        },
        error -> {
          abort(key, attempt);
          boolean isClash =
              error instanceof Attempt.Blocked blocked
                  && blocked.outcome == PrepareResponse.Outcome.LOCK_TIMEOUT;
          if (error instanceof Attempt.InsufficientMemory insufficient) {
            // Doubling bounds the number of restarts.
            loadUpload(request, estimateHeapBytes(request, insufficient.usage.toDoubled()), result);
          } else if (error instanceof LockBudget.Exceeded exceeded) {
            retryWithinBudget(upload, exceeded.prefixCount, result);
          } else if (error instanceof Attempt.Rehearsed) {
            retry(upload, AttemptPlan.afterRehearsal(attempt.getFacts()), result);
          } else if (error instanceof LeaseConflict conflict) {
            leadership.whenDone(
                conflict.revokeAndAwait(leadership, router),
                () -> retry(upload, plan.withEarlierFacts(attempt.getFacts()), result));
          } else if (isClash && attempt.hasLaterRound()) {
            // It does not count, because the next attempt starts with more locks.
            retry(upload, plan.withEarlierFacts(attempt.getFacts()), result);
          } else if ((isClash || error instanceof StaleShardMapException)
              && plan.clashCount() < MAX_LOCK_RETRY_COUNT) {
            retry(upload, plan.afterClash(attempt.getFacts()), result);
          } else if (attempt.recordBlockedShard(error)) {
            retry(upload, plan.withoutEarlierFacts(), result);
          } else if (error.getCode() == ErrorCode.LIMIT_EXCEEDED
              && QueuedTransaction.countOperations(upload.chunk()) > 0) {
            retry(
                shrinkOversized(upload, attempt, String.valueOf(error.getMessage())),
                AttemptPlan.FIRST,
                result);
          } else {
            if (isClash) {
              priorities.recordLockTimeout(
                  request.getHomeKey(), upload.context().currentTimestamp());
            }
            retryPrefix(upload, error, result);
          }
        });
  }

  /** Commits the transactions before an expensive one, and later that one alone. */
  private void retryWithinBudget(
      Upload upload, int prefixCount, CompletableFuture<UploadResponse> result) {
    if (upload.chunk().size() > 1) {
      retry(upload.truncate(Math.max(1, prefixCount)), AttemptPlan.FIRST, result);
    } else {
      retry(upload, AttemptPlan.REHEARSAL, result);
    }
  }

  private static Upload shrinkOversized(Upload upload, Attempt attempt, String problem) {
    if (upload.chunk().size() > 1) {
      return upload.truncate(upload.chunk().size() / 2);
    }
    QueuedTransaction queued = upload.chunk().getFirst();
    QueuedTransaction replacement =
        attempt.usesOptionalFacts()
            ? queued.withoutOptionalFacts()
            : queued.reject(Failure.createInvalid(ErrorCode.LIMIT_EXCEEDED, problem));
    return new Upload(upload.context(), upload.storedVerdicts(), List.of(replacement), false);
  }

  /**
   * Commits the transactions before the first that {@code error} affects. The rest stay pending.
   */
  private void retryPrefix(
      Upload upload, NomadtreeException error, CompletableFuture<UploadResponse> result) {
    int count = upload.chunk().size() / 2;
    if (error instanceof Attempt.Blocked blocked && blocked.outcome == null) {
      for (int i = 0; i < upload.chunk().size(); i++) {
        if (Planner.listShardIds(upload.chunk().get(i), router.getShardMap())
            .contains(blocked.shardId)) {
          count = i;
          break;
        }
      }
    }
    if (count > 0) {
      retry(upload.truncate(count), AttemptPlan.FIRST, result);
    } else if (upload.storedVerdicts().isEmpty()) {
      result.completeExceptionally(error);
    } else {
      result.complete(upload.createResponse(List.of(), null).build());
    }
  }

  private void commit(
      Upload upload, Attempt.Proposal proposal, CompletableFuture<UploadResponse> result) {
    Decision decision = proposal.entry().getDecision();
    String subject = upload.context().request().getSubject();
    loggingAttempts.add(decision.getAttempt());
    priorities.recordCommit(upload.context().request().getHomeKey());
    CompletableFuture<Void> logged =
        StageEvent.start("decide", subject)
            .finishWith(
                leadership.append(
                    proposal.entry().toBuilder()
                        .addAllForgottenDecisions(finisher.takeFinished())));
    Map<Integer, CompletableFuture<?>> earlyCalls =
        finisher.offerFinishes(decision, logged, proposal.witnessNodeIdsByShard());
    leadership.whenDone(
        logged,
        () -> {
          CompletableFuture<Void> applied =
              StageEvent.start("finish", subject).finishWith(finisher.finish(decision, earlyCalls));
          runningAttempts.remove(decision.getAttempt());
          loggingAttempts.remove(decision.getAttempt());
          participant.releaseLocal(decision.getAttempt());
          UploadResponse response = createResponse(upload, proposal);
          listeners.notifyListener(upload.context().request(), response);
          batcher.remove(decision.getAttempt());
          // A participant that is down must not hold the memory.
          getReservation(upload.context().request()).close();
          Futures.onComplete(
              applied,
              Runnable::run,
              _ -> result.complete(response),
              result::completeExceptionally);
        });
  }

  /**
   * Since the request arrived, each shard of the attempt has proved its leadership by logging an
   * entry, and has reported its clock, which the verdicts' timestamps exceed. That replaces a
   * probe.
   */
  private UploadResponse createResponse(Upload upload, Attempt.Proposal proposal) {
    UploadResponse.Builder response = upload.createResponse(proposal.outcomes(), proposal.device());
    if (!proposal.outcomes().isEmpty()) {
      response.addCoveredShardIds(leadership.getShardId());
      for (RemoteFinish remote : proposal.entry().getDecision().getRemoteFinishesList()) {
        response.addCoveredShardIds(remote.getShardId());
      }
    }
    return response.build();
  }

  /** A participant that misses the abort asks for it later. */
  private void abort(AttemptKey key, Attempt attempt) {
    runningAttempts.remove(key);
    rehearsals.remove(key);
    participant.releaseLocal(key);
    batcher.remove(key);
    sendAborts(key, attempt);
  }

  private void sendAborts(AttemptKey key, Attempt attempt) {
    for (int shardId : attempt.getLockedShardIds()) {
      if (shardId != key.getShardId()) {
        var _ =
            router.call(
                shardId, ShardRequest.newBuilder().setFinish(Finish.newBuilder().setAttempt(key)));
      }
    }
  }
}
