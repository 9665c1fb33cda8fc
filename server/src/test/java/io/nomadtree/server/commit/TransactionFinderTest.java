package io.nomadtree.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.WriteBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAReplayedResolveLeadsPastTheNamedFirstAttempt(boolean isReplayed) {
    TransactionId named = TransactionIds.create(1, 2);
    TransactionId other = TransactionIds.create(1, 3);
    Transaction retry =
        Transaction.newBuilder()
            .setFirstAttempt(named)
            .addOperations(Resolutions.createResolve(named, false))
            .addOperations(
                Resolutions.createResolve(other, false).toBuilder().setIsReplayed(isReplayed))
            .build();

    assertThat(Resolutions.getOldestAttempt(retry)).isEqualTo(isReplayed ? other : named);
  }

  @Test
  void retryThatAnEarlierReleaseHasPrunedKeepsItsFirstAttempt() {
    TransactionId firstAttempt = TransactionIds.create(1, 2);
    TransactionId retry = TransactionIds.create(1, 3);
    StoredChunk.Builder chunk = StoredChunk.newBuilder();
    chunk
        .addTransactionsBuilder()
        .setTransaction(Transaction.newBuilder().setId(retry).build().toByteString())
        .setContentHash(ByteString.copyFrom(new byte[16]))
        .getVerdictBuilder()
        .setTransaction(retry)
        .setTimestamp(10);
    WriteBatch batch = new WriteBatch();
    batch.put(
        ShardKeys.TransactionIndex.ALL.getKey("", 10),
        Chunks.compress(chunk.build().toByteArray()));
    batch.put(
        ShardKeys.getTransactionKey(retry),
        TransactionLocation.newBuilder().setChunkTimestamp(10).setIndex(0).build().toByteString());
    // Only this record links the two attempts.
    batch.put(
        ShardKeys.getResolutionKey(firstAttempt),
        Resolution.newBuilder()
            .setTransaction(firstAttempt)
            .setResolvedBy(CommittedOperation.newBuilder().setTransaction(retry))
            .build()
            .toByteString());
    MemoryStore store = new MemoryStore();
    store.write(batch);

    assertThat(new TransactionStore(store).loadOldestAttempt(retry)).isEqualTo(firstAttempt);
    var request = FindTransactionsRequest.newBuilder().setTransaction(retry).build();
    var record =
        new TransactionFinder(store, KeyRange.ALL, request, new MemoryAccount(_ -> {}))
            .findRecords(/* includesOperations= */ true)
            .getRecords(0);
    assertThat(record.getTransaction().getFirstAttempt()).isEqualTo(firstAttempt);
  }
}
