package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TreeCachesTest {
  @Test
  void shrinksTheHashTablesOfEachTreeOnANodeWithManyReplicas() {
    assertThat(new TreeCaches(400 << 20, 0, () -> 24).getTableSizeShift()).isZero();
    assertThat(new TreeCaches(400 << 20, 0, () -> 200).getTableSizeShift()).isEqualTo(3);
  }
}
