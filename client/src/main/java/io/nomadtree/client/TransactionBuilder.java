package io.nomadtree.client;

import io.nomadtree.client.state.TransactionBatch;
import io.nomadtree.client.view.TransactionDraft;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.core.retry.Amendments;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.ExpectChildren;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one transaction. It is valid only inside {@link Device#transact}.
 *
 * <p>Each operation is checked against the local view, including the transaction's earlier
 * operations. If its guard is false it throws {@link io.nomadtree.client.view.GuardException} and
 * has no effect. An operation on data that the device does not carry is left to the server.
 *
 * <p>A value is a {@code String}, {@code Boolean}, {@code BigDecimal}, {@code BigInteger}, {@code
 * Long}, {@code Integer}, {@link NodeReference} or {@link Value}; null is the absent value. Binary
 * floating-point numbers are rejected.
 */
public final class TransactionBuilder {
  private final TransactionBatch batch;
  private final TransactionDraft draft;
  private final Random random;
  private final Amendments.Appender appender;

  TransactionBuilder(
      TransactionBatch batch, TransactionDraft draft, Random random, Amendments.Appender appender) {
    this.batch = batch;
    this.draft = draft;
    this.random = random;
    this.appender = appender;
  }

  /** Sets a label, and the key by which support finds the transaction. Either may be empty. */
  public void setMetadata(String label, String businessKey) {
    draft.getMetadata().setLabel(label).setBusinessKey(businessKey);
  }

  /** Returns the node at {@code path}. Operations follow that node wherever it moves. */
  public NodeId resolve(String path) {
    return draft.resolvePath(path);
  }

  /** Returns snapshot reads, which record nothing: a concurrent change refuses nothing. */
  public TreeReader snapshot() {
    return draft.getReader();
  }

  /** Reads a field, and records that the transaction is refused if it has another value. */
  public Value readValidated(NodeId node, String field) {
    Value value = draft.getValue(node, field);
    expectEquals(node, field, value);
    return value;
  }

  /** Reads the children, and records that the transaction is refused if their set differs. */
  public List<TreeNode> readValidatedChildren(NodeId node) {
    expectChildren(node);
    return snapshot().getChildren(node);
  }

  /** Inserts a node in its parent's partition. An empty {@code name} makes it unnamed. */
  public NodeId insert(NodeId parent, String name, Map<String, ?> fields) {
    return insert(parent, name, fields, Placement.INHERIT);
  }

  public NodeId insert(NodeId parent, String name, Map<String, ?> fields, Placement placement) {
    Insert.Builder insert =
        Insert.newBuilder().setParent(parent.toBytes()).setName(selectChildName(parent, name));
    if (placement != Placement.INHERIT) {
      insert.setPlacementKey(placement.createKey(parent.placementKey(), random.nextLong()));
    }
    for (Map.Entry<String, ?> field : new TreeMap<>(fields).entrySet()) {
      Value value = FieldValues.toValue(field.getValue());
      if (!Values.isAbsent(value)) {
        insert.addFields(Field.newBuilder().setName(field.getKey()).setValue(value));
      }
    }
    return Objects.requireNonNull(append(Operation.newBuilder().setInsert(insert).build()));
  }

  /** Gets or creates the child called {@code name}. Concurrent calls yield the same node. */
  public NodeId ensure(NodeId parent, String name) {
    Ensure.Builder ensure =
        Ensure.newBuilder().setParent(parent.toBytes()).setName(selectChildName(parent, name));
    return Objects.requireNonNull(append(Operation.newBuilder().setEnsure(ensure).build()));
  }

  /** Returns {@code name} in NFC, unless a child of {@code parent} has exactly that spelling. */
  public String selectChildName(NodeId parent, String name) {
    return draft.selectChildName(parent, name);
  }

  /** Overwrites a field. It is refused if someone else has given the field another value. */
  public void set(NodeId node, String field, @Nullable Object value) {
    append(Operation.newBuilder().setSet(createSetField(node, field, value)).build());
  }

  /**
   * Saves {@code content} with the transaction, and {@link #set}s the field to the result. {@link
   * Device#uploadAttachments} sends the content once the transaction has a verdict.
   */
  public Attachment attach(NodeId node, String field, byte[] content) {
    Attachment.checkSize(content.length);
    return attach(node, field, new ByteArrayInputStream(content));
  }

  /** As the other overload, in constant memory. It does not close {@code content}. */
  public Attachment attach(NodeId node, String field, InputStream content) {
    Attachment attachment = batch.addAttachment(draft, node, field, content);
    set(node, field, attachment.toValue());
    return attachment;
  }

  public void repoint(NodeId node, String field, NodeReference reference) {
    append(Operation.newBuilder().setRepoint(createSetField(node, field, reference)).build());
  }

  public void move(NodeId node, NodeId parent) {
    Move.Builder move = Move.newBuilder().setNode(node.toBytes()).setParent(parent.toBytes());
    append(Operation.newBuilder().setMove(move).build());
  }

  /** An empty {@code name} removes the name. */
  public void rename(NodeId node, String name) {
    Rename.Builder rename =
        Rename.newBuilder().setNode(node.toBytes()).setName(NodeNames.normalize(name));
    append(Operation.newBuilder().setRename(rename).build());
  }

  /** Adds to a number; an absent field counts as 0. It commutes with other additions. */
  public void add(NodeId node, String field, Number delta) {
    add(node, field, delta, Bounds.NONE);
  }

  /** Adds if the result is within {@code bounds}; else runs {@code otherwise}, or is refused. */
  public void add(NodeId node, String field, Number delta, Bounds bounds, Fallback... otherwise) {
    Add.Builder add =
        Add.newBuilder()
            .setNode(node.toBytes())
            .setField(field)
            .setDelta(FieldValues.toDecimal(delta))
            .setMin(bounds.min() == null ? "" : FieldValues.toDecimal(bounds.min()))
            .setMax(bounds.max() == null ? "" : FieldValues.toDecimal(bounds.max()))
            .addAllOtherwise(createSetFields(otherwise));
    append(Operation.newBuilder().setAdd(add).build());
  }

  /** Raises a number or string to {@code value}, if it is lower or absent. */
  public void max(NodeId node, String field, Object value) {
    append(Operation.newBuilder().setMax(createSetField(node, field, value)).build());
  }

  /** Lowers a number or string to {@code value}, if it is higher or absent. */
  public void min(NodeId node, String field, Object value) {
    append(Operation.newBuilder().setMin(createSetField(node, field, value)).build());
  }

  /** Ends a subtree. It is refused if the subtree holds a change that this device has not seen. */
  public void delete(NodeId node) {
    append(Operation.newBuilder().setDelete(Delete.newBuilder().setNode(node.toBytes())).build());
  }

  /** Requires a field to equal {@code value} at commit; else runs {@code otherwise}, or refuses. */
  public void expectEquals(
      NodeId node, String field, @Nullable Object value, Fallback... otherwise) {
    appendExpect(Expect.newBuilder().setEquals(FieldValues.toValue(value)), node, field, otherwise);
  }

  /** Requires a field to be within {@code bounds} at commit, like {@link #expectEquals}. */
  public void expectWithin(NodeId node, String field, Bounds bounds, Fallback... otherwise) {
    Expect.Builder expect = Expect.newBuilder();
    if (bounds.min() != null) {
      expect.setMin(FieldValues.toValue(bounds.min()));
    }
    if (bounds.max() != null) {
      expect.setMax(FieldValues.toValue(bounds.max()));
    }
    appendExpect(expect, node, field, otherwise);
  }

  /** Requires the set of children at commit to be the one that the device shows. */
  public void expectChildren(NodeId node) {
    ExpectChildren.Builder expect = ExpectChildren.newBuilder().setNode(node.toBytes());
    append(Operation.newBuilder().setExpectChildren(expect).build());
  }

  /** Ends {@code node} with its subtree, and forwards later work on it to {@code into}. */
  public void merge(NodeId node, NodeId into) {
    appendMerge(node, into, /* withChildren= */ false);
  }

  /**
   * Merges {@code node}, and moves the children that it has at the commit under {@code into}.
   * Children with the same name are combined in the same way. Where both sides have a node, the
   * fields of {@code into}'s side survive.
   */
  public void mergeWithChildren(NodeId node, NodeId into) {
    appendMerge(node, into, /* withChildren= */ true);
  }

  /**
   * Adds an operation in its wire form, with what the view displays as its observed fields. Returns
   * the node that an insert or ensure yields.
   */
  public @Nullable NodeId append(Operation operation) {
    Operation.Builder ordinary = operation.toBuilder().clearIsReplayed();
    if (operation.hasInsert()) {
      ordinary.getInsertBuilder().clearId();
    }
    return appender.append(ordinary.build());
  }

  private void appendMerge(NodeId node, NodeId into, boolean withChildren) {
    Merge.Builder merge = Merge.newBuilder().setNode(node.toBytes()).setInto(into.toBytes());
    append(Operation.newBuilder().setMerge(merge.setWithChildren(withChildren)).build());
  }

  private void appendExpect(
      Expect.Builder expect, NodeId node, String field, Fallback[] otherwise) {
    expect.setNode(node.toBytes()).setField(field).addAllOtherwise(createSetFields(otherwise));
    append(Operation.newBuilder().setExpect(expect).build());
  }

  private static List<SetField> createSetFields(Fallback[] fallbacks) {
    List<SetField> sets = new ArrayList<>();
    for (Fallback fallback : fallbacks) {
      sets.add(createSetField(fallback.node(), fallback.field(), fallback.value()));
    }
    return sets;
  }

  private static SetField createSetField(NodeId node, String field, @Nullable Object value) {
    return SetField.newBuilder()
        .setNode(node.toBytes())
        .setField(field)
        .setValue(FieldValues.toValue(value))
        .build();
  }
}
