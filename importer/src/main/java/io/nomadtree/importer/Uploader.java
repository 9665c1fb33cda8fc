package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Commits a plan wave by wave. The base of a wave is the highest commit timestamp before it.
 * Verdicts never change, so a resumed run sends identical transactions and receives the stored
 * verdicts. It retries those that failed in an earlier run.
 */
final class Uploader {
  /** Under clock skew a new failure can pass for an earlier one, so the retries need a bound. */
  private static final int MAX_RETRY_COUNT = 100;

  private final Settings settings;
  private final int epoch;
  private final Report report;
  private final AtomicLong committedCount = new AtomicLong();
  private volatile boolean hasFailed;
  private volatile boolean hasWritten;

  /**
   * How to reach the cluster.
   *
   * @param timeout how long one request is retried
   * @param parallelism the transactions in flight for one plan
   */
  record Settings(ClientOptions options, Duration timeout, int parallelism) {}

  Uploader(Settings settings, int epoch, Report report) {
    this.settings = settings;
    this.epoch = epoch;
    this.report = report;
  }

  /**
   * Returns a timestamp at which the whole import is visible. {@code verifier} receives what
   * earlier runs have committed.
   */
  long uploadPlan(PlanStore store, Batcher batcher, ImportTarget target, TreeVerifier verifier)
      throws InterruptedException, ExecutionException {
    long highestTimestamp = target.begin(this);
    List<AtomicInteger> urlIndexes =
        Stream.generate(this::createUrlIndex).limit(settings.parallelism()).toList();
    try (ExecutorService executor = Executors.newFixedThreadPool(settings.parallelism())) {
      for (int i = 0; i < batcher.getWaveCount(); i++) {
        Wave wave = new Wave(i, highestTimestamp, batcher.getBatchCount(), target, verifier);
        if (i == 0 && target.needsFirstVerdict()) {
          Future<Long> firstBatch =
              executor.submit(() -> uploadBatches(store, wave, urlIndexes.getFirst(), 1));
          highestTimestamp = Math.max(highestTimestamp, firstBatch.get());
        }
        List<Callable<Long>> workers = new ArrayList<>();
        urlIndexes.forEach(
            urlIndex -> workers.add(() -> uploadBatches(store, wave, urlIndex, Long.MAX_VALUE)));
        for (Future<Long> worker : executor.invokeAll(workers)) {
          highestTimestamp = Math.max(highestTimestamp, worker.get());
        }
      }
    }
    return highestTimestamp;
  }

  /** Returns whether a batch has committed in this run, and not in an earlier one. */
  boolean hasWritten() {
    return hasWritten;
  }

  /** Returns the highest commit timestamp, or 0 if other workers took every batch. */
  private long uploadBatches(
      PlanStore store, Wave wave, AtomicInteger urlIndex, long maxCommittedCount)
      throws IOException, InterruptedException {
    long timestamp = 0;
    try {
      for (PlanStore.StoredBatch batch = store.takeBatch(wave.index());
          batch != null && !hasFailed;
          batch = store.takeBatch(wave.index())) {
        timestamp = Math.max(timestamp, commitBatch(batch, wave, urlIndex));
        long count = committedCount.incrementAndGet();
        report.reportProgress(
            () -> "committed " + count + " of " + wave.planBatchCount() + " transactions");
        if (count == maxCommittedCount) {
          break;
        }
      }
      return timestamp;
    } catch (IOException | RuntimeException e) {
      hasFailed = true;
      throw e;
    }
  }

  /** Returns a timestamp at which {@code batch} has committed. It is the same in every run. */
  private long commitBatch(PlanStore.StoredBatch batch, Wave wave, AtomicInteger urlIndex)
      throws InterruptedException {
    long startTimestamp = wave.target().getSnapshot().getTimestamp();
    Verdict verdict = uploadOrRetry(batch.transaction(), wave.base(), startTimestamp, urlIndex);
    // Only the tree shows what a retry from the inbox has left out.
    boolean needsVerification =
        verdict.getStatus() != VerdictStatus.COMMITTED || verdict.getTimestamp() <= startTimestamp;
    if (!isResolved(verdict)) {
      throw new IllegalStateException(
          "the import is incomplete, in the rows from %s on: %s; %s"
              .formatted(
                  batch.location(),
                  describeFailure(verdict),
                  wave.target().getAdviceAfterRefusal()));
    }
    if (needsVerification) {
      wave.verifier().expectEffects(batch, verdict);
    }
    if (verdict.getStatus() == VerdictStatus.COMMITTED && verdict.getTimestamp() > startTimestamp) {
      hasWritten = true;
    }
    return verdict.getTimestamp();
  }

