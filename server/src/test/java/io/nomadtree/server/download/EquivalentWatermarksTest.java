package io.nomadtree.server.download;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EquivalentWatermarksTest {
  private final EquivalentWatermarks watermarks = new EquivalentWatermarks();
  private final NavigableSet<Long> changes = new TreeSet<>(List.of(10L, 20L, 30L));

  @Test
  void mapsWatermarksBetweenTwoChangesToLowestOneSeen() {
    assertThat(List.of(find(15, 0), find(19, 0), find(10, 0), find(15, 0)))
        .containsExactly(15L, 15L, 10L, 10L);
    assertThat(List.of(find(20, 0), find(29, 0))).containsOnly(20L);
  }

  @Test
  void keepsWatermarkAboveChangeThatArrivedLate() {
    find(12, 0);
    changes.add(15L);

    assertThat(find(15, 0)).isEqualTo(15);
  }

  @Test
  void keepsWatermarkIfChangeInBetweenCanBePruned() {
    find(12, 0);

    assertThat(find(17, 16)).isEqualTo(17);
  }

  @Test
  void keepsWatermarkIfChangeInBetweenIsPrunedDuringTheRead() {
    find(12, 0);
    AtomicLong horizon = new AtomicLong();

    long result =
        watermarks.find(
            1,
            17,
            horizon::get,
            timestamp -> {
              horizon.set(16);
              return changes.higher(timestamp);
            });

    assertThat(result).isEqualTo(17);
  }

  private long find(long watermark, long horizon) {
    return watermarks.find(1, watermark, () -> horizon, changes::higher);
  }
}
