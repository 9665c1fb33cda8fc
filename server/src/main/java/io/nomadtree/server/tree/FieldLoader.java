package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads the newest versions of fields from a partition's index, to cache them as {@link Rows}. */
final class FieldLoader {
  private static final int MAX_FIELD_COUNT = 256;

  private final RangeCursor index;
  private final Function<Cell, RangeCursor> versionOpener;
  private final List<Rows.Versions> fields = new ArrayList<>(0);

  /** {@code versionOpener} serves the fields for which {@code index} has a catalog entry. */
  FieldLoader(RangeCursor index, Function<Cell, RangeCursor> versionOpener) {
    this.versionOpener = versionOpener;
    this.index = index;
  }

  static Rows.Versions loadField(RangeCursor index, Cell cell) {
    byte[] prefix = TreeKeys.createVersionsPrefix(cell);
    index.seek(prefix);
    return readVersions(index, cell, prefix);
  }

  private static Rows.Versions readVersions(RangeCursor index, Cell cell, byte[] prefix) {
    List<ByteString> versions = new ArrayList<>(1);
    for (int earlierBytes = 0;
        index.isWithin(prefix)
            && !FieldCatalog.isEntryKey(index.getKey())
            && earlierBytes < Rows.MAX_EARLIER_VERSION_BYTES / 2;
        index.next()) {
      byte[] version = index.getValue();
      earlierBytes += versions.isEmpty() ? 0 : version.length;
      versions.add(UnsafeByteOperations.unsafeWrap(version));
    }
    return new Rows.Versions(cell, versions, !index.isWithin(prefix));
  }

  List<Rows.Versions> getFields() {
    return fields;
  }

  /** Reads the fields of a block, and returns whether it has read all. */
  boolean loadBlock(NodeId firstId) {
    byte[] cells = TreeKeys.createBlockPrefix(firstId).addByte(TreeKeys.BLOCK_CELLS).build();
    for (index.seek(cells); index.isWithin(cells); ) {
      if (fields.size() == MAX_FIELD_COUNT) {
        return false;
      }
      byte[] key = index.getKey();
      // A node's fields precede its other cells.
      byte[] target = new KeyBuilder(cells).addByte(key[cells.length] + 1).build();
      if (TreeKeys.isFieldKey(key)) {
        byte[] prefix = TreeKeys.removeVersion(key);
        Rows.Versions field = readVersions(index, TreeKeys.getCell(key), prefix);
        boolean needsEarlierSegments =
            index.isWithin(prefix) && FieldCatalog.isEntryKey(index.getKey());
        fields.add(
            needsEarlierSegments
                ? loadField(versionOpener.apply(field.cell()), field.cell())
                : field);
        target = TreeKeys.getEndOfVersions(prefix);
      }
      index.advanceTo(target);
    }
    return true;
  }
}
