package io.nomadtree.core.codec;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Value;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The fields of an insert, as a range of the request's bytes. Storing them copies the bytes, and
 * only a guard that reads one decodes it. Immutable.
 */
public final class InsertedFields {
  public static final InsertedFields NONE = new InsertedFields(new byte[0], 0, 0, 0, false, false);

  /** Steps through the fields. The name is UTF-8, and the value is a serialized {@link Value}. */
  public static final class Cursor {
    private final CanonicalInput input;
    private int nameStart;
    private int nameEnd;
    private int valueStart;

    private Cursor(CanonicalInput input) {
      this.input = input;
    }

    /** Moves to the next field, and returns whether there is one. */
    public boolean nextField() {
      if (!input.acceptDelimited(Insert.FIELDS_FIELD_NUMBER)) {
        return false;
      }
      int outerLimit = input.enterMessage();
      nameStart = input.skipBytesField(Field.NAME_FIELD_NUMBER);
      nameEnd = input.getPosition();
      valueStart = input.acceptDelimited(Field.VALUE_FIELD_NUMBER) ? input.skipContent() : nameEnd;
      input.exitMessage(outerLimit);
      return true;
    }

    public byte[] getArray() {
      return input.bytes;
    }

    public int getNameStart() {
      return nameStart;
    }

    public int getNameLength() {
      return nameEnd - nameStart;
    }

    public int getValueStart() {
      return valueStart;
    }

    public int getValueLength() {
      return input.getPosition() - valueStart;
    }

    public String decodeName() {
      return new String(input.bytes, nameStart, getNameLength(), StandardCharsets.UTF_8);
    }

    public Value decodeValue() {
      return EncodedValues.decode(input.bytes, valueStart, input.getPosition());
    }

    /** {@code name} is UTF-8. */
    public boolean hasName(byte[] name) {
      return ByteRanges.areEqual(input.bytes, nameStart, nameEnd, name, 0, name.length);
    }
  }

  private final byte[] bytes;
  private final int start;
  private final int end;
  private final int count;
  private final boolean hasLiveReference;
  private final boolean hasPinnedReference;

  /** {@code [start, end)} is the canonical encoding of an {@link Insert} that has only fields. */
  InsertedFields(
      byte[] bytes,
      int start,
      int end,
      int count,
      boolean hasLiveReference,
      boolean hasPinnedReference) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    this.count = count;
    this.hasLiveReference = hasLiveReference;
    this.hasPinnedReference = hasPinnedReference;
  }

  public static InsertedFields encode(List<Field> fields) {
    Insert.Builder insert = Insert.newBuilder();
    boolean hasLiveReference = false;
    boolean hasPinnedReference = false;
    for (Field field : fields) {
      // The copy has no unknown fields.
      insert.addFields(Field.newBuilder().setName(field.getName()).setValue(field.getValue()));
      hasLiveReference |= Values.isLiveReference(field.getValue());
      hasPinnedReference |= field.getValue().getReference().getPinned();
    }
    byte[] bytes = insert.build().toByteArray();
    return new InsertedFields(
        bytes, 0, bytes.length, fields.size(), hasLiveReference, hasPinnedReference);
  }

  public int getCount() {
    return count;
  }

  /** Returns the size of the fields in an {@link Insert} or a {@link Node}. */
  public int getSerializedSize() {
    return end - start;
  }

  public boolean hasLiveReference() {
    return hasLiveReference;
  }

  public boolean hasPinnedReference() {
    return hasPinnedReference;
  }

  /** Returns a cursor before the first field. */
  public Cursor openCursor() {
    return new Cursor(new CanonicalInput(bytes, start, end));
  }

  /** Returns the value of the field called {@code name}, which is absent if there is none. */
  public Value findValue(String name) {
    byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
    for (Cursor field = openCursor(); field.nextField(); ) {
      if (field.hasName(nameBytes)) {
        return field.decodeValue();
      }
    }
    return Values.ABSENT;
  }

  /** Returns the fields in a new, modifiable list. */
  public List<Field> decode() {
    List<Field> fields = new ArrayList<>(count);
    for (Cursor field = openCursor(); field.nextField(); ) {
      fields.add(
          Field.newBuilder().setName(field.decodeName()).setValue(field.decodeValue()).build());
    }
    return fields;
  }

  /** Returns the target of each field that holds a live reference, by name and in order. */
  public Map<String, NodeId> listLiveReferences() {
    if (!hasLiveReference) {
      return Map.of();
    }
    Map<String, NodeId> targets = new LinkedHashMap<>();
    for (Cursor field = openCursor(); field.nextField(); ) {
      Value value = field.decodeValue();
      if (Values.isLiveReference(value)) {
        targets.put(field.decodeName(), NodeId.of(value.getReference().getNode()));
      }
    }
    return targets;
  }
}
