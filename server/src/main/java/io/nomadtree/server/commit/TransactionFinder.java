package io.nomadtree.server.commit;

import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.retry.DependencyRedirects;
import io.nomadtree.core.retry.DependencyRedirects.Work;
import io.nomadtree.protocol.EarlierAttempt;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.InboxEntryState;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionKeys;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.IndexWindows;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.shard.VerdictCursor;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One search of the transactions whose home is on one shard. It matches their heads, and parses
 * operations only for the records that it returns. It can run on any thread.
 */
public final class TransactionFinder {
  /** A page ends after the record with which it exceeds this. */
  public static final int MAX_PAGE_BYTES = 4 << 20;

  /** Of the index entries that a search for the newest matches reads in one forward pass. */
  private static final int MAX_WINDOW_ENTRY_COUNT = 256;

  private record Key(long timestamp, int byteCount) {}

  /**
   * A transaction that meets the request.
   *
   * @param head its record, with the heads of its transactions
   * @param latestAttempt null unless the record has one from this shard
   */
  private record Match(
      TransactionRecord head, StoredTransaction stored, @Nullable StoredTransaction latestAttempt) {
    /** The size is at least that of the whole record. */
    Key getKey() {
      return new Key(
          head.getVerdict().getTimestamp(),
          head.getSerializedSize()
              + stored.getTransaction().size()
              + (latestAttempt == null ? 0 : latestAttempt.getTransaction().size()));
    }
  }

  private final KeyValueStore store;
  private final KeyRange range;
  private final FindTransactionsRequest request;
  private final MemoryAccount memory;
  private final TransactionStore transactions;
  private final DependencyRedirects redirects = new DependencyRedirects(this::loadWork);

  /** {@code request} has a transaction, or a positive {@code max_record_count}. */
  public TransactionFinder(
      KeyValueStore store, KeyRange range, FindTransactionsRequest request, MemoryAccount memory) {
    this.store = store;
    this.range = range;
    this.request = request;
    this.memory = memory;
    transactions = new TransactionStore(store, memory::reserveTemporary);
  }

  /** Returns the keys of the first page of matches. */
  public TransactionKeys findKeys() {
    List<Key> keys = request.getNewestFirst() ? listNewestKeys() : listOldestKeys();
    int count = countFitting(keys, request.getMaxRecordCount(), Key::byteCount);
    TransactionKeys.Builder page = TransactionKeys.newBuilder().setHasMore(count < keys.size());
    for (Key key : keys.subList(0, count)) {
      page.addTimestamps(key.timestamp).addByteCounts(key.byteCount);
    }
    return page.build();
  }

  /** Returns the first page of matches. Without operations, each transaction is only its head. */
  public FindTransactionsResponse findRecords(boolean includesOperations) {
    List<TransactionRecord> records = new ArrayList<>();
    FindTransactionsResponse.Builder page = FindTransactionsResponse.newBuilder();
    if (request.hasTransaction()) {
      Match match = findMatch(request.getTransaction());
      return (match == null ? page : page.addRecords(loadRecord(match, includesOperations)))
          .build();
    }
    TransactionKeys keys = findKeys();
    List<Long> timestamps = keys.getTimestampsList();
    if (!timestamps.isEmpty()) {
      visitMatches(
          Collections.min(timestamps) - 1,
          Collections.max(timestamps) + 1,
          match -> records.add(loadRecord(match, includesOperations)));
    }
    if (records.isEmpty() && keys.getHasMore()) {
      // They were resolved between the two passes.
      return findRecords(includesOperations);
    }
    return page.addAllRecords(request.getNewestFirst() ? records.reversed() : records)
        .setHasMore(keys.getHasMore())
        .build();
  }

  /** Returns the work of {@code attempt}, which has failed, for {@link DependencyRedirects}. */
  public static Work summarizeWork(TransactionRecord attempt) {
    if (attempt.hasResolution() && !attempt.getResolution().getDismissed()) {
      return Work.ofCommitted(attempt.getResolution().getRedirectsList());
    }
    Work work = Work.ofFailed(List.of(Resolutions.summarizeAttempt(attempt.getVerdict())));
    List<TransactionId> linkedIds = new ArrayList<>(work.linkedIds());
    if (attempt.getTransaction().hasFirstAttempt()) {
      linkedIds.add(attempt.getTransaction().getFirstAttempt());
    }
    return new Work(linkedIds, work.redirects());
  }

