package io.nomadtree.client.query;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import java.util.Collection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the states of large queries across restarts. By default it keeps none. */
public interface SnapshotStore {
  /** {@code changedIds} are the nodes that downloads have changed since, with their parents. */
  record Snapshot(ByteString content, Collection<NodeId> changedIds) {}

  default @Nullable Snapshot findSnapshot(String key) {
    return null;
  }

  /** {@code serializer} returns a state that is current with the replica, or null. */
  default void putSnapshot(String key, Supplier<@Nullable ByteString> serializer) {}
}
