package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The decided transactions whose home is on one shard. Those of one decision share a compressed
 * {@link StoredChunk}, and each has a small record that locates it there. An instance keeps the
 * chunk that it read last, and is for one thread at a time.
 */
public final class TransactionStore {
  private static final int HASH_BYTES = 16;

  private record OperationKey(TransactionId transaction, int index) {}

  private final KeyValueStore store;
  private final LongConsumer chunkReserver;
  private final Map<Long, Map<OperationKey, Resolution>> resolutionsByHomeKey = new HashMap<>(0);
  private long cachedTimestamp;
  private StoredChunk cachedChunk = StoredChunk.getDefaultInstance();

  public TransactionStore(KeyValueStore store) {
    this(store, _ -> {});
  }

  /** {@code chunkReserver} gets the size of each chunk before that is decompressed. */
  public TransactionStore(KeyValueStore store, LongConsumer chunkReserver) {
    this.store = store;
    this.chunkReserver = chunkReserver;
  }

  /** Adds the chunk's record, under the timestamp of its last verdict. */
  public static void addChunk(ShardWrites.Builder writes, StoredChunk chunk) {
    ShardState.addPut(
        writes,
        ShardKeys.TransactionIndex.ALL.getKey("", getTimestamp(chunk)),
        ChunkCodec.encode(chunk));
  }

  /** Returns a copy that does not keep the chunk of {@code stored} in memory. */
  public static StoredTransaction copyTransaction(StoredTransaction stored) {
    return Messages.parse(StoredTransaction.parser(), stored.toByteArray());
  }

  /** Returns the home key that all transactions of {@code chunk} have. */
  public static long getHomeKey(StoredChunk chunk) {
    return chunk.getTransactions(0).getVerdict().getTransaction().getHomeKey();
  }

  public static long getTimestamp(StoredChunk chunk) {
    return chunk.getTransactionsList().getLast().getVerdict().getTimestamp();
  }

  /** Returns false also if a backup or pruning has removed the grants of {@code chunk}. */
  public static boolean isAdministratorUpload(StoredChunk chunk) {
    return Messages.parse(GrantSet.parser(), chunk.getGrants()).getAdministrator();
  }

  /** Returns {@code stored} with a hash in place of its operations. */
  public static StoredTransaction removeOperations(StoredTransaction stored) {
    if (!stored.getContentHash().isEmpty()) {
      return stored;
    }
    // Parsing all operations would be most of the cost of pruning.
    ByteString canonical =
        stored.getIsCanonical() ? stored.getTransaction() : parseTransaction(stored).toByteString();
    Transaction transaction = TransactionHeads.parseHead(stored);
    StoredTransaction.Builder pruned = stored.toBuilder().clearIsCanonical();
    TransactionId oldestAttempt = Resolutions.getOldestAttempt(transaction);
    if (!oldestAttempt.equals(Resolutions.getFirstAttempt(transaction))) {
      pruned.setOldestAttempt(oldestAttempt);
    }
    return pruned
        .setTransaction(transaction.toBuilder().clearOperations().build().toByteString())
        .setContentHash(computeHash(canonical))
        .setHasEnding(
            stored.getIsCanonical()
                ? TransactionHeads.hasEnding(canonical)
                : Operations.hasEnding(parseTransaction(stored)))
        .addAllCreatedNodes(
            transaction.getMetadata().getRequestHash().isEmpty()
                ? List.of()
                : listCreatedNodes(parseTransaction(stored), stored.getVerdict()))
        .build();
  }

  /** Returns the node of each insert and ensure of a commit, after forwarding. */
  public static List<ByteString> listCreatedNodes(Transaction transaction, Verdict verdict) {
    return AppliedOperation.listOperations(transaction, verdict).stream()
        .map(AppliedOperation::createdNode)
        .filter(Objects::nonNull)
        .map(NodeId::toBytes)
        .toList();
  }

