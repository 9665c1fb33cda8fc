package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A timestamp above the last commit stays valid on a node whose time is below it or unknown. */
class IssuedTimestampScriptTest extends ScriptedTestBase {
  private long lastCommitTimestamp;

  /**
   * A watermark is then at most 33 ms behind the time, and the shards log their clocks every 200
   * ms.
   */
  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofHours(1));
  }

  @BeforeEach
  void commitAndIdle() {
    lastCommitTimestamp = getVerdict(queue(tx -> tx.set(acme, "phone", "2"))).getTimestamp();
    simulation.runFor(6000);
  }

  @Test
  void commitsOnWatermarkOfIdleScope() {
    long shardBitsMask = (1 << Timestamps.SHARD_BITS) - 1;
    for (int i = 0; (rep.getDevice().getWatermark() & shardBitsMask) != 0; i++) {
      assertThat(i).as("syncs until the watermark is one that no shard issued").isLessThan(20);
      simulation.runFor(70);
      sync(rep);
    }
    TransactionId id = queue(tx -> tx.set(acme, "phone", "3"));

    restartWithUnknownTime();
    // A download would present the cursor, whose signature proves the watermark to be past.
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(2000);
    deliverClockMessages();
    fleet.awaitSyncs(List.of(rep));
    assertCommitted(id);
  }

  @Test
  void repeatsReadAtTimestampOfInstant() {
    long unixMillis = simulation.getNode(1).getProcess().getWallClockMillis() - 100;
    ReadResponse expected = readAccount(request -> request.setUnixMillis(unixMillis));
    assertThat(expected.getTimestamp()).isGreaterThan(lastCommitTimestamp);

    restartWithUnknownTime();
    assertThat(readAccount(request -> request.setTimestamp(expected.getTimestamp())))
        .isEqualTo(expected);
    long futureTimestamp = expected.getTimestamp() + Timestamps.fromDurationMillis(60_000);
    assertThatThrownBy(() -> readAccount(request -> request.setTimestamp(futureTimestamp)))
        .extracting(error -> Futures.toError(error).getCode())
        .isEqualTo(ErrorCode.FUTURE_TIMESTAMP);
    deliverClockMessages();
  }

  /** The clocks of the restored cluster start a minute behind the lost commit. */
  @Test
  void rejectsALostTimestampAboveTheDateOfTheRestore() {
    BackupOperator.Backup backup = createBackup();
    simulation.runFor(60_000);
    assertThat(getVerdict(queue(tx -> tx.add(acme, "stock", 5))).getTimestamp()).isPositive();
    ReadResponse lost = readAccount(_ -> {});

    restoreBackup(backup);
    simulation.runFor(120_000);

    assertThatThrownBy(
            () ->
                readAccount(
                    read -> read.setTimestamp(lost.getTimestamp()).setEpoch(lost.getEpoch())))
        .hasMessageContaining("a restore has lost");
    assertThat(
            readAccount(read -> read.setTimestamp(lastCommitTimestamp).setEpoch(lost.getEpoch()))
                .getNodesList())
        .isNotEmpty();

    // The same timestamp is a valid snapshot of the new epoch.
    long unixMillis = Timestamps.toUnixMillis(lost.getTimestamp());
    ReadResponse current = readAccount(read -> read.setUnixMillis(unixMillis + 1));
    assertThat(
            readAccount(read -> read.setTimestamp(lost.getTimestamp()).setEpoch(current.getEpoch()))
                .getNodesList())
        .isEqualTo(current.getNodesList());
  }

  private ReadResponse readAccount(Consumer<ReadRequest.Builder> timeSetter) {
    ReadRequest.Builder request = ReadRequest.newBuilder().setNode(acme.toBytes());
    timeSetter.accept(request);
    return simulation.await(
        cluster
            .findNode(cluster.getUrls().getFirst())
            .read(SimulatedCluster.OPERATOR, request.build()),
        60_000);
  }

  private void restartWithUnknownTime() {
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNetwork().dropMessages((channel, _) -> channel == Transport.Channel.CLOCK);
    simulation.getNodes().forEach(SimulatedNode::start);
  }

  private void deliverClockMessages() {
    simulation.getNetwork().dropMessages((_, _) -> false);
  }
}
