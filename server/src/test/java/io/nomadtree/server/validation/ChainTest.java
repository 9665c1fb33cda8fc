package io.nomadtree.server.validation;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.TransactionReader;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.Epochs;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChainTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void loadsABoundedNumberOfRefusedPredecessors() {
    assertThat(countLoadedTransactions(2000)).isEqualTo(countLoadedTransactions(1000));
  }

  /**
   * Counts the whole transactions that are loaded for the effective base, which a refusal needs.
   */
  private static int countLoadedTransactions(int predecessorCount) {
    AtomicInteger loadCount = new AtomicInteger();
    Chain chain =
        new Chain(
            nonce -> {
              loadCount.incrementAndGet();
              return StoredTransaction.newBuilder()
                  .setTransaction(createTransaction(nonce).toByteString())
                  .setVerdict(
                      Verdict.newBuilder().setStatus(VerdictStatus.REFUSED).setTimestamp(nonce))
                  .build();
            },
            Epochs.INITIAL);
    long lastNonce = predecessorCount + 1L;
    chain.begin(
        new TransactionReader().read(createTransaction(lastNonce).toByteString()),
        lastNonce,
        "",
        "");
    var _ = chain.getEffectiveBase();
    return loadCount.get();
  }

  private static Transaction createTransaction(long nonce) {
    return Transaction.newBuilder()
        .setId(TransactionIds.create(1, nonce))
        .setPredecessorNonce(nonce - 1)
        .addOperations(
            Operation.newBuilder().setInsert(Insert.newBuilder().setParent(NodeId.ROOT.toBytes())))
        .build();
  }
}
