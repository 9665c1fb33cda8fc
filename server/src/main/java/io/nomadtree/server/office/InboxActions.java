package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.objectstore.ObjectStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The office's retry or dismissal of one piece of work. Each new transaction carries a {@code
 * resolve} of the first attempt, so at most one resolution commits, whoever else resolves it and
 * however often the request is sent. It also has that attempt's home key, under which the inbox
 * finds it if it fails.
 */
final class InboxActions {
  private final ClusterAccess cluster;

  /** The attempt that the request names. */
  private final TransactionRecord attempt;

  private final TransactionRecord firstAttempt;

  private InboxActions(ClusterAccess cluster, Arguments request) {
    cluster.checkAdministrator();
    this.cluster = cluster;
    attempt =
        TransactionListing.loadFailure(
            cluster, TransactionIds.parse(request.getText("transaction")));
    Transaction transaction = attempt.getTransaction();
    firstAttempt =
        transaction.hasFirstAttempt()
            ? TransactionListing.loadFailure(cluster, transaction.getFirstAttempt())
            : attempt;
  }

  /** {@code objects} has the attachments. It is null if the cluster has no archive. */
  static ObjectNode retry(ClusterAccess cluster, Arguments request, @Nullable ObjectStore objects) {
    InboxActions actions = new InboxActions(cluster, request);
    ObjectNode reply = Json.createObject();
    var attachments = new MissingAttachments(cluster, objects, actions.firstAttempt);
    return actions.addVerdicts(
        reply,
        InboxRetry.runRetry(
            cluster, request, actions.attempt, actions.firstAttempt, attachments, reply));
  }

  static ObjectNode dismiss(ClusterAccess cluster, Arguments request) {
    InboxActions actions = new InboxActions(cluster, request);
    RetryQueue queue = RetryQueue.createLatest(cluster, actions.firstAttempt);
    if (!actions.firstAttempt.hasResolution()) {
      queue.addDismissal(actions.attempt.getTransaction());
    }
    return actions.addVerdicts(Json.createObject(), queue.uploadTransactions(cluster));
  }

  private ObjectNode addVerdicts(ObjectNode reply, List<Verdict> verdicts) {
    reply
        .putArray("verdicts")
        .addAll(verdicts.stream().map(TransactionJson::formatVerdict).toList());
    // Another request can have resolved the work meanwhile, and the listed conflicts be with that.
    TransactionRecord current =
        TransactionListing.loadFailure(cluster, firstAttempt.getTransaction().getId());
    if (verdicts.isEmpty() && current.hasResolution()) {
      cluster.getUploads().waitForOwnResolution(current.getResolution().getResolvedBy());
      if (reply.has("conflicts")) {
        reply.putArray("conflicts");
      }
    }
    return reply.set("resolution", TransactionJson.formatResolution(current));
  }
}
