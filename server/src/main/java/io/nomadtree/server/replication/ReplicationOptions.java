package io.nomadtree.server.replication;

/**
 * The size limits of replicas. Tests lower them to reach truncation and snapshots quickly.
 *
 * @param maxAppendBytes of the entries in one message; a larger entry travels alone
 * @param heapLogBytes of committed entries that stay in the heap for a follower that lacks them.
 *     {@link ReplicaMemory} can lower it
 * @param heapLogEntryCount likewise
 * @param segmentBytes the unit in which the log on disk is truncated
 * @param retainedSegmentCount applied segments kept on disk, so that a replica that was away for a
 *     short time needs no snapshot
 * @param snapshotChunkBytes of the keys and values in one message
 * @param snapshotBytesPerSecond the maximum rate of all snapshots that the node sends
 */
public record ReplicationOptions(
    int maxAppendBytes,
    int heapLogBytes,
    int heapLogEntryCount,
    int segmentBytes,
    int retainedSegmentCount,
    int snapshotChunkBytes,
    int snapshotBytesPerSecond) {

  public static final ReplicationOptions DEFAULT =
      new ReplicationOptions(2 << 20, 4 << 20, 1024, 8 << 20, 16, 2 << 20, 64 << 20);

  public ReplicationOptions withSnapshotBytesPerSecond(int value) {
    return new ReplicationOptions(
        maxAppendBytes,
        heapLogBytes,
        heapLogEntryCount,
        segmentBytes,
        retainedSegmentCount,
        snapshotChunkBytes,
        value);
  }
}
