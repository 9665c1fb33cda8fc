package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An upload takes no heap that its node lacks, or has not reserved. */
class UploadMemoryScriptTest extends ScriptedTestBase {
  @Test
  void transactionThatExceedsTheHeapStaysPendingUntilThatIsRaised() {
    restartWithHeap(8 << 20);
    TransactionId small = queue(tx -> tx.add(acme, "stock", 1));
    TransactionId large =
        queue(
            tx -> {
              for (int index = 0; index < 3000; index++) {
                tx.insert(bolt, "", Map.of(), Placement.SPREAD);
              }
            });

    upload(rep);

    assertThat(rep.getDevice().findVerdict(small).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(rep.getDevice().findVerdict(large)).isNull();
    restartWithHeap(16 << 20);
    assertCommitted(large);
  }

  @Test
  void deleteOfTooManyPartitionsStaysPendingUntilTheHeapIsRaised() {
    share(
        tx -> {
          for (int index = 0; index < 2500; index++) {
            tx.insert(bolt, "", Map.of(), Placement.SPREAD);
          }
        });
    restartWithHeap(8 << 20);
    TransactionId delete = queue(tx -> tx.delete(bolt));

    upload(rep);

    assertThat(rep.getDevice().findVerdict(delete)).isNull();
    restartWithHeap(16 << 20);
    assertCommitted(delete);
  }

  @Test
  void shardSendsLargeFactsOnlyToAnUploadThatHasReservedThem() {
    cluster.setEvaluationBytes(2 << 20);
    restartWithHeap(1L << 30);
    // A call to a local leader is no message, so the leaders must have stopped moving.
    simulation.runFor(30_000);
    NodeId document = insertOnShard(3, acme);
    commit(office, tx -> tx.set(document, "note", "z".repeat(600_000)));
    List<SimulatedDevice> devices = Stream.generate(() -> addDeviceOnShard(2)).limit(6).toList();
    devices.forEach(device -> device.getDevice().transact(tx -> tx.max(document, "note", "a")));

    List<TrafficRecorder.Message> messages =
        cluster.getTraffic().record(() -> fleet.drain(devices));

    assertThat(
            messages.stream()
                .map(message -> message.rpc().getResponse().getPrepare().getSerializedSize())
                .filter(byteCount -> byteCount > 600_000))
        .hasSameSizeAs(devices);
  }

  private void restartWithHeap(long heapBytes) {
    cluster.restartWithMemory(_ -> new NodeMemory(heapBytes, Runnable::run));
    cluster.awaitSettled();
  }
}