  private Work loadWork(TransactionId id) {
    var lookup = FindTransactionsRequest.getDefaultInstance();
    Match match = new TransactionFinder(store, range, lookup, memory).findMatch(id);
    return match == null
        ? Work.UNKNOWN
        : summarizeWork(loadRecord(match, /* includesOperations= */ false));
  }

  /** Returns a page of keys and at least one more, if there are so many. */
  private List<Key> listOldestKeys() {
    List<Key> keys = new ArrayList<>();
    long[] byteCount = {0};
    visitMatches(
        request.getAfterTimestamp(),
        getEndTimestamp(),
        match -> {
          boolean fits =
              keys.size() < request.getMaxRecordCount() && byteCount[0] <= MAX_PAGE_BYTES;
          keys.add(match.getKey());
          byteCount[0] += keys.getLast().byteCount;
          return fits;
        });
    return keys;
  }

  /** As {@link #listOldestKeys}. It reads the index in windows that grow toward its beginning. */
  private List<Key> listNewestKeys() {
    List<Key> keys = new ArrayList<>();
    long after = request.getAfterTimestamp();
    long end = getEndTimestamp();
    for (int entryCount = 1;
        after >= 0
            && after < end - 1
            && countFitting(keys, request.getMaxRecordCount(), Key::byteCount) == keys.size();
        entryCount = Math.min(2 * entryCount, MAX_WINDOW_ENTRY_COUNT)) {
      long start = IndexWindows.findWindowStart(store, selectIndex(), after, end, entryCount);
      Deque<Key> window = new ArrayDeque<>();
      visitMatches(
          start,
          end,
          match -> {
            if (window.size() > request.getMaxRecordCount()) {
              window.removeLast();
            }
            return window.offerFirst(match.getKey());
          });
      keys.addAll(window);
      end = start + 1;
    }
    return keys;
  }

  private long getEndTimestamp() {
    return request.getBeforeTimestamp() <= 0 ? Long.MAX_VALUE : request.getBeforeTimestamp();
  }

  /** Passes on the matches strictly between the timestamps, oldest first, until it gets false. */
  private void visitMatches(long after, long end, Predicate<Match> visitor) {
    try (var cursor = new VerdictCursor(store, selectIndex(), after, memory::reserveTemporary)) {
      for (StoredTransaction stored;
          (stored = cursor.readNext()) != null && stored.getVerdict().getTimestamp() < end; ) {
        Match match =
            range.contains(stored.getVerdict().getTransaction().getHomeKey())
                ? findMatch(stored)
                : null;
        if (match != null && !visitor.test(match)) {
          return;
        }
      }
    }
  }

  private TransactionRecord loadRecord(Match match, boolean includesOperations) {
    int byteCount = includesOperations ? match.getKey().byteCount : match.head.getSerializedSize();
    memory.addBytes(MemoryBudget.estimateParsedBytes(byteCount));
    // The copies do not keep their chunks in memory.
    TransactionRecord.Builder record =
        Messages.parse(TransactionRecord.parser(), match.head.toByteArray()).toBuilder();
    if (includesOperations) {
      record.setTransaction(
          createRecord(TransactionStore.copyTransaction(match.stored)).getTransaction());
      if (match.latestAttempt != null) {
        record
            .getLatestAttemptBuilder()
            .setTransaction(
                createRecord(TransactionStore.copyTransaction(match.latestAttempt))
                    .getTransaction());
      }
    }
    return record.build();
  }

  /** Merges the pages of all shards, up to the first timestamp at which one of them is cut off. */
  public static FindTransactionsResponse merge(
      List<FindTransactionsResponse> pages, FindTransactionsRequest request) {
    ToLongFunction<TransactionRecord> getTimestamp =
        record -> (request.getNewestFirst() ? -1 : 1) * record.getVerdict().getTimestamp();
    long lastTimestamp =
        pages.stream()
            .filter(FindTransactionsResponse::getHasMore)
            .mapToLong(page -> getTimestamp.applyAsLong(page.getRecordsList().getLast()))
            .min()
            .orElse(Long.MAX_VALUE);
    List<TransactionRecord> records =
        pages.stream()
            .flatMap(page -> page.getRecordsList().stream())
            .filter(record -> getTimestamp.applyAsLong(record) <= lastTimestamp)
            .sorted(Comparator.comparingLong(getTimestamp))
            .toList();
    int count =
        countFitting(records, request.getMaxRecordCount(), TransactionRecord::getSerializedSize);
    return FindTransactionsResponse.newBuilder()
        .addAllRecords(records.subList(0, count))
        .setHasMore(lastTimestamp != Long.MAX_VALUE || records.size() > count)
        .build();
  }

