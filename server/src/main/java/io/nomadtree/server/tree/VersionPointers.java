package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.SortedEntries;
import java.util.Arrays;

/** Keeps large values out of segments: such a field version points to its record instead. */
final class VersionPointers {
  private static final int MAX_INLINE_BYTES = 1 << 10;

  /** A pointer begins with this, and any other version with its writer. */
  private static final ByteString POINTER_PREFIX =
      StoredFieldVersion.newBuilder().setIsPointer(true).build().toByteString();

  private VersionPointers() {}

  /**
   * Returns {@code entry}, or a pointer in its place. No record has the result of a relative write.
   */
  static SortedEntries.Entry shortenEntry(SortedEntries.Entry entry) {
    if (entry.value().size() <= MAX_INLINE_BYTES || !TreeKeys.isFieldKey(entry.key())) {
      return entry;
    }
    StoredFieldVersion version = Messages.parse(StoredFieldVersion.parser(), entry.value());
    return FieldRules.isRelative(version.getWriter().getKind())
        ? entry
        : new SortedEntries.Entry(
            entry.key(),
            POINTER_PREFIX.concat(version.toBuilder().clearValue().build().toByteString()));
  }

  /**
   * Returns the value of an index entry, from its record if it is a pointer. A version that pruning
   * has removed from the record is below the horizon, and comes without its value.
   */
  static byte[] resolveValue(KeyValueStore store, byte[] key, byte[] value) {
    if (!TreeKeys.isFieldKey(key) || value[0] != POINTER_PREFIX.byteAt(0)) {
      return value;
    }
    EncodedVersion pointer = new EncodedVersion(UnsafeByteOperations.unsafeWrap(value));
    EncodedWrite record =
        ChangeLog.loadRecord(store, TreeKeys.getPlacementKey(key), pointer.getRecordPosition());
    if (record != null) {
      Cell cell = TreeKeys.getCell(key);
      for (WireReader item = record.openItems();
          item.findField(PartitionWrite.FIELDS_FIELD_NUMBER); ) {
        EncodedFieldWrite write = new EncodedFieldWrite(record, item);
        if (pointer.compareTo(write) == 0 && write.getCell().equals(cell)) {
          return write.encodeVersion(null).toByteArray();
        }
      }
    }
    return Arrays.copyOfRange(value, POINTER_PREFIX.size(), value.length);
  }
}
