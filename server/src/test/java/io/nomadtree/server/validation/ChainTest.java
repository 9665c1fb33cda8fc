package io.nomadtree.server.validation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChainTest {
  private static final long HOME_KEY = 1;
  private static final Fact COUNTER = Fact.ofField(NodeId.ROOT, "count");
  private static final Operation INSERT =
      Operation.newBuilder()
          .setInsert(Insert.newBuilder().setParent(NodeId.ROOT.toBytes()))
          .build();
  private static final Operation ADD =
      Operation.newBuilder()
          .setAdd(Add.newBuilder().setNode(NodeId.ROOT.toBytes()).setField("count").setDelta("1"))
          .build();

  private final MemoryStore store = new MemoryStore();
  private ChainMemory memory = new ChainMemory(1 << 20, 1 << 20, new LruCache<>(1 << 20));
  private long lastNonce;
  private long reservedBytes;

  @Test
  void reservesNoHeapForTheOperationsOfFurtherPredecessors() {
    addPredecessors(10, VerdictStatus.COMMITTED, Collections.nCopies(1000, ADD));
    assertThat(beginTransaction().getView().listOperationsInView(COUNTER)).hasSize(1);
    long shortChainBytes = reservedBytes;
    addPredecessors(90, VerdictStatus.COMMITTED, Collections.nCopies(1000, ADD));

    assertThat(beginTransaction().getView().listOperationsInView(COUNTER))
        .extracting(own -> own.link().timestamp, OwnOperation::index)
        .containsExactly(tuple(100L, 999));
    assertThat(shortChainBytes).isGreaterThan(1 << 20);
    assertThat(reservedBytes - shortChainBytes).isLessThan(90 * 2048);
  }

  @Test
  void readsNoChunkAgainForFactsThatNoPredecessorNamed() {
    addPredecessors(100, VerdictStatus.REFUSED, Collections.nCopies(100, INSERT));
    assertThat(beginTransaction().getEffectiveBase()).isZero();
    WriteBatch batch = new WriteBatch();
    for (long nonce = 1; nonce <= lastNonce; nonce++) {
      batch.put(
          ShardKeys.TransactionIndex.ALL.getKey("", nonce), ByteString.copyFromUtf8("corrupt"));
    }
    store.write(batch);
    Chain chain = beginTransaction();

    assertThat(chain.getView().listOperationsInView(Fact.ofExistence(NodeId.ROOT))).isEmpty();
    assertThat(chain.getView().findLastFailed(COUNTER, _ -> true)).isNull();
    assertThat(chain.getView().findLastExpansion()).isNull();
    assertThat(chain.getView().hasMisleadingOperation()).isTrue();
  }

  @Test
  void keepsTheNewestOperationWithEachOutcomeInQueueOrder() {
    memory = new ChainMemory(1 << 20, /* maxOperationBytes= */ 0, new LruCache<>(0));
    NodeId node = NodeId.ofInserted(TransactionIds.create(HOME_KEY, 2), 0, INSERT.getInsert());
    Operation rename =
        Operation.newBuilder()
            .setRename(Rename.newBuilder().setNode(node.toBytes()).setName("renamed"))
            .build();
    addPredecessors(3, VerdictStatus.REFUSED, List.of(INSERT, rename));
    addPredecessors(2, VerdictStatus.COMMITTED, List.of(rename));

    assertThat(beginTransaction().getView().listOperationsInView(Fact.ofName(node)))
        .extracting(own -> own.link().timestamp, OwnOperation::index)
        .containsExactly(tuple(2L, 0), tuple(3L, 1), tuple(5L, 0));
  }

  @Test
  void refusesAChainWhoseSummariesExceedTheLimit() {
    addPredecessors(2000, VerdictStatus.REFUSED, List.of(INSERT));

    assertThatThrownBy(beginTransaction()::getEffectiveBase)
        .hasMessageContaining("need more than 1048576 bytes of heap");
    assertThat(reservedBytes).isLessThan(1100 << 10);
  }

  @Test
  @ExpectedToFail(withExceptions = NomadtreeException.class)
  void searchesAChainWhoseSummariesExceedTheLimit() {
    addPredecessors(2000, VerdictStatus.COMMITTED, List.of(ADD));

    assertThat(beginTransaction().getView().listOperationsInView(COUNTER)).hasSize(1);
  }

  /** Each has its nonce as its timestamp, and its own chunk. */
  private void addPredecessors(int count, VerdictStatus status, List<Operation> operations) {
    WriteBatch batch = new WriteBatch();
    for (int i = 0; i < count; i++) {
      Transaction transaction = createTransaction(++lastNonce, operations);
      StoredChunk.Builder chunk = StoredChunk.newBuilder();
      chunk
          .addTransactionsBuilder()
          .setTransaction(transaction.toByteString())
          .getVerdictBuilder()
          .setStatus(status)
          .setTimestamp(lastNonce);
      batch.put(
          ShardKeys.TransactionIndex.ALL.getKey("", lastNonce),
          Chunks.compress(chunk.build().toByteArray()));
      batch.put(
          ShardKeys.getTransactionKey(transaction.getId()),
          TransactionLocation.newBuilder()
              .setChunkTimestamp(lastNonce)
              .setIndex(0)
              .build()
              .toByteString());
    }
    store.write(batch);
  }

  /** Returns a new chain whose current transaction has all stored ones as pending predecessors. */
  private Chain beginTransaction() {
    reservedBytes = 0;
    var loader =
        new PredecessorLoader(
            store, HOME_KEY, /* horizon= */ 0, memory, byteCount -> reservedBytes = byteCount);
    Chain chain = new Chain(loader, Epochs.INITIAL);
    ByteString transaction = createTransaction(lastNonce + 1, List.of(ADD)).toByteString();
    chain.begin(new TransactionReader().read(transaction), lastNonce + 1, "", "");
    return chain;
  }

  private static Transaction createTransaction(long nonce, List<Operation> operations) {
    return Transaction.newBuilder()
        .setId(TransactionIds.create(HOME_KEY, nonce))
        .setPredecessorNonce(nonce - 1)
        .setPendingPredecessorCount((int) nonce - 1)
        .addAllOperations(operations)
        .build();
  }
}