  /** Compares content, so the encoding that a device chose does not matter. */
  public static boolean hasContent(StoredTransaction stored, Transaction transaction) {
    return stored.getContentHash().isEmpty()
        ? TransactionHeads.countOperations(stored) == transaction.getOperationsCount()
            && parseTransaction(stored).equals(transaction)
        : stored.getContentHash().equals(computeHash(transaction.toByteString()));
  }

  public static Transaction parseTransaction(StoredTransaction stored) {
    return Messages.parse(Transaction.parser(), stored.getTransaction());
  }

  /** Returns the transaction without its operations and metadata. */
  public static Transaction copyEnvelope(Transaction transaction) {
    Transaction envelope = transaction.toBuilder().clearOperations().clearMetadata().build();
    // The copy shares no bytes with the chunk.
    return Messages.parse(Transaction.parser(), envelope.toByteArray());
  }

  private static ByteString computeHash(ByteString canonicalTransaction) {
    return ByteString.copyFrom(
        Hashes.createSha256().digest(canonicalTransaction.toByteArray()), 0, HASH_BYTES);
  }

  /** Returns null if the transaction has no verdict. It does not read the chunk. */
  public @Nullable TransactionLocation loadLocation(TransactionId id) {
    return Messages.load(TransactionLocation.parser(), store, ShardKeys.getTransactionKey(id));
  }

  /** Returns null if the transaction has no verdict. */
  public @Nullable StoredTransaction loadTransaction(TransactionId id) {
    TransactionLocation location = loadLocation(id);
    return location == null ? null : loadTransactions(location).getFirst();
  }

