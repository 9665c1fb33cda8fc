package io.nomadtree.server.backup;

import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.CommitPart;
import io.nomadtree.server.proto.CommitQuery;
import io.nomadtree.server.proto.LossRecord;
import io.nomadtree.server.proto.LossResponse;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.proto.SurvivingPart;
import io.nomadtree.server.proto.SurvivingRecord;
import io.nomadtree.server.proto.SurvivingResolution;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionIndexer;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.shard.VerdictCursor;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.ChangeLog;
import io.nomadtree.server.tree.SurvivingParts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the commits whose effects a forced rejoin has lost, and gives them invalid verdicts at
 * their home. Confined to the shard's scheduler, except for the methods that block.
 */
final class LostCommits {
  private static final int MAX_VISITED_COUNT = 256;
  private static final int MAX_VISITED_BYTES = 4 << 20;

  private final Leadership leadership;
  private final KeyValueStore store;

  /** The replacements that are not applied yet. Several shards can report one commit. */
  private final Map<TransactionId, CompletableFuture<Void>> replacementsById = new HashMap<>();

  /** It caches a chunk, which successive reports share. */
  private final TransactionStore transactions;

  LostCommits(Leadership leadership) {
    this.leadership = leadership;
    store = leadership.getState().getStore();
    transactions = new TransactionStore(store);
  }

  /** Reads one page of the commits whose home is on this shard. It blocks. */
  LossResponse readPage(CommitQuery query) {
    KeyRange homeRange = leadership.getRange();
    KeyRange lostRange = new KeyRange(query.getFirstKey(), query.getLastKey());
    LossResponse.Builder page = LossResponse.newBuilder();
    byte[] prefix = ShardKeys.TransactionIndex.ALL.getPrefix("");
    try (VerdictCursor cursor =
        new VerdictCursor(store, prefix, Math.max(query.getAfter(), query.getLastTimestamp()))) {
      int visitedCount = 0;
      long visitedBytes = 0;
      for (StoredTransaction stored; (stored = cursor.readNext()) != null; ) {
        Verdict verdict = stored.getVerdict();
        TransactionId id = verdict.getTransaction();
        if (homeRange.contains(id.getHomeKey())) {
          SurvivingPart earlier = stored.getSurvivingPart();
          if (earlier.getTimestamp() > query.getAfter()) {
            addPart(page, id, earlier.getTimestamp(), earlier.getPlacementKeysList(), lostRange);
          }
          addPart(
              page, id, verdict.getTimestamp(), stored.getWrittenPlacementKeysList(), lostRange);
        }
        visitedBytes += stored.getSerializedSize();
        if (++visitedCount == MAX_VISITED_COUNT || visitedBytes >= MAX_VISITED_BYTES) {
          return page.setNextCommitQuery(query.toBuilder().setLastTimestamp(verdict.getTimestamp()))
              .build();
        }
      }
    }
    if (homeRange.lastKey() != KeyRange.ALL.lastKey()) {
      page.setNextCommitQuery(
          query.toBuilder().setHomeKey(homeRange.lastKey() + 1).clearLastTimestamp());
    }
    return page.build();
  }

  private static void addPart(
      LossResponse.Builder page,
      TransactionId id,
      long timestamp,
      List<Long> keys,
      KeyRange range) {
    List<Long> keysInRange = keys.stream().filter(range::contains).toList();
    if (!keysInRange.isEmpty()) {
      page.addCommitPartsBuilder()
          .setTransaction(id)
          .setTimestamp(timestamp)
          .addAllPlacementKeys(keysInRange);
    }
  }

