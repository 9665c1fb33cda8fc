package io.nomadtree.server.commit;

import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.retry.DependencyRedirects;
import io.nomadtree.core.retry.DependencyRedirects.Work;
import io.nomadtree.protocol.EarlierAttempt;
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
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.shard.VerdictCursor;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Searches the transactions whose home is on one shard. It can run on any thread. */
public final class TransactionFinder {
  public static final int MAX_PAGE_BYTES = 4 << 20;

  private TransactionFinder() {}

  /**
   * Returns the first matches by timestamp. The request has a positive {@code max_record_count}.
   */
  public static FindTransactionsResponse find(
      KeyValueStore store, KeyRange range, FindTransactionsRequest request) {
    if (!request.getNewestFirst()) {
      return findOldest(store, range, request);
    }
    List<TransactionRecord> records = new ArrayList<>();
    addNewest(store, range, request, records);
    return createPage(records, request.getMaxRecordCount(), false);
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

  private static DependencyRedirects createDependencyRedirects(
      KeyValueStore store, KeyRange range) {
    return new DependencyRedirects(
        id -> {
          var request = FindTransactionsRequest.newBuilder().setTransaction(id).build();
          return findOldest(store, range, request).getRecordsList().stream()
              .map(TransactionFinder::summarizeWork)
              .findFirst()
              .orElse(Work.UNKNOWN);
        });
  }

  /**
   * Adds matches, newest first, until {@code records} exceeds a page. The indexes have only forward
   * cursors, so it bisects an interval whose matches exceed a page. That reads at most one page for
   * each bit of a timestamp.
   */
  private static void addNewest(
      KeyValueStore store,
      KeyRange range,
      FindTransactionsRequest request,
      List<TransactionRecord> records) {
    if (countFitting(records, request.getMaxRecordCount()) < records.size()) {
      return;
    }
    FindTransactionsResponse page = findOldest(store, range, request);
    if (!page.getHasMore()) {
      records.addAll(page.getRecordsList().reversed());
      return;
    }
    long first = page.getRecords(0).getVerdict().getTimestamp();
    long middle = first + (getEndTimestamp(request) - 1 - first) / 2;
    addNewest(store, range, request.toBuilder().setAfterTimestamp(middle).build(), records);
    addNewest(store, range, request.toBuilder().setBeforeTimestamp(middle + 1).build(), records);
  }

  private static long getEndTimestamp(FindTransactionsRequest request) {
    return request.getBeforeTimestamp() <= 0 ? Long.MAX_VALUE : request.getBeforeTimestamp();
  }

  private static FindTransactionsResponse findOldest(
      KeyValueStore store, KeyRange range, FindTransactionsRequest request) {
    FindTransactionsResponse.Builder response = FindTransactionsResponse.newBuilder();
    TransactionStore transactions = new TransactionStore(store);
    DependencyRedirects redirects = createDependencyRedirects(store, range);
    if (request.hasTransaction()) {
      StoredTransaction stored = transactions.loadTransaction(request.getTransaction());
      TransactionRecord record =
          stored == null ? null : loadMatch(store, transactions, redirects, stored, request);
      return (record == null ? response : response.addRecords(record)).build();
    }
    long byteCount = 0;
    try (var cursor = new VerdictCursor(store, selectIndex(request), request.getAfterTimestamp())) {
      for (StoredTransaction stored; (stored = cursor.readNext()) != null; ) {
        if (stored.getVerdict().getTimestamp() >= getEndTimestamp(request)) {
          break;
        }
        TransactionRecord record = loadMatch(store, transactions, redirects, stored, request);
        if (record != null && range.contains(stored.getVerdict().getTransaction().getHomeKey())) {
          if (response.getRecordsCount() == request.getMaxRecordCount()
              || byteCount > MAX_PAGE_BYTES) {
            return response.setHasMore(true).build();
          }
          byteCount += record.getSerializedSize();
          response.addRecords(record);
        }
      }
    }
    return response.build();
  }

  /** Merges the pages of all shards, up to the first timestamp at which one of them is cut off. */
  public static FindTransactionsResponse merge(
      List<FindTransactionsResponse> pages, int maxRecordCount, boolean isNewestFirst) {
    ToLongFunction<TransactionRecord> getTimestamp =
        record -> (isNewestFirst ? -1 : 1) * record.getVerdict().getTimestamp();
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
    return createPage(records, maxRecordCount, lastTimestamp != Long.MAX_VALUE);
  }

  private static int countFitting(List<TransactionRecord> records, int maxRecordCount) {
    int count = 0;
    long byteCount = 0;
    while (count < Math.min(records.size(), maxRecordCount) && byteCount <= MAX_PAGE_BYTES) {
      byteCount += records.get(count++).getSerializedSize();
    }
    return count;
  }

  private static FindTransactionsResponse createPage(
      List<TransactionRecord> records, int maxRecordCount, boolean hasMore) {
    int count = countFitting(records, maxRecordCount);
    return FindTransactionsResponse.newBuilder()
        .addAllRecords(records.subList(0, count))
        .setHasMore(hasMore || records.size() > count)
        .build();
  }

  /** Returns the record of {@code stored} without its resolution. */
  public static TransactionRecord.Builder createRecord(StoredTransaction stored) {
    Transaction transaction = TransactionStore.parseTransaction(stored);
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

  private static byte[] selectIndex(FindTransactionsRequest request) {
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

  private static @Nullable TransactionRecord loadMatch(
      KeyValueStore store,
      TransactionStore transactions,
      DependencyRedirects redirects,
      StoredTransaction stored,
      FindTransactionsRequest request) {
    TransactionRecord.Builder record = createRecord(stored);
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
            && stored.getVerdict().getTimestamp() < getEndTimestamp(request)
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
      record = createRecord(transactions.recoverOldestAttempt(stored));
    }
    if (request.getUnresolvedOnly()) {
      addLatestAttempt(store, record);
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
    return (resolution == null ? record : record.setResolution(resolution)).build();
  }

  /**
   * Any subject can upload a transaction that names a first attempt. That of another subject counts
   * only if it got past its {@code resolve}, which needs the administrator role.
   */
  private static void addLatestAttempt(KeyValueStore store, TransactionRecord.Builder entry) {
    TransactionId id = entry.getTransaction().getId();
    byte[] prefix = ShardKeys.TransactionIndex.FAILED_RETRIES.getPrefix(TransactionIds.format(id));
    StoredTransaction latest = null;
    List<EarlierAttempt> earlierAttempts = new ArrayList<>();
    try (var cursor = new VerdictCursor(store, prefix, entry.getVerdict().getTimestamp())) {
      for (StoredTransaction retry; (retry = cursor.readNext()) != null; ) {
        Verdict verdict = retry.getVerdict();
        if (verdict.getTransaction().getHomeKey() == id.getHomeKey()
            && (isPastResolve(verdict) || retry.getAuthor().equals(entry.getAuthor()))) {
          earlierAttempts.add(
              Resolutions.summarizeAttempt(
                  latest == null ? entry.getVerdict() : latest.getVerdict()));
          latest = retry;
        }
      }
    }
    if (latest != null) {
      entry.setLatestAttempt(
          createRecord(latest)
              .addAllEarlierAttempts(earlierAttempts)
              .setFirstAuthor(
                  latest.getAuthor().equals(entry.getAuthor()) ? "" : entry.getAuthor()));
    }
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
