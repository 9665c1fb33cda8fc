package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A {@code resolve} that runs at the same time as the transaction that it resolves. */
class ResolveOrderScriptTest extends ScriptedTestBase {
  @Test
  void findsATargetThatFailsEarlierInTheSameUpload() {
    TransactionId failed = queueRefused(_ -> {});

    assertCommitted(queue(tx -> tx.append(Resolutions.createResolve(failed, true))));
  }

  @Test
  void findsItsTargetExactlyIfThatHasTheEarlierTimestamp() {
    List<NodeId> counters =
        List.of(insertOnShard(1, west), insertOnShard(2, west), insertOnShard(3, west));
    for (int round = 0; round < 90; round++) {
      int shardIndex = round % 3;
      SimulatedDevice author = addDeviceOnShard(shardIndex + 1);
      SimulatedDevice resolver = addDeviceOnShard((shardIndex + 1) % 3 + 1);
      TransactionId failed =
          author
              .getDevice()
              .transact(tx -> tx.add(counters.get(shardIndex), "stock", -1, Bounds.atLeast(0)))
              .id();
      TransactionId resolve =
          resolver
              .getDevice()
              .transact(tx -> tx.append(Resolutions.createResolve(failed, true)))
              .id();

      author.delayNextRequest(round / 3 % 5);
      resolver.startSync(0);
      author.startSync(0);
      fleet.drain(List.of(author, resolver));

      Verdict verdict = resolver.getDevice().findVerdict(resolve);
      assertThat(verdict.getStatus() == VerdictStatus.COMMITTED)
          .isEqualTo(
              verdict.getTimestamp() > author.getDevice().findVerdict(failed).getTimestamp());
    }
  }
}
