package io.nomadtree.client.view;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionFormat;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction under construction. Each operation is checked against the view and then applied to
 * it, so later operations see earlier ones. Internal to the SDK; not thread-safe.
 */
public final class TransactionDraft {
  private final LocalView view;
  private final TransactionId id;
  private final MergeForwarding forwarding;
  private final int savepoint;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Integer> fallbackIndexes = new ArrayList<>();
  private final Metadata.Builder metadata = Metadata.newBuilder();
  private long base;
  private boolean isClosed;

  TransactionDraft(LocalView view, TransactionId id) {
    this.view = view;
    this.id = id;
    forwarding = new MergeForwarding(view.overlay);
    savepoint = view.overlay.getSavepoint();
    base = view.watermark;
  }

  public Metadata.Builder getMetadata() {
    checkOpen();
    return metadata;
  }

  public TreeReader getReader() {
    checkOpen();
    return view;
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
  public @Nullable NodeId append(Operation requested) {
    checkOpen();
    int index = operations.size();
    Operation operation = forwarding.forwardOperation(requested);
    operations.add(operation);
    try {
      TransactionFormat.checkOperation(id, operations, index);
      view.guards.checkOperation(operation);
    } catch (RuntimeException e) {
      operations.remove(index);
      throw e;
    }
    base = Math.min(base, view.inheritance.getBase(operation));
    NodeId createdNode = Operations.findCreatedNode(id, index, operation);
    if (view.applyPending(operation, createdNode, view.watermark)) {
      fallbackIndexes.add(index);
    }
    return createdNode;
  }

  /** Runs {@code action}. If it throws, the operations that it added are removed. */
  public void runAtomically(Runnable action) {
    int operationCount = operations.size();
    int actionSavepoint = view.overlay.getSavepoint();
    try {
      action.run();
    } catch (RuntimeException e) {
      view.overlay.rollBack(actionSavepoint);
      operations.subList(operationCount, operations.size()).clear();
      fallbackIndexes.removeIf(index -> index >= operationCount);
      throw e;
    }
  }

  /** Returns the indexes of the operations whose {@code otherwise} list ran on the view. */
  public List<Integer> getFallbackIndexes() {
    return List.copyOf(fallbackIndexes);
  }

  /** Makes further use an error, also through a builder that escaped from its callback. */
  public void close() {
    isClosed = true;
  }

  /** Returns the transaction without its epoch and its position in the queue. */
  public Transaction finish() {
    Transaction.Builder builder =
        Transaction.newBuilder().setId(id).setBase(base).setMetadata(metadata);
    operations.forEach(
        operation -> builder.addOperations(Operations.pinReferences(operation, base)));
    Transaction transaction = builder.build();
    // The base is known only now, and both pinned references and inheritance depend on it.
    view.overlay.rollBack(savepoint);
    view.applyPending(transaction);
    return transaction;
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the transaction is used after its callback returned");
    }
  }
}
