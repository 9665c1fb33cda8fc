package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/**
 * A transaction as {@link TransactionReader} has read it.
 *
 * @param envelope the message without its operations
 * @param serialized the bytes as their author encoded them
 * @param operations a malformed one has a valid kind, and nothing else that can be relied on
 * @param defects by operation index, what {@link TransactionFormat} objects to. A defect of the
 *     whole transaction has the index {@link #ENVELOPE_INDEX}, and so comes first.
 * @param isCanonical whether {@code serialized} is what a protobuf library writes
 */
public record DecodedTransaction(
    Transaction envelope,
    ByteString serialized,
    List<DecodedOperation> operations,
    SortedMap<Integer, FormatDefect> defects,
    boolean isCanonical) {
  public static final int ENVELOPE_INDEX = -1;

  /** Returns the nodes that the well-formed operations name or pin. */
  public Set<NodeId> listUsedNodes() {
    Set<NodeId> nodes = new LinkedHashSet<>();
    for (int index = 0; index < operations.size(); index++) {
      if (!defects.containsKey(index)) {
        nodes.addAll(listUsedNodes(operations.get(index)));
      }
    }
    return nodes;
  }

  /** Returns the nodes that the well-formed {@code operation} names or pins. */
  public static List<NodeId> listUsedNodes(DecodedOperation operation) {
    List<NodeId> nodes = new ArrayList<>(operation.listNamedNodes());
    for (Value value : listPinnedValues(operation)) {
      nodes.add(NodeId.of(value.getReference().getNode()));
    }
    return nodes;
  }

  private static List<Value> listPinnedValues(DecodedOperation operation) {
    List<Value> values = new ArrayList<>(0);
    if (operation instanceof DecodedOperation.FieldAccess access) {
      values.add(access.operand());
    } else if (operation instanceof DecodedOperation.Insertion insertion
        && insertion.fields().hasPinnedReference()) {
      insertion.fields().decode().forEach(field -> values.add(field.getValue()));
    }
    values.removeIf(value -> !value.getReference().getPinned());
    return values;
  }

  /** Returns a copy that has no values but live references, and shares no bytes with this one. */
  public DecodedTransaction withoutValues() {
    List<DecodedOperation> copies = new ArrayList<>(operations.size());
    for (DecodedOperation operation : operations) {
      copies.add(removeValues(operation, defects.containsKey(copies.size())));
    }
    return new DecodedTransaction(
        copyMessage(envelope, Transaction.parser()), ByteString.EMPTY, copies, defects, false);
  }

  private static DecodedOperation removeValues(DecodedOperation operation, boolean isMalformed) {
    if (operation instanceof DecodedOperation.Insertion insertion) {
      InsertedFields references = InsertedFields.NONE;
      if (!isMalformed && insertion.fields().hasLiveReference()) {
        List<Field> fields = insertion.fields().decode();
        fields.removeIf(field -> !Values.isLiveReference(field.getValue()));
        references = InsertedFields.encode(fields);
      }
      return new DecodedOperation.Insertion(
          insertion.node(),
          insertion.parent(),
          insertion.name(),
          references,
          insertion.isReplayed());
    }
    if (operation instanceof DecodedOperation.FieldAccess access) {
      return removeValues(access);
    }
    return operation instanceof DecodedOperation.Other other
        ? new DecodedOperation.Other(copyMessage(other.operation(), Operation.parser()))
        : operation;
  }

  private static DecodedOperation.FieldAccess removeValues(DecodedOperation.FieldAccess access) {
    List<DecodedOperation.FieldAccess> otherwise = new ArrayList<>(access.otherwise());
    otherwise.replaceAll(DecodedTransaction::removeValues);
    Value operand =
        Values.isLiveReference(access.operand())
            ? copyMessage(access.operand(), Value.parser())
            : Values.ABSENT;
    return new DecodedOperation.FieldAccess(
        access.kind(),
        access.node(),
        access.field(),
        operand,
        null,
        ByteString.EMPTY,
        null,
        null,
        otherwise,
        access.predictsFallback(),
        access.validFrom(),
        access.isReplayed(),
        access.isErased());
  }

  private static <T extends MessageLite> T copyMessage(T message, Parser<T> parser) {
    try {
      return parser.parseFrom(message.toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a serialized message cannot be parsed", e);
    }
  }

  /** Returns whether it has a delete or merge. */
  public boolean hasEnding() {
    return operations.stream().anyMatch(DecodedOperation::isEnding);
  }
}
