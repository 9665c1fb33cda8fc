package io.nomadtree.server.office;

import io.nomadtree.core.Hex;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.erasure.Members;
import io.nomadtree.server.erasure.Remover;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rules.RuleParser;
import io.nomadtree.server.shard.TransactionStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The commit with which an erasure begins. Its ID derives from the idempotency key, so a resend
 * continues with the node that the first request has removed, whatever has its path by then.
 *
 * @param selector the request's path or ID
 * @param requested has no node yet
 */
record ErasureRemoval(
    ClusterAccess cluster,
    IdempotencyKeys keys,
    String key,
    String selector,
    StoredErasure requested) {
  ErasureDocument previewRemoval() {
    return removeValues(createRemover().createRandomId(), /* isDryRun= */ true);
  }

  /** Returns the erasure to register. */
  ErasureDocument commitOnce() {
    TransactionId id = keys.deriveId(cluster, "removal\n" + key);
    StoredTransaction stored = cluster.findTransaction(id);
    if (stored == null) {
      try {
        return removeValues(id, /* isDryRun= */ false);
      } catch (NomadtreeException e) {
        // Another copy of the request can have come first.
        stored = cluster.findTransaction(id);
        if (stored == null) {
          throw e;
        }
      }
    }
    return continueAfter(stored);
  }

  private ErasureDocument removeValues(TransactionId id, boolean isDryRun) {
    NodeId node = resolveTarget();
    Map<String, List<String>> namesByField =
        ErasureChecks.listFormerNames(cluster, node, requested.getFieldsList());
    StoredErasure.Builder erasure = requested.toBuilder().setNode(node.toBytes());
    erasure.clearFields().addAllFields(listNames(namesByField));
    RevertIds reverts = new RevertIds(cluster, keys);
    Members members = ClusterAccess.await(createRemover().collectMembers(erasure.build(), reverts));
    if (erasure.getFieldsCount() > requested.getFieldsCount()) {
      ErasureChecks.removeUnrelatedNames(cluster, members, namesByField);
      erasure.clearFields().addAllFields(listNames(namesByField));
    }
    ErasureChecks.checkMembers(cluster, members, namesByField);
    if (!isDryRun) {
      cluster.cancellation().beginWrite();
    }
    return ClusterAccess.await(
        createRemover().removeValues(erasure.build(), id, reverts, isDryRun));
  }

  private ErasureDocument continueAfter(StoredTransaction removal) {
    long timestamp = removal.getVerdict().getTimestamp();
    // Below the horizon, the transaction can lack its operations.
    cluster.leaseTimestamp(NodeId.ROOT, timestamp - 1);
    Transaction transaction = TransactionStore.parseTransaction(removal);
    if (removal.getVerdict().getStatus() != VerdictStatus.COMMITTED
        || !transaction.getMetadata().getBusinessKey().equals(Hex.formatLong(requested.getId()))) {
      throw createReuseError();
    }
    StoredErasure.Builder erasure = requested.toBuilder().clearFields();
    for (Operation operation : transaction.getOperationsList()) {
      erasure.setNode(Objects.requireNonNull(OperationNodes.findSubject(operation)).toBytes());
      if (operation.hasSet()) {
        erasure.addFields(operation.getSet().getField());
      }
    }
    checkRepetition(erasure.clone().setTimestamp(timestamp).build());
    cluster.cancellation().beginWrite();
    return ClusterAccess.await(
        createRemover().createDocument(erasure.build(), new RevertIds(cluster, keys), timestamp));
  }

  private Remover createRemover() {
    return new Remover(
        ErasureRequests.createCalls(cluster),
        cluster.reads().clock(),
        cluster.runtime().random()::nextLong);
  }

  private NomadtreeException createReuseError() {
    return new NomadtreeException(
        ErrorCode.ID_REUSED,
        "idempotencyKey \"%s\" was used before with another erasure".formatted(key));
  }

  /** Throws unless {@code stored} can be the result of this request. */
  void checkRepetition(StoredErasure stored) {
    List<String> fields = requested.getFieldsList();
    boolean hasSameFields =
        stored.getFieldsList().containsAll(fields)
            && listNames(
                    ErasureChecks.listFormerNames(cluster, NodeId.of(stored.getNode()), fields))
                .containsAll(stored.getFieldsList());
    if (!hasSameFields
        || !stored.getReason().equals(requested.getReason())
        || !selectsTarget(stored)) {
      throw createReuseError();
    }
  }

  /** A name that an erasure has replaced matches any name that no other node had at that time. */
  private boolean selectsTarget(StoredErasure stored) {
    NodeId target = NodeId.of(stored.getNode());
    if (!selector.startsWith("/")) {
      return target.equals(NodeId.parse(selector));
    }
    long timestamp = stored.getTimestamp() - 1;
    NodePath path =
        cluster.getPaths().loadPositions(List.of(target), timestamp).findPath(target, timestamp);
    SnapshotTree snapshot = new SnapshotTree(cluster, timestamp);
    for (String name : cluster.getPaths().checkReadable(selector).reversed()) {
      if (path == null || path.parent() == null) {
        return false;
      }
      boolean isMatch =
          Redaction.isErasedName(path.node(), path.name())
              ? snapshot
                  .findHolder(new SnapshotTree.Slot(path.parent().node(), name))
                  .filter(Predicate.not(path.node()::equals))
                  .isEmpty()
              : NodeNames.selectsName(name, path.name());
      if (!isMatch) {
        return false;
      }
      path = path.parent();
    }
    return path != null && path.node().isRoot();
  }

  /** A former path could select another person's node, so an ended node needs its ID. */
  private NodeId resolveTarget() {
    long timestamp = cluster.getLatestTimestamp();
    NodeId node;
    try {
      node = cluster.getPaths().resolveNode(selector, timestamp);
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND,
          "path %s does not exist; node %s had it last, so check that node's history and erase it by its ID"
              .formatted(selector, cluster.getPaths().resolveLastHolder(selector, timestamp)),
          e);
    }
    if ((node.isRoot() && requested.getFieldsCount() == 0) || node.equals(RuleParser.NODE)) {
      throw Arguments.createMalformed("the root and the node of the rules cannot be erased");
    }
    return node;
  }

  private static List<String> listNames(Map<String, List<String>> namesByField) {
    return namesByField.values().stream().flatMap(List::stream).distinct().sorted().toList();
  }
}
