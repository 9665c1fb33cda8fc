package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.api.ApiLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Ten times the storm's 50 syncs a second, at nodes whose queues hold only a part of them. */
final class OverloadTest extends FaultTestBase {
  private static final int DEVICE_COUNT = 500;
  private static final int ORDERS_PER_DEVICE = 40;

  @Override
  ApiLimits getLimits() {
    return new ApiLimits(16, 32, 0, 0, 0, 0, 0, 0);
  }

  @Test
  void overloadCausesBackpressureButNoRefusalAndThenEnds() throws Exception {
    List<RecordedDevice> reps = new ArrayList<>();
    for (int i = 0; i < DEVICE_COUNT; i++) {
      int territoryId = 1 + (i % getNodeCount());
      RecordedDevice rep = openRep("rep-" + i, territoryId);
      for (int order = 0; order < ORDERS_PER_DEVICE; order++) {
        rep.transact(SalesTree.createThreeShardOrder(territoryId));
      }
      rep.getSdk().subscribe("/key-account", "/stock");
      reps.add(rep);
    }

    CyclicBarrier start = new CyclicBarrier(DEVICE_COUNT);
    List<Future<List<Verdict>>> syncs = new ArrayList<>();
    for (RecordedDevice rep : reps) {
      syncs.add(
          startTask(
              () -> {
                start.await();
                return rep.sync();
              }));
    }
    for (Future<List<Verdict>> sync : syncs) {
      assertAllCommitted(sync.get(), ORDERS_PER_DEVICE);
    }
    assertThat(reps).anyMatch(rep -> rep.getThrottledRequestCount() > 0);

    RecordedDevice late = openRep("late", 1);
    late.commit(SalesTree.createThreeShardOrder(1));
    assertThat(late.getThrottledRequestCount()).isZero();
    assertThat(late.readDecimal("/key-account", "orderCount").intValueExact())
        .isEqualTo(DEVICE_COUNT * ORDERS_PER_DEVICE + 1);
  }
}
