package io.nomadtree.server.office;

import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.core.retry.FallbackRestriction;
import io.nomadtree.core.retry.ReferenceTrial;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.core.rules.ViewRules;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.OperationSink;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that the server builds for a caller without a local view. Paths are resolved, and
 * operations observe, on the base snapshot with the earlier operations applied. Not thread-safe.
 */
final class ServerDraft implements OperationSink, Replayer.Draft {

  private final Grants grants;
  private final DraftTree tree;
  private final DraftForwarding forwarding;
  private final ReferenceTrial referenceTrial;
  private final Transaction.Builder transaction;
  private final FallbackRestriction restriction = new FallbackRestriction();

  /** The nodes that the caller inserted, or reached by a path that it may read. */
  private final Set<NodeId> readableNodes = new HashSet<>();

  private final Supplier<ViewRules> rulesLoader;

  /** Null until a retry needs them. */
  private @Nullable ViewRules rules;

  private boolean hasMerge;
  private Map<Integer, Replayer.Failure> failuresByIndex = Map.of();

  /** The draft's operations are applied to {@code tree}. */
  ServerDraft(ClusterAccess cluster, TransactionId id, DraftTree tree) {
    this(cluster, id, tree, new DraftForwarding(cluster, tree));
  }

  /** The retries on one {@code tree} share its {@code forwarding}. */
  ServerDraft(ClusterAccess cluster, TransactionId id, DraftTree tree, DraftForwarding forwarding) {
    this.tree = tree;
    this.forwarding = forwarding;
    grants = Grants.of(cluster.principal());
    referenceTrial = new ReferenceTrial(tree);
    rulesLoader = () -> new ViewRules(RuleRequests.loadOwnRules(cluster, id.getHomeKey()), tree);
    long base = tree.getSnapshot().getTimestamp();
    transaction = Transaction.newBuilder().setId(id).setBase(base);
    transaction.setEpoch(base == 0 ? 0 : cluster.getEpoch());
  }

  Transaction.Builder getTransaction() {
    return transaction;
  }

  /** Sets what the evaluator has found for the operations that the draft is about to get. */
  void setFailures(Map<Integer, Replayer.Failure> failures) {
    failuresByIndex = failures;
  }

  @Override
  public NodeId resolvePath(String path) {
    List<String> names = grants.parseReadablePath(path);
    if (!names.isEmpty() && !grants.getDescendant(names).allows(Grants.Right.READ)) {
      throw PathLookup.createNoGrant(path);
    }
    NodeId node = NodeId.ROOT;
    for (String name : names) {
      NodeId child = findChild(node, name);
      if (child == null) {
        throw PathLookup.createNoPath(path);
      }
      node = child;
    }
    if (!names.isEmpty()) {
      readableNodes.add(node);
    }
    return node;
  }

  @Override
  public String selectChildName(NodeId parent, String name) {
    return NodeNames.selectSpelling(
        name,
        spelling -> {
          NodeId child = tree.findChild(parent, spelling);
          return child != null && isReadable(child);
        });
  }

  private @Nullable NodeId findChild(NodeId parent, String name) {
    return tree.findChild(
        parent,
        NodeNames.selectSpelling(name, spelling -> tree.findChild(parent, spelling) != null));
  }

  /** A request that is repeated after a restore has the same ID, and must yield the same nodes. */
  @Override
  public long nextRandomLong() {
    String seed =
        TransactionIds.format(transaction.getId()) + "/" + transaction.getOperationsCount();
    return ByteBuffer.wrap(Hashes.createSha256().digest(seed.getBytes(StandardCharsets.UTF_8)))
        .getLong();
  }

  @Override
  public Observations.View getView() {
    return tree;
  }

  @Override
  public void setFirstAttempt(TransactionId id) {
    transaction.setFirstAttempt(id);
  }

  @Override
  public void setRedirects(List<Redirect> redirects) {
    transaction.clearRedirects().addAllRedirects(redirects);
  }

  @Override
  public Replayer.@Nullable Failure findFailure(Operation operation) {
    checkFormat(operation);
    tree.prefetchDiscardedNodes(operation);
    Replayer.Failure failure = failuresByIndex.get(transaction.getOperationsCount());
    return failure == null && endsNodes(operation)
        ? referenceTrial.findFailure(operation)
        : failure;
  }

  /** The first replay of an attempt precedes its evaluation, so its guards can be false. */
  private boolean endsNodes(Operation operation) {
    if (!Operations.isEnding(operation)) {
      return false;
    }
    List<NodeId> nodes = OperationNodes.listRequiredNodes(operation);
    return nodes.stream().allMatch(tree::isLive)
        && !(operation.hasMerge() && tree.isWithin(nodes.getLast(), nodes.getFirst()));
  }

