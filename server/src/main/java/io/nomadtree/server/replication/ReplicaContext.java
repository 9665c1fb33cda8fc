package io.nomadtree.server.replication;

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
    SnapshotThrottle snapshotThrottle,
    Forker forker) {

  /** Creates the first store of a new group. */
  interface Forker {
    /** Copies {@code source}, unless this node already has or had a replica of the group. */
    void fork(StateStore source, int groupId);
  }

  long getMonotonicMillis() {
    return environment.getMonotonicMillis();
  }

  void send(int targetNodeId, ReplicaMessage.Builder message) {
    Transport.Channel channel =
        message.hasSnapshotChunk() || message.hasSnapshotAck()
            ? Transport.Channel.SNAPSHOT
            : Transport.Channel.RAFT;
    stamps.sendMessage(targetNodeId, channel, message.setGroupId(groupId));
  }
}
