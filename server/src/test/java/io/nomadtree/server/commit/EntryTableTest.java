package io.nomadtree.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.tree.Cell;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryTableTest {
  @Test
  void matchesLinkedHashMapWhileGrowing() {
    SplittableRandom random = new SplittableRandom(1);
    EntryTable<EntryTable.Entry> table = new EntryTable<>(5);
    Map<Cell, EntryTable.Entry> expected = new LinkedHashMap<>();
    // "Aa" and "BB" have the same hash.
    List<String> names = List.of("", "Aa", "BB");
    for (int i = 0; i < 5000; i++) {
      NodeId node = new NodeId(random.nextInt(-3, 3), random.nextInt(-3, 3), random.nextInt(-1, 9));
      Cell key = new Cell(node, names.get(random.nextInt(3)));
      assertThat(table.find(node, key.name())).isSameAs(expected.get(key));
      expected.computeIfAbsent(key, _ -> table.add(new EntryTable.Entry(node, key.name())));
    }
    assertThat(IntStream.range(0, table.size()).mapToObj(table::get))
        .containsExactlyElementsOf(expected.values());
  }
}
