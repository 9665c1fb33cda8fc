package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.json.ValueJson;
import io.nomadtree.server.office.BulkEvaluation.Action;
import io.nomadtree.server.office.BulkEvaluation.Draft;
import io.nomadtree.server.office.BulkEvaluation.IneligibleEntryException;
import io.nomadtree.server.office.BulkEvaluation.Result;
import io.nomadtree.server.rpc.ClusterVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of {@code /v1/inbox/bulk}. A dry run evaluates the page at once, and a real run resolves
 * its entries one at a time.
 */
final class BulkActions {
  private static final int DEFAULT_ENTRY_COUNT = 100;
  private static final int MAX_ENTRY_COUNT = 1000;

  /** A page ends after this time, so that its reply precedes the timeouts of clients. */
  private static final long MAX_PAGE_NANOS = OfficeRuntime.getPageTimeoutNanos(10_000);

  private static final Result LATER_ATTEMPT = Result.ofProblem(Trials.LATER_ATTEMPT_MESSAGE);

  /** One of the request's {@code entries}: what a dry run has shown. */
  private record Confirmation(TransactionId attempt, List<Integer> skippedIndexes) {}

  private final ClusterAccess cluster;
  private final Action action;
  private final BulkEvaluation evaluation;
  private final long startNanos;
  private final ObjectNode reply = Json.createObject();
  private final ArrayNode results = reply.putArray("results");

  private BulkActions(ClusterAccess cluster, Arguments request) {
    this.cluster = cluster;
    startNanos = cluster.runtime().nanoClock().getAsLong();
    action =
        switch (request.getText("action")) {
          case "retry" -> Action.RETRY;
          case "skip" -> Action.SKIP;
          case "dismiss" -> Action.DISMISS;
          case String other ->
              throw Arguments.createMalformed(
                  "\"action\" is \"%s\"; expected \"retry\", \"skip\" or \"dismiss\""
                      .formatted(other));
        };
    evaluation = new BulkEvaluation(cluster, action);
  }

  static ObjectNode resolvePage(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    cluster.getClusterVersion().requireActive(ClusterVersion.RELEASE_0_5, "a bulk action");
    BulkActions actions = new BulkActions(cluster, request);
    return request.hasValue("entries")
        ? actions.resolveConfirmed(request)
        : actions.resolveMatches(request);
  }

  private ObjectNode resolveConfirmed(Arguments request) {
    if (request.getFlag("dryRun")
        || Stream.of("reason", "author", "businessKey", "through", "after")
            .anyMatch(request::hasValue)) {
      throw Arguments.createMalformed(
          "\"entries\" excludes \"dryRun\", \"through\", \"after\" and the filters");
    }
    List<Confirmation> confirmations =
        request.getOptionalList("entries").stream().map(BulkActions::parseConfirmation).toList();
    for (Confirmation confirmation : confirmations) {
      if (isPageFull() || results.size() == MAX_ENTRY_COUNT) {
        break;
      }
      TransactionRecord attempt = TransactionListing.loadFailure(cluster, confirmation.attempt);
      Transaction transaction = attempt.getTransaction();
      String author =
          (transaction.hasFirstAttempt()
                  ? TransactionListing.loadFailure(cluster, transaction.getFirstAttempt())
                  : attempt)
              .getAuthor();
      addResult(attempt, author, resolveAttempt(attempt, confirmation.skippedIndexes));
    }
    return reply
        .put("through", Timestamps.format(cluster.getLatestTimestamp()))
        .putNull("nextAfter");
  }

  private static Confirmation parseConfirmation(JsonNode json) {
    Arguments entry = new Arguments(json, "an item of \"entries\"");
    entry.allowKeys("transaction", "skipped");
    return new Confirmation(
        TransactionIds.parse(entry.getText("transaction")),
        entry.getOptionalList("skipped").stream()
            .map(index -> Arguments.toCount(index, "an item of \"skipped\""))
            .sorted()
            .toList());
  }

  private ObjectNode resolveMatches(Arguments request) {
    boolean isDryRun = request.getFlag("dryRun");
    FindTransactionsRequest.Builder find = TransactionListing.parseFilter(request);
    if (action != Action.RETRY
        && (find.getReason() + find.getAuthor() + find.getBusinessKey()).isEmpty()) {
      throw Arguments.createMalformed(
          "a bulk skip or dismissal needs \"reason\", \"author\" or \"businessKey\"");
    }
    if (action == Action.SKIP && !isDryRun && request.hasValue("through")) {
      throw Arguments.createMalformed(
          "\"through\" does not tell which operations a dry run has skipped; confirm a skip with \"entries\"");
    }
    long through = cluster.getTimestamp(request, "through");
    FindTransactionsResponse page =
        listEntries(
            find.setAfterTimestamp(cluster.findTimestamp(request, "after").orElse(0))
                .setBeforeTimestamp(through + 1)
                .setMaxRecordCount(request.getLimit(DEFAULT_ENTRY_COUNT, MAX_ENTRY_COUNT)));
    if (isDryRun) {
      previewEntries(page.getRecordsList(), through);
    } else {
      resolveEntries(page.getRecordsList(), through);
    }
    boolean hasMore = page.getHasMore() || results.size() < page.getRecordsCount();
    long nextAfter = hasMore ? page.getRecords(results.size() - 1).getVerdict().getTimestamp() : 0;
    return reply
        .put("through", Timestamps.format(through))
        .put("nextAfter", ValueJson.formatTimestamp(nextAfter));
  }

  private FindTransactionsResponse listEntries(FindTransactionsRequest.Builder find) {
    return TransactionListing.findTransactions(
        cluster, find.setUnresolvedOnly(true).setWithDependencyRedirects(true));
  }

