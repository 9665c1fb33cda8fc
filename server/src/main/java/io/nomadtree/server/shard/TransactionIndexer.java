package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes decided transactions and resolutions with the entries that locate and list them. */
public final class TransactionIndexer {
  private TransactionIndexer() {}

  /**
   * Adds the transactions of one decision, which have one author.
   *
   * @param transactions those of {@code chunk}, parsed; their operations are not read
   */
  public static void addDecided(
      ShardWrites.Builder writes, StoredChunk chunk, List<Transaction> transactions) {
    long chunkTimestamp = TransactionStore.getTimestamp(chunk);
    TransactionLocation.Builder location =
        TransactionLocation.newBuilder().setChunkTimestamp(chunkTimestamp);
    ShardState.addPut(
        writes,
        ShardKeys.TransactionIndex.AUTHOR.getKey(
            chunk.getTransactions(0).getAuthor(), chunkTimestamp),
        location.build());
    for (int i = 0; i < transactions.size(); i++) {
      Verdict verdict = chunk.getTransactions(i).getVerdict();
      location
          .setIndex(i)
          .setFailureTimestamp(
              verdict.getStatus() == VerdictStatus.COMMITTED ? 0 : verdict.getTimestamp());
      addLocation(writes, chunk.getTransactions(i), transactions.get(i), location.build());
    }
    TransactionStore.addChunk(writes, chunk);
  }

  /** Adds a chunk of a backup, in parts that a {@link VerdictCursor} can merge with others. */
  public static void addRestored(ShardWrites.Builder writes, StoredChunk chunk) {
    List<StoredTransaction> remainder = chunk.getTransactionsList();
    while (!remainder.isEmpty()) {
      long lastTimestamp =
          VerdictCursor.getTimestamp(remainder.getFirst()) + VerdictCursor.MAX_RESTORED_SPAN;
      List<StoredTransaction> part =
          remainder.stream()
              .takeWhile(stored -> VerdictCursor.getTimestamp(stored) <= lastTimestamp)
              .toList();
      addDecided(
          writes,
          StoredChunk.newBuilder().addAllTransactions(part).build(),
          part.stream().map(TransactionStore::parseTransaction).toList());
      remainder = remainder.subList(part.size(), remainder.size());
    }
  }

  /** Resolves the transaction whose verdict has {@code verdictTimestamp}. */
  public static void addResolution(
      ShardWrites.Builder writes, Resolution resolution, long verdictTimestamp) {
    ShardState.addPut(writes, ShardKeys.getResolutionKey(resolution.getTransaction()), resolution);
    ShardState.addDelete(
        writes, ShardKeys.TransactionIndex.UNRESOLVED.getKey("", verdictTimestamp));
  }

  /** Replaces the resolution of {@code firstAttempt} with {@code marker}, and lists it again. */
  public static void addFailedResend(
      ShardWrites.Builder writes, Resolution marker, TransactionFact firstAttempt) {
    ShardState.addPut(writes, ShardKeys.getResolutionKey(marker.getTransaction()), marker);
    if (firstAttempt.hasResolution()) {
      addReplacedRecord(
          writes, firstAttempt.getResolution(), marker.getWaitingVerdict().getTimestamp());
    }
    byte[] key =
        ShardKeys.TransactionIndex.UNRESOLVED.getKey("", firstAttempt.getVerdict().getTimestamp());
    // Deletes apply after puts, so that of a dismissal in the same chunk has to go.
    List<ByteString> deletedKeys = new ArrayList<>(writes.getDeletedKeysList());
    deletedKeys.removeIf(ByteString.copyFrom(key)::equals);
    writes.clearDeletedKeys().addAllDeletedKeys(deletedKeys);
    // A first attempt in the retry's own chunk gets its index entry from addDecided.
    if (!firstAttempt.getLocation().isEmpty()) {
      ShardState.addPut(
          writes, key, Messages.parse(TransactionLocation.parser(), firstAttempt.getLocation()));
    }
  }

  /** Keeps {@code record} for a running backup whose timestamp is below {@code timestamp}. */
  public static void addReplacedRecord(
      ShardWrites.Builder writes, Resolution record, long timestamp) {
    ShardState.addPut(
        writes, ShardKeys.getReplacedResolutionKey(record.getTransaction(), timestamp), record);
  }

  /** Stores {@code location} under the transaction's ID, and in each index that lists it. */
  private static void addLocation(
      ShardWrites.Builder writes,
      StoredTransaction stored,
      Transaction transaction,
      TransactionLocation location) {
    TransactionId firstAttempt = transaction.getFirstAttempt();
    ShardState.addPut(
        writes,
        ShardKeys.getTransactionKey(transaction.getId()),
        transaction.hasFirstAttempt()
            ? location.toBuilder().setFirstAttempt(firstAttempt).build()
            : location);
    long timestamp = stored.getVerdict().getTimestamp();
    BiConsumer<ShardKeys.TransactionIndex, String> addIndexEntry =
        (index, term) -> ShardState.addPut(writes, index.getKey(term, timestamp), location);
    String businessKey = transaction.getMetadata().getBusinessKey();
    if (!businessKey.isEmpty() && businessKey.length() <= Limits.MAX_METADATA_BYTES) {
      addIndexEntry.accept(ShardKeys.TransactionIndex.BUSINESS_KEY, businessKey);
    }
    if (location.getFailureTimestamp() != 0 && transaction.hasFirstAttempt()) {
      addIndexEntry.accept(
          ShardKeys.TransactionIndex.FAILED_RETRIES, TransactionIds.format(firstAttempt));
    } else if (location.getFailureTimestamp() != 0
        && transaction.getOmission() != Omission.UNRESOLVED_PATH) {
      addIndexEntry.accept(ShardKeys.TransactionIndex.UNRESOLVED, "");
    }
    if (!stored.getFirstAuthor().isEmpty()) {
      addIndexEntry.accept(ShardKeys.TransactionIndex.AUTHOR, stored.getFirstAuthor());
    }
    if (stored.getUsedRecordedGrants()) {
      addIndexEntry.accept(ShardKeys.TransactionIndex.RECORDED_GRANTS, "");
    }
  }
}
