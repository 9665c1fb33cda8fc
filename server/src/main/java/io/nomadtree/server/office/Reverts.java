package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.json.ValueJson;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rules.RuleParser;
import io.nomadtree.server.tree.Cell;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of {@code /v1/revert}. Each commit is reversed by a transaction of its own, whose ID
 * derives from that commit, and which is stored only if it commits. So none is reversed twice.
 */
final class Reverts {
  private static final String LABEL = "revert";
  private static final String ERASURE_LABEL = "erasure";
  private static final int DEFAULT_TRANSACTION_COUNT = 100;
  private static final int MAX_TRANSACTION_COUNT = 1000;
  private static final int MAX_PAGE_OPERATION_COUNT = 50_000;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** A page ends after this time, so that its reply precedes the timeouts of clients. */
  private static final long MAX_PAGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A commit between the plan and its upload refuses it, and the next plan spares that one. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final ClusterAccess cluster;
  private final RevertIds ids;
  private final boolean isDryRun;
  private final boolean isPeriod;
  private final long unrewrittenThrough;
  private long operationCount;
  private long byteCount;

  /** In a dry run, the tree with the page's earlier reverts. */
  private @Nullable DraftTree dryRunTree;

  /** What the reverts in the current plan's tree have added to each field. */
  private final Map<Cell, BigDecimal> draftAdditions = new HashMap<>();

  private Reverts(ClusterAccess cluster, Arguments request, IdempotencyKeys keys) {
    this.cluster = cluster;
    ids = new RevertIds(cluster, keys);
    isDryRun = request.getFlag("dryRun");
    unrewrittenThrough = ErasureRequests.findUnrewrittenThrough(cluster);
    isPeriod = !request.hasValue("transaction");
  }

  static ObjectNode revertPage(ClusterAccess cluster, Arguments request, IdempotencyKeys keys) {
    cluster.checkAdministrator();
    Reverts reverts = new Reverts(cluster, request, keys);
    return reverts.isPeriod ? reverts.revertPeriod(request) : reverts.revertTransaction(request);
  }

