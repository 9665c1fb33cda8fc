package io.nomadtree.server.api;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the attachments' parts that wait for their readers. Any subject can fill half of
 * it. The rest is for the subjects that stay within an eighth. Thread-safe.
 */
final class AttachmentBuffers {
  private final long capacityBytes;
  private final ReplyBuffers evictableBuffers;
  private final Map<String, Long> byteCountsBySubject = new HashMap<>();
  private long totalBytes;

  AttachmentBuffers(long capacityBytes, long minStalledMillis) {
    this.capacityBytes = capacityBytes;
    evictableBuffers = new ReplyBuffers(minStalledMillis);
  }

  /** The buffer of one request, whose stages use it one after the other. */
  final class Buffer {
    private final String subject;
    private final boolean isExemptFromShare;
    private final ReplyBuffers.@Nullable Reader reader;
    private long byteCount;

    /** {@code reader} is null if the buffer cannot be evicted. */
    Buffer(String subject, boolean isExemptFromShare, ReplyBuffers.@Nullable Reader reader) {
      this.subject = subject;
      this.isExemptFromShare = isExemptFromShare;
      this.reader = reader;
    }

    /** Returns false, and changes nothing, if the buffer grows and there is no room for that. */
    boolean trySetSize(long newByteCount) {
      long addedBytes = newByteCount - byteCount;
      long excessBytes;
      synchronized (AttachmentBuffers.this) {
        if (addedBytes > 0 && exceedsShare(addedBytes)) {
          return false;
        }
        addBytes(addedBytes);
        excessBytes = totalBytes - capacityBytes;
      }
      if (addedBytes > 0 && excessBytes > 0 && !evictableBuffers.tryEvictStalled(excessBytes)) {
        addBytes(-addedBytes);
        return false;
      }
      if (reader != null) {
        evictableBuffers.setSize(reader, byteCount);
      }
      return true;
    }

    /** A subject's only buffer is always within its share. */
    private boolean exceedsShare(long addedBytes) {
      long subjectBytes = byteCountsBySubject.getOrDefault(subject, 0L);
      return !isExemptFromShare
          && subjectBytes > byteCount
          && subjectBytes + addedBytes > capacityBytes / 8
          && totalBytes + addedBytes > capacityBytes / 2;
    }

    private void addBytes(long addedBytes) {
      synchronized (AttachmentBuffers.this) {
        byteCount += addedBytes;
        totalBytes += addedBytes;
        if (byteCountsBySubject.merge(subject, addedBytes, Long::sum) == 0) {
          byteCountsBySubject.remove(subject);
        }
      }
    }
  }
}
