package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.retry.Amendments;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.json.ValueJson;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * One page of {@code /v1/inbox/bulk}. It resolves the entries one at a time, so it holds one page
 * and one retry. Nobody reviews the single entries, so a retry consents to nothing, never gets the
 * caller's grants, and is stored only if it commits.
 */
final class BulkActions {
  private static final int DEFAULT_ENTRY_COUNT = 100;
  private static final int MAX_ENTRY_COUNT = 1000;

  /** A page ends after this time, so that its reply precedes the timeouts of clients. */
  private static final long MAX_PAGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Leaving out a write can make a later operation conflict. */
  private static final int MAX_SKIP_ROUND_COUNT = 10;

  /** Skipping any other kind would drop an order's nodes, or bypass its guard. */
  private static final Set<Operation.KindCase> SKIPPABLE_KINDS =
      EnumSet.of(
          Operation.KindCase.SET,
          Operation.KindCase.REPOINT,
          Operation.KindCase.MOVE,
          Operation.KindCase.RENAME,
          Operation.KindCase.ADD,
          Operation.KindCase.MAX,
          Operation.KindCase.MIN,
          Operation.KindCase.DELETE,
          Operation.KindCase.MERGE);

  private enum Action {
    RETRY,
    SKIP,
    DISMISS
  }

  private final ClusterAccess cluster;
  private final Action action;
  private final boolean isDryRun;

  private BulkActions(ClusterAccess cluster, Arguments request) {
    this.cluster = cluster;
    isDryRun = request.getFlag("dryRun");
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
  }

  static ObjectNode resolvePage(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    return new BulkActions(cluster, request).resolveEntries(request);
  }

  private ObjectNode resolveEntries(Arguments request) {
    long startNanos = cluster.runtime().nanoClock().getAsLong();
    FindTransactionsRequest.Builder find = TransactionListing.parseFilter(request);
    if (action != Action.RETRY
        && (find.getReason() + find.getAuthor() + find.getBusinessKey()).isEmpty()) {
      throw Arguments.createMalformed(
          "a bulk skip or dismissal needs \"reason\", \"author\" or \"businessKey\"");
    }
    long through = cluster.getTimestamp(request, "through");
    FindTransactionsResponse page =
        TransactionListing.findTransactions(
            cluster,
            find.setUnresolvedOnly(true)
                .setWithDependencyRedirects(true)
                .setAfterTimestamp(cluster.findTimestamp(request, "after").orElse(0))
                .setBeforeTimestamp(through + 1)
                .setMaxRecordCount(request.getLimit(DEFAULT_ENTRY_COUNT, MAX_ENTRY_COUNT)));

    ObjectNode reply = Json.createObject().put("through", Timestamps.format(through));
    ArrayNode results = reply.putArray("results");
    long lastTimestamp = 0;
    for (TransactionRecord entry : page.getRecordsList()) {
      results.add(resolveEntry(entry));
      lastTimestamp = entry.getVerdict().getTimestamp();
      if (cluster.runtime().nanoClock().getAsLong() - startNanos > MAX_PAGE_NANOS) {
        break;
      }
    }
    boolean hasMore = page.getHasMore() || results.size() < page.getRecordsCount();
    return reply.put("nextAfter", ValueJson.formatTimestamp(hasMore ? lastTimestamp : 0));
  }

  private ObjectNode resolveEntry(TransactionRecord entry) {
    Transaction latest = Resolutions.getLatestAttempt(entry).getTransaction();
    ObjectNode result =
        Json.createObject()
            .put("transaction", TransactionIds.format(latest.getId()))
            .put("author", entry.getAuthor())
            .set(
                "businessKey",
                TransactionJson.formatMetadata(latest.getMetadata()).get("businessKey"));
    result.putArray("skipped");
    try {
      return action == Action.DISMISS ? dismissEntry(entry, result) : retryEntry(entry, result);
    } catch (NomadtreeException e) {
      if (!Resolutions.isUnreplayable(e)) {
        throw e;
      }
      return addProblem(result, String.valueOf(e.getMessage()));
    }
  }

  private ObjectNode dismissEntry(TransactionRecord entry, ObjectNode result) {
    RetryQueue queue = RetryQueue.createLatest(cluster, entry);
    queue.addDismissal(Resolutions.getLatestAttempt(entry).getTransaction());
    return addOutcome(result, queue.uploadTrial(cluster, !isDryRun), "dismissed");
  }

  private ObjectNode retryEntry(TransactionRecord entry, ObjectNode result) {
    ClusterAccess uploader = RetryAuthority.selectUploader(cluster, entry, List.of());
    TransactionRecord.Builder unconsented = Resolutions.getLatestAttempt(entry).toBuilder();
    unconsented.getVerdictBuilder().clearFoundValue();
    TransactionRecord attempt =
        WaitingVerdicts.refreshConflicts(uploader, unconsented.build(), Set.of());
    RetryQueue queue = RetryQueue.createLatest(cluster, entry);
    Set<Integer> skippedIndexes = new TreeSet<>();
    for (int round = 1; ; round++) {
      List<RetryConflict> conflicts = queueRetry(queue, attempt, skippedIndexes);
      if (conflicts.isEmpty()) {
        break;
      }
      Optional<RetryConflict> obstacle =
          conflicts.stream().filter(conflict -> !isSkippable(conflict)).findFirst();
      if (obstacle.isPresent() || round == MAX_SKIP_ROUND_COUNT) {
        RetryConflict conflict = obstacle.orElse(conflicts.getFirst());
        return addProblem(
            result, "operation %d: %s".formatted(conflict.operationIndex(), conflict.message()));
      }
      conflicts.forEach(conflict -> skippedIndexes.add(conflict.operationIndex()));
    }
    Verdict verdict = queue.uploadTrial(uploader, !isDryRun);
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      skippedIndexes.forEach(result.withArrayProperty("skipped")::add);
    }
    return addOutcome(result, verdict, "committed");
  }

  private List<RetryConflict> queueRetry(
      RetryQueue queue, TransactionRecord attempt, Set<Integer> skippedIndexes) {
    Amendments amendments = new Amendments(attempt.getTransaction());
    skippedIndexes.forEach(index -> amendments.replaceOperation(index, _ -> {}));
    Replayer replayer = new Replayer(Map.of(), cluster.runtime().random());
    return queue.addRetry(
        attempt.getTransaction(), draft -> replayer.replayAmended(attempt, amendments, draft));
  }

  /** Returns whether {@code conflict} is a write that meets another one. */
  private boolean isSkippable(RetryConflict conflict) {
    return action == Action.SKIP
        && conflict.consentToken() != null
        && SKIPPABLE_KINDS.contains(conflict.operation().getKindCase());
  }

  private static ObjectNode addOutcome(ObjectNode result, Verdict verdict, String success) {
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      return result.put("outcome", success).putNull("message");
    }
    if (verdict.getGuardFailure() == GuardFailure.ALREADY_RESOLVED) {
      return result.put("outcome", "alreadyResolved").putNull("message");
    }
    return addProblem(
        result,
        verdict.hasError()
            ? verdict.getError().getCode() + ": " + verdict.getError().getMessage()
            : "the commit refuses it with " + verdict.getGuardFailure());
  }

  private static ObjectNode addProblem(ObjectNode result, String message) {
    return result.put("outcome", "unresolved").put("message", message);
  }
}