  /** Reduces {@code parts} to the partitions of which this shard has no record. It blocks. */
  List<CommitPart> listMissingParts(List<CommitPart> parts) {
    List<CommitPart> missingParts = new ArrayList<>();
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (CommitPart part : parts) {
        List<Long> keys =
            part.getPlacementKeysList().stream()
                .filter(key -> !ChangeLog.hasRecord(cursor, key, part.getTimestamp()))
                .toList();
        if (!keys.isEmpty()) {
          missingParts.add(part.toBuilder().clearPlacementKeys().addAllPlacementKeys(keys).build());
        }
      }
    }
    return missingParts;
  }

  /** Completes once the transaction of {@code lostPart} has an invalid verdict. */
  CompletableFuture<Void> replaceVerdict(CommitPart lostPart) {
    TransactionId id = lostPart.getTransaction();
    CompletableFuture<Void> running = replacementsById.get(id);
    if (running != null) {
      return running;
    }
    StoredTransaction stored = transactions.loadTransaction(id);
    if (stored == null
        || (stored.getVerdict().getTimestamp() != lostPart.getTimestamp()
            && stored.getSurvivingPart().getTimestamp() != lostPart.getTimestamp())) {
      return leadership.confirm();
    }
    Transaction transaction = TransactionStore.parseTransaction(stored);
    ErrorDetail error;
    // The resolve of a retry remains, and would refuse the next attempt. Pruning leaves no
    // operations to retry.
    if (!transaction.hasFirstAttempt()
        && stored.getContentHash().isEmpty()
        && !stored.hasSurvivingPart()
        && !stored.getWrittenPlacementKeysList().isEmpty()
        && Set.copyOf(lostPart.getPlacementKeysList())
            .containsAll(stored.getWrittenPlacementKeysList())) {
      error =
          ErrorDetail.newBuilder()
              .setCode(ErrorCode.BASE_LOST)
              .setMessage(
                  "the transaction had committed at %s, but a forced rejoin lost all of its effects"
                      .formatted(Timestamps.format(lostPart.getTimestamp())))
              .build();
    } else {
      // The inbox lists only first attempts, and retries no placeholder.
      transaction =
          transaction.toBuilder().clearFirstAttempt().setOmission(Omission.FORCED_REJOIN).build();
      error = createPartlyLost(lostPart.getTimestamp(), "a shard");
    }
    // Each has its own entry, because HomeCache notes only the last location of an entry.
    ShardEntry.Builder entry = ShardEntry.newBuilder();
    addVerdict(
        entry,
        transaction,
        StoredTransaction.newBuilder()
            .setAuthor(stored.getAuthor())
            .setFirstAuthor(stored.getFirstAuthor()),
        error);
    CompletableFuture<Void> logged = leadership.append(entry);
    replacementsById.put(id, logged);
    leadership.whenDone(logged, () -> replacementsById.remove(id));
    return logged;
  }

  /**
   * Adds a placeholder to {@code entry} for each transaction of {@code records} that has no
   * verdict, and adds the records to its surviving part. Returns the IDs of all their transactions.
   */
  Set<TransactionId> addPlaceholders(
      ShardEntry.Builder entry, List<SurvivingRecord> records, LossRecord loss) {
    Map<TransactionId, List<SurvivingRecord>> recordsById = new LinkedHashMap<>();
    for (SurvivingRecord record : records) {
      TransactionId id =
          TransactionIds.create(record.getWriter().getHomeKey(), record.getWriter().getNonce());
      recordsById.computeIfAbsent(id, _ -> new ArrayList<>()).add(record);
    }
    recordsById.forEach((id, ownRecords) -> addPlaceholder(entry, id, ownRecords, loss));
    return recordsById.keySet();
  }

  private void addPlaceholder(
      ShardEntry.Builder entry, TransactionId id, List<SurvivingRecord> records, LossRecord loss) {
    List<SurvivingPart> parts =
        new ArrayList<>(records.stream().map(SurvivingRecord::getPart).toList());
    TransactionLocation location = transactions.loadLocation(id);
    if (location == null) {
      StoredWriter writer = records.getFirst().getWriter();
      long timestamp =
          addVerdict(
              entry,
              Transaction.newBuilder().setId(id).setOmission(Omission.FORCED_REJOIN).build(),
              StoredTransaction.newBuilder().setAuthor(writer.getAuthor()),
              createPartlyLost(writer.getTimestamp(), "shard " + leadership.getShardId()));
      location =
          TransactionLocation.newBuilder()
              .setChunkTimestamp(timestamp)
              .setIndex(0)
              .setFailureTimestamp(timestamp)
              .build();
    } else if (location.getSurvivingPart().getOverrideCount() == loss.getOverrideCount()) {
      SurvivingPart stored = location.getSurvivingPart();
      parts.add(
          stored.getScanTerm() == loss.getScanTerm()
              ? stored
              : SurvivingPart.newBuilder().setTimestamp(stored.getTimestamp()).build());
    } else {
      return;
    }
    SurvivingPart part = SurvivingParts.mergeParts(parts);
    TransactionLocation.Builder updated = location.toBuilder().clearSurvivingPart();
    if (part.getTimestamp() != 0) {
      updated.setSurvivingPart(
          part.toBuilder()
              .setOverrideCount(loss.getOverrideCount())
              .setScanTerm(loss.getScanTerm()));
    }
    ShardState.addPut(entry.getWritesBuilder(), ShardKeys.getTransactionKey(id), updated.build());
  }

  /** Adds the resolution to {@code entry} if this shard has lost it, so that no retry follows. */
  void addLostResolution(ShardEntry.Builder entry, SurvivingResolution surviving) {
    Resolution resolution = surviving.getResolution();
    TransactionId id = resolution.getTransaction();
    Resolution stored = transactions.loadResolution(id);
    // Only some copies have the redirects.
    if (stored != null
        && (resolution.getRedirectsCount() == 0
            || !stored.equals(resolution.toBuilder().clearRedirects().build()))) {
      return;
    }
    TransactionLocation location = transactions.loadLocation(id);
    long verdictTimestamp =
        location != null
            ? location.getFailureTimestamp()
            : addVerdict(
                entry,
                Transaction.newBuilder().setId(id).setOmission(Omission.FORCED_REJOIN).build(),
                StoredTransaction.newBuilder().setAuthor(surviving.getAuthor()),
                ErrorDetail.newBuilder()
                    .setCode(ErrorCode.FAILED_BEFORE_RESTORE)
                    .setMessage(
                        "the transaction had failed, and was resolved, before a forced rejoin")
                    .build());
    TransactionIndexer.addResolution(entry.getWritesBuilder(), resolution, verdictTimestamp);
  }

  static ErrorDetail createPartlyLost(long commitTimestamp, String shardName) {
    return ErrorDetail.newBuilder()
        .setCode(ErrorCode.PARTLY_LOST)
        .setMessage(
            "the transaction had committed at %s, but a forced rejoin of %s lost that shard's part; its effects on other shards remain, and a retry would repeat them"
                .formatted(Timestamps.format(commitTimestamp), shardName))
        .build();
  }

  /** Adds an invalid verdict to {@code entry}, and returns its new timestamp. */
  long addVerdict(
      ShardEntry.Builder entry,
      Transaction transaction,
      StoredTransaction.Builder authors,
      ErrorDetail error) {
    long timestamp = leadership.issueTimestamp();
    authors
        .setTransaction(transaction.toByteString())
        .setVerdict(
            Verdict.newBuilder()
                .setTransaction(transaction.getId())
                .setStatus(VerdictStatus.INVALID)
                .setTimestamp(timestamp)
                .setEpoch(leadership.getState().getEpochs().getCurrent())
                .setError(error));
    TransactionIndexer.addDecided(
        entry.getWritesBuilder(),
        StoredChunk.newBuilder().addTransactions(authors).build(),
        List.of(transaction));
    entry.getCountersBuilder().setClock(timestamp);
    return timestamp;
  }
}
