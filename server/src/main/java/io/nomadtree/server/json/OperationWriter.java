package io.nomadtree.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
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

  private static final HexFormat HEX = HexFormat.of();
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
  private static final Map<Operation.KindCase, SerializableString> KIND_NAMES =
      new EnumMap<>(Operation.KindCase.class);

  static {
    for (Operation.KindCase kind : Operation.KindCase.values()) {
      String name = TransactionJson.formatKind(OperationKind.forNumber(kind.getNumber()));
      if (name != null) {
        KIND_NAMES.put(kind, new SerializedString(name));
      }
    }
  }

  private final JsonGenerator json;
  private final byte[] idBytes = new byte[NodeId.BYTE_COUNT];
  private final byte[] idDigits = new byte[2 * NodeId.BYTE_COUNT];
  private Set<Detail> details = Set.of();

  public OperationWriter(JsonGenerator json) {
    this.json = json;
  }

  /** Writes into the open object. {@code operation} yields {@code createdNode}. */
  public void writeMembers(
      Operation operation, @Nullable NodeId createdNode, Set<Detail> shownDetails)
      throws IOException {
    details = shownDetails;
    json.writeFieldName(OP);
    json.writeString(KIND_NAMES.get(operation.getKindCase()));
    switch (operation.getKindCase()) {
      case INSERT -> writeInsert(operation.getInsert());
      case ENSURE -> {
        writeParent(operation.getEnsure().getParent());
        writeName(operation.getEnsure().getName());
      }
      case SET -> writeSetField(operation.getSet());
      case MAX -> writeSetField(operation.getMax());
      case MIN -> writeSetField(operation.getMin());
      case REPOINT -> {
        writeCell(operation.getRepoint().getNode(), operation.getRepoint().getField());
        json.writeFieldName("target");
        writeReference(operation.getRepoint().getValue().getReference());
      }
      case MOVE -> {
        writeNode(NODE, operation.getMove().getNode());
        writeParent(operation.getMove().getParent());
      }
      case RENAME -> {
        writeNode(NODE, operation.getRename().getNode());
        writeName(operation.getRename().getName());
      }
      case ADD -> writeAddition(operation.getAdd());
      case DELETE -> writeNode(NODE, operation.getDelete().getNode());
      case EXPECT -> writeExpect(operation.getExpect());
      case EXPECT_CHILDREN -> writeNode(NODE, operation.getExpectChildren().getNode());
      case MERGE -> {
        writeNode(NODE, operation.getMerge().getNode());
        json.writeFieldName("into");
        writeId(operation.getMerge().getInto());
        if (operation.getMerge().getWithChildren()) {
          json.writeBooleanField("withChildren", true);
        }
      }
      case RESOLVE -> {
        json.writeStringField(
            "transaction", TransactionIds.format(operation.getResolve().getTransaction()));
        json.writeBooleanField("dismissed", operation.getResolve().getDismissed());
      }
      case KIND_NOT_SET -> {}
    }
    if (createdNode != null) {
      json.writeFieldName(ID);
      createdNode.write(idBytes, 0);
      writeIdBytes();
    }
  }

  private void writeInsert(Insert insert) throws IOException {
    writeParent(insert.getParent());
    writeName(insert.getName());
    json.writeFieldName(FIELDS);
    json.writeStartObject();
    for (Field field : insert.getFieldsList()) {
      json.writeFieldName(field.getName());
      writeValue(field.getValue());
    }
    json.writeEndObject();
  }

  private void writeAddition(Add add) throws IOException {
    writeCell(add.getNode(), add.getField());
    json.writeFieldName(DELTA);
    json.writeNumber(new BigDecimal(add.getDelta()));
    if (details.contains(Detail.BOUNDS) && !add.getMin().isEmpty()) {
      json.writeNumberField("min", new BigDecimal(add.getMin()));
    }
    if (details.contains(Detail.BOUNDS) && !add.getMax().isEmpty()) {
      json.writeNumberField("max", new BigDecimal(add.getMax()));
    }
    writeOtherwise(add.getOtherwiseList());
  }

  private void writeExpect(Expect expect) throws IOException {
    writeCell(expect.getNode(), expect.getField());
    if (expect.hasEquals()) {
      json.writeFieldName("equals");
      writeValue(expect.getEquals());
    }
    if (details.contains(Detail.BOUNDS) && expect.hasMin()) {
      json.writeFieldName("min");
      writeValue(expect.getMin());
    }
    if (details.contains(Detail.BOUNDS) && expect.hasMax()) {
      json.writeFieldName("max");
      writeValue(expect.getMax());
    }
    writeOtherwise(expect.getOtherwiseList());
  }

  private void writeOtherwise(List<SetField> otherwise) throws IOException {
    if (details.contains(Detail.OTHERWISE) && !otherwise.isEmpty()) {
      json.writeArrayFieldStart("otherwise");
      for (SetField set : otherwise) {
        json.writeStartObject();
        json.writeStringField("op", "set");
        writeSetField(set);
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  private void writeSetField(SetField set) throws IOException {
    writeCell(set.getNode(), set.getField());
    json.writeFieldName(VALUE);
    writeValue(set.getValue());
  }

  private void writeCell(ByteString node, String field) throws IOException {
    writeNode(NODE, node);
    json.writeFieldName(FIELD);
    json.writeString(field);
  }

  private void writeParent(ByteString parent) throws IOException {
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

  private void writeValue(Value value) throws IOException {
    switch (value.getKindCase()) {
      case TEXT -> json.writeString(value.getText());
      case BOOLEAN -> json.writeBoolean(value.getBoolean());
      case DECIMAL -> json.writeNumber(Values.toNumber(value));
      case REFERENCE -> {
        json.writeStartObject();
        json.writeFieldName(REF);
        writeReference(value.getReference());
        json.writeEndObject();
      }
      case KIND_NOT_SET -> json.writeNull();
    }
  }

  /** Follows the key of the target. */
  private void writeReference(Reference reference) throws IOException {
    writeId(reference.getNode());
    json.writeFieldName(PINNED);
    json.writeBoolean(reference.getPinned());
    if (reference.getPinned() && details.contains(Detail.PINNED_TIMESTAMPS)) {
      json.writeFieldName(PINNED_TIMESTAMP);
      json.writeString(ValueJson.formatTimestamp(reference.getPinnedTimestamp()));
    }
  }

  private void writeNode(SerializableString key, ByteString node) throws IOException {
    json.writeFieldName(key);
    writeId(node);
  }

  private void writeId(ByteString node) throws IOException {
    if (node.size() == NodeId.BYTE_COUNT) {
      node.copyTo(idBytes, 0);
      writeIdBytes();
    } else {
      json.writeNull();
    }
  }

  private void writeIdBytes() throws IOException {
    for (int index = 0; index < idBytes.length; index++) {
      idDigits[2 * index] = (byte) HEX.toHighHexDigit(idBytes[index]);
      idDigits[2 * index + 1] = (byte) HEX.toLowHexDigit(idBytes[index]);
    }
    json.writeRawUTF8String(idDigits, 0, idDigits.length);
  }
}
