package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.runtime.NodeMemory;
import org.junit.jupiter.api.Test;

class TreeCachesTest {
  @Test
  void shrinksTheHashTablesOfEachTreeOnANodeWithManyReplicas() {
    assertThat(new TreeCaches(NodeMemory.createUnlimited(), 400 << 20, 0, () -> 24).reserveTables())
        .isZero();
    assertThat(
            new TreeCaches(NodeMemory.createUnlimited(), 400 << 20, 0, () -> 200).reserveTables())
        .isEqualTo(3);
  }
}
