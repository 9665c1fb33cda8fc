package io.nomadtree.server.download;

import io.nomadtree.protocol.Subscription;

/** Estimates the heap of a tree with one object for each name in the paths of a subscription. */
public final class ScopeMemory {
  /** In the message, in the parsed names, and in a copy that grants have narrowed. */
  private static final int HEAP_BYTES_PER_CHARACTER = 3;

  private ScopeMemory() {}

  /** It allocates nothing, so it can precede the parsing of the paths. */
  public static long estimateHeapBytes(Subscription subscription, int bytesPerName) {
    long byteCount = estimatePathBytes(subscription.getPath(), bytesPerName);
    for (int index = 0; index < subscription.getExcludedPathsCount(); index++) {
      byteCount += estimatePathBytes(subscription.getExcludedPaths(index), bytesPerName);
    }
    return byteCount;
  }

  private static long estimatePathBytes(String path, int bytesPerName) {
    long byteCount = (long) HEAP_BYTES_PER_CHARACTER * path.length();
    for (int index = path.indexOf('/'); index >= 0; index = path.indexOf('/', index + 1)) {
      byteCount += bytesPerName;
    }
    return byteCount;
  }
}
