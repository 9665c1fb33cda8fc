package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.ToIntBiFunction;

/**
 * Reads the fields of a node, for a {@link TreeReader}. Their total size has no limit, so they come
 * in parts. A part has the fields whose names are in {@code (afterField, lastField]}, where an
 * empty name is no bound.
 */
public final class NodeReader {
  /** The order of the names' UTF-8 bytes. */
  public static final Comparator<String> FIELD_ORDER =
      Comparator.comparing(
          ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

  /** A node with some of its fields. {@code lastField} is empty unless another part follows. */
  public record Part(Node node, String lastField) {}

  /** As {@link Part}, for the fields that were written after an insert. A value can be absent. */
  public record WrittenFields(Map<String, Value> values, String lastField) {}

  private final PartitionReader partitions;

  NodeReader(PartitionReader partitions) {
    this.partitions = partitions;
  }

  /** Returns whether the field called {@code name} belongs to a part. */
  public static boolean isInPart(String name, String afterField, String lastField) {
    return (afterField.isEmpty() || FIELD_ORDER.compare(name, afterField) > 0)
        && (lastField.isEmpty() || FIELD_ORDER.compare(name, lastField) <= 0);
  }

  /**
   * Returns a part of the node whose live header at {@code timestamp} is {@code header}.
   *
   * @param maxBytes the part ends once its written fields reach this size. Those of the insert do
   *     not count, because a transaction limits them
   */
  public Part readPart(NodeId id, Header header, long timestamp, String afterField, int maxBytes) {
    Node inserted = partitions.getBlock(id).getInsertedNode(id);
    WrittenFields written = readWrittenFields(id, header, 0, timestamp, afterField, maxBytes);
    if (inserted != null
        && afterField.isEmpty()
        && written.values.isEmpty()
        && header.isCreation()) {
      return new Part(inserted, "");
    }
    Node.Builder node = TreeReader.createStub(id, header);
    if (inserted != null) {
      for (Field field : inserted.getFieldsList()) {
        if (!written.values.containsKey(field.getName())
            && isInPart(field.getName(), afterField, written.lastField)) {
          node.addFields(field);
        }
      }
    }
    written.values.forEach(
        (name, value) -> {
          if (!Values.isAbsent(value)) {
            node.addFields(Field.newBuilder().setName(name).setValue(value));
          }
        });
    return new Part(node.build(), written.lastField);
  }

  /** Returns a part of the fields whose last write up to {@code to} is above {@code from}. */
  public WrittenFields readWrittenFields(
      NodeId node, Header header, long from, long to, String afterField, int maxBytes) {
    Map<String, Value> values = new LinkedHashMap<>();
    String lastField =
        visitVersions(
            node,
            header,
            to,
            afterField,
            maxBytes,
            (name, cursor) -> {
              if (TreeKeys.getTimestamp(cursor.getKey()) <= from) {
                return 0;
              }
              Value value = cursor.parseValue(StoredFieldVersion.parser()).getValue();
              values.put(name, value);
              return cursor.getKey().length + value.getSerializedSize();
            });
    return new WrittenFields(values, lastField);
  }

  /** Passes each written field's name and its last commit up to {@code to}, and reads no value. */
  public void forEachLastWrite(
      NodeId node, Header header, long to, ObjLongConsumer<String> action) {
    var _ =
        visitVersions(
            node,
            header,
            to,
            "",
            Integer.MAX_VALUE,
            (name, cursor) -> {
              action.accept(name, TreeKeys.getTimestamp(cursor.getKey()));
              return 0;
            });
  }

  /**
   * Positions a cursor on the version at {@code timestamp} of each field that was written since the
   * node's creation. Returns the part's last field.
   *
   * @param visitor returns the bytes that it has retained, and must not use the reader
   */
  private String visitVersions(
      NodeId node,
      Header header,
      long timestamp,
      String afterField,
      int maxBytes,
      ToIntBiFunction<String, RangeCursor> visitor) {
    if (!partitions.getPartition(node.placementKey()).mayContainFields(node)) {
      return "";
    }
    RangeCursor cursor = partitions.openFields(node);
    byte[] prefix = TreeKeys.createFieldPrefix(node).build();
    cursor.seek(
        afterField.isEmpty()
            ? prefix
            : TreeKeys.getEndOfVersions(TreeKeys.createVersionsPrefix(new Cell(node, afterField))));
    String name = "";
    for (long byteCount = 0; cursor.isWithin(prefix); ) {
      byte[] fieldPrefix = TreeKeys.removeVersion(cursor.getKey());
      RangeCursor version = seekVersion(cursor, fieldPrefix, timestamp);
      if (version.isWithin(fieldPrefix)
          && TreeKeys.isAtOrAfter(version.getKey(), header.creator())) {
        if (byteCount >= maxBytes) {
          return name;
        }
        name =
            new String(
                fieldPrefix,
                prefix.length,
                fieldPrefix.length - prefix.length - 1,
                StandardCharsets.UTF_8);
        byteCount += visitor.applyAsInt(name, version);
      }
      cursor.advanceTo(TreeKeys.getEndOfVersions(fieldPrefix));
    }
    return "";
  }

  /** Returns a cursor that is on the version at {@code timestamp}, or past the field. */
  private RangeCursor seekVersion(RangeCursor fields, byte[] fieldPrefix, long timestamp) {
    byte[] bound = TreeKeys.getVersionBound(fieldPrefix, timestamp);
    fields.advanceTo(bound);
    if (!fields.isWithin(fieldPrefix) || !FieldCatalog.isEntryKey(fields.getKey())) {
      return fields;
    }
    RangeCursor versions = partitions.openVersions(TreeKeys.getCell(fields.getKey()));
    versions.seek(bound);
    return versions;
  }
}