  private static boolean isResolved(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.COMMITTED
        || verdict.getGuardFailure() == GuardFailure.ALREADY_RESOLVED;
  }

  /**
   * Like {@link #upload}, but follows each failure at or below {@code startTimestamp}, which is
   * that of an earlier run, with a retry.
   */
  Verdict uploadOrRetry(Transaction planned, long base, long startTimestamp)
      throws InterruptedException {
    return uploadOrRetry(planned, base, startTimestamp, createUrlIndex());
  }

  private Verdict uploadOrRetry(
      Transaction planned, long base, long startTimestamp, AtomicInteger urlIndex)
      throws InterruptedException {
    Verdict verdict = upload(planned, base, urlIndex);
    for (int index = 0; index < MAX_RETRY_COUNT && isRetryable(verdict, startTimestamp); index++) {
      verdict = upload(createRetry(planned, index), base, urlIndex);
    }
    return verdict.getGuardFailure() == GuardFailure.ALREADY_RESOLVED
            && isDismissed(planned.getId(), urlIndex)
        ? uploadOrRetry(createReplacement(planned), base, startTimestamp, urlIndex)
        : verdict;
  }

  private boolean isDismissed(TransactionId id, AtomicInteger urlIndex)
      throws InterruptedException {
    return sendUntilAnswered(createRequest(id).addUnresolvedNonces(id.getNonce()).build(), urlIndex)
        .getResolutionsList()
        .stream()
        .anyMatch(Resolution::getDismissed);
  }

  /**
   * Dismissed work has no retry. A node's ID has the nonce of its transaction and not the home key,
   * so the replacement inserts the same IDs.
   */
  private static Transaction createReplacement(Transaction dismissed) {
    TransactionId id = dismissed.getId();
    long homeKey =
        Placement.NEAR.createKey(
            id.getHomeKey(), new Hasher().addLong(id.getHomeKey()).computeLong());
    return dismissed.toBuilder().setId(TransactionIds.create(homeKey | 1, id.getNonce())).build();
  }

  private static boolean isRetryable(Verdict verdict, long startTimestamp) {
    return verdict.getStatus() != VerdictStatus.COMMITTED
        && verdict.getTimestamp() <= startTimestamp
        && verdict.getGuardFailure() != GuardFailure.ALREADY_RESOLVED
        && verdict.getError().getCode() != ErrorCode.ID_REUSED;
  }

  /** A retry keeps the IDs of the inserted nodes, so the rest of the plan stays valid. */
  private static Transaction createRetry(Transaction planned, long retryIndex) {
    TransactionId id = planned.getId();
    long nonce = new Hasher().addLong(id.getNonce()).addLong(retryIndex).computeLong();
    Transaction.Builder retry =
        planned.toBuilder()
            .setId(TransactionIds.create(id.getHomeKey(), nonce | 1))
            .setFirstAttempt(id);
    for (int index = 0; index < retry.getOperationsCount(); index++) {
      Operation.Builder operation = retry.getOperationsBuilder(index);
      if (operation.hasInsert()) {
        NodeId node = NodeId.ofInserted(id, index, operation.getInsert());
        operation.getInsertBuilder().setId(node.toBytes());
      }
    }
    updatePins(retry, /* isExported= */ true, pin -> pin.setIsCopy(true));
    return retry
        .addOperations(
            0, Operation.newBuilder().setResolve(Resolve.newBuilder().setTransaction(id)))
        .build();
  }

  /** Sends {@code planned} with {@code base} until it has a verdict or the timeout expires. */
  Verdict upload(Transaction planned, long base) throws InterruptedException {
    return upload(planned, base, createUrlIndex());
  }

  /** Selects a random node, so that many importers spread over the cluster. */
  private AtomicInteger createUrlIndex() {
    return new AtomicInteger(settings.options().random().nextInt());
  }

  /** The replay of a restore's tail changes commit timestamps, and so the bases of later waves. */
  private Verdict upload(Transaction planned, long base, AtomicInteger urlIndex)
      throws InterruptedException {
    Verdict verdict = uploadWithBase(planned, base, urlIndex);
    if (verdict.getError().getCode() != ErrorCode.ID_REUSED) {
      return verdict;
    }
    OptionalLong replayedBase =
        new EarlierRuns(new ServerClient(settings.options()).withTimeout(settings.timeout()))
            .findReplayedBase(planned.getId());
    return replayedBase.isPresent()
        ? uploadWithBase(planned, replayedBase.getAsLong(), urlIndex)
        : verdict;
  }

