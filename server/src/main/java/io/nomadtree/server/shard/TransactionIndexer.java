package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;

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
    ShardState.addPut(
        writes,
        ShardKeys.TransactionIndex.AUTHOR.getKey(
            chunk.getTransactions(0).getAuthor(), chunkTimestamp),
        TransactionLocation.newBuilder().setChunkTimestamp(chunkTimestamp).build());
    PackedLocations locations =
        new PackedLocations(
            transactions.getFirst().getId().getHomeKey(), chunkTimestamp, transactions.size());
    for (int i = 0; i < transactions.size(); i++) {
      addLocation(locations, chunk.getTransactions(i), transactions.get(i));
    }
    writes.addPackedLocations(locations.build());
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

  /** Adds the transaction under its ID, and to each index that lists it. */
  private static void addLocation(
      PackedLocations locations, StoredTransaction stored, Transaction transaction) {
    long timestamp = stored.getVerdict().getTimestamp();
    boolean hasFailed = stored.getVerdict().getStatus() != VerdictStatus.COMMITTED;
    TransactionId firstAttempt =
        transaction.hasFirstAttempt() ? transaction.getFirstAttempt() : null;
    locations.beginTransaction(transaction.getId(), hasFailed ? timestamp : 0, firstAttempt);
    String businessKey = transaction.getMetadata().getBusinessKey();
    if (!businessKey.isEmpty() && businessKey.length() <= Limits.MAX_METADATA_BYTES) {
      locations.addListing(ShardKeys.TransactionIndex.BUSINESS_KEY, businessKey, timestamp);
    }
    if (hasFailed && firstAttempt != null) {
      locations.addListing(
          ShardKeys.TransactionIndex.FAILED_RETRIES,
          TransactionIds.format(firstAttempt),
          timestamp);
    } else if (hasFailed && transaction.getOmission() != Omission.UNRESOLVED_PATH) {
      locations.addListing(ShardKeys.TransactionIndex.UNRESOLVED, "", timestamp);
    }
    if (!stored.getFirstAuthor().isEmpty()) {
      locations.addListing(ShardKeys.TransactionIndex.AUTHOR, stored.getFirstAuthor(), timestamp);
    }
    if (stored.getUsedRecordedGrants()) {
      locations.addListing(ShardKeys.TransactionIndex.RECORDED_GRANTS, "", timestamp);
    }
    locations.endTransaction();
  }
}