  private ObjectNode revertTransaction(Arguments request) {
    if (Stream.of("author", "from", "to", "label").anyMatch(request::hasValue)) {
      throw Arguments.createMalformed(
          "\"transaction\" excludes \"author\", \"from\", \"to\" and \"label\"");
    }
    String id = request.getText("transaction");
    List<TransactionRecord> records =
        TransactionListing.findTransactions(
                cluster,
                FindTransactionsRequest.newBuilder()
                    .setTransaction(TransactionIds.parse(id))
                    .setMaxRecordCount(1))
            .getRecordsList();
    if (records.isEmpty() || !isCommitted(records.getFirst().getVerdict())) {
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND,
          "transaction " + id + " has not committed; if a retry of it has, name that one");
    }
    ObjectNode reply = Json.createObject().putNull("nextTo");
    reply.putArray("results").add(revertCommit(records.getFirst()));
    return reply;
  }

  private ObjectNode revertPeriod(Arguments request) {
    long startNanos = cluster.runtime().nanoClock().getAsLong();
    if (request.getText("author", "").isEmpty() || !request.hasValue("from")) {
      throw Arguments.createMalformed("a revert needs \"transaction\", or \"author\" and \"from\"");
    }
    long from = cluster.getTimestamp(request, "from");
    long to = cluster.getTimestamp(request, "to");
    if (from > to) {
      throw Arguments.createMalformed("\"from\" is after \"to\"");
    }
    FindTransactionsResponse page =
        TransactionListing.findTransactions(
            cluster,
            FindTransactionsRequest.newBuilder()
                .setAuthor(request.getText("author"))
                .setAfterTimestamp(from)
                .setBeforeTimestamp(to + 1)
                .setNewestFirst(true)
                .setMaxRecordCount(
                    request.getLimit(DEFAULT_TRANSACTION_COUNT, MAX_TRANSACTION_COUNT)));
    ObjectNode reply = Json.createObject();
    ArrayNode results = reply.putArray("results");
    int index = 0;
    while (index < page.getRecordsCount() && (index == 0 || !isPageFull(startNanos))) {
      TransactionRecord record = page.getRecords(index++);
      String label = record.getTransaction().getMetadata().getLabel();
      if (isCommitted(record.getVerdict()) && request.getText("label", label).equals(label)) {
        results.add(revertCommit(record));
      }
    }
    boolean hasMore = index < page.getRecordsCount() || (page.getHasMore() && index > 0);
    long nextTo = hasMore ? page.getRecords(index - 1).getVerdict().getTimestamp() - 1 : 0;
    return reply.put("nextTo", ValueJson.formatTimestamp(nextTo));
  }

  private boolean isPageFull(long startNanos) {
    return operationCount >= MAX_PAGE_OPERATION_COUNT
        || byteCount >= MAX_PAGE_BYTES
        || cluster.runtime().nanoClock().getAsLong() - startNanos > MAX_PAGE_NANOS;
  }

  private ObjectNode revertCommit(TransactionRecord record) {
    TransactionId id = ids.deriveRevertId(Resolutions.getOldestAttempt(record.getTransaction()));
    ObjectNode result =
        Json.createObject()
            .put("transaction", TransactionIds.format(record.getTransaction().getId()))
            .put("timestamp", ValueJson.formatTimestamp(record.getVerdict().getTimestamp()))
            .putNull("revert")
            .putNull("message");
    result.set("metadata", TransactionJson.formatMetadata(record.getTransaction().getMetadata()));
    new RevertReport().addLists(result);
    try {
      return attemptRevert(record, id, result);
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.HISTORY_PRUNED && e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      dryRunTree = null;
      return addFailure(result, e.getCode() + ": " + e.getMessage());
    }
  }

  private ObjectNode attemptRevert(TransactionRecord record, TransactionId id, ObjectNode result) {
    String label = record.getTransaction().getMetadata().getLabel();
    if (isPeriod && label.equals(LABEL)) {
      return result
          .put("outcome", "unchanged")
          .put("message", "a revert is reverted only by its ID");
    }
    // Read before the lookup, so that the plan does not meet another request's revert.
    long timestamp = cluster.getLatestTimestamp();
    if (cluster.findTransaction(id) != null) {
      return result.put("outcome", "alreadyReverted").put("revert", TransactionIds.format(id));
    }
    if (record.getVerdict().getTimestamp() - 1 <= unrewrittenThrough) {
      // The revert would copy erased values from the history into new work.
      throw Futures.createUnavailable("an erasure has yet to rewrite the history; try again later");
    }
    NetChange change = new NetChange(cluster, record);
    if (label.equals(ERASURE_LABEL) || change.nodes.contains(RuleParser.NODE)) {
      return addFailure(result, "neither an erasure nor a change of the rules can be reverted");
    }
    for (int attemptCount = 1; ; attemptCount++) {
      if (dryRunTree == null) {
        draftAdditions.clear();
      }
      DraftTree tree =
          dryRunTree != null ? dryRunTree : new DraftTree(new SnapshotTree(cluster, timestamp));
      ServerDraft draft = new ServerDraft(cluster, id, tree);
      RevertReport report = new RevertReport();
      Map<NodeId, NodeId> copiesByOriginal =
          new RevertPlan(change, draft, tree, draftAdditions, report).appendOperations();
      report.addLists(result);
      operationCount += report.getOperationCount();
      byteCount += report.getListedBytes();
      cluster.reserveReplyMemory(byteCount, 0);
      if (report.getOperationCount() == 0) {
        return result.put("outcome", "unchanged");
      }
      if (dryRunTree != null) {
        // The server has not seen the earlier reverts, so it cannot judge this one.
        return result.put("outcome", "reverted");
      }
      Metadata.Builder metadata =
          Metadata.newBuilder()
              .setLabel(LABEL)
              .setNodeCopies(RevertIds.encodeCopies(copiesByOriginal))
              .setBusinessKey(result.get("transaction").textValue());
      Verdict verdict =
          cluster
              .getUploads()
              .uploadTrial(draft.getTransaction().setMetadata(metadata).build(), !isDryRun);
      if (isCommitted(verdict)) {
        dryRunTree = isDryRun ? tree : null;
        return result
            .put("outcome", "reverted")
            .put("revert", isDryRun ? null : TransactionIds.format(id));
      }
      timestamp = cluster.getLatestTimestamp();
      if (cluster.findTransaction(id) != null) {
        // Another request has come first.
        return attemptRevert(record, id, new RevertReport().addLists(result));
      }
      if (verdict.hasError() || attemptCount == MAX_ATTEMPT_COUNT) {
        return addFailure(
            result,
            verdict.hasError()
                ? verdict.getError().getCode() + ": " + verdict.getError().getMessage()
                : "other commits keep refusing it with " + verdict.getGuardFailure());
      }
    }
  }

  private static ObjectNode addFailure(ObjectNode result, String message) {
    return result.put("outcome", "failed").put("message", message);
  }

  private static boolean isCommitted(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.COMMITTED;
  }
}
