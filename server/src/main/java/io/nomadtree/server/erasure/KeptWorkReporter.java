package io.nomadtree.server.erasure;

import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.SweepResult;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.Messages;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the root of failed work that has arrived below erased nodes, until a sweep has passed it.
 * The shard stores the report, so that it outlasts the leaders of both shards, and no sync waits
 * for the root. Confined to the shard's scheduler.
 */
final class KeptWorkReporter {
  private static final long RESEND_MILLIS = 10_000;

  private final Leadership leadership;
  private final ErasureCalls calls;

  /** The newest work of each erasure. Each entry has one call or timer running. */
  private final Map<Long, SweepResult> reportsByErasureId = new HashMap<>();

  KeptWorkReporter(Leadership leadership, ErasureCalls calls) {
    this.leadership = leadership;
    this.calls = calls;
    Messages.forEach(
        SweepResult.parser(),
        leadership.getState().getStore(),
        KeySpace.UNREPORTED_WORK.getPrefix(),
        this::addReport);
  }

  /** Completes once {@code reports} are durable. */
  CompletableFuture<Void> recordWork(Collection<SweepResult> reports) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    reports.forEach(
        report -> ShardState.addPut(writes, createKey(report.getErasureId()), addReport(report)));
    return leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }

  /** Returns the newest report of the erasure. */
  private SweepResult addReport(SweepResult report) {
    if (!reportsByErasureId.containsKey(report.getErasureId())) {
      leadership.schedule(() -> sendReport(report.getErasureId()), 0);
    }
    return reportsByErasureId.merge(
        report.getErasureId(),
        report,
        (known, _) -> known.getFirstKept() > report.getFirstKept() ? known : report);
  }

  private void sendReport(long erasureId) {
    SweepResult report = Objects.requireNonNull(reportsByErasureId.get(erasureId));
    Runnable resender = () -> leadership.schedule(() -> sendReport(erasureId), RESEND_MILLIS);
    Futures.onComplete(
        leadership
            .getTasks()
            .monitorRun(
                "reporting late work to an erasure",
                calls.callRoot(ErasureRequest.newBuilder().setReportKeptWork(report))),
        leadership,
        response -> {
          if (response.getIsDone() && reportsByErasureId.remove(erasureId, report)) {
            ShardWrites.Builder writes = ShardWrites.newBuilder();
            ShardState.addDelete(writes, createKey(erasureId));
            var _ = leadership.append(ShardEntry.newBuilder().setWrites(writes));
          } else {
            resender.run();
          }
        },
        _ -> resender.run());
  }

  private static byte[] createKey(long erasureId) {
    return KeySpace.UNREPORTED_WORK.startKey().addLong(erasureId).build();
  }
}
