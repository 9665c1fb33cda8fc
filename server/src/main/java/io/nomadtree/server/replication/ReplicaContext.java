package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.AppendOrBuilder;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Transport;

/** What the parts of one replica share. */
record ReplicaContext(
    int groupId,
    int nodeId,
    ReplicationOptions options,
    Environment environment,
    StampExchange stamps,
    FailureDetector failureDetector,
    SnapshotThrottle snapshotThrottle,
    ReplicaMemory memory,
    Forker forker) {

  /** Creates the first store of a new group. */
  interface Forker {
    /** Copies {@code source}, unless this node already has or had a replica of the group. */
    void fork(StateStore source, int groupId);
  }

  long getMonotonicMillis() {
    return environment.getMonotonicMillis();
  }

  /** Such a message takes the link of the snapshots, because it would delay all heartbeats. */
  boolean isOversized(AppendOrBuilder append) {
    return append.getEntriesCount() == 1
        && append.getEntries(0).getSerializedSize() > options.maxAppendBytes();
  }

  void send(int targetNodeId, ReplicaMessage.Builder message) {
    Transport.Channel channel =
        message.hasSnapshotChunk() || message.hasSnapshotAck() || isOversized(message.getAppend())
            ? Transport.Channel.SNAPSHOT
            : Transport.Channel.RAFT;
    stamps.sendMessage(targetNodeId, channel, message.setGroupId(groupId));
  }
}
