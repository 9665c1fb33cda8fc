package io.nomadtree.integration.faults;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;

/** One message between two nodes, as {@link PeerProxy} sees it. */
record PeerMessage(
    int senderNodeId, int receiverNodeId, Transport.Channel channel, ByteString bytes) {
  /** Returns the empty message if this one belongs to Raft. */
  RpcMessage parseRpc() {
    return channel == Transport.Channel.COMMIT || channel == Transport.Channel.BULK
        ? Messages.parse(RpcMessage.parser(), bytes)
        : RpcMessage.getDefaultInstance();
  }

  /** Returns whether a participant reports that its locks are durable. */
  boolean isPrepared() {
    return parseRpc().getResponse().getPrepare().getOutcome() == PrepareResponse.Outcome.PREPARED;
  }

  /** Returns whether a coordinator sends a follower its decision on a cross-shard commit. */
  boolean replicatesDecision() {
    return channel == Transport.Channel.RAFT
        && Messages.parse(ReplicaMessage.parser(), bytes).getAppend().getEntriesList().stream()
            .map(entry -> Messages.parse(ShardEntry.parser(), entry.getPayload()))
            .anyMatch(entry -> entry.getDecision().getRemoteFinishesCount() > 0);
  }
}
