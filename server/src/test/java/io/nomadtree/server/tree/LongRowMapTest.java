package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongRowMapTest {
  private static final int COLUMN_COUNT = 3;

  /** The map grows and drains in turns, so it reuses rows, resizes and becomes empty. */
  @ParameterizedTest
  @ValueSource(ints = {3, 40, 2000})
  void behavesLikeALinkedHashMap(int keyCount) {
    SplittableRandom random = new SplittableRandom(keyCount);
    long[] keys = random.longs(keyCount).toArray();
    keys[0] = 0;
    LongRowMap map = new LongRowMap(COLUMN_COUNT);
    SequencedMap<Long, List<Long>> expected = new LinkedHashMap<>();
    for (int phase = 0; phase < 12; phase++) {
      for (int step = 0; step < 4 * keyCount; step++) {
        long key = keys[random.nextInt(keyCount)];
        int row = map.findRow(key);
        assertThat(row != LongRowMap.NONE).isEqualTo(expected.containsKey(key));
        if (row == LongRowMap.NONE) {
          row = map.addRow(key);
          expected.put(key, new ArrayList<>(List.of(0L, 0L, 0L)));
        }
        int column = random.nextInt(COLUMN_COUNT);
        map.setValue(row, column, step);
        expected.get(key).set(column, (long) step);
        if (random.nextInt(4) == 0) {
          map.moveToEnd(row);
          expected.putLast(key, expected.get(key));
        } else if (random.nextInt(3) == 0) {
          map.removeRow(row);
          expected.remove(key);
        }
      }
      assertThat(listEntries(map)).isEqualTo(List.copyOf(expected.entrySet()));
      while (phase % 3 == 0 && !expected.isEmpty()) {
        assertThat(map.getKey(map.getFirstRow())).isEqualTo(expected.pollFirstEntry().getKey());
        map.removeRow(map.getFirstRow());
      }
      assertThat(map.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }

  private static List<Map.Entry<Long, List<Long>>> listEntries(LongRowMap map) {
    List<Map.Entry<Long, List<Long>>> entries = new ArrayList<>();
    for (int row = map.getFirstRow(); row != LongRowMap.NONE; row = map.getNextRow(row)) {
      List<Long> values = List.of(map.getValue(row, 0), map.getValue(row, 1), map.getValue(row, 2));
      entries.add(Map.entry(map.getKey(row), values));
    }
    return entries;
  }
}
