package io.nomadtree.server.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the attachments' parts that wait for their readers. Any subject can fill half of
 * it. The rest is for the subjects that stay within an eighth. Once it is full, a subject takes the
 * newest buffers of those that hold more than it. Thread-safe.
 */
final class AttachmentBuffers {
  private final long capacityBytes;
  private final ReplyBuffers evictableBuffers;
  private final Map<String, Long> byteCountsBySubject = new HashMap<>();

  /** Those that count toward a share, oldest first. */
  private final SequencedSet<Buffer> sharedBuffers = new LinkedHashSet<>();

  private long totalBytes;

  AttachmentBuffers(long capacityBytes, long minStalledMillis) {
    this.capacityBytes = capacityBytes;
    evictableBuffers = new ReplyBuffers(minStalledMillis);
  }

  /**
   * Disconnects readers until {@code byteCount} bytes are free. Each one's subject keeps at least
   * as much as {@code subject} has. Returns false, and disconnects none, if that frees less.
   */
  private boolean tryEvictAboveShare(String subject, long byteCount) {
    List<Buffer> victims = new ArrayList<>();
    synchronized (this) {
      Map<String, Long> keptBytes = new HashMap<>(byteCountsBySubject);
      long minKeptBytes = keptBytes.getOrDefault(subject, 0L);
      List<Buffer> candidates = new ArrayList<>(sharedBuffers.reversed());
      for (long freedBytes = 0; freedBytes < byteCount; ) {
        Buffer victim =
            candidates.stream()
                .filter(buffer -> buffer.computeOtherBytes(keptBytes) >= minKeptBytes)
                .max(Comparator.comparingLong(buffer -> keptBytes.getOrDefault(buffer.subject, 0L)))
                .orElse(null);
        if (victim == null) {
          return false;
        }
        candidates.remove(victim);
        victims.add(victim);
        keptBytes.put(victim.subject, victim.computeOtherBytes(keptBytes));
        freedBytes += victim.byteCount;
      }
      for (Buffer victim : victims) {
        victim.addBytes(-victim.byteCount);
        victim.isEvicted = true;
      }
    }
    victims.forEach(victim -> victim.disconnector.run());
    return true;
  }

  /** The buffer of one request, whose stages use it one after the other. */
  final class Buffer {
    private final String subject;
    private final boolean isExemptFromShare;
    private final Runnable disconnector;
    private final ReplyBuffers.@Nullable Reader reader;
    private long byteCount;
    private boolean isEvicted;

    /** {@code reader} is null if the buffer is not evicted for a stall. */
    Buffer(
        String subject,
        boolean isExemptFromShare,
        Runnable disconnector,
        ReplyBuffers.@Nullable Reader reader) {
      this.subject = subject;
      this.isExemptFromShare = isExemptFromShare;
      this.disconnector = disconnector;
      this.reader = reader;
    }

    /** Returns false, and changes nothing, if the buffer grows and there is no room for that. */
    boolean trySetSize(long newByteCount) {
      long addedBytes;
      long excessBytes;
      synchronized (AttachmentBuffers.this) {
        addedBytes = newByteCount - byteCount;
        if (addedBytes > 0 && (isEvicted || exceedsShare(addedBytes))) {
          return false;
        }
        addBytes(addedBytes);
        excessBytes = totalBytes - capacityBytes;
      }
      if (addedBytes > 0
          && excessBytes > 0
          && !evictableBuffers.tryEvictStalled(excessBytes)
          && !tryEvictAboveShare(subject, excessBytes)) {
        addBytes(-addedBytes);
        return false;
      }
      if (reader != null) {
        evictableBuffers.setSize(reader, newByteCount);
      }
      return true;
    }

    private long computeOtherBytes(Map<String, Long> bytesBySubject) {
      return bytesBySubject.getOrDefault(subject, 0L) - byteCount;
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
        if (isEvicted) {
          return;
        }
        byteCount += addedBytes;
        totalBytes += addedBytes;
        if (byteCountsBySubject.merge(subject, addedBytes, Long::sum) == 0) {
          byteCountsBySubject.remove(subject);
        }
        if (byteCount > 0 && !isExemptFromShare) {
          sharedBuffers.add(this);
        } else {
          sharedBuffers.remove(this);
        }
      }
    }
  }
}