  @Override
  public boolean isForwarded(Operation operation) {
    return !forwarding.forwardOperation(operation).equals(operation);
  }

  @Override
  public boolean endsReferencedNode(Operation operation) {
    return endsNodes(operation) && referenceTrial.endsReferencedNode(operation);
  }

  @Override
  public long getBase() {
    return transaction.getBase();
  }

  @Override
  public ViewRules getRules() {
    if (rules == null) {
      rules = rulesLoader.get();
    }
    return rules;
  }

  @Override
  public @Nullable NodeId append(Operation operation) {
    return appendOperation(operation);
  }

  @Override
  public void appendConsented(Operation operation) {
    addOperation(operation, /* isConsented= */ true);
  }

  @Override
  public @Nullable NodeId appendOperation(Operation operation) {
    return addOperation(
        operation.getIsReplayed()
            ? operation
            : Operations.pinReferences(operation, transaction.getBase()),
        /* isConsented= */ false);
  }

  /** The caller uploads the content afterwards. */
  @Override
  public void appendAttachment(NodeId node, String field, Arguments json) {
    json.allowKeys("op", "node", "field", "sha256", "size");
    String sha256 = json.getText("sha256").toLowerCase(Locale.ROOT);
    int size = Arguments.toCount(json.getValue("size"), "\"size\"");
    SetField.Builder set =
        SetField.newBuilder()
            .setNode(node.toBytes())
            .setField(field)
            .setValue(new Attachment(sha256, size, node, field).toValue());
    appendOperation(Operation.newBuilder().setSet(set).build());
  }

  /** As {@link #appendOperation}, but pinned references keep their timestamps. */
  @Nullable NodeId appendWithPins(Operation operation) {
    return addOperation(operation, /* isConsented= */ false);
  }

  private @Nullable NodeId addOperation(Operation operation, boolean isConsented) {
    checkFormat(operation);
    NodeId createdNode =
        Operations.findCreatedNode(
            transaction.getId(), transaction.getOperationsCount(), operation);
    if (isHiddenFromCaller(operation)) {
      transaction.addOperations(operation);
      return createdNode;
    }

    transaction.addOperations(
        operation.getIsReplayed() ? operation : observeOperation(operation, isConsented));
    if (transaction.hasFirstAttempt()) {
      referenceTrial.recordOperation(operation, createdNode, isForwarded(operation));
      forwarding.applyOperation(operation, createdNode);
    } else {
      // A path must not lead a caller through a merge into a subtree that it may not read.
      tree.applyOperation(operation, createdNode);
    }
    restriction.recordOperation(operation);
    hasMerge |= operation.hasMerge();
    if (operation.hasInsert() && createdNode != null) {
      readableNodes.add(createdNode);
    }
    return createdNode;
  }

  private void checkFormat(Operation operation) {
    int index = transaction.getOperationsCount();
    transaction.addOperations(operation);
    try {
      TransactionFormat.checkOperation(transaction.getId(), transaction.getOperationsList(), index);
    } finally {
      transaction.removeOperations(index);
    }
  }

  private Operation observeOperation(Operation operation, boolean isConsented) {
    for (NodeId node : hasMerge ? OperationNodes.listRequiredNodes(operation) : List.<NodeId>of()) {
      if (tree.findEnding(node) == OperationKind.MERGE) {
        throw new NomadtreeException(
            ErrorCode.NOT_FOUND,
            "an earlier merge of this transaction has ended node "
                + node
                + "; name the node that it was merged into");
      }
    }
    if (!isConsented) {
      restriction.checkOperation(operation, tree);
    }
    tree.prefetchDiscardedNodes(operation);
    return Observations.observe(operation, tree);
  }

  /**
   * Returns whether {@code operation} is structural, on a node that the caller may not read, or
   * passes children to one. The view leaves such a node where it is, so that no path reveals the
   * names below it.
   */
  private boolean isHiddenFromCaller(Operation operation) {
    NodeId node = OperationNodes.findSubject(operation);
    boolean isStructural =
        operation.hasMove()
            || operation.hasRename()
            || operation.hasDelete()
            || operation.hasMerge()
            || operation.hasExpectChildren();
    return node != null
        && isStructural
        && (!isReadable(node)
            || (operation.getMerge().getWithChildren()
                && !isReadable(NodeId.of(operation.getMerge().getInto()))));
  }

  private boolean isReadable(NodeId node) {
    return grants.allows(Grants.Right.READ)
        || readableNodes.contains(node)
        || (tree.isLive(node)
            && grants.getDescendant(tree.listPathNames(node)).allows(Grants.Right.READ));
  }
}
