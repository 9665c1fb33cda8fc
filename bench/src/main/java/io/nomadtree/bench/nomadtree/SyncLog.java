package io.nomadtree.bench.nomadtree;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/** What a run keeps for its checks: all verdicts and a sample of the downloads. Thread-safe. */
final class SyncLog {
  /** A prime, so that the sample includes the key account's devices in their real proportion. */
  private static final int SAMPLE_INTERVAL = 499;

  private final Map<Integer, ByteString> verdictsBySync = new ConcurrentHashMap<>();
  private final Map<Integer, List<ByteString>> sampledChunksBySync = new ConcurrentHashMap<>();
  private final LongAdder replyByteCount = new LongAdder();

  private final Queue<Long> latencyNanos = new ConcurrentLinkedQueue<>();

  void add(int syncIndex, ApiConnection.SyncReply reply, long elapsedNanos) {
    latencyNanos.add(elapsedNanos);
    verdictsBySync.put(
        syncIndex,
        VerdictBatch.newBuilder().addAllVerdicts(reply.verdicts()).build().toByteString());
    replyByteCount.add(reply.byteCount());
    if (syncIndex % SAMPLE_INTERVAL == 0) {
      sampledChunksBySync.put(syncIndex, reply.chunks());
    }
  }

  List<Verdict> getVerdicts(int syncIndex) throws InvalidProtocolBufferException {
    return VerdictBatch.parseFrom(Objects.requireNonNull(verdictsBySync.get(syncIndex)))
        .getVerdictsList();
  }

  /** Returns the chunks of the sampled downloads, by sync index. */
  Map<Integer, List<ByteString>> getSampledDownloads() {
    return sampledChunksBySync;
  }

  /** Returns the queue that receives the latency of each sync. */
  Queue<Long> getLatencyNanos() {
    return latencyNanos;
  }

  long getReplyByteCount() {
    return replyByteCount.sum();
  }
}
