package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Hex;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.json.ValueJson;
import io.nomadtree.server.proto.ErasureReport;
import io.nomadtree.server.proto.RevertDryRunState;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rules.RuleParser;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of {@code /v1/revert}. Each commit is reversed by a transaction of its own, whose ID
 * derives from that commit, and which is stored only if it commits. So none is reversed twice.
 */
final class Reverts {
  private static final String LABEL = "revert";
  private static final String ERASURE_LABEL = "erasure";
  private static final String DRY_RUN_STATE = "dryRunState";
  private static final int DEFAULT_TRANSACTION_COUNT = 100;
  private static final int MAX_TRANSACTION_COUNT = 1000;
  private static final int MAX_PAGE_OPERATION_COUNT = 50_000;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** A page ends after this time, so that its reply precedes the timeouts of clients. */
  private static final long MAX_PAGE_NANOS = OfficeRuntime.getPageTimeoutNanos(10_000);

  /** A commit between the plan and its upload refuses it, and the next plan spares that one. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final ClusterAccess cluster;
  private final RevertIds ids;
  private final boolean isDryRun;
  private final boolean isPeriod;

  /** The {@code plan} of the dry run that the request confirms, or empty. */
  private final String confirmedPlan;

  private long operationCount;
  private long byteCount;
  private long stateByteCount;

  /** In a dry run, the base with its earlier reverts. */
  private @Nullable RevertBase dryRunBase;

  private Reverts(ClusterAccess cluster, Arguments request, IdempotencyKeys keys) {
    this.cluster = cluster;
    ids = new RevertIds(cluster, keys);
    isDryRun = request.getFlag("dryRun");
    confirmedPlan = request.getText("plan", "");
    isPeriod = !request.hasValue("transaction");
  }

