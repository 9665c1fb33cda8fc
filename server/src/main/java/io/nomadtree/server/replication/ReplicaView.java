package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.List;
import java.util.function.Supplier;

/**
 * What a replica holds, whether or not its group has a leader.
 *
 * @param store has only committed entries. Any thread can read it while {@code isHalted}
 * @param isIntact whether the replica knows of no loss on its disk
 * @param unappliedEntries reads the payloads after {@code appliedIndex}, on the group's scheduler
 */
public record ReplicaView(
    KeyValueStore store,
    long term,
    long appliedIndex,
    LogPosition last,
    boolean isIntact,
    boolean isHalted,
    Supplier<List<ByteString>> unappliedEntries) {}
