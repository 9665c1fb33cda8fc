package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.SyncFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Downloads that are copied from stored bytes. The checker compares each with the tree. */
class CopiedChangesScriptTest extends ScriptedTestBase {
  @Test
  void sendsOnlyTheLastWriteOfEachField() {
    rep.pinToNode(1);
    for (int round = 1; round <= 3; round++) {
      int value = round;
      commit(
          office,
          tx -> {
            tx.add(acme, "stock", 1);
            for (int i = 0; i < 40; i++) {
              tx.set(acme, "field-" + i, value);
            }
          });
    }
    List<NodeUpdate> updates = new ArrayList<>();
    rep.getMonitor()
        .setMessageListener(
            message -> {
              if (message instanceof SyncFrame frame && frame.hasChunk()) {
                updates.addAll(Chunks.decode(frame.getChunk()).getUpdatesList());
              }
            });
    sync(rep);

    assertThat(updates).hasSize(41);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(13);
    assertThat(getNumber("/west/acme", "field-39")).isEqualTo(3);
  }

  @Test
  void sendsOtherPartitionBelowReopenedNode() {
    rep.pinToNode(1);
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.delete(orders));
    commit(
        office,
        tx -> tx.insert(tx.ensure(acme, "orders"), "large", Map.of("total", 1), Placement.SPREAD));
    sync(rep);

    assertThat(getNumber("/west/acme/orders/large", "total")).isOne();
  }

  @Test
  void sendsNewAccountAndOlderOneThatEntersTheScopeWithRecentChanges() {
    rep.getDevice().subscribe("/west");
    rep.pinToNode(1);
    sync(rep);
    commit(office, tx -> tx.insert(west, "new", Map.of("stock", 1), Placement.SPREAD));
    commit(
        office,
        tx -> {
          tx.add(tx.resolve("/west/new"), "stock", 2);
          tx.insert(tx.ensure(tx.resolve("/west/new"), "orders"), "first", Map.of("total", 4));
          tx.insert(bolt, "order", Map.of("total", 5));
        });
    rep.getDevice().subscribe("/west", "/east/bolt");
    sync(rep);

    assertThat(getNumber("/west/new", "stock")).isEqualTo(3);
    assertThat(getNumber("/west/new/orders/first", "total")).isEqualTo(4);
    assertThat(getNumber("/east/bolt", "stock")).isEqualTo(10);
    assertThat(getNumber("/east/bolt/order", "total")).isEqualTo(5);
  }

  @Test
  void sendsLaterFieldsAndChildrenOfNodesThatWereInsertedTogether() {
    rep.getDevice().subscribe("/west");
    rep.pinToNode(1);
    commit(
        office,
        tx -> {
          NodeId order = tx.insert(bolt, "order", Map.of());
          tx.insert(tx.insert(order, "first", Map.of("quantity", 1)), "note", Map.of("pages", 1));
          tx.insert(order, "second", Map.of("quantity", 2));
        });
    share(
        tx -> {
          tx.set(tx.resolve("/east/bolt/order/second"), "quantity", 5);
          tx.insert(tx.resolve("/east/bolt/order/first"), "discount", Map.of("percent", 3));
        });
    share(tx -> tx.move(bolt, west));

    assertThat(getNumber("/west/bolt/order/first/note", "pages")).isOne();
    assertThat(getNumber("/west/bolt/order/first/discount", "percent")).isEqualTo(3);
    assertThat(getNumber("/west/bolt/order/second", "quantity")).isEqualTo(5);
  }
}
