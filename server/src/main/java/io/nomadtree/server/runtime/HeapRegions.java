package io.nomadtree.server.runtime;

/** G1 gives an array of at least half a region whole regions of its own. */
public final class HeapRegions {
  /** As in jvm.options. The launchers give a small heap smaller regions, which waste less. */
  private static final long REGION_BYTES = 8 << 20;

  private HeapRegions() {}

  /**
   * Returns the heap that an array of {@code byteCount} bytes occupies, which is up to twice that.
   */
  public static long estimateArrayBytes(long byteCount) {
    return byteCount < REGION_BYTES / 2 ? byteCount : (byteCount / REGION_BYTES + 1) * REGION_BYTES;
  }
}
