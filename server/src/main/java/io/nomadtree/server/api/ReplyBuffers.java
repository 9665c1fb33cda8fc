package io.nomadtree.server.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sizes of the buffers that wait for readers. It evicts those of stalled ones. Thread-safe. */
final class ReplyBuffers {
  /** The client that a reply waits for. Thread-safe. */
  interface Reader {
    /** Returns for how long the reply has been waiting without progress, or 0. */
    long getStalledMillis();

    /** Closes the connection, which ends its request. */
    void abortConnection();
  }

  private record Candidate(Reader reader, long byteCount, long stalledMillis) {}

  private final long minStalledMillis;
  private final Map<Reader, Long> byteCountsByReader = new HashMap<>();

  /** Their connections are closing, so their buffers are about to be freed. */
  private final Set<Reader> evictedReaders = new HashSet<>();

  ReplyBuffers(long minStalledMillis) {
    this.minStalledMillis = Math.max(1, minStalledMillis);
  }

  /** A {@code byteCount} of 0 removes the buffer. */
  synchronized void setSize(Reader reader, long byteCount) {
    if (byteCount > 0) {
      byteCountsByReader.put(reader, byteCount);
    } else {
      byteCountsByReader.remove(reader);
      evictedReaders.remove(reader);
    }
  }

  /**
   * Disconnects the readers that have stalled for longest, until {@code byteCount} bytes are about
   * to be freed. Returns false, and disconnects none, if the stalled readers hold less.
   */
  boolean tryEvictStalled(long byteCount) {
    List<Reader> victims = new ArrayList<>();
    synchronized (this) {
      long missingBytes =
          byteCount - evictedReaders.stream().mapToLong(byteCountsByReader::get).sum();
      for (Candidate candidate : listCandidates()) {
        if (missingBytes > 0) {
          victims.add(candidate.reader);
          missingBytes -= candidate.byteCount;
        }
      }
      if (missingBytes > 0) {
        return false;
      }
      evictedReaders.addAll(victims);
    }
    victims.forEach(Reader::abortConnection);
    return true;
  }

  private List<Candidate> listCandidates() {
    List<Candidate> candidates = new ArrayList<>();
    byteCountsByReader.forEach(
        (reader, byteCount) -> {
          long stalledMillis = reader.getStalledMillis();
          if (stalledMillis >= minStalledMillis && !evictedReaders.contains(reader)) {
            candidates.add(new Candidate(reader, byteCount, stalledMillis));
          }
        });
    candidates.sort(Comparator.comparingLong(Candidate::stalledMillis).reversed());
    return candidates;
  }
}
