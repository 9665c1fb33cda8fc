package io.nomadtree.client.sync;

import io.nomadtree.core.Attachment;

/**
 * Sizes the parts of attachments so that each takes a few seconds at most. A broken link then loses
 * little, and a sync shares the link only briefly. Thread-safe.
 */
final class PartSizer {
  private static final int INITIAL_BYTES = 64 << 10;
  private static final long FAST_MILLIS = 500;
  private static final long TARGET_MILLIS = 2000;

  /** After a failure, the size grows only after this many parts. */
  private static final int RECOVERY_PART_COUNT = 8;

  private int maxBytes;
  private int remainingRecoveryCount;
  private int partBytes = INITIAL_BYTES;

  PartSizer(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized int getPartBytes() {
    return partBytes;
  }

  synchronized void recordSuccess(int byteCount, long elapsedMillis) {
    if (elapsedMillis > 2 * TARGET_MILLIS) {
      setPartBytes(partBytes / 2);
    } else if (remainingRecoveryCount > 0) {
      remainingRecoveryCount--;
    } else if (byteCount >= partBytes && elapsedMillis < TARGET_MILLIS) {
      setPartBytes(partBytes * (elapsedMillis < FAST_MILLIS ? 4 : 2));
    }
  }

  synchronized void recordFailure() {
    setPartBytes(partBytes / 4);
    remainingRecoveryCount = RECOVERY_PART_COUNT;
  }

  /** For a proxy that has rejected {@code byteCount}. Returns false if no part can be smaller. */
  synchronized boolean tryLowerLimit(int byteCount) {
    if (byteCount <= Attachment.MIN_PART_BYTES) {
      return false;
    }
    maxBytes = byteCount / 2;
    setPartBytes(partBytes);
    return true;
  }

  private void setPartBytes(int byteCount) {
    partBytes = Math.max(Attachment.MIN_PART_BYTES, Math.min(byteCount, maxBytes));
  }
}
