package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Amendments;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Replayer;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The office's retry or dismissal of one piece of work. Each new transaction carries a {@code
 * resolve} of the first attempt, so at most one resolution commits, whoever else resolves it and
 * however often the request is sent. It also has that attempt's home key, under which the inbox
 * finds it if it fails.
 */
final class InboxActions {
  private final ClusterAccess cluster;
  private final Arguments request;

  /** The attempt that the request names. Operation indexes refer to it. */
  private final TransactionRecord attempt;

  private final TransactionRecord firstAttempt;
  private final SnapshotTree snapshot;
  private final RetryQueue queue;

  private InboxActions(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    this.cluster = cluster;
    this.request = request;
    attempt = loadFailure(TransactionIds.parse(request.getText("transaction")));
    Transaction transaction = attempt.getTransaction();
    firstAttempt =
        transaction.hasFirstAttempt() ? loadFailure(transaction.getFirstAttempt()) : attempt;
    snapshot = new SnapshotTree(cluster, cluster.getTimestamp(request, "base"));
    queue = createQueue(snapshot);
  }

  static ObjectNode retry(ClusterAccess cluster, Arguments request) {
    InboxActions actions = new InboxActions(cluster, request);
    ObjectNode reply =
        Json.createObject().put("base", Timestamps.format(actions.snapshot.getTimestamp()));
    ArrayNode conflicts = reply.putArray("conflicts");
    if (!actions.firstAttempt.hasResolution()) {
      actions.queueRetries(conflicts);
    }
    return actions.uploadQueue(reply);
  }

  static ObjectNode dismiss(ClusterAccess cluster, Arguments request) {
    InboxActions actions = new InboxActions(cluster, request);
    Transaction original = actions.attempt.getTransaction();
    if (!actions.firstAttempt.hasResolution()) {
      actions.queue.addOperation(
          Resolutions.createDismissal(original),
          original.getMetadata().toBuilder().setLabel(Resolutions.DISMISSAL_LABEL).build());
    }
    return actions.uploadQueue(Json.createObject());
  }

  private RetryQueue createQueue(SnapshotTree base) {
    return new RetryQueue(cluster, base, firstAttempt.getTransaction().getId().getHomeKey());
  }

  private ObjectNode uploadQueue(ObjectNode reply) {
    List<Verdict> verdicts =
        request.getFlag("dryRun") ? List.of() : queue.uploadTransactions(cluster);
    reply
        .putArray("verdicts")
        .addAll(verdicts.stream().map(TransactionJson::formatVerdict).toList());
    TransactionRecord current =
        verdicts.isEmpty() ? firstAttempt : loadFailure(firstAttempt.getTransaction().getId());
    return reply.set("resolution", TransactionJson.formatResolution(current));
  }

  private TransactionRecord loadFailure(TransactionId id) {
    return TransactionListing.findTransactions(
            cluster, FindTransactionsRequest.newBuilder().setTransaction(id))
        .getRecordsList()
        .stream()
        .filter(record -> record.getVerdict().getStatus() != VerdictStatus.COMMITTED)
        .findFirst()
        .orElseThrow(
            () ->
                new NomadtreeException(
                    ErrorCode.NOT_FOUND,
                    "transaction " + TransactionIds.format(id) + " is not refused or invalid"));
  }

  /** A dependent that has conflicts is left out, and stays in the inbox. */
  private void queueRetries(ArrayNode conflicts) {
    Map<NodeId, NodeId> redirects = parseRedirects();
    Amendments amendments = parseAmendments();
    if (!request.getFlag("dryRun")) {
      findConsentOfNamedEdit(redirects).ifPresent(amendments::addConsent);
    }
    ConflictFormatter formatter = new ConflictFormatter(cluster, snapshot.getTimestamp());
    Replayer replayer = new Replayer(redirects, RetryQueue.RANDOM);
    conflicts.addAll(
        formatter.formatConflicts(
            attempt.getTransaction(), queueAttempt(queue, replayer, amendments)));
    if (!conflicts.isEmpty()) {
      return;
    }
    for (Transaction dependent : listDependents()) {
      conflicts.addAll(
          formatter.formatConflicts(
              dependent,
              queue.addRetry(dependent, draft -> replayer.replayUnchanged(dependent, draft))));
    }
  }

