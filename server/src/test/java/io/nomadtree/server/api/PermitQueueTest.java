package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.api.PermitQueue.Permit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PermitQueueTest {
  private static final SyncClass SHARD_1 = new SyncClass(SyncClass.Kind.UPLOAD, 1);
  private static final SyncClass SHARD_2 = new SyncClass(SyncClass.Kind.UPLOAD, 2);

  private long nowMillis;

  @Test
  void servesPagesFirstAndThenShardsRoundRobinAndSkipsWaitersThatLeft() {
    PermitQueue queue = new PermitQueue(1, 1, () -> nowMillis);
    List<Permit> first = requestPermits(queue, SHARD_1, 4);
    Permit second = queue.requestPermit(SHARD_2);
    Permit page = queue.requestPermit(SyncClass.PAGE);
    assertThat(first.get(3).getPosition()).isEqualTo(2);
    first.get(2).release();

    for (Permit expected : List.of(first.get(0), page, first.get(1), second, first.get(3))) {
      assertThat(expected.getGrant()).isCompleted();
      expected.release();
    }

    assertThat(first.get(2).getGrant()).isNotDone();
    assertThat(queue.getWaiterCount()).isZero();
  }

  @Test
  void leavesPermitsForOtherShardsWhileOneDoesNotAnswer() {
    PermitQueue queue = new PermitQueue(64, 2048, () -> nowMillis);
    List<Permit> blocked = requestPermits(queue, SHARD_1, 1000);

    assertThat(blocked).filteredOn(permit -> permit.getGrant().isDone()).hasSize(16);
    assertThat(queue.requestPermit(SHARD_2).getGrant()).isCompleted();
  }

  @Test
  void replacesExpiredPermitsUpToTheLimitOfHeldOnes() {
    PermitQueue queue = new PermitQueue(2, 3, () -> nowMillis);
    List<Permit> permits = requestPermits(queue, SHARD_1, 4);
    nowMillis += PermitQueue.ACTIVE_TIMEOUT_MILLIS - 1;
    queue.expirePermits();
    assertThat(permits.get(2).getGrant()).isNotDone();

    nowMillis++;
    queue.expirePermits();

    assertThat(permits.get(2).getGrant()).isCompleted();
    assertThat(permits.get(3).getGrant()).isNotDone();
    permits.get(0).release();
    assertThat(permits.get(3).getGrant()).isCompleted();
  }

  private static List<Permit> requestPermits(PermitQueue queue, SyncClass syncClass, int count) {
    return IntStream.range(0, count).mapToObj(_ -> queue.requestPermit(syncClass)).toList();
  }
}
