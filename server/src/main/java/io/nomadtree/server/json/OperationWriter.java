package io.nomadtree.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes the members of well-formed operations in the JSON of docs/reference/device.md. The feed
 * writes every operation of the cluster, so it builds no tree. Not thread-safe.
 */
public final class OperationWriter {
  /** The members that are optional. */
  public enum Detail {
    /** {@code parent} and {@code name}. */
    POSITION,
    /** {@code min} and {@code max}. */
    BOUNDS,
    OTHERWISE,
    PINNED_TIMESTAMPS
  }

  private static final int FIELD_NAME_SLOT_COUNT = 64;
  private static final SerializableString OP = new SerializedString("op");
  private static final SerializableString ID = new SerializedString("id");
  private static final SerializableString NODE = new SerializedString("node");
  private static final SerializableString PARENT = new SerializedString("parent");
  private static final SerializableString NAME = new SerializedString("name");
  private static final SerializableString FIELD = new SerializedString("field");
  private static final SerializableString FIELDS = new SerializedString("fields");
  private static final SerializableString VALUE = new SerializedString("value");
  private static final SerializableString DELTA = new SerializedString("delta");
  private static final SerializableString REF = new SerializedString("ref");
  private static final SerializableString PINNED = new SerializedString("pinned");
  private static final SerializableString PINNED_TIMESTAMP =
      new SerializedString("pinnedTimestamp");
  private static final Map<OperationKind, SerializableString> KIND_NAMES =
      new EnumMap<>(OperationKind.class);

  static {
    for (OperationKind kind : OperationKind.values()) {
      String name = TransactionJson.formatKind(kind);
      if (name != null) {
        KIND_NAMES.put(kind, new SerializedString(name));
      }
    }
  }

  private final JsonGenerator json;
  private final HexWriter hex;

  /** Recent names of inserted fields, by a hash of their bytes. */
  private final @Nullable SerializableString[] fieldNames =
      new SerializableString[FIELD_NAME_SLOT_COUNT];

  private Set<Detail> details = Set.of();

  public OperationWriter(JsonGenerator json) {
    this.json = json;
    hex = new HexWriter(json);
  }

  /** Writes into the open object. */
  public void writeMembers(DecodedOperation operation, Set<Detail> shownDetails)
      throws IOException {
    details = shownDetails;
    json.writeFieldName(OP);
    json.writeString(KIND_NAMES.get(operation.kind()));
    switch (operation) {
      case DecodedOperation.Creation creation -> writeCreation(creation);
      case DecodedOperation.FieldAccess access -> writeFieldAccess(access);
      case DecodedOperation.Other other -> writeOther(other.operation());
    }
  }

  private void writeCreation(DecodedOperation.Creation creation) throws IOException {
    writeParent(creation.parent());
    writeName(creation.name());
    if (creation instanceof DecodedOperation.Insertion insertion) {
      json.writeFieldName(FIELDS);
      json.writeStartObject();
      for (InsertedFields.Cursor field = insertion.fields().openCursor(); field.nextField(); ) {
        json.writeFieldName(getFieldName(field));
        writeEncodedValue(field);
      }
      json.writeEndObject();
    }
    writeNode(ID, creation.node());
  }

  private SerializableString getFieldName(InsertedFields.Cursor field) {
    int hash = 0;
    for (int index = 0; index < field.getNameLength(); index++) {
      hash = 31 * hash + field.getArray()[field.getNameStart() + index];
    }
    int slot = hash & (FIELD_NAME_SLOT_COUNT - 1);
    SerializableString name = fieldNames[slot];
    if (name == null || !field.hasName(name.asUnquotedUTF8())) {
      name = new SerializedString(field.decodeName());
      fieldNames[slot] = name;
    }
    return name;
  }

  /** A text is copied from the transaction's bytes. */
  private void writeEncodedValue(InsertedFields.Cursor field) throws IOException {
    int start = field.getValueStart();
    WireReader value = new WireReader(field.getArray(), start, start + field.getValueLength());
    if (value.nextField() && value.getNumber() == Value.TEXT_FIELD_NUMBER) {
      json.writeUTF8String(field.getArray(), value.getStart(), value.getLength());
    } else if (value.getNumber() == Value.DECIMAL_FIELD_NUMBER) {
      writeDecimal(value.getText());
    } else {
      writeValue(field.decodeValue());
    }
  }

