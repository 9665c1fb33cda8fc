package io.nomadtree.cli.bulk;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Packs operations into transactions, and those into waves. An operation follows the nodes that it
 * needs, either in the same transaction or in a later wave, so the transactions of one wave are
 * independent. The result depends only on the sequence of calls and on the target's seed.
 */
final class Batcher {
  static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_OPERATIONS = 2000;
  private static final int MAX_OPEN_BATCHES = 32;

  private final byte[] seed;
  private final PlanStore store;
  private final Report report;
  private final SequencedMap<Integer, Batch> openBatchesByWave = new LinkedHashMap<>();
  private long batchCount;
  private int waveCount;

  Batcher(byte[] seed, PlanStore store, Report report) {
    this.seed = seed;
    this.store = store;
    this.report = report;
  }

  /** Returns the batch for one operation that needs {@code dependencies}. */
  Batch selectBatch(List<PlannedNode> dependencies) {
    int wave = 0;
    for (PlannedNode node : dependencies) {
      Batch open = openBatchesByWave.get(node.wave());
      boolean isOpen = open != null && open.index == node.batchIndex();
      wave = Math.max(wave, isOpen ? node.wave() : node.wave() + 1);
    }
    Batch batch = openBatchesByWave.get(wave);
    if (batch == null) {
      if (openBatchesByWave.size() == MAX_OPEN_BATCHES) {
        openBatchesByWave.firstEntry().getValue().close();
      }
      long homeShardKey = dependencies.getFirst().id().placementKey();
      batch = new Batch(batchCount++, wave, homeShardKey);
      openBatchesByWave.put(wave, batch);
      waveCount = Math.max(waveCount, wave + 1);
    }
    return batch;
  }

  void closeBatches() {
    List.copyOf(openBatchesByWave.values()).forEach(Batch::close);
  }

  long getBatchCount() {
    return batchCount;
  }

  int getWaveCount() {
    return waveCount;
  }

  /** One transaction. It has its own home key, so that none waits for another. */
  final class Batch {
    private final long index;
    private final int wave;
    private final String location = report.getLocation();
    private final Transaction.Builder transaction = Transaction.newBuilder();
    private long byteCount;

    private Batch(long index, int wave, long homeShardKey) {
      this.index = index;
      this.wave = wave;
      long homeKey = Placement.NEAR.createKey(homeShardKey, deriveBits("home key"));
      // Neither part of a transaction ID can be 0.
      transaction.setId(TransactionIds.create(homeKey | 1, deriveBits("nonce") | 1));
    }

    PlannedNode addInsert(PlannedNode parent, Insert.Builder builder, Placement placement) {
      int operationIndex = transaction.getOperationsCount();
      if (placement != Placement.INHERIT) {
        long bits = deriveBits("placement " + operationIndex);
        builder.setPlacementKey(placement.createKey(parent.id().placementKey(), bits));
      }
      Insert insert = builder.setParent(parent.id().toBytes()).build();
      NodeId id = NodeId.ofInserted(transaction.getId(), operationIndex, insert);
      addOperation(Operation.newBuilder().setInsert(insert).build());
      return new PlannedNode(
          id, index, wave, placement == Placement.INHERIT ? parent.depth() + 1 : 1, 0);
    }

    PlannedNode addEnsure(PlannedNode parent, String name) {
      Ensure.Builder ensure = Ensure.newBuilder().setParent(parent.id().toBytes()).setName(name);
      addOperation(Operation.newBuilder().setEnsure(ensure).build());
      return new PlannedNode(
          NodeId.ofEnsured(parent.id(), name), index, wave, parent.depth() + 1, 0);
    }

    /** Writes {@code field}, unless an edit has replaced its {@code expected} value. */
    void addSet(NodeId node, Field field, Value expected) {
      Operation set = NodeContent.createSet(node, field);
      // The base of a later wave is above edits that the plan has not seen, so the set alone would
      // overwrite them.
      addOperations(
          wave == 0
              ? List.of(set)
              : List.of(NodeContent.createExpect(node, field.getName(), expected), set));
    }

    void addOperation(Operation operation) {
      addOperations(List.of(operation));
    }

    /** Keeps {@code operations} in one transaction. */
    private void addOperations(List<Operation> operations) {
      for (Operation operation : operations) {
        transaction.addOperations(operation);
        byteCount += operation.getSerializedSize();
      }
      if (transaction.getOperationsCount() >= MAX_BATCH_OPERATIONS
          || byteCount >= MAX_BATCH_BYTES) {
        close();
      }
    }

    private void close() {
      openBatchesByWave.remove(wave);
      store.addBatch(wave, index, new PlanStore.StoredBatch(location, transaction.build()));
    }

    private long deriveBits(String purpose) {
      return new Hasher().addBytes(seed).addLong(index).addText(purpose).computeLong();
    }
  }
}
