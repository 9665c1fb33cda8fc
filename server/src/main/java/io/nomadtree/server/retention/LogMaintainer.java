package io.nomadtree.server.retention;

import io.nomadtree.server.proto.LogUpdate;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.tree.DueLogs;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Logs the checkpoints and indexes that bound the cost of reading a partition. It has one entry of
 * each kind in progress at a time. Confined to the shard's scheduler.
 */
public final class LogMaintainer {
  /** The checkpoints that become due within this time share an entry. */
  private static final long BATCH_DELAY_MILLIS = 50;

  private final Leadership leadership;
  private final ReadGate gate;
  private final DueLogs dueLogs;
  private boolean isIndexing;
  private boolean isCheckpointing;

  public LogMaintainer(Leadership leadership, ReadGate gate) {
    this.leadership = leadership;
    this.gate = gate;
    dueLogs = leadership.getState().getTree().getDueLogs();
    dueLogs.setListener(() -> leadership.execute(this::start));
  }

  public void close() {
    dueLogs.setListener(null);
  }

  private void start() {
    List<LogUpdate> indexUpdates = isIndexing ? List.of() : dueLogs.takeIndexUpdates();
    if (!indexUpdates.isEmpty()) {
      isIndexing = true;
      append(indexUpdates, () -> isIndexing = false);
    }
    if (!isCheckpointing && dueLogs.hasCheckpoints()) {
      isCheckpointing = true;
      leadership.schedule(this::awaitAttempts, BATCH_DELAY_MILLIS);
    }
  }

  private void awaitAttempts() {
    long clock = leadership.getState().getCounters().getClock();
    Futures.onComplete(
        gate.admitAll(clock),
        leadership.getExecutor(),
        _ -> appendCheckpoints(clock),
        // While an attempt is in doubt, a checkpoint lists the records that it includes.
        _ -> appendCheckpoints(0));
  }

  private void appendCheckpoints(long finalThrough) {
    long horizon = leadership.getState().getCounters().getHorizon();
    append(dueLogs.takeCheckpoints(finalThrough, horizon), () -> isCheckpointing = false);
  }

  private void append(List<LogUpdate> updates, Runnable onApplied) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    updates.stream()
        .filter(update -> leadership.getRange().contains(update.getPlacementKey()))
        .forEach(writes::addLogUpdates);
    leadership.whenDone(
        writes.getLogUpdatesCount() == 0
            ? CompletableFuture.completedFuture(null)
            : leadership.append(ShardEntry.newBuilder().setWrites(writes)),
        () -> {
          onApplied.run();
          start();
        });
  }
}
