package io.nomadtree.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget memory =
      new MemoryBudget(NodeMemory.createUnlimited(), TaskKind.READS, 100L << 20);
  private final List<Integer> startedMegabytes = new ArrayList<>();

  @Test
  void startsLargeEvaluationsInOrderAndDelaysNoUsualOne() {
    MemoryBudget.Reservation first = reserveMegabytes(60);
    MemoryBudget.Reservation oversized = reserveMegabytes(500);
    reserveMegabytes(30);
    reserveMegabytes(20);
    assertThat(startedMegabytes).containsExactly(60, 20);

    first.close();
    assertThat(startedMegabytes).containsExactly(60, 20, 500);
    oversized.close();
    assertThat(startedMegabytes).containsExactly(60, 20, 500, 30);
  }

  @Test
  void growsPastTheCapacityOnlyAlone() {
    MemoryBudget.Reservation growing = reserveMegabytes(20);
    MemoryBudget.Reservation other = reserveMegabytes(50);

    assertThat(growing.tryGrow(50L << 20)).isTrue();
    assertThat(growing.tryGrow(51L << 20)).isFalse();
    other.close();
    assertThat(growing.tryGrow(500L << 20)).isTrue();
  }

  @Test
  void closedReservationsKeepNoMemory() {
    MemoryBudget.Reservation running = reserveMegabytes(60);
    reserveMegabytes(70).close();
    running.close();

    assertThat(running.tryGrow(80L << 20)).isFalse();
    reserveMegabytes(100);
    assertThat(startedMegabytes).containsExactly(60, 100);
  }

  @Test
  void rejectsAnUploadWhileTheQueueIsFull() {
    reserveMegabytes(3000);
    MemoryBudget.Reservation queued = reserveMegabytes(3000);

    assertThatThrownBy(() -> reserveMegabytes(30)).hasMessageContaining("wait for the memory");
    queued.close();
    reserveMegabytes(30);
    assertThat(startedMegabytes).containsExactly(3000);
  }

  private MemoryBudget.Reservation reserveMegabytes(int megabytes) {
    MemoryBudget.Reservation reservation = memory.new Reservation(Runnable::run);
    reservation.reserveMemory((long) megabytes << 20, () -> startedMegabytes.add(megabytes));
    return reservation;
  }
}
