package io.nomadtree.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.Simulation;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Links that deliver their messages in order, at a limited rate. */
class SlowLinkTest {
  private static final int BYTES_PER_MILLISECOND = 2000;
  private static final int ENTRY_BYTES = 10_000_000;

  private record Link(int targetNodeId, Transport.Channel channel) {}

  private final Simulation simulation = new Simulation(1);
  private long sentByteCount;

  @Test
  void commitsAnEntryWhoseTransferOutlastsTheHeartbeatTimeout() {
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 3, 1, ReplicationOptions.DEFAULT, SlowTransport::new);
    cluster.commitEntries(1);
    CheckedReplica leader = cluster.awaitLeader();
    long term = leader.getLeaderTerm();

    assertThat(simulation.await(leader.append(ENTRY_BYTES), SimulatedCluster.TIMEOUT_MILLIS))
        .isTrue();

    cluster.awaitConvergence();
    assertThat(leader.getLeaderTerm()).isEqualTo(term);
    assertThat(sentByteCount / ENTRY_BYTES).as("copies of the entry").isEqualTo(2);
  }

  private final class SlowTransport implements Transport {
    private final Transport delegate;
    private final Map<Link, Long> idleMillisByLink = new HashMap<>();

    SlowTransport(Transport delegate) {
      this.delegate = delegate;
    }

    @Override
    public void send(int targetNodeId, Channel channel, ByteString message) {
      Link link = new Link(targetNodeId, channel);
      long nowMillis = simulation.getNowMillis();
      long endMillis =
          Math.max(nowMillis, idleMillisByLink.getOrDefault(link, 0L))
              + message.size() / BYTES_PER_MILLISECOND;
      idleMillisByLink.put(link, endMillis);
      sentByteCount += message.size();
      simulation.schedule(
          () -> delegate.send(targetNodeId, channel, message), endMillis - nowMillis);
    }

    @Override
    public void setReceiver(Channel channel, Receiver receiver) {
      delegate.setReceiver(channel, receiver);
    }
  }
}
