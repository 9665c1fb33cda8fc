package io.nomadtree.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeMemoryTest {
  private static final long HEAP_BYTES = 1024L << 20;

  private final NodeMemory memory = new NodeMemory(HEAP_BYTES, Runnable::run);

  @Test
  void sharesSumToNineTenthsOfEveryHeap() {
    for (long heapBytes = 16 << 20; heapBytes <= 1L << 40; heapBytes += heapBytes / 100) {
      NodeMemory account = new NodeMemory(heapBytes, Runnable::run);
      assertThat(Arrays.stream(MemoryShare.values()).mapToLong(account::getShareBytes).sum())
          .isLessThanOrEqualTo(heapBytes * 9 / 10);
    }
    assertThat(Arrays.stream(TaskKind.values()).mapToInt(kind -> kind.guaranteedPercent).sum())
        .isEqualTo(100);
  }

  @Test
  void cachesEvictForEachOtherShareAndGrowAgain() {
    LruCache<Integer, Integer> first = memory.createCache(HEAP_BYTES);
    Cache<Integer, Integer> second =
        memory.addCache(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(HEAP_BYTES)
                .<Integer, Integer>weigher((_, _) -> 1 << 20)
                .build());
    Runnable fillCaches =
        () -> {
          for (int key = 0; key < 2000; key++) {
            first.put(key, key, 1 << 20);
            second.put(key, key);
          }
        };
    fillCaches.run();
    long fullBytes = first.getByteCount();

    for (MemoryShare share : MemoryShare.values()) {
      if (share != MemoryShare.CACHES) {
        memory.reserveShare(share, Long.MAX_VALUE);
      }
      assertThat(memory.getChargedBytes() + first.getByteCount() + (second.estimatedSize() << 20))
          .isBetween(HEAP_BYTES * 88 / 100, HEAP_BYTES * 9 / 10);
    }

    memory.addBytes(-memory.getChargedBytes());
    fillCaches.run();
    assertThat(first.getByteCount()).isEqualTo(fullBytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {1280, 2560, 8192, 65_536})
  void tasksOfAllKindsStayWithinTheirShares(long heapMegabytes) {
    long heapBytes = heapMegabytes << 20;
    NodeMemory account = new NodeMemory(heapBytes, Runnable::run);
    List<MemoryBudget> budgets =
        Arrays.stream(TaskKind.values())
            .map(kind -> new MemoryBudget(account, kind, heapBytes / 8))
            .toList();
    List<MemoryBudget.Reservation> reservations = new ArrayList<>();
    List<MemoryBudget.Reservation> started = new ArrayList<>();

    for (int round = 0; round < 100; round++) {
      for (MemoryBudget budget : budgets) {
        for (long megabytes : List.of(3L, 24L)) {
          MemoryBudget.Reservation reservation = budget.new Reservation(Runnable::run);
          reservation.reserveMemory(megabytes << 20, () -> started.add(reservation));
          reservations.add(reservation);
        }
      }
    }

    assertThat(account.getChargedBytes())
        .isLessThanOrEqualTo(
            account.getShareBytes(MemoryShare.USUAL_TASKS)
                + account.getShareBytes(MemoryShare.SHARED_TASKS));
    for (int index = 0; index < reservations.size(); index++) {
      started.get(index).close();
    }
    assertThat(account.getChargedBytes()).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void oversizedTasksOfSeveralKindsStayWithinTheHeap() {
    for (TaskKind kind : TaskKind.values()) {
      new MemoryBudget(memory, kind, HEAP_BYTES / 16).new Reservation(Runnable::run)
          .reserveMemory(HEAP_BYTES / 4, () -> {});
    }

    assertThat(memory.getChargedBytes()).isLessThan(HEAP_BYTES);
  }

  @Test
  void tasksYieldToChargesWithoutAShare() {
    MemoryBudget reads = new MemoryBudget(memory, TaskKind.READS, HEAP_BYTES);
    assertThat(reads.new Reservation(Runnable::run).tryGrow(30 << 20)).isTrue();
    MemoryBudget.Reservation second = reads.new Reservation(Runnable::run);

    memory.addBytes(HEAP_BYTES * 4 / 5);
    assertThat(second.tryGrow(30 << 20)).isFalse();
    memory.addBytes(-HEAP_BYTES / 10);
    assertThat(second.tryGrow(30 << 20)).isTrue();
  }

  @Test
  void largeTaskOfAnotherKindLeavesUsualUploadsTheirShare() {
    MemoryBudget reads = new MemoryBudget(memory, TaskKind.READS, HEAP_BYTES);
    MemoryBudget evaluations = new MemoryBudget(memory, TaskKind.EVALUATIONS, HEAP_BYTES);
    MemoryBudget.Reservation read = reads.new Reservation(Runnable::run);
    assertThat(read.tryGrow(memory.getShareBytes(MemoryShare.SHARED_TASKS))).isTrue();
    List<Integer> startedIndexes = new ArrayList<>();

    for (int index = 0; index < 20; index++) {
      int taskIndex = index;
      evaluations.new Reservation(Runnable::run)
          .reserveMemory(2 << 20, () -> startedIndexes.add(taskIndex));
    }

    assertThat(startedIndexes).hasSize(15);
    read.close();
    assertThat(startedIndexes).hasSize(20).isSorted();
  }
}
