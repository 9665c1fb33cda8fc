package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.TransactionStore;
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
  private boolean isEnabled;
  private boolean hasWaitingWork;

  /** Only a restored cluster retries work, so the others are spared the decoding. */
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
        TransactionStore.decodeChunk(writes.getPutValues(i).toByteArray())
            .getTransactionsList()
            .forEach(this::addTransaction);
      }
    }
  }

  /** Returns the retries of devices and of the server, in the order of their first application. */
  List<TransactionRecord> listRetries() {
    return List.copyOf(retries.values());
  }

  /** Returns whether any transaction has ever got {@code BASE_LOST}. */
  boolean hasWaitingWork() {
    return hasWaitingWork;
  }

  private void addTransaction(StoredTransaction stored) {
    hasWaitingWork |= stored.getVerdict().getError().getCode() == ErrorCode.BASE_LOST;
    Transaction transaction = Messages.parse(Transaction.parser(), stored.getTransaction());
    if (transaction.hasFirstAttempt()) {
      retries.putIfAbsent(
          transaction.getId(),
          TransactionRecord.newBuilder()
              .setTransaction(transaction)
              .setVerdict(stored.getVerdict())
              .build());
    }
  }
}
