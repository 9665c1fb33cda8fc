package io.nomadtree.client.sync;

import io.nomadtree.client.connection.Failover;
import io.nomadtree.client.store.LinkEstimate;

/**
 * Adapts upload batches, download pages and the time allowed for an upload to the device's link.
 * Only failures of a request that reached a node count, so an outage changes nothing. The store
 * keeps the estimate, in which 0 is each default. One sync at a time uses an instance.
 */
final class LinkEstimator {
  private static final int MAX_UPLOAD_BYTES = 1 << 20;
  private static final int MAX_REDUCED_PAGE_BYTES = 256 << 10;
  private static final int MIN_BYTES = 1 << 10;
  private static final int REDUCTION_FACTOR = 4;
  private static final int UPLOADS_PER_DOUBLING = 4;
  private static final int MAX_BYTES_PER_SECOND = 32 << 10;
  private static final int MIN_BYTES_PER_SECOND = 64;
  private static final int RATE_REDUCTION_FACTOR = 8;

  /** A batch takes at most this long at the assumed rate, which is at most half of the real one. */
  private static final int MAX_BATCH_SECONDS = MAX_UPLOAD_BYTES / MAX_BYTES_PER_SECOND;

  /** The part of the shortest idle timeout that a node's first frame does not need. */
  private static final long INCLUDED_UPLOAD_MILLIS = 2000;

  private int uploadBytes;
  private int pageBytes;
  private int bytesPerSecond;
  private boolean hasDropped;
  private boolean splitsTransactions;
  private int uploadCount;

  LinkEstimator(LinkEstimate stored) {
    uploadBytes = stored.getUploadBytes() == 0 ? MAX_UPLOAD_BYTES : stored.getUploadBytes();
    pageBytes = stored.getPageBytes();
    int storedRate = stored.getUploadBytesPerSecond();
    bytesPerSecond = storedRate == 0 ? MAX_BYTES_PER_SECOND : storedRate;
    hasDropped = stored.getHasDropped();
    splitsTransactions = stored.getSplitsTransactions();
  }

  LinkEstimate.Builder toEstimate() {
    return LinkEstimate.newBuilder()
        .setUploadBytes(uploadBytes == MAX_UPLOAD_BYTES ? 0 : uploadBytes)
        .setPageBytes(pageBytes)
        .setUploadBytesPerSecond(bytesPerSecond == MAX_BYTES_PER_SECOND ? 0 : bytesPerSecond)
        .setHasDropped(hasDropped)
        .setSplitsTransactions(splitsTransactions);
  }

  int getUploadBytes() {
    return Math.min(uploadBytes, bytesPerSecond * MAX_BATCH_SECONDS);
  }

  /** Returns the size of the largest transaction that is worth sending in one request. */
  int getMaxTransactionBytes() {
    return splitsTransactions ? getUploadBytes() : Integer.MAX_VALUE;
  }

  /** Returns 0 for the server's default. */
  int getPageBytes() {
    return pageBytes;
  }

  boolean hasSmallestPages() {
    return pageBytes == MIN_BYTES;
  }

  /** Returns how much longer than the idle timeout {@code byteCount} bytes may take to drain. */
  long getUploadMillis(int byteCount) {
    return Math.max(0, 1000L * byteCount / bytesPerSecond - INCLUDED_UPLOAD_MILLIS);
  }

  /** Records that the first frame arrived {@code elapsedMillis} after the request had begun. */
  void recordReplyStart(int sentBytes, long elapsedMillis) {
    long halfRate = 1000L * sentBytes / Math.max(1, elapsedMillis) / 2;
    bytesPerSecond = (int) Math.max(bytesPerSecond, Math.min(halfRate, MAX_BYTES_PER_SECOND));
  }

  /** Lowers the rate, unless the idle timeout, which grows by itself, was the whole wait. */
  void recordUploadTimeout(int sentBytes, long elapsedMillis) {
    if ((getUploadMillis(sentBytes) > 0 && elapsedMillis >= Failover.MIN_IDLE_TIMEOUT_MILLIS)
        || elapsedMillis >= Failover.MAX_IDLE_TIMEOUT_MILLIS) {
      long upperBound = Math.min(bytesPerSecond, 1000L * sentBytes / elapsedMillis);
      bytesPerSecond = (int) Math.max(MIN_BYTES_PER_SECOND, upperBound / RATE_REDUCTION_FACTOR);
    }
  }

  /** Returns false if the batches already have their minimum size. */
  boolean tryHalveUpload(int sentBytes) {
    boolean isReducible = uploadBytes > MIN_BYTES;
    reduceUploadBytes(sentBytes, 2);
    return isReducible;
  }

  void recordUploadDrop(int sentBytes) {
    if (isRepeatedDrop()) {
      splitsTransactions = true;
      reduceUploadBytes(sentBytes, REDUCTION_FACTOR);
    }
  }

  /**
   * Returns whether to start the download again, because the link cannot carry a resume token that
   * was made with larger pages. That happens at most once until a sync completes.
   */
  boolean recordDownloadDrop(int resumeTokenBytes) {
    if (!isRepeatedDrop() || pageBytes == MIN_BYTES) {
      return false;
    }
    pageBytes =
        pageBytes == 0 ? MAX_REDUCED_PAGE_BYTES : Math.max(MIN_BYTES, pageBytes / REDUCTION_FACTOR);
    return pageBytes == MIN_BYTES && resumeTokenBytes > REDUCTION_FACTOR * MIN_BYTES;
  }

  void recordProgress() {
    hasDropped = false;
  }

  /** Raises the sizes step by step, because the link may have improved. */
  void recordReplyEnd(boolean isSyncComplete) {
    if (++uploadCount % UPLOADS_PER_DOUBLING == 0 || isSyncComplete) {
      uploadBytes = Math.min(MAX_UPLOAD_BYTES, 2 * uploadBytes);
    }
    if (isSyncComplete) {
      splitsTransactions = false;
      pageBytes = pageBytes >= MAX_REDUCED_PAGE_BYTES ? 0 : pageBytes * REDUCTION_FACTOR;
    }
  }

  private void reduceUploadBytes(int sentBytes, int divisor) {
    uploadBytes = Math.max(MIN_BYTES, Math.min(uploadBytes, sentBytes) / divisor);
    uploadCount = 0;
  }

  /** A single drop is more probably a node failure than a weak link. */
  private boolean isRepeatedDrop() {
    boolean isRepeated = hasDropped;
    hasDropped = true;
    return isRepeated;
  }
}