  private void writeFieldAccess(DecodedOperation.FieldAccess access) throws IOException {
    writeNode(NODE, access.node());
    json.writeFieldName(FIELD);
    json.writeString(access.field());
    if (access.isErased()) {
      json.writeBooleanField("erased", true);
    } else {
      writeOperands(access);
    }
    if (details.contains(Detail.OTHERWISE) && !access.otherwise().isEmpty()) {
      json.writeArrayFieldStart("otherwise");
      for (DecodedOperation.FieldAccess set : access.otherwise()) {
        json.writeStartObject();
        writeMembers(set, details);
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  private void writeOperands(DecodedOperation.FieldAccess access) throws IOException {
    switch (access.kind()) {
      case REPOINT -> {
        json.writeFieldName("target");
        writeReference(access.operand().getReference());
      }
      case ADD -> {
        json.writeFieldName(DELTA);
        writeValue(access.operand());
      }
      case EXPECT -> writeOptionalValue("equals", access.expected());
      default -> {
        json.writeFieldName(VALUE);
        writeValue(access.operand());
      }
    }
    if (details.contains(Detail.BOUNDS)) {
      writeOptionalValue("min", access.min());
      writeOptionalValue("max", access.max());
    }
  }

  private void writeOther(Operation operation) throws IOException {
    NodeId subject = OperationNodes.findSubject(operation);
    if (subject != null) {
      writeNode(NODE, subject);
    }
    switch (operation.getKindCase()) {
      case MOVE -> writeParent(NodeId.of(operation.getMove().getParent()));
      case RENAME -> writeName(operation.getRename().getName());
      case MERGE -> {
        json.writeFieldName("into");
        writeId(operation.getMerge().getInto());
        if (operation.getMerge().getWithChildren()) {
          json.writeBooleanField("withChildren", true);
        }
      }
      case RESOLVE -> {
        json.writeFieldName("transaction");
        hex.writeTransaction(operation.getResolve().getTransaction());
        json.writeBooleanField("dismissed", operation.getResolve().getDismissed());
      }
      default -> {}
    }
  }

  private void writeParent(NodeId parent) throws IOException {
    if (details.contains(Detail.POSITION)) {
      writeNode(PARENT, parent);
    }
  }

  private void writeName(String name) throws IOException {
    if (details.contains(Detail.POSITION)) {
      json.writeFieldName(NAME);
      json.writeString(ValueJson.formatOptional(name));
    }
  }

  private void writeOptionalValue(String key, @Nullable Value value) throws IOException {
    if (value != null) {
      json.writeFieldName(key);
      writeValue(value);
    }
  }

  private void writeValue(Value value) throws IOException {
    switch (value.getKindCase()) {
      case TEXT -> json.writeString(value.getText());
      case BOOLEAN -> json.writeBoolean(value.getBoolean());
      case DECIMAL -> writeDecimal(value.getDecimal());
      case REFERENCE -> {
        json.writeStartObject();
        json.writeFieldName(REF);
        writeReference(value.getReference());
        json.writeEndObject();
      }
      case KIND_NOT_SET -> json.writeNull();
    }
  }

  /** {@code text} is in plain notation. Leading zeros and the sign of zero are dropped. */
  private void writeDecimal(String text) throws IOException {
    if (text.charAt(text.charAt(0) == '-' ? 1 : 0) == '0') {
      json.writeNumber(new BigDecimal(text));
    } else {
      json.writeNumber(text);
    }
  }

  /** Follows the key of the target. */
  private void writeReference(Reference reference) throws IOException {
    writeId(reference.getNode());
    json.writeFieldName(PINNED);
    json.writeBoolean(reference.getPinned());
    if (reference.getPinned() && details.contains(Detail.PINNED_TIMESTAMPS)) {
      json.writeFieldName(PINNED_TIMESTAMP);
      hex.writeTimestamp(reference.getPinnedTimestamp());
    }
  }

  private void writeNode(SerializableString key, NodeId node) throws IOException {
    json.writeFieldName(key);
    hex.writeNode(node);
  }

  private void writeId(ByteString node) throws IOException {
    if (node.size() == NodeId.BYTE_COUNT) {
      hex.writeNode(NodeId.of(node));
    } else {
      json.writeNull();
    }
  }
}
