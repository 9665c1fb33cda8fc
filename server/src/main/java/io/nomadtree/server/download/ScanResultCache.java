package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leaders' answers to this node's scans of leased partitions. An answer depends only on the
 * tasks and on the states of their partitions at both watermarks, so it serves all devices whose
 * watermarks lie between the same two changes. Thread-safe.
 */
final class ScanResultCache {
  private static final int MAX_RESULTS_PER_KEY = 64;
  private static final int HEAP_BYTES_PER_RESULT = 256;

  private record Key(ByteString tasks, int pageBytes) {
    Key(ScanRequest request) {
      this(request.getTasks(), request.getPageBytes());
    }
  }

  /** The answer for {@code to}, and each watermark from {@code from} below {@code nextChange}. */
  private record Result(long from, long nextChange, long to, ScanResponse response) {}

  private final LruCache<Key, List<Result>> resultsByKey;
  private final long maxBytesPerKey;

  ScanResultCache(NodeMemory memory, long maxBytes) {
    resultsByKey = memory.createCache(maxBytes);
    maxBytesPerKey = maxBytes / 2;
  }

  /** Returns the answer to {@code request}, whose partitions do not change in {@code unchanged}. */
  @Nullable ScanResponse findResponse(ScanRequest request, HeldLeases.Range unchanged) {
    if (unchanged.contains(request.getTo())) {
      for (Result result : listResults(new Key(request))) {
        if (result.from <= request.getFrom()
            && request.getFrom() < result.nextChange
            && unchanged.contains(result.to)) {
          return result.response;
        }
      }
    }
    return null;
  }

  /** {@code response} has {@code next_change} and all of its chunks. */
  synchronized void addResponse(ScanRequest request, ScanResponse response) {
    Key key = new Key(request);
    long from = request.getFrom();
    List<Result> others = new ArrayList<>();
    for (Result known : listResults(key)) {
      if (known.nextChange != response.getNextChange()) {
        others.add(known);
      } else if (request.getFrom() <= known.to && known.from <= request.getTo()) {
        // The two ranges without a change overlap.
        from = Math.min(from, known.from);
      }
    }
    ScanResponse reusable =
        response.toBuilder().clearClock().clearTerm().clearIsDistant().clearLeases().build();
    List<Result> results = new ArrayList<>();
    results.add(new Result(from, response.getNextChange(), request.getTo(), reusable));
    long byteCount = estimateHeapBytes(results.getFirst());
    for (Result other : others) {
      if (results.size() < MAX_RESULTS_PER_KEY
          && byteCount + estimateHeapBytes(other) <= maxBytesPerKey) {
        results.add(other);
        byteCount += estimateHeapBytes(other);
      }
    }
    resultsByKey.put(key, results, key.tasks.size() + byteCount);
  }

  private static long estimateHeapBytes(Result result) {
    return (long) HEAP_BYTES_PER_RESULT + result.response.getSerializedSize();
  }

  private List<Result> listResults(Key key) {
    return Objects.requireNonNullElse(resultsByKey.get(key), List.of());
  }

  void clear() {
    resultsByKey.clear();
  }
}
