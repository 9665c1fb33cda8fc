package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.shard.Completeness;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of a salvage's tail. See docs/known-issues.md. */
class SalvageKnownIssuesTest extends SalvageTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void followsAPinAfterTheSalvageOfReplicasWithoutAClosedTimestamp() {
    commit(keptHome, tx -> tx.set(kept, "price", NodeReference.pinned(acme)));
    commit(office, tx -> tx.set(acme, "stock", 3));
    simulation.runFor(10_000);
    loseMajority();
    clearClosedTimestamps();

    TailOperator.Salvaged salvaged = TailOperator.salvageCluster(cluster, /* base= */ null);
    long nowMillis = simulation.getNowMillis();
    replaceCluster();
    simulation.getNodes().forEach(node -> node.setClockOffset(nowMillis));
    fleet.restoreCluster(() -> operator.restoreSalvage(salvaged), simulation, cluster);
    fleet.drainAll();

    Reference pin = getNode("/kept").getValue("price").getReference();
    ReadRequest read =
        ReadRequest.newBuilder()
            .setPath("/west/acme")
            .setTimestamp(pin.getPinnedTimestamp())
            .build();
    assertThatCode(
            () ->
                assertThat(
                        cluster
                            .call((node, principal) -> node.read(principal, read))
                            .getNodes(0)
                            .getFieldsList())
                    .anyMatch(field -> field.getValue().getDecimal().equals("10")))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void replaysTheDeleteOfAReferencedNode() {
    stopReplication();
    NodeId draft = insertNamed(keptHome, 1, kept, "draft");
    commit(keptHome, tx -> tx.set(kept, "lastDraft", NodeReference.live(draft)));
    commit(keptHome, tx -> tx.delete(draft));

    restore(salvage());
    fleet.drainAll();
    fleet.awaitServerRetries();

    assertInboxIsEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void replaysAnOrderWhoseGrantHeldOnlyAtItsBase() {
    restrictRepToWest();
    stopReplication();
    share(tx -> tx.insert(acme, "branch", Map.of()));
    NodeId branch = findId("/west/acme/branch");
    TransactionId order = queue(tx -> tx.insert(branch, "order", Map.of()));
    commit(keptHome, tx -> tx.move(acme, east));
    assertCommitted(order);

    restore(salvage());
    fleet.drainAll();
    fleet.awaitServerRetries();

    assertInboxIsEmpty();
  }

  /** Release 0.3.0 stored none. */
  private void clearClosedTimestamps() {
    MemoryStorageEngine disk = simulation.getNode(1).getDisk();
    for (String name : disk.listStores()) {
      KeyValueStore store = disk.openStore(name);
      ShardCounters counters = Completeness.loadCounters(store);
      WriteBatch batch = new WriteBatch();
      batch.put(
          KeySpace.COUNTERS.getPrefix(), counters.toBuilder().clearClosed().build().toByteString());
      if (counters.getClosed() != 0) {
        store.write(batch);
      }
    }
  }
}
