package io.nomadtree.client.view;

import com.google.protobuf.ByteString;
import io.nomadtree.client.query.ChildPage;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.query.FieldCondition;
import io.nomadtree.client.query.QueryCache;
import io.nomadtree.client.query.TotalsGroup;
import io.nomadtree.client.query.TotalsQuery;
import io.nomadtree.client.store.Replica;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Scope;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the user sees: the replica at one watermark, then the committed transactions that it does
 * not cover, then the pending ones. Only the nodes that those transactions change are held in
 * memory. A verdict or a download makes the view obsolete. Internal to the SDK; not thread-safe.
 */
public final class LocalView implements TreeReader {
  private static final Comparator<TreeNode> CHILD_ORDER =
      Comparator.comparing(
              (TreeNode node) -> ByteString.copyFromUtf8(node.name()),
              ByteString.unsignedLexicographicalComparator())
          .thenComparing(TreeNode::id);

  final long watermark;
  final CompiledRules rules;
  final Overlay overlay;
  final Guards guards;
  final DisplayedTree tree;
  private final Effects effects;
  private final QueryCache queries;

  public LocalView(
      Replica replica, Scope scope, long watermark, CompiledRules rules, QueryCache queries) {
    this.queries = queries;
    this.watermark = watermark;
    this.rules = rules;
    overlay = new Overlay(new ReplicaNodes(replica, scope));
    guards = new Guards(overlay);
    tree = new DisplayedTree(overlay);
    effects = new Effects(overlay, tree);
  }

  /** Shows a committed transaction as the server applied it. */
  public void applyCommitted(Transaction transaction, Verdict verdict) {
    for (AppliedOperation applied : AppliedOperation.listOperations(transaction, verdict)) {
      if (applied.isFallback()) {
        applyUnlessDamaged(() -> effects.applyFallback(applied.operation()));
      } else {
        applyUnlessDamaged(
            () ->
                effects.applyOperation(
                    applied.operation(), applied.createdNode(), verdict.getTimestamp()));
      }
    }
  }

  /** Shows a pending transaction, with the fallbacks that it predicts. */
  public void applyPending(Transaction transaction) {
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      NodeId createdNode = Operations.findCreatedNode(transaction.getId(), index, operation);
      applyUnlessDamaged(() -> applyPending(operation, createdNode));
    }
  }

  /** Starts a transaction. Its operations change the view at once. */
  public TransactionDraft createDraft(TransactionId id) {
    return new TransactionDraft(this, id);
  }

  /** Makes the changes so far permanent. */
  public void keepChanges() {
    overlay.clearUndoLog();
    tree.invalidateReferences();
  }

  /** Undoes the changes since {@link #keepChanges}. */
  public void discardChanges() {
    overlay.rollBack(0);
  }

  @Override
  public @Nullable TreeNode findNode(NodeId id) {
    ViewNode node = overlay.findLiveNode(id);
    return node == null ? null : node.toTreeNode();
  }

  @Override
  public @Nullable TreeNode findNode(String path) {
    List<String> names = TreePaths.parse(path);
    ViewNode node = overlay.findNode(NodeId.ROOT);
    for (int level = 0; node != null && level < names.size(); level++) {
      node = overlay.findChild(node.id, selectChildName(node.id, names.get(level)));
    }
    return node == null ? null : node.toTreeNode();
  }

  @Override
  public TreeNode getNode(NodeId id) {
    return getLiveNode(id).toTreeNode();
  }

  @Override
  public TreeNode getNode(String path) {
    return getNode(resolvePath(path));
  }

  @Override
  public List<TreeNode> getChildren(NodeId parent) {
    return overlay.getChildren(getLiveNode(parent)).stream()
        .map(ViewNode::toTreeNode)
        .sorted(CHILD_ORDER)
        .collect(Collectors.toList());
  }

  @Override
  public ChildPage queryChildren(NodeId parent, ChildQuery query) {
    return overlay.queryChildren(getLiveNode(parent), query);
  }

  @Override
  public ChildPage queryNodes(String pattern, List<FieldCondition> where, ChildQuery query) {
    return queries.queryNodes(overlay, pattern, where, query, this::getNode);
  }

  @Override
  public List<TotalsGroup> queryTotals(String pattern, TotalsQuery query) {
    return queries.queryTotals(overlay, pattern, query);
  }

  /** As {@link QueryCache#replaceSnapshots}. */
  public void replaceSnapshots() {
    queries.replaceSnapshots(overlay);
  }

  String selectChildName(NodeId parent, String name) {
    return NodeNames.selectSpelling(name, spelling -> overlay.findChild(parent, spelling) != null);
  }

  NodeId resolvePath(String path) {
    List<String> names = TreePaths.parse(path);
    NodeId id = NodeId.ROOT;
    for (int level = 0; level < names.size(); level++) {
      ViewNode child = overlay.findChild(id, selectChildName(id, names.get(level)));
      if (child == null) {
        String missingPath = TreePaths.format(names.subList(0, level + 1));
        throw getLiveNode(id).scope.getChild(names.get(level)) == null
            ? createNotCarried("path " + missingPath)
            : new NomadtreeException(
                ErrorCode.NOT_FOUND, "path " + missingPath + " does not exist");
      }
      id = child.id;
    }
    return id;
  }

  /** Returns whether the fallback ran. */
  boolean applyPending(Operation operation, @Nullable NodeId createdNode) {
    if (showsFallback(operation)) {
      effects.applyFallback(operation);
      return true;
    }
    effects.applyOperation(operation, createdNode, 0);
    return false;
  }

  /** Omits an effect on unreadable nodes, so that the others stay usable until the next sync. */
  private void applyUnlessDamaged(Runnable effect) {
    int savepoint = overlay.getSavepoint();
    try {
      effect.run();
    } catch (StoreException e) {
      if (e.getKind() != StoreException.Kind.REPLICA_DAMAGED) {
        throw e;
      }
      overlay.rollBack(savepoint);
    }
  }

  /** An operation that version 0.1 queued has no prediction, and the server assumes none. */
  private boolean showsFallback(Operation operation) {
    if (operation.getAdd().hasPredictsFallback() || operation.getExpect().hasPredictsFallback()) {
      return operation.getAdd().getPredictsFallback()
          || operation.getExpect().getPredictsFallback();
    }
    return guards.runsFallback(operation);
  }

  ViewNode getLiveNode(NodeId id) {
    ViewNode node = overlay.findLiveNode(id);
    if (node == null) {
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND, "node " + id + " does not exist or is not carried by this device");
    }
    return node;
  }

  static NomadtreeException createNotCarried(String description) {
    return new NomadtreeException(
        ErrorCode.NOT_FOUND,
        "this device does not carry " + description + "; subscribe to it and sync");
  }
}
