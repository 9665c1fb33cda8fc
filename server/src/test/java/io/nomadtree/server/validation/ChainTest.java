package io.nomadtree.server.validation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.Epochs;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChainTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void loadsABoundedNumberOfRefusedPredecessors() {
    assertThat(countLoadedTransactions(2000)).isEqualTo(countLoadedTransactions(1000));
  }

  @Test
  void indexesTheNodesOfARefusedPredecessorOnlyOnDemand() {
    OperationIndex index =
        new OperationIndex(loadChain(100, ChainTest::createTransaction), _ -> true);

    assertThat(index.getByFact(Fact.ofChildren(NodeId.ROOT))).hasSize(100);
    assertThat(index).extracting("operationsByFact", MAP).hasSize(1);
    assertThat(index.getByFact(Fact.ofExistence(getInsertedNode(7)))).hasSize(1);
    assertThat(index).extracting("operationsByFact", MAP).hasSize(4);
  }

  @Test
  void keepsTheQueueOrderOfOperationsThatAreIndexedOnDemand() {
    NodeId node = getInsertedNode(2);
    Operation rename =
        Operation.newBuilder()
            .setRename(Rename.newBuilder().setNode(node.toBytes()).setName("renamed"))
            .build();
    Chain chain =
        loadChain(3, nonce -> createTransaction(nonce).toBuilder().addOperations(rename).build());

    assertThat(new OperationIndex(chain, _ -> true).getByFact(Fact.ofName(node)))
        .extracting(own -> own.link().envelope.getId().getNonce(), OwnOperation::index)
        .containsExactly(tuple(1L, 1), tuple(2L, 0), tuple(2L, 1), tuple(3L, 1));
  }

  private static NodeId getInsertedNode(long nonce) {
    Transaction transaction = createTransaction(nonce);
    return NodeId.ofInserted(transaction.getId(), 0, transaction.getOperations(0).getInsert());
  }

  /**
   * Counts the whole transactions that are loaded for the effective base, which a refusal needs.
   */
  private static int countLoadedTransactions(int predecessorCount) {
    AtomicInteger loadCount = new AtomicInteger();
    var _ =
        loadChain(
            predecessorCount,
            nonce -> {
              loadCount.incrementAndGet();
              return createTransaction(nonce);
            });
    return loadCount.get();
  }

  /** Returns a chain that has loaded {@code predecessorCount} refused predecessors. */
  private static Chain loadChain(int predecessorCount, LongFunction<Transaction> transactions) {
    Chain chain =
        new Chain(
            nonce ->
                StoredTransaction.newBuilder()
                    .setTransaction(transactions.apply(nonce).toByteString())
                    .setVerdict(
                        Verdict.newBuilder().setStatus(VerdictStatus.REFUSED).setTimestamp(nonce))
                    .build(),
            Epochs.INITIAL);
    long lastNonce = predecessorCount + 1L;
    chain.begin(
        new TransactionReader().read(createTransaction(lastNonce).toByteString()),
        lastNonce,
        "",
        "");
    var _ = chain.getEffectiveBase();
    return chain;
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
