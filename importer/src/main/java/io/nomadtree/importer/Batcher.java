package io.nomadtree.importer;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Packs operations into transactions, and those into waves. An operation follows the nodes that it
 * needs, either in the same transaction or in a later wave, so the transactions of one wave are
 * independent. The result depends only on the sequence of calls and on the target's seed.
 */
final class Batcher {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_OPERATIONS = 2000;
  private static final int MAX_OPEN_BATCHES = 32;

  /**
   * A batch of this size under one parent's {@link Placement#NEAR} range ends where the input
   * leaves that range. It then needs one shard, which stores its values once.
   */
  private static final int MIN_LOCAL_BATCH_BYTES = 16 << 10;

  /** A weight is a size in bytes, to which each operation adds its share of a batch. */
  static final int OPERATION_WEIGHT = MAX_BATCH_BYTES / MAX_BATCH_OPERATIONS;

  /** The heaviest subtree that stays in one transaction. */
  static final int MAX_UNIT_WEIGHT = 2 * MAX_BATCH_BYTES;

  private final ImportTarget target;
  private final PlanStore store;
  private final Report report;
  private final SequencedMap<Integer, Batch> openBatchesByWave = new LinkedHashMap<>();
  private @Nullable Batch lastBatch;
  private byte[] seed = new byte[0];
  private long batchCount;
  private int waveCount;

  Batcher(ImportTarget target, PlanStore store, Report report) {
    this.target = target;
    this.store = store;
    this.report = report;
  }

  /** Returns the dependencies of the pinned references in {@code fields}, whose targets exist. */
  static List<ScheduledNode> listPinnedTargets(List<Field> fields) {
    return fields.stream()
        .map(field -> field.getValue().getReference())
        .filter(Reference::getPinned)
        .map(reference -> ScheduledNode.ofExisting(NodeId.of(reference.getNode())).asPinnedTarget())
        .toList();
  }

  /**
   * Returns the batch for operations that need {@code dependencies}. It stays open until the next
   * call.
   */
  Batch selectBatch(List<ScheduledNode> dependencies) {
    long homeShardKey = dependencies.getFirst().id().placementKey();
    if (lastBatch != null && (lastBatch.isFull() || lastBatch.endsBefore(homeShardKey))) {
      lastBatch.close();
    }
    int wave = 0;
    for (ScheduledNode node : dependencies) {
      Batch open = openBatchesByWave.get(node.wave());
      boolean isOpen = open != null && open.index == node.batchIndex();
      wave = Math.max(wave, isOpen ? node.wave() : node.wave() + 1);
    }
    Batch batch = openBatchesByWave.get(wave);
    if (batch == null) {
      if (openBatchesByWave.size() == MAX_OPEN_BATCHES) {
        openBatchesByWave.firstEntry().getValue().close();
      }
      if (batchCount == 0) {
        seed = target.selectSeed(wave, homeShardKey);
      }
      batch = new Batch(batchCount++, wave, homeShardKey);
      openBatchesByWave.put(wave, batch);
      waveCount = Math.max(waveCount, wave + 1);
    }
    batch.isLocal &= batch.isNear(homeShardKey);
    lastBatch = batch;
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

  static TransactionId deriveTransactionId(byte[] seed, long batchIndex, long homeShardKey) {
    long homeKey = Placement.NEAR.createKey(homeShardKey, deriveBits(seed, batchIndex, "home key"));
    // Neither part of a transaction ID can be 0.
    return TransactionIds.create(homeKey | 1, deriveBits(seed, batchIndex, "nonce") | 1);
  }

  private static long deriveBits(byte[] seed, long batchIndex, String purpose) {
    return new Hasher().addBytes(seed).addLong(batchIndex).addText(purpose).computeLong();
  }

  /**
   * One transaction. It has its own home key, so that none waits for another, on a shard that it
   * writes.
   */
  final class Batch {
    private final long index;
    private final int wave;
    private final String location = report.getLocation();
    private final Transaction.Builder transaction = Transaction.newBuilder();
    private long byteCount;

    /** Whether the first dependency of each of its operations is near its home key. */
    private boolean isLocal = true;

    /** The key of its last new partition. The parent of many partitions is on only one shard. */
    private @Nullable Long lastPlacementKey;

    private Batch(long index, int wave, long homeShardKey) {
      this.index = index;
      this.wave = wave;
      transaction.setId(deriveTransactionId(seed, index, homeShardKey));
    }

    ScheduledNode addInsert(ScheduledNode parent, Insert.Builder builder, Placement placement) {
      int operationIndex = transaction.getOperationsCount();
      if (placement != Placement.INHERIT) {
        long bits = deriveBits(seed, index, "placement " + operationIndex);
        builder.setPlacementKey(placement.createKey(parent.id().placementKey(), bits));
        lastPlacementKey = builder.getPlacementKey();
      }
      Insert insert = builder.setParent(parent.id().toBytes()).build();
      NodeId id = NodeId.ofInserted(transaction.getId(), operationIndex, insert);
      addOperation(Operation.newBuilder().setInsert(insert).build());
      byteCount += LongSums.computeExtraBytes(insert.getFieldsList());
      return new ScheduledNode(id, index, wave);
    }

    ScheduledNode addEnsure(ScheduledNode parent, String name) {
      Ensure.Builder ensure = Ensure.newBuilder().setParent(parent.id().toBytes()).setName(name);
      addOperation(Operation.newBuilder().setEnsure(ensure).build());
      return new ScheduledNode(NodeId.ofEnsured(parent.id(), name), index, wave);
    }

    /** Writes {@code field}, unless an edit has replaced its {@code expected} value. */
    ScheduledNode addSet(NodeId node, Field field, Value expected) {
      // The base of a later wave is above edits that the plan has not seen.
      if (wave > 0) {
        addOperation(NodeContent.createExpect(node, field.getName(), expected));
      }
      addOperation(NodeContent.createSet(node, field));
      byteCount += LongSums.computeExtraBytes(field.getValue());
      return new ScheduledNode(node, index, wave);
    }

    void addOperation(Operation operation) {
      transaction.addOperations(operation);
      byteCount += operation.getSerializedSize();
    }

    private boolean isNear(long placementKey) {
      return Placement.NEAR.createKey(placementKey, 0)
          == Placement.NEAR.createKey(transaction.getId().getHomeKey(), 0);
    }

    private boolean endsBefore(long placementKey) {
      return isLocal && byteCount >= MIN_LOCAL_BATCH_BYTES && !isNear(placementKey);
    }

    private boolean isFull() {
      return transaction.getOperationsCount() >= MAX_BATCH_OPERATIONS
          || byteCount >= MAX_BATCH_BYTES;
    }

    private void close() {
      openBatchesByWave.remove(wave);
      // A later run looks for batch 0 before it has planned any insert. No node ID has the home
      // key.
      if (index > 0 && lastPlacementKey != null) {
        transaction.setId(deriveTransactionId(seed, index, lastPlacementKey));
      }
      SkippedReferences.removePlaceholders(transaction);
      transaction.addAllOperations(target.listGuards());
      store.addBatch(wave, index, new PlanStore.StoredBatch(location, transaction.build()));
    }
  }
}
