package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LockIndexTest {
  private final LockIndex index = new LockIndex();

  @Test
  void listsExactlyTheSharersOfEachKeyWhileItGrowsAndShrinks() {
    Random random = new Random(1);
    int keyCount = 20_000;
    List<List<LockEntry>> sharersByKey = new ArrayList<>();
    List<Integer> removalOrder = new ArrayList<>();
    for (int key = 0; key < keyCount; key++) {
      sharersByKey.add(new ArrayList<>());
      for (int i = random.nextInt(4); i > 0; i--) {
        sharersByKey.getLast().add(createEntry(key));
        index.add(sharersByKey.getLast().getLast());
        removalOrder.add(key);
      }
    }
    Collections.shuffle(removalOrder, random);

    for (int key : removalOrder) {
      List<LockEntry> expected = sharersByKey.get(key);
      assertThat(listSharers(key)).containsExactlyInAnyOrderElementsOf(expected);
      index.remove(expected.remove(random.nextInt(expected.size())));
      assertThat(listSharers(key)).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private List<LockEntry> listSharers(int key) {
    List<LockEntry> sharers = new ArrayList<>();
    for (LockEntry entry = index.findFirstSharer(createEntry(key));
        entry != null;
        entry = entry.nextSharer) {
      sharers.add(entry);
    }
    return sharers;
  }

  /** The two names have the same hash. */
  private static LockEntry createEntry(int key) {
    Cell cell = new Cell(new NodeId(1, 2, key / 2), key % 2 == 0 ? "Aa" : "BB");
    return new LockEntry(LockKey.ofField(cell), Lock.READ);
  }
}
