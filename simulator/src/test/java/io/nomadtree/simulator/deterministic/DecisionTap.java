package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.Messages;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects the retries in the decisions that a cluster's replicas apply. The server's own retries
 * reach no device, and a cluster can be lost, or prune them, before a listing could.
 */
final class DecisionTap {
  private static final ByteString CHUNK_PREFIX =
      ByteString.copyFrom(ShardKeys.TransactionIndex.ALL.getPrefix(""));

  private final Map<TransactionId, TransactionRecord> retries = new LinkedHashMap<>();
  private final Map<TransactionId, TransactionRecord> removals = new LinkedHashMap<>();
  private final Map<TransactionId, Boolean> isRedactedOnArrivalById = new LinkedHashMap<>();
  private boolean isEnabled;
  private boolean hasWaitingWork;

  /** Only a restore or an erasure makes the server send work, so other runs skip the decoding. */
  void enable() {
    isEnabled = true;
  }

  void addEntry(ByteString serializedEntry) {
    if (!isEnabled) {
      return;
    }
    ShardWrites writes =
        Messages.parse(ShardEntry.parser(), serializedEntry).getDecision().getHomeWrites();
    for (int i = 0; i < writes.getPutKeysCount(); i++) {
      if (writes.getPutKeys(i).startsWith(CHUNK_PREFIX)) {
        ChunkCodec.decodeDecided(writes.getPutValues(i), writes.getPartitionWritesList())
            .getTransactionsList()
            .forEach(this::addTransaction);
      }
    }
  }

  /** Returns the retries of devices and of the server, in the order of their first application. */
  List<TransactionRecord> listRetries() {
    return List.copyOf(retries.values());
  }

  /** Returns the commits with which erasures have removed values from the current tree. */
  List<TransactionRecord> listRemovals() {
    return List.copyOf(removals.values());
  }

  /** Returns the transactions whose first stored form was already redacted. */
  List<TransactionId> listRedactedOnArrival() {
    return isRedactedOnArrivalById.keySet().stream().filter(isRedactedOnArrivalById::get).toList();
  }

  /** Returns whether any transaction has ever got {@code BASE_LOST}. */
  boolean hasWaitingWork() {
    return hasWaitingWork;
  }

  private void addTransaction(StoredTransaction stored) {
    hasWaitingWork |= stored.getVerdict().getError().getCode() == ErrorCode.BASE_LOST;
    Transaction transaction = Messages.parse(Transaction.parser(), stored.getTransaction());
    isRedactedOnArrivalById.putIfAbsent(
        transaction.getId(), transaction.getMetadata().getIsRedacted());
    TransactionRecord record =
        TransactionRecord.newBuilder()
            .setTransaction(transaction)
            .setVerdict(stored.getVerdict())
            .build();
    if (transaction.hasFirstAttempt()) {
      retries.putIfAbsent(transaction.getId(), record);
    } else if (transaction.getMetadata().getLabel().equals("erasure")) {
      removals.putIfAbsent(transaction.getId(), record);
    }
  }
}
