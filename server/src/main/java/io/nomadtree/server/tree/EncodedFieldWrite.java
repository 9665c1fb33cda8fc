package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredWriter;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A {@link FieldWrite} whose values stay serialized. Immutable. */
public final class EncodedFieldWrite {
  /** Commit order. */
  static final Comparator<EncodedFieldWrite> ORDER =
      Comparator.comparingLong(EncodedFieldWrite::getTimestamp)
          .thenComparingInt(EncodedFieldWrite::getOperationIndex);

  private final EncodedWrite transaction;
  private final Cell cell;
  private OperationKind kind = OperationKind.OPERATION_KIND_UNSPECIFIED;
  private int operationIndex;
  private ByteString operand = ByteString.EMPTY;
  private ByteString previousValue = ByteString.EMPTY;
  private long creationTimestamp;
  private int creationIndex;
  private @Nullable ByteString result;

  /** {@code field} is positioned on one of the field writes of {@code transaction}. */
  EncodedFieldWrite(EncodedWrite transaction, WireReader field) {
    this.transaction = transaction;
    NodeId node = NodeId.ROOT;
    String name = "";
    for (WireReader input = field.openMessage(); input.nextField(); ) {
      switch (input.getNumber()) {
        case FieldWrite.NODE_FIELD_NUMBER -> node = input.getNodeId();
        case FieldWrite.FIELD_FIELD_NUMBER -> name = input.getText();
        case FieldWrite.OPERATION_INDEX_FIELD_NUMBER -> operationIndex = (int) input.getScalar();
        case FieldWrite.KIND_FIELD_NUMBER ->
            kind = OperationKind.forNumber((int) input.getScalar());
        case FieldWrite.OPERAND_FIELD_NUMBER -> operand = input.getBytes();
        case FieldWrite.CREATION_TIMESTAMP_FIELD_NUMBER -> creationTimestamp = input.getScalar();
        case FieldWrite.CREATION_INDEX_FIELD_NUMBER -> creationIndex = (int) input.getScalar();
        case FieldWrite.PREVIOUS_VALUE_FIELD_NUMBER -> previousValue = input.getBytes();
        case FieldWrite.RESULT_FIELD_NUMBER -> result = input.getBytes();
        default -> {}
      }
    }
    cell = new Cell(node, name);
  }

  public Cell getCell() {
    return cell;
  }

  public long getTimestamp() {
    return transaction.getTimestamp();
  }

  int getOperationIndex() {
    return operationIndex;
  }

  boolean isRelative() {
    return FieldRules.isRelative(kind);
  }

  /** Returns a serialized {@link Value}. */
  ByteString getOperand() {
    return operand;
  }

  /** Returns whether it is relative, and pruning has not yet stored its result. */
  boolean needsPreviousValue() {
    return isRelative() && result == null;
  }

  /**
   * Returns the serialized {@link StoredFieldVersion}. A relative write builds on {@code previous}
   * if that is in the node's current validity interval, or else on what the coordinator read. So it
   * does if {@code previous} has no value, which pruning can have taken from a pointer. That was an
   * overwrite, whose lock made the coordinator read it.
   */
  ByteString encodeVersion(@Nullable EncodedVersion previous) {
    ByteString value = result != null ? result : operand;
    if (needsPreviousValue()) {
      ByteString base =
          previous != null
                  && !previous.getValue().isEmpty()
                  && previous.compareTo(creationTimestamp, creationIndex) >= 0
              ? previous.getValue()
              : previousValue;
      value = VersionMerger.applyOperand(kind, base, operand);
    }
    int partIndex = transaction.getPartIndex();
    int writerSize =
        transaction.getWriter().size()
            + WireWriter.computeVarintSize(operationIndex)
            + WireWriter.computeVarintSize(kind.getNumber());
    WireWriter output =
        new WireWriter(
                WireWriter.computeSize(writerSize)
                    + WireWriter.computeSize(value.size())
                    + (isRelative() ? WireWriter.computeSize(operand.size()) : 0)
                    + (partIndex > 0 ? WireWriter.computeVarintSize(partIndex) : 0))
            .beginField(StoredFieldVersion.WRITER_FIELD_NUMBER, writerSize)
            .addContent(transaction.getWriter())
            .addVarint(StoredWriter.OPERATION_INDEX_FIELD_NUMBER, operationIndex)
            .addVarint(StoredWriter.KIND_FIELD_NUMBER, kind.getNumber())
            .addField(StoredFieldVersion.VALUE_FIELD_NUMBER, value);
    if (isRelative()) {
      output.addField(StoredFieldVersion.OPERAND_FIELD_NUMBER, operand);
    }
    if (partIndex > 0) {
      output.addVarint(StoredFieldVersion.PART_INDEX_FIELD_NUMBER, partIndex);
    }
    return output.buildByteString();
  }
}
