package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The latest result of a step of a first sync. It stays valid while only the fields of other nodes
 * change. Immutable.
 */
final class WalkPage {
  final StepCache.Entry entry;

  /** The highest watermark for which it is known to be valid. */
  final long watermark;

  private final int[] sortedNodeHashes;

  private WalkPage(StepCache.Entry entry, long watermark, int[] sortedNodeHashes) {
    this.entry = entry;
    this.watermark = watermark;
    this.sortedNodeHashes = sortedNodeHashes;
  }

  /** {@code nodeHashes} are the hash codes of the nodes in the pages of {@code entry}. */
  static WalkPage of(StepCache.Entry entry, long watermark, IntStream nodeHashes) {
    return new WalkPage(entry, watermark, nodeHashes.sorted().toArray());
  }

  WalkPage withWatermark(long laterWatermark) {
    return new WalkPage(entry, laterWatermark, sortedNodeHashes);
  }

  /** Can return true for a node that the page lacks. */
  boolean mayContain(NodeId node) {
    return Arrays.binarySearch(sortedNodeHashes, node.hashCode()) >= 0;
  }

  long estimateHeapBytes() {
    return entry.estimateHeapBytes() + (long) Integer.BYTES * sortedNodeHashes.length;
  }
}
