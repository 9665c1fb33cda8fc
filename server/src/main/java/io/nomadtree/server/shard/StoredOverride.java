package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.DeferredPositions;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.OverrideRecord;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what {@code force-rejoin} of a release before 0.4.0 has left in a shard's store. If that
 * release did not finish its repair, other shards can hold parts of transactions that this one has
 * lost, so the shard must not serve.
 */
public final class StoredOverride {
  /** What a shard with an unfinished repair waits for. */
  public static final String REMEDY =
      "'cluster salvage', because an earlier release has not finished its force-rejoin";

  private static final Logger LOGGER = LoggerFactory.getLogger(StoredOverride.class);

  /** An override continued at the next multiple of this term. */
  private static final int TERMS_PER_OVERRIDE = 1 << 20;

  private StoredOverride() {}

  /** Returns whether the repair after the last override before {@code term} is unfinished. */
  public static boolean isUnfinished(KeyValueStore store, long term) {
    OverrideRecord record = loadRecord(store);
    return !record.getIsRecovered() || term / TERMS_PER_OVERRIDE > record.getOverrideCount();
  }

  /** Returns the timestamp above which an unfinished override can have lost commits. */
  static long getCompleteThrough(KeyValueStore store, long term) {
    if (!isUnfinished(store, term)) {
      return Long.MAX_VALUE;
    }
    OverrideRecord record = loadRecord(store);
    return record.getIsRecovered() ? 0 : record.getCompleteThrough();
  }

  /** Logs each subtree that waited for a resend of its lost parent. Nothing attaches it now. */
  public static void logDetachedSubtrees(Leadership leadership) {
    Messages.forEach(
        DeferredPositions.parser(),
        leadership.getState().getStore(),
        ShardKeys.getDeferredPositionsKey(),
        positions -> {
          for (HeaderWrite position : positions.getHeadersList()) {
            LOGGER.warn(
                "A force-rejoin by an earlier release has lost the parent {} of node {}, named \"{}\"; unless that node has moved since, move it by its ID",
                NodeId.of(position.getHeader().getParent()),
                NodeId.of(position.getNode()),
                position.getHeader().getName());
          }
        });
  }

  private static OverrideRecord loadRecord(KeyValueStore store) {
    return Objects.requireNonNullElse(
        Messages.load(OverrideRecord.parser(), store, ShardKeys.getOverrideKey()),
        OverrideRecord.newBuilder().setIsRecovered(true).build());
  }
}