  /**
   * Returns a transaction of the first decision under {@code homeKey}, or null if that is above
   * {@code maxTimestamp}. It reads all locations of the key.
   */
  public @Nullable StoredTransaction loadOldestTransaction(long homeKey, long maxTimestamp) {
    TransactionLocation oldest = null;
    byte[] prefix = ShardKeys.getTransactionPrefix(homeKey);
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        TransactionLocation location = cursor.parseValue(TransactionLocation.parser());
        if (location.getChunkTimestamp()
            <= (oldest == null ? maxTimestamp : oldest.getChunkTimestamp())) {
          oldest = location;
        }
      }
    }
    return oldest == null ? null : loadTransactions(oldest).getFirst();
  }

  /** Returns an empty list if the chunk has been deleted, because a split gave it away. */
  public List<StoredTransaction> loadTransactions(TransactionLocation location) {
    if (location.getChunkTimestamp() != cachedTimestamp) {
      byte[] key = ShardKeys.TransactionIndex.ALL.getKey("", location.getChunkTimestamp());
      byte[] value = store.get(key);
      if (value == null) {
        return List.of();
      }
      cachedChunk = ChunkCodec.decodeStored(store, value, chunkReserver);
      cachedTimestamp = location.getChunkTimestamp();
    }
    return location.hasIndex()
        ? List.of(cachedChunk.getTransactions(location.getIndex()))
        : cachedChunk.getTransactionsList();
  }

  /** Returns the chunk of the transactions that were loaded last. */
  public StoredChunk getLastChunk() {
    return cachedChunk;
  }

  /** Returns {@code id} itself unless it is that of a retry with a verdict. */
  public TransactionId loadFirstAttempt(TransactionId id) {
    TransactionLocation location = loadLocation(id);
    return location != null && location.hasFirstAttempt() ? location.getFirstAttempt() : id;
  }

  /** As {@link Resolutions#getOldestAttempt}. It reads the chunk unless the location has it. */
  public TransactionId loadOldestAttempt(TransactionId id) {
    TransactionId firstAttempt = loadFirstAttempt(id);
    StoredTransaction stored = firstAttempt.equals(id) ? loadTransaction(id) : null;
    if (stored == null) {
      return firstAttempt;
    }
    stored = recoverOldestAttempt(stored);
    return stored.hasOldestAttempt()
        ? stored.getOldestAttempt()
        : Resolutions.getOldestAttempt(TransactionHeads.parseHead(stored));
  }

  /**
   * Pruning before 0.3.0 kept no {@code oldest_attempt}. Adds it to a commit whose leading
   * operations resolved other work.
   */
  public StoredTransaction recoverOldestAttempt(StoredTransaction stored) {
    if (!mayLackOldestAttempt(stored)) {
      return stored;
    }
    TransactionId id = stored.getVerdict().getTransaction();
    TransactionId oldest = null;
    for (int index = 0; ; index++) {
      Resolution resolution = findResolutionBy(id, index);
      if (resolution == null || resolution.getDismissed()) {
        return oldest == null ? stored : stored.toBuilder().setOldestAttempt(oldest).build();
      }
      oldest = resolution.getTransaction();
    }
  }

  /**
   * Returns the work that an operation of the commit {@code id} has resolved, without its
   * redirects. The first call for a home key reads all resolutions of that key.
   */
  public @Nullable Resolution findResolutionBy(TransactionId id, int operationIndex) {
    return resolutionsByHomeKey
        .computeIfAbsent(id.getHomeKey(), _ -> loadResolutions(id))
        .get(new OperationKey(id, operationIndex));
  }

  public static boolean mayLackOldestAttempt(StoredTransaction stored) {
    return !stored.getContentHash().isEmpty()
        && !stored.hasOldestAttempt()
        && !parseTransaction(stored).hasFirstAttempt();
  }

  /** Returns the work that the home key of {@code id} has resolved, by its committed resolve. */
  private Map<OperationKey, Resolution> loadResolutions(TransactionId id) {
    Map<OperationKey, Resolution> targets = new HashMap<>();
    byte[] key = ShardKeys.getResolutionKey(id);
    for (byte[] prefix :
        List.of(
            Arrays.copyOf(key, key.length - Long.BYTES),
            ShardKeys.getRetryLinkPrefix(id.getHomeKey()))) {
      Messages.forEach(
          Resolution.parser(),
          store,
          prefix,
          resolution -> {
            CommittedOperation resolve = resolution.getResolvedBy();
            if (resolution.hasResolvedBy()) {
              targets.put(
                  new OperationKey(resolve.getTransaction(), resolve.getOperationIndex()),
                  resolution.toBuilder().clearResolvedBy().clearRedirects().build());
            }
          });
    }
    return targets;
  }

  public @Nullable Resolution loadResolution(TransactionId id) {
    Resolution record = Messages.load(Resolution.parser(), store, ShardKeys.getResolutionKey(id));
    return record != null && record.hasResolvedBy()
        ? record.toBuilder().clearWaitingAttempt().clearWaitingVerdict().build()
        : null;
  }

  /**
   * Returns the stored record of {@code id} as it was at {@code timestamp}, or null. The caller
   * removes a marker or a resolution that has been added to it since.
   */
  public @Nullable Resolution loadResolutionRecord(TransactionId id, long timestamp) {
    // This order of the reads also finds a record that is replaced between them.
    Resolution current = Messages.load(Resolution.parser(), store, ShardKeys.getResolutionKey(id));
    try (RangeCursor cursor = new RangeCursor(store)) {
      cursor.seek(ShardKeys.getReplacedResolutionKey(id, timestamp + 1));
      return cursor.isWithin(ShardKeys.getReplacedResolutionPrefix(id))
          ? cursor.parseValue(Resolution.parser())
          : current;
    }
  }

  /** Returns the resolution, the marker of a waiting retry, or null. */
  public @Nullable Resolution loadResolutionRecord(TransactionId id) {
    Resolution record = Messages.load(Resolution.parser(), store, ShardKeys.getResolutionKey(id));
    if (record != null && (record.hasResolvedBy() || record.hasWaitingAttempt())) {
      return record;
    }
    List<Resolution> links = new ArrayList<>(0);
    Messages.forEach(Resolution.parser(), store, ShardKeys.getWaitingLinkPrefix(id), links::add);
    return links.isEmpty() ? null : links.getLast();
  }
}