  private static <T> int countFitting(List<T> items, int maxCount, ToIntFunction<T> getSize) {
    int count = 0;
    long byteCount = 0;
    while (count < Math.min(items.size(), maxCount) && byteCount <= MAX_PAGE_BYTES) {
      byteCount += getSize.applyAsInt(items.get(count++));
    }
    return count;
  }

  /** Returns the record of {@code stored} without its resolution. */
  public static TransactionRecord.Builder createRecord(StoredTransaction stored) {
    return createRecord(stored, TransactionStore.parseTransaction(stored));
  }

  private static TransactionRecord.Builder createHeadRecord(StoredTransaction stored) {
    return createRecord(stored, TransactionHeads.parseHead(stored));
  }

  /** {@code transaction} is that of {@code stored}, or a part of it. */
  public static TransactionRecord.Builder createRecord(
      StoredTransaction stored, Transaction transaction) {
    return TransactionRecord.newBuilder()
        .setTransaction(
            stored.hasOldestAttempt()
                ? transaction.toBuilder().setFirstAttempt(stored.getOldestAttempt()).build()
                : transaction)
        .setVerdict(stored.getVerdict())
        .setAuthor(stored.getAuthor())
        .setFirstAuthor(stored.getFirstAuthor())
        .setUsedRecordedGrants(stored.getUsedRecordedGrants());
  }

  /** Returns {@code verdict} for a reader who may or may not read its conflicting operation. */
  public static Verdict hideConflict(Verdict verdict, boolean isHidden) {
    return Upload.getAuthorVerdict(verdict, isHidden);
  }

  private byte[] selectIndex() {
    if (!request.getBusinessKey().isEmpty()) {
      return ShardKeys.TransactionIndex.BUSINESS_KEY.getPrefix(request.getBusinessKey());
    }
    if (!request.getAuthor().isEmpty()) {
      return ShardKeys.TransactionIndex.AUTHOR.getPrefix(request.getAuthor());
    }
    if (request.getUnresolvedOnly()) {
      return ShardKeys.TransactionIndex.UNRESOLVED.getPrefix("");
    }
    return (request.getRecordedGrantsOnly()
            ? ShardKeys.TransactionIndex.RECORDED_GRANTS
            : ShardKeys.TransactionIndex.ALL)
        .getPrefix("");
  }

  private @Nullable Match findMatch(TransactionId id) {
    StoredTransaction stored = transactions.loadTransaction(id);
    return stored == null ? null : findMatch(stored);
  }

  private @Nullable Match findMatch(StoredTransaction stored) {
    TransactionRecord.Builder record = createHeadRecord(stored);
    Transaction transaction = record.getTransaction();
    Resolution resolution =
        stored.getVerdict().getStatus() == VerdictStatus.COMMITTED
            ? null
            : transactions.loadResolution(Resolutions.getFirstAttempt(transaction));
    boolean isUnresolved =
        stored.getVerdict().getStatus() != VerdictStatus.COMMITTED
            && !transaction.hasFirstAttempt()
            && !Resolutions.isDismissal(transaction)
            && transaction.getOmission() != Omission.UNRESOLVED_PATH
            && resolution == null;
    boolean isMatch =
        stored.getVerdict().getTimestamp() > request.getAfterTimestamp()
            && stored.getVerdict().getTimestamp() < getEndTimestamp()
            && (request.getBusinessKey().isEmpty()
                || request.getBusinessKey().equals(transaction.getMetadata().getBusinessKey()))
            && (request.getAuthor().isEmpty()
                || request.getAuthor().equals(stored.getAuthor())
                || request.getAuthor().equals(stored.getFirstAuthor()))
            && (!request.getUnresolvedOnly() || isUnresolved)
            && (!request.getRecordedGrantsOnly() || stored.getUsedRecordedGrants());
    if (!isMatch) {
      return null;
    }
    if (!stored.getContentHash().isEmpty()) {
      stored = transactions.recoverOldestAttempt(stored);
      record = createHeadRecord(stored);
    }
    StoredTransaction latestAttempt = null;
    if (request.getUnresolvedOnly()) {
      latestAttempt = addLatestAttempt(record);
      addWaitingAttempt(transactions.loadResolutionRecord(transaction.getId()), record);
    }
    Verdict latestVerdict =
        (record.hasLatestAttempt() ? record.getLatestAttempt() : record).getVerdict();
    if (!FailureReasons.matchesReason(latestVerdict, request.getReason())) {
      return null;
    }
    if (request.getUnresolvedOnly() && request.getWithDependencyRedirects()) {
      TransactionRecord.Builder latest =
          record.hasLatestAttempt() ? record.getLatestAttemptBuilder() : record;
      latest.addAllDependencyRedirects(
          redirects.listRedirects(latest.getVerdict().getTransaction()));
    }
    TransactionRecord head =
        (resolution == null ? record : record.setResolution(resolution)).build();
    return new Match(head, stored, head.getLatestAttempt().hasTransaction() ? latestAttempt : null);
  }