  private boolean isPageFull() {
    return !results.isEmpty() && isPastDeadline();
  }

  private boolean isPastDeadline() {
    return cluster.runtime().nanoClock().getAsLong() - startNanos > MAX_PAGE_NANOS;
  }

  private static boolean hasFailedAfter(TransactionRecord entry, long timestamp) {
    return Resolutions.getLatestAttempt(entry).getVerdict().getTimestamp() > timestamp;
  }

  /** The page ends before the first entry that does not fit in its one evaluation. */
  private void previewEntries(List<TransactionRecord> entries, long through) {
    SnapshotTree snapshot = new SnapshotTree(cluster, cluster.getLatestTimestamp());
    RetryQueue queue = new RetryQueue(cluster, snapshot, cluster.runtime().random().nextLong() | 1);
    List<Draft> drafts = new ArrayList<>();
    Map<Integer, Result> problemsByIndex = new HashMap<>();
    int operationCount = 0;
    for (int index = 0;
        index < entries.size()
            && (index == 0
                || (operationCount < RetryQueue.MAX_TRIAL_OPERATION_COUNT && !isPastDeadline()));
        index++) {
      try {
        if (hasFailedAfter(entries.get(index), through)) {
          problemsByIndex.put(index, LATER_ATTEMPT);
        } else {
          drafts.add(evaluation.createDraft(queue, entries.get(index), List.of()));
          operationCount += drafts.getLast().transaction().getOperationsCount();
        }
      } catch (IneligibleEntryException e) {
        problemsByIndex.put(index, e.toResult());
      }
    }
    Iterator<Result> previews =
        (drafts.isEmpty() ? List.<Result>of() : evaluation.previewDrafts(drafts)).iterator();
    for (int index = 0; problemsByIndex.containsKey(index) || previews.hasNext(); index++) {
      TransactionRecord entry = entries.get(index);
      Result problem = problemsByIndex.get(index);
      addResult(
          Resolutions.getLatestAttempt(entry),
          entry.getAuthor(),
          problem != null ? problem : previews.next());
    }
  }

  private void resolveEntries(List<TransactionRecord> entries, long through) {
    for (int index = 0; index < entries.size() && !isPageFull(); index++) {
      TransactionRecord entry = entries.get(index);
      TransactionRecord attempt = Resolutions.getLatestAttempt(entry);
      addResult(
          attempt,
          entry.getAuthor(),
          hasFailedAfter(entry, through) ? LATER_ATTEMPT : resolveAttempt(attempt, null));
    }
  }

  /**
   * Resolves the work of {@code attempt}, if that is still its latest one.
   *
   * @param confirmedSkips the operations that a dry run has skipped, or null without one
   */
  private Result resolveAttempt(TransactionRecord attempt, @Nullable List<Integer> confirmedSkips) {
    TransactionId firstAttempt = Resolutions.getFirstAttempt(attempt.getTransaction());
    // The entry is read after the base, so that the upload is redacted for each later erasure.
    SnapshotTree snapshot = new SnapshotTree(cluster, cluster.getLatestTimestamp());
    List<TransactionRecord> entries =
        listEntries(FindTransactionsRequest.newBuilder().setTransaction(firstAttempt))
            .getRecordsList();
    Result result;
    if (entries.isEmpty()) {
      result = Result.ALREADY_RESOLVED;
    } else if (!Resolutions.getLatestAttempt(entries.getFirst())
        .getTransaction()
        .getId()
        .equals(attempt.getTransaction().getId())) {
      result = LATER_ATTEMPT;
    } else {
      try {
        result = commitEntry(entries.getFirst(), snapshot, confirmedSkips);
      } catch (IneligibleEntryException e) {
        result = e.toResult();
      }
    }
    if (result.equals(Result.ALREADY_RESOLVED)) {
      TransactionRecord resolved = TransactionListing.loadFailure(cluster, firstAttempt);
      cluster.getUploads().waitForOwnResolution(resolved.getResolution().getResolvedBy());
    }
    return result;
  }

  private Result commitEntry(
      TransactionRecord entry, SnapshotTree snapshot, @Nullable List<Integer> confirmedSkips)
      throws IneligibleEntryException {
    long homeKey = entry.getTransaction().getId().getHomeKey();
    List<Integer> skippedIndexes = List.of();
    if (action == Action.SKIP) {
      Draft whole =
          evaluation.createDraft(new RetryQueue(cluster, snapshot, homeKey), entry, List.of());
      Result preview = evaluation.previewDrafts(List.of(whole)).getFirst();
      if (!preview.outcome().equals("committed")) {
        return preview;
      }
      skippedIndexes = preview.skippedIndexes();
    }
    if (confirmedSkips != null && !confirmedSkips.equals(skippedIndexes)) {
      return Result.ofProblem(
          "the entry has changed: it would skip the operations %s, and the dry run listed %s"
              .formatted(skippedIndexes, confirmedSkips));
    }
    return evaluation.commitDraft(
        evaluation.createDraft(new RetryQueue(cluster, snapshot, homeKey), entry, skippedIndexes));
  }

  private void addResult(TransactionRecord attempt, String author, Result result) {
    Transaction transaction = attempt.getTransaction();
    ObjectNode json =
        results
            .addObject()
            .put("transaction", TransactionIds.format(transaction.getId()))
            .put("author", author)
            .put("outcome", result.outcome())
            .put("message", result.message())
            .set(
                "businessKey",
                TransactionJson.formatMetadata(transaction.getMetadata()).get("businessKey"));
    result.skippedIndexes().forEach(json.putArray("skipped")::add);
  }
}
