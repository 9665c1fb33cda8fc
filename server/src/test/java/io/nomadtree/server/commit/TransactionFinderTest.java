package io.nomadtree.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.TransactionStore;
import org.junit.jupiter.api.Test;

class TransactionFinderTest {
  @Test
  void prunedRetryOfAnEarlierSdkKeepsItsFirstAttempt() {
    TransactionId firstAttempt = TransactionIds.create(1, 2);
    Transaction retry =
        Transaction.newBuilder()
            .setId(TransactionIds.create(1, 3))
            .addOperations(Resolutions.createResolve(firstAttempt, false))
            .build();

    StoredTransaction pruned =
        TransactionStore.removeOperations(
            StoredTransaction.newBuilder().setTransaction(retry.toByteString()).build());

    assertThat(
            Resolutions.getOldestAttempt(TransactionFinder.createRecord(pruned).getTransaction()))
        .isEqualTo(firstAttempt);
  }
}