  static ObjectNode revertPage(ClusterAccess cluster, Arguments request, IdempotencyKeys keys) {
    cluster.checkAdministrator();
    cluster.getClusterVersion().requireActive(ClusterVersion.RELEASE_0_5, "a revert");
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
    if (!confirmedPlan.isEmpty()) {
      throw Arguments.createMalformed("\"plan\" needs \"transaction\"");
    }
    long from = cluster.getTimestamp(request, "from");
    long to = cluster.getTimestamp(request, "to");
    if (from > to) {
      throw Arguments.createMalformed("\"from\" is after \"to\"");
    }
    continueDryRun(request.getText(DRY_RUN_STATE, ""));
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
      // The listing also has the work of others that this subject has retried.
      String author =
          record.getFirstAuthor().isEmpty() ? record.getAuthor() : record.getFirstAuthor();
      if (isCommitted(record.getVerdict())
          && author.equals(request.getText("author"))
          && request.getText("label", label).equals(label)) {
        results.add(revertCommit(record));
      }
    }
    boolean hasMore = index < page.getRecordsCount() || (page.getHasMore() && index > 0);
    long nextTo = hasMore ? page.getRecords(index - 1).getVerdict().getTimestamp() - 1 : 0;
    if (hasMore && dryRunBase != null) {
      reply.put(
          DRY_RUN_STATE,
          DryRunStates.encodeState(dryRunBase.getState(), ids.keys().loadHmac(cluster)));
    }
    return reply.put("nextTo", ValueJson.formatTimestamp(nextTo));
  }

  private void continueDryRun(String encodedState) {
    if (encodedState.isEmpty()) {
      return;
    }
    if (!isDryRun) {
      throw Arguments.createMalformed("\"dryRunState\" needs \"dryRun\"");
    }
    RevertDryRunState state = DryRunStates.decodeState(encodedState, ids.keys().loadHmac(cluster));
    stateByteCount = state.getSerializedSize();
    cluster.reserveReplyMemory(stateByteCount, 0);
    dryRunBase = RevertBase.restoreState(cluster, state);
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
      if (dryRunBase != null) {
        dryRunBase.discardDraft();
      }
      return addFailure(result, e.getCode() + ": " + e.getMessage());
    }
  }

  private ObjectNode attemptRevert(TransactionRecord record, TransactionId id, ObjectNode result) {
    if (isPeriod && ids.isRevertId(record.getTransaction().getId())) {
      return result
          .put("outcome", "unchanged")
          .put("message", "a revert is reverted only by its ID");
    }
    for (int attemptCount = 1; ; attemptCount++) {
      // Read before the lookup, so that the plan does not meet another request's revert.
      RevertBase base =
          dryRunBase != null
              ? dryRunBase
              : new RevertBase(new SnapshotTree(cluster, cluster.getLatestTimestamp()));
      StoredTransaction stored = cluster.findTransaction(id);
      if (stored != null) {
        cluster.getUploads().waitUntilApplied(stored);
        return new RevertReport()
            .addLists(result)
            .put("outcome", "alreadyReverted")
            .put("revert", TransactionIds.format(id));
      }
      List<ErasureReport> erasures = ErasureRequests.listReports(cluster);
      NetChange change = loadChange(record, erasures, base);
      if (isErasure(record, erasures) || change.nodes.contains(RuleParser.NODE)) {
        return addFailure(result, "neither an erasure nor a change of the rules can be reverted");
      }
      ServerDraft draft = new ServerDraft(cluster, id, base.getTree());
      RevertPlan plan =
          new RevertPlan(change, new ErasedValues(cluster, record, change), draft, base, ids);
      RevertReport report = plan.appendOperations();
      report.addLists(result);
      operationCount += report.getOperationCount();
      byteCount += report.getListedBytes();
      cluster.reserveReplyMemory(stateByteCount + byteCount, 0);
      if (report.getOperationCount() == 0) {
        return result.put("outcome", "unchanged");
      }
      if (!confirmedPlan.isEmpty() && !confirmedPlan.equals(result.get("plan").textValue())) {
        return result.put("outcome", "planChanged");
      }
      Metadata.Builder metadata =
          Metadata.newBuilder()
              .setLabel(LABEL)
              .setNodeCopies(RevertIds.encodeCopies(plan.getCopiesByNode()))
              .setBusinessKey(result.get("transaction").textValue());
      Transaction revert = draft.getTransaction().setMetadata(metadata).build();
      Verdict verdict =
          base.getReverts().isEmpty()
              ? uploadRevert(revert, plan, erasures.size())
              : new RevertPreview(cluster, base).findViolation(revert);
      if (verdict == null || isCommitted(verdict)) {
        if (isDryRun) {
          base.addRevert(revert);
          dryRunBase = base;
        }
        return result
            .put("outcome", "reverted")
            .put("revert", isDryRun ? null : TransactionIds.format(id));
      }
      base.discardDraft();
      boolean isOutdated = verdict.getGuardFailure() != GuardFailure.GUARD_FAILURE_UNSPECIFIED;
      // If another request has come first, the next attempt reports its revert.
      if ((!isOutdated || attemptCount >= MAX_ATTEMPT_COUNT)
          && cluster.findTransaction(id) == null) {
        return addFailure(
            result,
            verdict.hasError()
                ? verdict.getError().getCode() + ": " + verdict.getError().getMessage()
                : "other commits keep refusing it with " + verdict.getGuardFailure());
      }
    }
  }

  private NetChange loadChange(
      TransactionRecord record, List<ErasureReport> erasures, RevertBase base) {
    if (record.getVerdict().getTimestamp() - 1
        <= ErasureRequests.findUnrewrittenThrough(erasures)) {
      // The revert would copy erased values from the history into new work.
      throw Futures.createUnavailable("an erasure has yet to rewrite the history; try again later");
    }
    return new NetChange(cluster, record, ids, base);
  }

  /** Any client can write the label and the key, but not in the name of the erasure's author. */
  private static boolean isErasure(TransactionRecord record, List<ErasureReport> erasures) {
    Metadata metadata = record.getTransaction().getMetadata();
    return metadata.getLabel().equals(ERASURE_LABEL)
        && erasures.stream()
            .map(ErasureReport::getErasure)
            .anyMatch(
                erasure ->
                    Hex.formatLong(erasure.getId()).equals(metadata.getBusinessKey())
                        && erasure.getAuthor().equals(record.getAuthor()));
  }

  private Verdict uploadRevert(Transaction revert, RevertPlan plan, int erasureCount) {
    Trial.Builder trial =
        Trial.newBuilder()
            .setStoresCommit(!isDryRun)
            .setErasureCount(erasureCount)
            .addAllUnchangedFacts(plan.getUnchangedFacts());
    return cluster.getUploads().uploadTrial(revert, trial.build());
  }

  private static ObjectNode addFailure(ObjectNode result, String message) {
    return result.put("outcome", "failed").put("message", message);
  }

  private static boolean isCommitted(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.COMMITTED;
  }
}
