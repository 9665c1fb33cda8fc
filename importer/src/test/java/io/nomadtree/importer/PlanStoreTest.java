package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class PlanStoreTest {
  @Test
  void findsKeysInTheBufferAndInTheTable() throws SQLException {
    try (PlanStore store = new PlanStore(3)) {
      for (int i = 0; i < 10; i++) {
        assertThat(store.findNode(createKey(i))).isNull();
        store.addNode(createKey(i), createNode(i));
      }

      for (int i = 0; i < 10; i++) {
        assertThat(store.findNode(createKey(i))).isEqualTo(createNode(i));
      }
    }
  }

  private static NodeKey createKey(int index) {
    return new NodeKey("order", "order-" + index);
  }

  private static PlannedNode createNode(int index) {
    return new PlannedNode(new NodeId(1, 2, index), 3, 5, index);
  }
}
