package io.nomadtree.server.migration;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.LegacyConverter;

/**
 * Decides on the root's shard whether the cluster can hold transactions of {@code /v1/transact}
 * whose IDs a release before 0.1.0 derived without the secret. Nothing else distinguishes them.
 *
 * <p>The first commit of a cluster writes the root's partition, and the releases before 0.2.0
 * indexed each partition that they wrote. So a root partition without an index proves that they
 * never committed. The proof is stored as a marker, because the releases 0.2.0 and 0.3.0 also
 * indexed it when it grew.
 */
public final class LegacyTransactionIds {
  private LegacyTransactionIds() {}

  public static boolean mayExist(ShardState state) {
    return !hasMarker(state) && LegacyConverter.wasRootIndexed(state.getStore());
  }

  /** Call it on the shard's scheduler, unless the shard awaits a restore. */
  public static void storeMarkerIfProven(Leadership leadership) {
    if (!hasMarker(leadership.getState()) && !mayExist(leadership.getState())) {
      ShardEntry.Builder entry = ShardEntry.newBuilder();
      ShardState.addPut(entry.getWritesBuilder(), ShardKeys.getNoLegacyIdsKey(), ByteString.EMPTY);
      var _ = leadership.append(entry);
    }
  }

  private static boolean hasMarker(ShardState state) {
    return state.getStore().get(ShardKeys.getNoLegacyIdsKey()) != null;
  }
}
