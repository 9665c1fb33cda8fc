package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Refusals without a conflict. See docs/known-issues.md. */
class RefusalKnownIssuesTest extends ScriptedTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void expectOfAnEarlierSdkCommitsOnAPinThatItsOwnMergesCopiedTwice() {
    NodeId source = shareEnsured(acme, "prices");
    share(tx -> tx.repoint(source, "terms", NodeReference.pinned(west)));
    share(tx -> tx.insert(east, "last", Map.of()));
    NodeId last = findId("/east/last");
    queue(tx -> tx.mergeWithChildren(acme, bolt));
    queue(tx -> tx.mergeWithChildren(bolt, last));
    NodeId copy = NodeId.ofEnsured(last, "prices");
    TransactionId expect = queue(tx -> tx.expectEquals(copy, "terms", NodeReference.pinned(west)));

    // SDK 0.2.0 sent its base in place of the observed timestamp.
    rep.rewriteUnsentTransactions(
        transaction -> {
          Transaction.Builder result = transaction.toBuilder();
          if (transaction.getId().equals(expect)) {
            result
                .getOperationsBuilder(0)
                .getExpectBuilder()
                .setEquals(Values.ofPinnedReference(west, transaction.getBase()));
          }
          return result.build();
        });

    assertCommitted(expect);
  }
}
