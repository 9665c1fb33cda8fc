package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import java.util.List;

/** Answers {@code /v1/revert/find} by the derived ID, because any client can write the label. */
final class RevertLookup {
  private RevertLookup() {}

  static ObjectNode findRevert(ClusterAccess cluster, Arguments request, IdempotencyKeys keys) {
    cluster.checkSupportOrAdministrator();
    TransactionId id = TransactionIds.parse(request.getText("transaction"));
    TransactionId firstAttempt = cluster.findFirstAttempts(List.of(id)).getOrDefault(id, id);
    TransactionId revert = new RevertIds(cluster, keys).deriveRevertId(firstAttempt);
    boolean isCommitted =
        cluster
            .readTransaction(
                revert, stored -> stored.getVerdict().getStatus() == VerdictStatus.COMMITTED)
            .orElse(false);
    return Json.createObject().put("revert", isCommitted ? TransactionIds.format(revert) : null);
  }
}
