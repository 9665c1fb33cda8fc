package io.nomadtree.cli.bulk;

import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Commits a plan wave by wave. The base of a wave is the highest commit timestamp before it.
 * Verdicts never change, so a resumed run sends identical transactions and receives the stored
 * verdicts.
 */
final class Uploader {
  private final Settings settings;
  private final int epoch;
  private final Report report;
  private final AtomicLong committedCount = new AtomicLong();
  private volatile boolean hasFailed;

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
   * Returns a timestamp at which the whole import is visible. A failure ends with {@code advice}.
   */
  long uploadPlan(PlanStore store, Batcher batcher, long firstBase, String advice)
      throws InterruptedException, ExecutionException {
    long highestTimestamp = firstBase;
    List<AtomicInteger> urlIndexes =
        Stream.generate(this::createUrlIndex).limit(settings.parallelism()).toList();
    try (ExecutorService executor = Executors.newFixedThreadPool(settings.parallelism())) {
      for (int i = 0; i < batcher.getWaveCount(); i++) {
        Wave wave = new Wave(i, highestTimestamp, batcher.getBatchCount(), advice);
        List<Callable<Long>> workers = new ArrayList<>();
        urlIndexes.forEach(urlIndex -> workers.add(() -> uploadBatches(store, wave, urlIndex)));
        for (Future<Long> worker : executor.invokeAll(workers)) {
          highestTimestamp = Math.max(highestTimestamp, worker.get());
        }
      }
    }
    return highestTimestamp;
  }

  /** Returns the highest commit timestamp, or 0 if other workers took every batch. */
  private long uploadBatches(PlanStore store, Wave wave, AtomicInteger urlIndex)
      throws IOException, InterruptedException {
    long timestamp = 0;
    try {
      for (PlanStore.StoredBatch batch = store.takeBatch(wave.index());
          batch != null && !hasFailed;
          batch = store.takeBatch(wave.index())) {
        Verdict verdict = upload(batch.transaction(), wave.base(), urlIndex);
        if (verdict.getStatus() != VerdictStatus.COMMITTED) {
          throw new IllegalStateException(
              "the import is incomplete, in the rows from %s on: %s; %s"
                  .formatted(batch.location(), describeFailure(verdict), wave.advice()));
        }
        timestamp = Math.max(timestamp, verdict.getTimestamp());
        long count = committedCount.incrementAndGet();
        report.reportProgress(
            () -> "committed " + count + " of " + wave.planBatchCount() + " transactions");
      }
      return timestamp;
    } catch (IOException | RuntimeException e) {
      hasFailed = true;
      throw e;
    }
  }

  /** Sends {@code planned} with {@code base} until it has a verdict or the timeout expires. */
  Verdict upload(Transaction planned, long base) throws InterruptedException {
    return upload(planned, base, createUrlIndex());
  }

  /** Selects a random node, so that many importers spread over the cluster. */
  private AtomicInteger createUrlIndex() {
    return new AtomicInteger(settings.options().random().nextInt());
  }

  private Verdict upload(Transaction planned, long base, AtomicInteger urlIndex)
      throws InterruptedException {
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(planned.getId().getHomeKey())
            .addTransactions(applyBase(planned, base))
            .setSkipDownload(true)
            .build();
    Failover failover = new Failover(settings.options(), urlIndex, settings.timeout());
    for (Call call = failover.createCall(); call != null; call = failover.createCall()) {
      try {
        return send(call, request);
      } catch (IOException | NomadtreeException e) {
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

  private Verdict send(Call call, SyncRequest request) throws IOException {
    List<Verdict> verdicts = new ArrayList<>();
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
              verdicts.addAll(frame.getVerdicts().getVerdictsList());
            });
    if (verdicts.isEmpty()) {
      throw new IOException("the reply ended before the verdict");
    }
    return verdicts.getFirst();
  }

  private Transaction applyBase(Transaction planned, long base) {
    Transaction.Builder transaction =
        planned.toBuilder()
            .setBase(base)
            .setEpoch(base == 0 ? 0 : epoch)
            .setMetadata(Metadata.newBuilder().setLabel("import"));
    for (Operation.Builder operation : transaction.getOperationsBuilderList()) {
      if (operation.hasSet() && needsBase(operation.getSet().getValue())) {
        operation.getSetBuilder().getValueBuilder().getReferenceBuilder().setPinnedTimestamp(base);
      }
      List<Field> fields = operation.getInsert().getFieldsList();
      for (int i = 0; i < fields.size(); i++) {
        if (needsBase(fields.get(i).getValue())) {
          Field.Builder field = fields.get(i).toBuilder();
          field.getValueBuilder().getReferenceBuilder().setPinnedTimestamp(base);
          operation.getInsertBuilder().setFields(i, field);
        }
      }
    }
    return transaction.build();
  }

  private static boolean needsBase(Value value) {
    return value.getReference().getPinned() && value.getReference().getPinnedTimestamp() == 0;
  }

  private record Wave(int index, long base, long planBatchCount, String advice) {}
}