  /**
   * Any subject can upload a transaction that names a first attempt. That of another subject counts
   * only if it got past its {@code resolve}, which needs the administrator role. Returns the
   * attempt that it has added, or null.
   */
  private @Nullable StoredTransaction addLatestAttempt(TransactionRecord.Builder entry) {
    TransactionId id = entry.getTransaction().getId();
    byte[] prefix = ShardKeys.TransactionIndex.FAILED_RETRIES.getPrefix(TransactionIds.format(id));
    StoredTransaction latest = null;
    List<EarlierAttempt> earlierAttempts = new ArrayList<>();
    try (var cursor =
        new VerdictCursor(
            store, prefix, entry.getVerdict().getTimestamp(), memory::reserveTemporary)) {
      for (StoredTransaction retry; (retry = cursor.readNext()) != null; ) {
        if (isAttemptOf(retry, id, entry.getAuthor())) {
          EarlierAttempt earlier =
              Resolutions.summarizeAttempt(
                  latest == null ? entry.getVerdict() : latest.getVerdict());
          // The copy does not keep its chunk in memory.
          earlierAttempts.add(Messages.parse(EarlierAttempt.parser(), earlier.toByteArray()));
          latest = retry;
        }
      }
    }
    if (latest != null) {
      entry.setLatestAttempt(
          createHeadRecord(latest)
              .addAllEarlierAttempts(earlierAttempts)
              .setFirstAuthor(
                  latest.getAuthor().equals(entry.getAuthor()) ? "" : entry.getAuthor()));
    }
    return latest;
  }

  /** Returns whether the inbox would show a newer attempt than that of {@code entry}. */
  static boolean hasLaterAttempt(KeyValueStore store, InboxEntryState entry) {
    return findLatestRetry(
            store, entry.getFirstAttempt(), entry.getLatestTimestamp(), entry::getAuthor)
        != null;
  }

  /**
   * Returns the newest failed retry of the first attempt {@code id}, or null if it has none above
   * {@code afterTimestamp}. {@code author} returns the subject of that attempt.
   */
  public static @Nullable StoredTransaction findLatestRetry(
      KeyValueStore store, TransactionId id, long afterTimestamp, Supplier<String> author) {
    byte[] prefix = ShardKeys.TransactionIndex.FAILED_RETRIES.getPrefix(TransactionIds.format(id));
    StoredTransaction latest = null;
    try (var cursor = new VerdictCursor(store, prefix, afterTimestamp)) {
      for (StoredTransaction retry; (retry = cursor.readNext()) != null; ) {
        latest = isAttemptOf(retry, id, author.get()) ? retry : latest;
      }
    }
    return latest;
  }

  private static boolean isAttemptOf(
      StoredTransaction retry, TransactionId firstAttempt, String author) {
    Verdict verdict = retry.getVerdict();
    return verdict.getTransaction().getHomeKey() == firstAttempt.getHomeKey()
        // No retry of an amendment of waiting work can commit.
        && verdict.getError().getCode() != ErrorCode.AMENDMENT_REFUSED
        && (isPastResolve(verdict) || retry.getAuthor().equals(author));
  }

  /**
   * A resent retry that waits is what further retries must repeat, whichever store has made it. The
   * record gets only its verdict, because its transaction can be on another shard.
   */
  private static void addWaitingAttempt(
      @Nullable Resolution marker, TransactionRecord.Builder entry) {
    if (marker != null
        && marker.getWaitingVerdict().getTimestamp()
            > entry.getLatestAttempt().getVerdict().getTimestamp()) {
      entry.setLatestAttempt(TransactionRecord.newBuilder().setVerdict(marker.getWaitingVerdict()));
    }
  }

  /** A defect of the format fails a transaction before its first operation is evaluated. */
  private static boolean isPastResolve(Verdict verdict) {
    return verdict.getOperationIndex() > 0
        && switch (verdict.getError().getCode()) {
          case NOT_AUTHORIZED, RULE_VIOLATED, HISTORY_PRUNED -> true;
          default -> verdict.getGuardFailure() != GuardFailure.GUARD_FAILURE_UNSPECIFIED;
        };
  }
}
