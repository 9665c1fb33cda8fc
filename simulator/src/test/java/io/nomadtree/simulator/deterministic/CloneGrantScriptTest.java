package io.nomadtree.simulator.deterministic;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A clone of a store records other grants. With the default retention, a watermark advances only
 * with commits, so the clone's syncs leave the shared pin at the original's base.
 */
class CloneGrantScriptTest extends ScriptedTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void commitsOrderAfterCloneRecordedOtherGrantsBelowItsBase(int cloneSyncCount) {
    SimulatedDevice clone = syncRepAboveClockOfHomeShard();
    for (int i = 0; i < cloneSyncCount; i++) {
      sync(clone);
    }
    TransactionId order = queue(tx -> tx.insert(acme, "1", Map.of()));
    withdrawWest();
    upload(rep);
    assertCommitted(order);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOrderForReassignedAccountAfterCloneAdvancedThePin(boolean isGrantWithdrawn) {
    restrictRepToWest();
    SimulatedDevice clone = fleet.addClone(rep);
    TransactionId order = queue(tx -> tx.insert(acme, "1", Map.of()));
    if (isGrantWithdrawn) {
      withdrawWest();
      clone.setPrincipal(new Principal("west-rep", false, List.of("/east"), List.of(), List.of()));
      sync(clone);
      simulation.runFor(11 * 60_000);
    }
    commit(office, tx -> tx.move(acme, east));
    sync(clone);
    sync(clone);

    TransactionId laterOrder = queueDuringSync(tx -> tx.insert(acme, "2", Map.of()));

    assertCommitted(order);
    assertCommitted(laterOrder);
  }

  @Test
  void commitsOrderAfterResetCacheAlthoughCloneAdvancedThePin() {
    restrictRepToWest();
    SimulatedDevice clone = fleet.addClone(rep);
    TransactionId order = queue(tx -> tx.insert(acme, "1", Map.of()));
    rep.getDevice().resetCache();
    commit(office, tx -> tx.move(acme, east));
    sync(clone);
    sync(clone);

    sync(rep);

    assertCommitted(order);
  }

  @Test
  void commitsOrderQueuedDuringSyncAfterCloneAdvancedThePin() {
    restrictRepToWest();
    SimulatedDevice clone = fleet.addClone(rep);
    commit(office, tx -> tx.add(acme, "stock", 1));
    TransactionId order = queueDuringSync(tx -> tx.insert(acme, "1", Map.of()));
    commit(office, tx -> tx.move(acme, east));
    sync(clone);
    sync(clone);

    assertCommitted(order);
  }

  @Test
  void commitsOrderQueuedDuringSyncAfterCloneRecordedOtherGrantsBelowItsBase() {
    sync(syncRepAboveClockOfHomeShard());
    withdrawWest();
    assertCommitted(queueDuringSync(tx -> tx.insert(acme, "1", Map.of())));
  }

  /** Returns a clone of the rep's earlier store, whose token has no write grant. */
  private SimulatedDevice syncRepAboveClockOfHomeShard() {
    NodeId remoteNode = insertOnShard(2, acme);
    SimulatedDevice writer = addDeviceOnShard(2);
    rep = addDeviceOnShard(1);
    rep.setPrincipal(new Principal("west-rep", false, List.of(), List.of("/west"), List.of()));
    rep.getDevice().subscribe("/");
    sync(rep);
    SimulatedDevice clone = fleet.addClone(rep);
    clone.setPrincipal(new Principal("west-rep", false, List.of("/east"), List.of(), List.of()));
    writer.getDevice().subscribe("/");
    sync(writer);
    commit(writer, tx -> tx.add(remoteNode, "stock", 1));
    sync(rep);
    return clone;
  }

  private void withdrawWest() {
    rep.setPrincipal(new Principal("west-rep", false, List.of("/east"), List.of(), List.of()));
  }
}
