package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.simulation.MemoryStore;
import org.junit.jupiter.api.Test;

class EdgeReaderTest {
  private final MemoryStore store = new MemoryStore();
  private final TreeFixture tree = new TreeFixture(store, 1 << 20);

  @Test
  void findsTheLastHolderOfANameInAnyBatch() {
    for (int index = 1; index <= 100; index++) {
      NodeId child = new NodeId(1, index * 37 % 101, 0);
      for (int step = 0; step < 2; step++) {
        PartitionWrite.Builder record = TreeFixture.createRecord(0, 2L * index + step);
        TreeFixture.addEdge(record, NodeId.ROOT, "draft", child, /* isPresent= */ step == 0);
        tree.apply(record);

        try (TreeReader reader = tree.openReader()) {
          assertThat(reader.getEdges().findLastHolder(NodeId.ROOT, "draft"))
              .returns(child, Edge::child)
              .returns(step == 0, Edge::isPresent);
        }
      }
    }
  }
}
