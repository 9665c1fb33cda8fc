package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.proto.HistoryQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.proto.NodeChanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Lists the commits that have changed the fields of failed work since its base. One of them can
 * presuppose that work, as a refund presupposes its order, and only a person can tell. Used once.
 */
final class LaterWrites {
  private static final int MAX_NODE_COUNT = 100;
  private static final int MAX_VERSIONS_PER_NODE = 100;
  private static final int MAX_REPLY_BYTES = 4 << 20;

  private final ClusterAccess cluster;
  private final long from;
  private final long to;
  private final ReplyMemory memory;
  private final List<ObjectNode> writes = new ArrayList<>();
  private long byteCount;
  private long pathCharCount;
  private boolean isComplete = true;

  private LaterWrites(ClusterAccess cluster, Transaction firstAttempt) {
    this.cluster = cluster;
    from = cluster.getEpochs().getBase(firstAttempt);
    to = cluster.getLatestTimestamp();
    memory = new ReplyMemory(cluster);
  }

  static ObjectNode listWrites(ClusterAccess caller, Arguments request) {
    caller.checkSupportOrAdministrator();
    ClusterAccess cluster =
        caller.withPrincipal(Principal.createAdministrator(caller.principal().subject()));
    Transaction attempt =
        TransactionListing.loadFailure(
                cluster, TransactionIds.parse(request.getText("transaction")))
            .getTransaction();
    Transaction firstAttempt =
        attempt.hasFirstAttempt()
            ? TransactionListing.loadFailure(cluster, attempt.getFirstAttempt()).getTransaction()
            : attempt;
    return new LaterWrites(cluster, firstAttempt).formatWrites(listWrittenFields(attempt));
  }

  private static Map<NodeId, Set<String>> listWrittenFields(Transaction attempt) {
    Map<NodeId, Set<String>> fieldsByNode = new LinkedHashMap<>();
    for (int index = 0; index < attempt.getOperationsCount(); index++) {
      Operation operation = attempt.getOperations(index);
      FieldRules.FieldOperation write =
          operation.hasExpect() || TransactionJson.findDefect(attempt, index) != null
              ? null
              : FieldRules.getFieldOperation(operation);
      if (write != null) {
        fieldsByNode
            .computeIfAbsent(NodeId.of(write.node()), _ -> new HashSet<>())
            .add(write.field());
      }
    }
    return fieldsByNode;
  }

  private ObjectNode formatWrites(Map<NodeId, Set<String>> fieldsByNode) {
    List<NodeId> nodes = fieldsByNode.keySet().stream().limit(MAX_NODE_COUNT).toList();
    isComplete = nodes.size() == fieldsByNode.size();
    ChangeFormatter formatter =
        new ChangeFormatter(cluster.getPaths().loadPositions(nodes, to), _ -> true);
    for (NodeId node : nodes) {
      addWrites(node, Objects.requireNonNull(fieldsByNode.get(node)), formatter);
    }
    writes.sort(Comparator.comparing((ObjectNode write) -> write.get("timestamp").textValue()));
    ObjectNode reply = Json.createObject().put("isComplete", isComplete);
    reply.putArray("writes").addAll(writes.reversed());
    return reply;
  }

  private void addWrites(NodeId node, Set<String> fields, ChangeFormatter formatter) {
    if (byteCount + pathCharCount > MAX_REPLY_BYTES) {
      isComplete = false;
      return;
    }
    HistoryQuery.Builder query =
        HistoryQuery.newBuilder()
            .setNode(node.toBytes())
            .setTo(to)
            .setMaxCount(MAX_VERSIONS_PER_NODE);
    NodeChanges history =
        cluster
            .getCalls()
            .readOwner(
                node.placementKey(),
                InspectionRequest.newBuilder().setHistory(query),
                InspectionResponse::getNodeChanges);
    cluster.reserveReplyMemory(0, history.getSerializedSize());
    List<NodeChange> changes =
        history.getChangesList().stream()
            .takeWhile(change -> change.getWriter().getTimestamp() > from)
            .toList();
    isComplete &=
        history.getHorizon() <= from
            && (changes.size() < history.getChangesCount() || !history.getHasMore());
    Map<TransactionId, TransactionId> firstAttempts =
        cluster.findFirstAttempts(
            changes.stream().map(change -> TreeRequests.getId(change.getWriter())).toList());
    for (NodeChange change : changes) {
      byteCount += change.getSerializedSize();
      memory.addChange(change);
      memory.reserveHeap(pathCharCount);
      long timestamp = change.getWriter().getTimestamp();
      ObjectNode write = formatter.formatChange(node, change, timestamp - 1, timestamp);
      if (write != null && !write.withObjectProperty("fields").retain(fields).isEmpty()) {
        pathCharCount += ChangeFormatter.countPathChars(write);
        writes.add(
            TreeRequests.formatWriter(cluster, change.getWriter(), firstAttempts).setAll(write));
      }
    }
  }
}
