package io.nomadtree.server.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.rpc.KeyRange;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardMeterTest {
  private static final long TERRITORY = 0x9000_0000_0000_0000L;
  private static final long NEXT_TERRITORY = TERRITORY + (1L << 32);

  @Test
  void halvesTheKeysOfAnEmptyShard() {
    assertThat(findSplitKey()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void keepsNearPartitionsTogetherIfThePartsAreStillComparable() {
    assertThat(findSplitKey(TERRITORY + 1, TERRITORY + 2, TERRITORY + 3, NEXT_TERRITORY + 1))
        .isEqualTo(NEXT_TERRITORY);
  }

  @Test
  void keepsARegionTogetherIfThePartsAreStillComparable() {
    long region = 7L << 48;
    long nextRegion = 8L << 48;

    assertThat(
            findSplitKey(region + (1L << 32), region + (2L << 32), region + (3L << 32), nextRegion))
        .isEqualTo(nextRegion);
  }

  @Test
  void splitsBetweenNearPartitionsThatFillTheShard() {
    assertThat(findSplitKey(TERRITORY + 1, TERRITORY + 2, TERRITORY + 3, TERRITORY + 4))
        .isEqualTo(TERRITORY + 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, TERRITORY, -1})
  void refusesAShardOfOnePartition(long key) {
    assertThatThrownBy(() -> findSplitKey(key, key))
        .hasMessageContaining("one partition %016x", key);
  }

  private static long findSplitKey(long... keys) {
    return ShardMeter.findSplitKey(
        KeyRange.ALL, part -> Arrays.stream(keys).filter(part::contains).count());
  }
}
