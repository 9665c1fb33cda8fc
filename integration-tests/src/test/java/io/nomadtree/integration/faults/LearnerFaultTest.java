package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;

import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Shard 1 is on the nodes 1, 2 and 3. A drain of node 3 makes node 4 its learner. */
final class LearnerFaultTest extends FaultTestBase {
  private static final int LEARNER_NODE_ID = 4;

  private final AtomicBoolean hasLearnerResponded = new AtomicBoolean();

  @Override
  int getNodeCount() {
    return 4;
  }

  @Test
  void replacesALeaderThatHearsOnlyALearner() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    awaitPreferredLeaders();

    try (var _ = network.dropMessages(this::letsLearnerCatchUp)) {
      cluster.getClient().drainNode(DrainNodeRequest.newBuilder().setNodeId(3).build());
      waitUntil("the learner responds to the leader", hasLearnerResponded::get);
      try (var _ = network.dropMessages(LearnerFaultTest::isFromVoterToFirstLeader)) {
        waitUntil("another node leads shard 1", () -> cluster.findLeader(1) != 1);
        rep.commit(SalesTree.createOrder(1));
      }
    }

    cluster.awaitSettled();
    cluster.forgetNode(3);
    office.setUrls(cluster.getUrls());
    rep.setUrls(cluster.getUrls());
  }

  /** Heartbeats pass, so the learner keeps responding. */
  private boolean letsLearnerCatchUp(PeerMessage message) {
    ReplicaMessage raft = parseForFirstShard(message);
    if (message.senderNodeId() == LEARNER_NODE_ID && raft.hasAppendAck()) {
      hasLearnerResponded.set(true);
    }
    return message.receiverNodeId() == LEARNER_NODE_ID && raft.getAppend().getEntriesCount() > 0;
  }

  private static boolean isFromVoterToFirstLeader(PeerMessage message) {
    return message.senderNodeId() != LEARNER_NODE_ID
        && message.receiverNodeId() == 1
        && parseForFirstShard(message).getGroupId() == 1;
  }

  /** Returns the empty message unless {@code message} belongs to the Raft group of shard 1. */
  private static ReplicaMessage parseForFirstShard(PeerMessage message) {
    if (message.channel() != Transport.Channel.RAFT) {
      return ReplicaMessage.getDefaultInstance();
    }
    ReplicaMessage raft = Messages.parse(ReplicaMessage.parser(), message.bytes());
    return raft.getGroupId() == 1 ? raft : ReplicaMessage.getDefaultInstance();
  }
}
