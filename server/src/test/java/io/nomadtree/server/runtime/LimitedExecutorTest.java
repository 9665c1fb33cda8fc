package io.nomadtree.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitedExecutorTest {
  @Test
  void anotherTaskOfThePoolWaitsOnlyForTheSubmittedOnes() {
    Queue<Runnable> pool = new ArrayDeque<>();
    LimitedExecutor executor = new LimitedExecutor(pool::add, 2);
    List<Integer> order = new ArrayList<>();

    IntStream.range(0, 5).forEach(index -> executor.execute(() -> order.add(index)));
    pool.add(() -> order.add(-1));
    while (!pool.isEmpty()) {
      pool.remove().run();
    }

    assertThat(order).containsExactly(0, 1, -1, 2, 3, 4);
    IntStream.range(0, 5).forEach(_ -> executor.execute(() -> {}));
    assertThat(pool).hasSize(2);
  }
}
