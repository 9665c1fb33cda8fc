package io.nomadtree.client.view;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.core.retry.FallbackRestriction;
import io.nomadtree.core.retry.ReferenceTrial;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.core.rules.ViewRules;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction under construction. Each operation is checked against the view, records what the
 * view displays, and is then applied to it, so later operations see earlier ones. Internal to the
 * SDK; not thread-safe.
 */
public final class TransactionDraft implements Replayer.Draft {
  private final LocalView view;
  private final ViewRules rules;
  private final int savepoint;
  private final Transaction.Builder transaction;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Integer> fallbackIndexes = new ArrayList<>();
  private final FallbackRestriction restriction = new FallbackRestriction();
  private final ReferenceTrial referenceTrial;
  private boolean isClosed;

  TransactionDraft(LocalView view, TransactionId id) {
    this.view = view;
    rules = new ViewRules(view.rules, view.tree);
    referenceTrial = new ReferenceTrial(view.tree);
    savepoint = view.overlay.getSavepoint();
    transaction = Transaction.newBuilder().setId(id).setBase(view.watermark);
  }

  public TransactionId getId() {
    checkOpen();
    return transaction.getId();
  }

  public Metadata.Builder getMetadata() {
    checkOpen();
    return transaction.getMetadataBuilder();
  }

  /** Sets the label and business key of {@code original}, for its retry. */
  public void copyMetadata(Transaction original) {
    getMetadata()
        .setLabel(original.getMetadata().getLabel())
        .setBusinessKey(original.getMetadata().getBusinessKey());
  }

  public TreeReader getReader() {
    checkOpen();
    return view;
  }

  @Override
  public Observations.View getView() {
    return view.tree;
  }

  @Override
  public void setFirstAttempt(TransactionId id) {
    transaction.setFirstAttempt(id);
  }

  @Override
  public void setRedirects(List<Redirect> redirects) {
    transaction.clearRedirects().addAllRedirects(redirects);
  }

  public NodeId resolvePath(String path) {
    checkOpen();
    return view.resolvePath(path);
  }

  public String selectChildName(NodeId parent, String name) {
    checkOpen();
    return view.selectChildName(parent, name);
  }

  /** Returns the value of a field, or throws {@code NOT_FOUND} if the device does not know it. */
  public Value getValue(NodeId node, String field) {
    checkOpen();
    Value value = view.getLiveNode(node).findValue(field);
    if (value == null) {
      throw LocalView.createNotCarried("field \"" + field + "\" of node " + node);
    }
    return value;
  }

  /**
   * Adds an operation, or throws and changes nothing.
   *
   * @return the node that an insert or ensure yields, otherwise null
   */
  @Override
  public @Nullable NodeId append(Operation requested) {
    return appendOperation(requested, /* isConsented= */ false);
  }

  @Override
  public void appendConsented(Operation operation) {
    appendOperation(operation, /* isConsented= */ true);
  }

  private @Nullable NodeId appendOperation(Operation requested, boolean isConsented) {
    checkOpen();
    checkFormat(requested);
    int index = operations.size();
    NodeId createdNode = Operations.findCreatedNode(transaction.getId(), index, requested);
    Operation operation = requested;
    if (!requested.getIsReplayed()) {
      view.guards.checkOperation(requested);
      if (!isConsented) {
        restriction.checkOperation(requested, view.tree);
      }
      if (!ensuresUncarriedNode(requested, createdNode)) {
        rules.checkOperation(requested, createdNode);
      }
      operation =
          Observations.observe(
              isConsented ? requested : Operations.pinReferences(requested, view.watermark),
              view.tree);
    }
    operations.add(operation);
    restriction.recordOperation(operation);
    if (transaction.hasFirstAttempt()) {
      referenceTrial.recordOperation(operation, createdNode, /* isForwarded= */ false);
    }
    rules.recordOperation(operation, createdNode);
    if (view.applyPending(operation, createdNode)) {
      fallbackIndexes.add(index);
    }
    return createdNode;
  }

  @Override
  public Replayer.@Nullable Failure findFailure(Operation operation) {
    checkFormat(operation);
    try {
      view.guards.checkOperation(operation);
      return null;
    } catch (GuardException e) {
      return new Replayer.Failure(e.getFailure(), String.valueOf(e.getMessage()));
    }
  }

  @Override
  public boolean endsReferencedNode(Operation operation) {
    NodeId node =
        NodeId.of(
            operation.hasMerge()
                ? operation.getMerge().getNode()
                : operation.getDelete().getNode());
    return view.tree.isLive(node) && referenceTrial.endsReferencedNode(operation);
  }

  @Override
  public long getBase() {
    return transaction.getBase();
  }

  @Override
  public ViewRules getRules() {
    return rules;
  }

  /** Returns the indexes of the operations whose {@code otherwise} list ran on the view. */
  public List<Integer> getFallbackIndexes() {
    return List.copyOf(fallbackIndexes);
  }

  /** Makes further use an error, also through a builder that escaped from its callback. */
  public void close() {
    isClosed = true;
  }

  /** Removes the effects of the operations from the view. */
  public void rollBack() {
    view.overlay.rollBack(savepoint);
  }

  /** Returns the transaction without its epoch and its position in the queue. */
  public Transaction.Builder finish() {
    return transaction.addAllOperations(operations);
  }

  private void checkFormat(Operation operation) {
    int index = operations.size();
    operations.add(operation);
    try {
      TransactionFormat.checkOperation(transaction.getId(), operations, index);
    } finally {
      operations.remove(index);
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the transaction is used after its callback returned");
    }
  }

  /** Only the server knows whether such an ensure creates its node. */
  private boolean ensuresUncarriedNode(Operation operation, @Nullable NodeId node) {
    return operation.hasEnsure()
        && node != null
        && !view.tree.isKnownNew(
            NodeId.of(operation.getEnsure().getParent()), operation.getEnsure().getName(), node);
  }
}
