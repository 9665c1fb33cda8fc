package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.codec.BackingArray;
import io.nomadtree.core.codec.EncodedValues;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Turns field writes into serialized {@link StoredFieldVersion}s, each with its absolute value.
 * Writes under a shared lock can arrive out of timestamp order, so a write also recomputes the
 * versions that follow it.
 */
final class VersionMerger {
  /** For a new value with more digits. */
  private static final int REBASE_SPARE_BYTES = 2;

  private VersionMerger() {}

  /**
   * Returns the versions that {@code writes} add or change, oldest first. A write that already has
   * its version changes nothing, unless it is relative and has its result.
   *
   * @param stored oldest first: the last version before the first write and all later ones. It can
   *     be empty if the field is as that write's coordinator read it
   * @param writes to one field, in commit order
   */
  static List<ByteString> merge(List<ByteString> stored, List<EncodedFieldWrite> writes) {
    List<ByteString> versions = new ArrayList<>(stored.size() + writes.size());
    versions.addAll(stored);
    // The versions above the current write. Each is rebased when it returns to versions.
    Deque<ByteString> later = new ArrayDeque<>(0);
    int firstChanged = Integer.MAX_VALUE;
    for (EncodedFieldWrite write : writes) {
      while (!later.isEmpty() && new EncodedVersion(later.getFirst()).compareTo(write) <= 0) {
        appendVersion(versions, later.removeFirst(), firstChanged);
      }
      EncodedVersion previous = null;
      while (!versions.isEmpty()) {
        previous = new EncodedVersion(versions.getLast());
        if (previous.compareTo(write) <= 0) {
          break;
        }
        previous = null;
        later.addFirst(versions.removeLast());
      }
      boolean isRepeated = previous != null && previous.compareTo(write) == 0;
      if (isRepeated && write.isRelative() && !write.needsPreviousValue()) {
        // A migration has repeated a write whose predecessor it did not find.
        versions.removeLast();
        isRepeated = false;
      }
      if (!isRepeated) {
        firstChanged = Math.min(firstChanged, versions.size());
        versions.add(write.encodeVersion(previous));
      }
    }
    for (ByteString version : later) {
      appendVersion(versions, version, firstChanged);
    }
    return versions.subList(Math.min(firstChanged, versions.size()), versions.size());
  }

  private static void appendVersion(
      List<ByteString> versions, ByteString version, int firstChanged) {
    versions.add(
        versions.size() <= firstChanged
            ? version
            : rebaseVersion(version, new EncodedVersion(versions.getLast()).getValue()));
  }

  /** Returns the write of {@code version}, applied to the serialized {@code previousValue}. */
  private static ByteString rebaseVersion(ByteString version, ByteString previousValue) {
    WireReader writer = WireReader.of(version);
    WireReader rest = writer.copy();
    writer.findField(StoredFieldVersion.WRITER_FIELD_NUMBER);
    WireReader kindField = writer.openMessage();
    OperationKind kind =
        OperationKind.forNumber(
            kindField.findField(StoredWriter.KIND_FIELD_NUMBER) ? (int) kindField.getScalar() : 0);
    if (!FieldRules.isRelative(kind)) {
      return version;
    }
    ByteString operand =
        rest.findField(StoredFieldVersion.OPERAND_FIELD_NUMBER)
            ? rest.getBytes()
            : ByteString.EMPTY;
    WireWriter output =
        new WireWriter(version.size() + REBASE_SPARE_BYTES)
            .addField(StoredFieldVersion.WRITER_FIELD_NUMBER, writer.getBytes())
            .addField(
                StoredFieldVersion.VALUE_FIELD_NUMBER, applyOperand(kind, previousValue, operand))
            .addField(StoredFieldVersion.OPERAND_FIELD_NUMBER, operand);
    if (rest.findField(StoredFieldVersion.PART_INDEX_FIELD_NUMBER)) {
      output.addVarint(StoredFieldVersion.PART_INDEX_FIELD_NUMBER, (int) rest.getScalar());
    }
    return output.buildByteString();
  }

  /** As {@link FieldRules#apply}, for serialized values. */
  static ByteString applyOperand(OperationKind kind, ByteString previous, ByteString operand) {
    Value result = FieldRules.apply(kind, decodeValue(previous), decodeValue(operand));
    WireWriter output = new WireWriter(result.getSerializedSize());
    EncodedValues.encode(result, output);
    return output.buildByteString();
  }

  private static Value decodeValue(ByteString value) {
    BackingArray array = BackingArray.of(value);
    return EncodedValues.decode(
        array.getBytes(), array.getStart(), array.getStart() + value.size());
  }

  /** Returns the {@code stored} argument of {@link #merge}, from an index. */
  static List<ByteString> readVersionsFrom(RangeCursor index, EncodedFieldWrite write) {
    byte[] prefix = TreeKeys.createVersionsPrefix(write.getCell());
    List<ByteString> versions = new ArrayList<>(2);
    for (index.seek(prefix); index.isWithin(prefix); index.next()) {
      versions.add(UnsafeByteOperations.unsafeWrap(index.getValue()));
      if (new EncodedVersion(versions.getLast()).compareTo(write) < 0) {
        break;
      }
    }
    return versions.reversed();
  }
}