  /**
   * The replayer takes the retry of a refused edit as consent to overwrite what the view displays.
   * The caller has not seen this view, so the verdict is passed as invalid, which implies none.
   */
  private List<RetryConflict> queueAttempt(
      RetryQueue target, Replayer replayer, Amendments amendments) {
    TransactionRecord.Builder record = attempt.toBuilder();
    record.getVerdictBuilder().setStatus(VerdictStatus.INVALID);
    return target.addRetry(
        attempt.getTransaction(),
        draft -> replayer.replayAmended(record.build(), amendments, draft));
  }

  /**
   * Returns a token that lets the refused edit overwrite the value that refused it, and no other.
   */
  private Optional<String> findConsentOfNamedEdit(Map<NodeId, NodeId> redirects) {
    Verdict verdict = attempt.getVerdict();
    if (verdict.getStatus() != VerdictStatus.REFUSED
        || verdict.hasDependsOn()
        || (verdict.getGuardFailure() != GuardFailure.VALUE_CHANGED
            && verdict.getGuardFailure() != GuardFailure.POSITION_CHANGED)) {
      return Optional.empty();
    }
    Transaction original = attempt.getTransaction();
    Operation edit = original.getOperations(verdict.getOperationIndex());
    if (redirects.containsKey(OperationNodes.findSubject(edit))) {
      return Optional.empty();
    }
    try {
      return queueAttempt(
              createQueue(new SnapshotTree(cluster, verdict.getTimestamp())),
              new Replayer(redirects, RetryQueue.RANDOM),
              parseSkips())
          .stream()
          .filter(conflict -> conflict.operationIndex() == verdict.getOperationIndex())
          .findFirst()
          .map(RetryConflict::consentToken);
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.HISTORY_PRUNED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Amendments parseSkips() {
    Amendments amendments = new Amendments(attempt.getTransaction());
    for (JsonNode entry : request.getOptionalList("skip")) {
      amendments.replaceOperation(Arguments.toCount(entry, "an entry of \"skip\""), _ -> {});
    }
    return amendments;
  }

  private Amendments parseAmendments() {
    Amendments amendments = parseSkips();
    for (JsonNode entry : request.getOptionalList("consent")) {
      if (request.getText("base", "latest").equals("latest")) {
        throw Arguments.createMalformed(
            "\"consent\" needs the \"base\" of the reply that listed the conflicts");
      }
      amendments.addConsent(Arguments.toCount(entry, "an entry of \"consent\""));
    }
    return amendments;
  }

  private Map<NodeId, NodeId> parseRedirects() {
    long base = snapshot.getTimestamp();
    Map<NodeId, NodeId> redirects = new HashMap<>();
    request
        .getOptionalMap("redirects")
        .forEach(
            (from, to) ->
                redirects.put(
                    cluster.resolveNode(from, base),
                    cluster.resolveNode(Arguments.toText(to, "the redirect of " + from), base)));
    return redirects;
  }

  /** Returns the latest attempts of the author's unresolved work that fell with this work. */
  private List<Transaction> listDependents() {
    List<TransactionRecord> records = new ArrayList<>(List.of(firstAttempt, attempt));
    FindTransactionsRequest.Builder find =
        FindTransactionsRequest.newBuilder()
            .setAuthor(firstAttempt.getAuthor())
            .setUnresolvedOnly(true)
            .setAfterTimestamp(firstAttempt.getVerdict().getTimestamp());
    FindTransactionsResponse page;
    do {
      page = TransactionListing.findTransactions(cluster, find);
      for (TransactionRecord record : page.getRecordsList()) {
        find.setAfterTimestamp(record.getVerdict().getTimestamp());
        TransactionRecord latest = Resolutions.getLatestAttempt(record);
        if (latest.getVerdict().hasDependsOn()) {
          records.addAll(List.of(record, latest));
        }
      }
    } while (page.getHasMore());
    List<Transaction> originals =
        Resolutions.listOriginals(firstAttempt.getTransaction().getId(), records);
    return originals.subList(1, originals.size());
  }
}
