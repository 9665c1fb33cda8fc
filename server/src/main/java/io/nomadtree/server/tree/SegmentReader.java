package io.nomadtree.server.tree;

import io.nomadtree.server.proto.SegmentDirectory;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the segments of one tree, through the cache of their pages. Thread-safe. */
final class SegmentReader {
  /** In place of a page index, in the key of a directory that is too large for the head. */
  static final int DIRECTORY_INDEX = -1;

  private static final long HEAP_BYTES_PER_KEY = 48;

  /** A merge or a split has deleted the segment since its head was read. */
  static final class DeletedSegmentException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DeletedSegmentException(long placementKey, long segmentId) {
      super("segment %d of partition %016x is deleted".formatted(segmentId, placementKey));
    }
  }

  private record PageKey(int treeId, long placementKey, long segmentId, int pageIndex) {}

  private final KeyValueStore store;
  private final TreeCaches caches;
  private final int treeId;

  SegmentReader(KeyValueStore store, TreeCaches caches, int treeId) {
    this.store = store;
    this.caches = caches;
    this.treeId = treeId;
  }

  /** Returns false only if {@code segment} has no entry with {@code fingerprint}. */
  boolean mayContain(long placementKey, StoredSegment segment, int fingerprint) {
    if (fingerprint == Fingerprints.ANY) {
      return true;
    }
    SegmentDirectory directory = findDirectory(placementKey, segment);
    return directory == null || SegmentFilter.mayContain(directory.getFilter(), fingerprint);
  }

  /** As {@link #mayContain}, for the blocks, headers and edges. */
  boolean mayContainStructure(long placementKey, StoredSegment segment, int fingerprint) {
    SegmentDirectory directory = findDirectory(placementKey, segment);
    return directory == null
        || SegmentFilter.mayContain(
            directory.getStructureFilter().isEmpty()
                ? directory.getFilter()
                : directory.getStructureFilter(),
            fingerprint);
  }

  /**
   * Returns cursors on those of {@code segments} that can have {@code fingerprint}, newest first.
   */
  List<RangeCursor> openCursors(long placementKey, List<StoredSegment> segments, int fingerprint) {
    List<RangeCursor> cursors = new ArrayList<>(2);
    for (StoredSegment segment : segments.reversed()) {
      if (mayContain(placementKey, segment, fingerprint)) {
        cursors.add(openCursor(placementKey, segment, false));
      }
    }
    return cursors;
  }

  /**
   * Returns the index of the first of {@code segments} whose range ends after {@code timestamp}.
   */
  static int findSegmentAfter(List<StoredSegment> segments, long timestamp) {
    int low = 0;
    for (int high = segments.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).getThrough() <= timestamp) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  static List<StoredSegment> listFormerEdges(List<StoredSegment> segments) {
    List<StoredSegment> formerEdges = new ArrayList<>(0);
    for (StoredSegment segment : segments) {
      if (segment.hasFormerEdges()) {
        formerEdges.add(segment.getFormerEdges());
      }
    }
    return formerEdges;
  }

  /**
   * The cursor need not be closed. Its moves can throw {@link DeletedSegmentException}.
   *
   * @param isMerging whether it returns pointers as they are, and adds no page to the cache
   */
  RangeCursor openCursor(long placementKey, StoredSegment segment, boolean isMerging) {
    return segment.getPageCount() == 0
        ? SortedEntries.EMPTY.openCursor()
        : RangeCursor.of(new SegmentCursor(placementKey, segment, isMerging));
  }

  private @Nullable SegmentDirectory findDirectory(long placementKey, StoredSegment segment) {
    if (segment.hasDirectory()) {
      return segment.getDirectory();
    }
    PageKey key = new PageKey(treeId, placementKey, segment.getId(), DIRECTORY_INDEX);
    SegmentDirectory directory = caches.findIndexPart(key, SegmentDirectory.class);
    if (directory == null) {
      directory = Messages.load(SegmentDirectory.parser(), store, createStoreKey(key));
      if (directory != null) {
        caches.putIndexPart(
            key,
            directory,
            directory.getSerializedSize() + HEAP_BYTES_PER_KEY * directory.getFirstKeysCount());
      }
    }
    return directory;
  }

  /** The directory has the first key of each page but the first. */
  private static int findPageIndex(SegmentDirectory directory, byte[] key) {
    int low = 0;
    for (int high = directory.getFirstKeysCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(directory.getFirstKeys(middle).toByteArray(), key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static byte[] createStoreKey(PageKey key) {
    return TreeKeys.createSegmentKey(key.placementKey, key.segmentId, key.pageIndex);
  }

  private final class SegmentCursor implements KeyValueStore.Cursor {
    private final long placementKey;
    private final StoredSegment segment;
    private final boolean isMerging;
    private @Nullable SegmentPage page;
    private int pageIndex;
    private int entryIndex;
    private byte @Nullable [] key;

    SegmentCursor(long placementKey, StoredSegment segment, boolean isMerging) {
      this.placementKey = placementKey;
      this.segment = segment;
      this.isMerging = isMerging;
    }

    @Override
    public void seek(byte[] target) {
      SegmentDirectory directory = findDirectory(placementKey, segment);
      if (directory == null) {
        throw new DeletedSegmentException(placementKey, segment.getId());
      }
      moveTo(loadPage(findPageIndex(directory, target)).search(target));
    }

    @Override
    public void next() {
      moveTo(entryIndex + 1);
    }

    @Override
    public byte @Nullable [] getKey() {
      return key;
    }

    @Override
    public byte[] getValue() {
      byte[] value = Objects.requireNonNull(page).copyValue(entryIndex);
      return isMerging
          ? value
          : VersionPointers.resolveValue(store, Objects.requireNonNull(key), value);
    }

    @Override
    public void close() {}

    private void moveTo(int index) {
      entryIndex = index;
      if (index < Objects.requireNonNull(page).getEntryCount()) {
        key = page.copyKey(index);
      } else if (pageIndex + 1 < segment.getPageCount()) {
        entryIndex = 0;
        key = loadPage(pageIndex + 1).copyKey(0);
      } else {
        key = null;
      }
    }

    private SegmentPage loadPage(int index) {
      if (page != null && index == pageIndex) {
        return page;
      }
      PageKey pageKey = new PageKey(treeId, placementKey, segment.getId(), index);
      SegmentPage loaded = caches.findIndexPart(pageKey, SegmentPage.class);
      if (loaded == null) {
        byte[] stored = store.get(createStoreKey(pageKey));
        if (stored == null) {
          throw new DeletedSegmentException(placementKey, segment.getId());
        }
        loaded = new SegmentPage(stored);
        if (!isMerging) {
          caches.putIndexPart(pageKey, loaded, loaded.getHeapBytes());
        }
      }
      page = loaded;
      pageIndex = index;
      return loaded;
    }
  }
}
