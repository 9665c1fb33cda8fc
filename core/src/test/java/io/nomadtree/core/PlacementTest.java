package io.nomadtree.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  @ParameterizedTest
  @CsvSource({
    "INHERIT, 1111111111111111",
    "NEAR, 1111111122222222",
    "REGIONAL, 1111222222222222",
    "SPREAD, 2222222222222222"
  })
  void keepsAPrefixOfTheParentsKey(Placement placement, String expectedKey) {
    assertThat(placement.createKey(0x1111_1111_1111_1111L, 0x2222_2222_2222_2222L))
        .isEqualTo(Long.parseLong(expectedKey, 16));
  }
}
