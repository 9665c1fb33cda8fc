package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.SegmentDirectory;
import io.nomadtree.server.proto.StoredSegment;

/** Adds the keys of one new segment to a {@link PartitionUpdate}. For one use. */
final class SegmentWriter {
  private final PartitionUpdate.Builder update;
  private final long id;
  private final TreeLimits limits;
  private final Fingerprints fingerprints = new Fingerprints(ByteString.EMPTY);
  private final Fingerprints structureFingerprints = new Fingerprints(ByteString.EMPTY);
  private final SegmentDirectory.Builder directory = SegmentDirectory.newBuilder();
  private final WireWriter page = new WireWriter(1 << 10);
  private int pageCount;
  private long byteCount;
  private long structureBytes;

  SegmentWriter(PartitionUpdate.Builder update, long id, TreeLimits limits) {
    this.update = update;
    this.id = id;
    this.limits = limits;
  }

  /** The keys are ascending. */
  void addEntry(byte[] key, byte[] value) {
    if (page.getSize() >= limits.getPageBytes()) {
      finishPage();
      directory.addFirstKeys(UnsafeByteOperations.unsafeWrap(key));
    }
    SegmentPage.appendEntry(page, key, value);
    fingerprints.addIndexKey(key);
    byteCount += key.length + value.length;
    if (!TreeKeys.isFieldKey(key) && !TreeKeys.isReferenceKey(key)) {
      structureFingerprints.addIndexKey(key);
      structureBytes += key.length + value.length;
    }
  }

  boolean isEmpty() {
    return byteCount == 0;
  }

  StoredSegment.Builder finish() {
    if (!isEmpty()) {
      finishPage();
    }
    StoredSegment.Builder segment =
        StoredSegment.newBuilder().setId(id).setByteCount(byteCount).setPageCount(pageCount);
    if (pageCount > 1 && structureBytes < byteCount / 2) {
      directory.setStructureFilter(SegmentFilter.create(structureFingerprints));
    }
    SegmentDirectory built = directory.setFilter(SegmentFilter.create(fingerprints)).build();
    if (built.getSerializedSize() <= limits.getInlineDirectoryBytes()) {
      segment.setDirectory(built);
    } else {
      addPut(SegmentReader.DIRECTORY_INDEX, built.toByteString());
    }
    return segment;
  }

  /** Adds the deletion of all keys of {@code segment} to {@code update}. */
  static void deleteSegment(PartitionUpdate.Builder update, StoredSegment segment) {
    if (segment.hasFormerEdges()) {
      deleteSegment(update, segment.getFormerEdges());
    }
    int firstIndex = segment.hasDirectory() ? 0 : SegmentReader.DIRECTORY_INDEX;
    for (int index = firstIndex; index < segment.getPageCount(); index++) {
      update.addDeletedKeys(
          UnsafeByteOperations.unsafeWrap(
              TreeKeys.createSegmentKey(update.getPlacementKey(), segment.getId(), index)));
    }
  }

  private void finishPage() {
    addPut(pageCount++, Chunks.compress(page.buildByteString()));
    page.truncate(0);
  }

  private void addPut(int pageIndex, ByteString value) {
    byte[] key = TreeKeys.createSegmentKey(update.getPlacementKey(), id, pageIndex);
    update.addPutKeys(UnsafeByteOperations.unsafeWrap(key)).addPutValues(value);
  }
}
