package io.nomadtree.server.migration;

import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.LegacyConverter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the entries of a {@link LegacyConverter}, after an upgrade or a restore of an earlier
 * release's backup. The shard serves nothing meanwhile. Confined to the shard's scheduler.
 */
public final class LayoutMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(LayoutMigration.class);
  private static final long RETRY_DELAY_MILLIS = 1000;

  private final Leadership leadership;
  private final ShardState state;

  /** The store was empty, and later entries follow the one that says so. */
  private volatile boolean isSkipping;

  private boolean isRunning;

  /** Create it before anything else in the term appends an entry with writes. */
  public LayoutMigration(Leadership leadership) {
    this.leadership = leadership;
    state = leadership.getState();
    if (LegacyConverter.readState(state.getStore()) == null) {
      // From that entry on, replicas apply records in the present layout.
      isSkipping = LegacyConverter.isEmpty(state.getStore());
      isRunning = true;
      append(
          LegacyConverter.encodeState(isSkipping),
          () -> {
            isSkipping = false;
            isRunning = false;
            startIfNeeded();
          });
    } else {
      startIfNeeded();
    }
  }

  /**
   * Returns whether the shard has to refuse requests. A restore that still loads pages goes on.
   * Thread-safe.
   */
  public boolean isNeeded() {
    return !isSkipping
        && state.getTree().needsMigration()
        && !state.getEpochs().getState().getIsRestoring();
  }

  /** Returns {@link #isNeeded}. */
  public boolean startIfNeeded() {
    if (!isNeeded()) {
      return false;
    }
    if (!isRunning) {
      isRunning = true;
      LOGGER.info("Shard {} converts the tree of an earlier release", leadership.getShardId());
      continueConversion(new LegacyConverter(state.getStore(), state.getCounters().getHorizon()));
    }
    return true;
  }

  private void continueConversion(LegacyConverter converter) {
    Futures.onComplete(
        CompletableFuture.supplyAsync(
            () -> Optional.ofNullable(converter.convertNextKeys()),
            leadership.getEnvironment().getBulkPool()),
        leadership.getExecutor(),
        writes -> {
          if (writes.isPresent()) {
            append(writes.get(), () -> continueConversion(converter));
          } else {
            append(
                LegacyConverter.encodeState(true),
                () -> {
                  isRunning = false;
                  LOGGER.info("Shard {} has converted its tree", leadership.getShardId());
                });
          }
        },
        failure -> {
          LOGGER.warn("Shard {} failed to convert its tree", leadership.getShardId(), failure);
          leadership.schedule(
              () -> {
                isRunning = false;
                startIfNeeded();
              },
              RETRY_DELAY_MILLIS);
        });
  }

  private void append(ShardWrites.Builder writes, Runnable onApplied) {
    leadership.whenDone(
        leadership.append(ShardEntry.newBuilder().setWrites(writes).build().toByteString()),
        onApplied);
  }
}
