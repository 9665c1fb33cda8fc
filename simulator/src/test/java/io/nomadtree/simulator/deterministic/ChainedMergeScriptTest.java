package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Transactions in which each mergeWithChildren copies the copies of the one before. */
class ChainedMergeScriptTest extends ScriptedTestBase {
  @Test
  void allocationGrowsLinearlyWithTheChain() {
    long shortChainBytes = measureAllocatedBytes(50);

    assertThat(measureAllocatedBytes(200)).isLessThan(6 * shortChainBytes);
  }

  /** The simulated nodes run on the test's thread. */
  private long measureAllocatedBytes(int mergeCount) {
    List<NodeId> accounts = new ArrayList<>();
    share(
        tx -> {
          while (accounts.size() <= mergeCount) {
            accounts.add(tx.insert(west, "", Map.of()));
          }
          tx.add(tx.ensure(accounts.getFirst(), "orders"), "count", 1);
        });
    TransactionId id =
        queue(
            tx -> {
              for (int index = 0; index < mergeCount; index++) {
                tx.mergeWithChildren(accounts.get(index), accounts.get(index + 1));
              }
            });
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertCommitted(id);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
