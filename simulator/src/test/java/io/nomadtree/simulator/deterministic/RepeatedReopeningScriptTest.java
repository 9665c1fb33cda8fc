package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An outbox in which each transaction deletes the same node and ensures it again. */
class RepeatedReopeningScriptTest extends ScriptedTestBase {
  @Test
  void allocationGrowsLinearlyWithTheOutbox() {
    long shortOutboxBytes = measureAllocatedBytes(200);

    assertThat(measureAllocatedBytes(800)).isLessThan(6 * shortOutboxBytes);
  }

  /** The simulated nodes run on the test's thread. */
  private long measureAllocatedBytes(int transactionCount) {
    String name = "cart-" + transactionCount;
    share(tx -> tx.ensure(west, name));
    List<TransactionId> ids = new ArrayList<>();
    while (ids.size() < transactionCount) {
      ids.add(
          queue(
              tx -> {
                tx.delete(NodeId.ofEnsured(west, name));
                tx.ensure(west, name);
              }));
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertCommitted(ids.getLast());
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
