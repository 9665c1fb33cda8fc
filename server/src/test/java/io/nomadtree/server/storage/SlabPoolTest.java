package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlabPoolTest {
  @ParameterizedTest
  @CsvSource({"56, false", "448, true"})
  void keepsIdleSlabsOnlyUnderALargeBudget(long budgetMebibytes, boolean isReused) {
    SlabPool pool = new SlabPool(budgetMebibytes << 20);
    byte[] slab = pool.take();
    slab[0] = 1;

    pool.release(slab);

    assertThat(pool.take()[0] == 1).isEqualTo(isReused);
  }
}