  private Verdict uploadWithBase(Transaction planned, long base, AtomicInteger urlIndex)
      throws InterruptedException {
    return sendUntilAnswered(
            createRequest(planned.getId()).addTransactions(applyBase(planned, base)).build(),
            urlIndex)
        .getVerdicts(0);
  }

  private SyncRequest.Builder createRequest(TransactionId id) {
    return SyncRequest.newBuilder()
        .setProtocolVersion(Limits.PROTOCOL_VERSION)
        .setHomeKey(id.getHomeKey())
        .setEpoch(epoch)
        .setIsImport(true)
        .setSkipDownload(true);
  }

  private VerdictBatch sendUntilAnswered(SyncRequest request, AtomicInteger urlIndex)
      throws InterruptedException {
    Failover failover = new Failover(settings.options(), urlIndex, settings.timeout());
    for (Call call = failover.createCall(); call != null; call = failover.createCall()) {
      try {
        return send(call, request);
      } catch (IOException | NomadtreeException e) {
        if (e instanceof NomadtreeException error && error.getCode() == ErrorCode.EPOCH_CHANGED) {
          throw new IllegalStateException(
              "the cluster was restored from a backup during the import; run the same command again",
              e);
        }
        settings.options().clock().sleep(failover.recordFailure(e));
      }
    }
    throw new NomadtreeException(
        ErrorCode.UNAVAILABLE,
        "no verdict within %d s; run the same command to resume; last failure: %s"
            .formatted(settings.timeout().toSeconds(), failover.getLastFailure()));
  }

  static String describeFailure(Verdict verdict) {
    String id = TransactionIds.format(verdict.getTransaction());
    return verdict.getStatus() == VerdictStatus.REFUSED
        ? "transaction %s was refused with %s because of transaction %s"
            .formatted(
                id,
                verdict.getGuardFailure(),
                TransactionIds.format(verdict.getConflict().getTransaction()))
        : "transaction " + id + " is invalid: " + verdict.getError().getMessage();
  }

  private VerdictBatch send(Call call, SyncRequest request) throws IOException {
    VerdictBatch.Builder verdicts = VerdictBatch.newBuilder();
    AtomicBoolean hasEnded = new AtomicBoolean();
    settings
        .options()
        .connection()
        .sync(
            call,
            request,
            frame -> {
              if (frame.hasError()) {
                throw new NomadtreeException(frame.getError());
              }
              verdicts.mergeFrom(frame.getVerdicts());
              hasEnded.set(frame.hasEnd());
            });
    if (verdicts.getVerdictsCount() == 0
        && (request.getTransactionsCount() > 0 || !hasEnded.get())) {
      throw new IOException("the reply ended before the verdict");
    }
    return verdicts.build();
  }

  /**
   * The transaction has no epoch, so its content is the same after a restore. The request has that
   * of {@code base}.
   */
  private static Transaction applyBase(Transaction planned, long base) {
    Transaction.Builder transaction = planned.toBuilder().setBase(base);
    transaction.getMetadataBuilder().setLabel("import");
    updatePins(transaction, /* isExported= */ false, pin -> pin.setPinnedTimestamp(base));
    LongSums.splitSums(transaction);
    return transaction.build();
  }

  /** In a plan, only the pinned references that an export has supplied have a timestamp. */
  private static void updatePins(
      Transaction.Builder transaction, boolean isExported, Consumer<Reference.Builder> update) {
    Predicate<Reference> isSelected =
        reference -> reference.getPinned() && (reference.getPinnedTimestamp() != 0) == isExported;
    for (Operation.Builder operation : transaction.getOperationsBuilderList()) {
      if (isSelected.test(operation.getSet().getValue().getReference())) {
        update.accept(operation.getSetBuilder().getValueBuilder().getReferenceBuilder());
      }
      List<Field> fields = operation.getInsert().getFieldsList();
      for (int i = 0; i < fields.size(); i++) {
        if (isSelected.test(fields.get(i).getValue().getReference())) {
          Field.Builder field = fields.get(i).toBuilder();
          update.accept(field.getValueBuilder().getReferenceBuilder());
          operation.getInsertBuilder().setFields(i, field);
        }
      }
    }
  }

  private record Wave(
      int index, long base, long planBatchCount, ImportTarget target, TreeVerifier verifier) {}
}
