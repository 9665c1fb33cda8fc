package io.nomadtree.bench.nomadtree;

import com.google.protobuf.ByteString;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.ObservedHash;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The hash of every contact and note at every timestamp, which a real device computes from its
 * replica. All values are longer than 32 bytes, so an SDK observes their hashes. Thread-safe.
 */
final class LeafHistory {
  static final String INITIAL_TEXT = "x".repeat(48);

  private static final ByteString INITIAL_HASH = computeHash(INITIAL_TEXT);
  private static final long NOT_COMMITTED = Long.MAX_VALUE;

  /** Sends an upload. */
  interface Sender {
    ApiConnection.SyncReply send() throws IOException;
  }

  /**
   * An upload that is in progress or complete.
   *
   * @param priorWatermark the highest that any device had received before the upload was sent
   * @param hashes those of the written values, concatenated
   */
  private record SentUpload(
      long priorWatermark, ByteString hashes, CompletableFuture<long[]> commitTimestamps) {}

  private record Write(SentUpload upload, int transactionIndex, @Nullable Write previous) {}

  private final Map<Long, Write> lastWritesByLeaf = new ConcurrentHashMap<>();
  private final AtomicLong highestWatermark;

  LeafHistory(long initialTimestamp) {
    highestWatermark = new AtomicLong(initialTimestamp);
  }

  /** Calls {@code sender}, and records the writes of {@code upload} that it commits. */
  ApiConnection.SyncReply recordUpload(Workload.Upload upload, Sender sender) throws IOException {
    ByteString.Output hashes = ByteString.newOutput(upload.leafIds().length * INITIAL_HASH.size());
    for (String text : upload.leafValues()) {
      computeHash(text).writeTo(hashes);
    }
    SentUpload sent =
        new SentUpload(highestWatermark.get(), hashes.toByteString(), new CompletableFuture<>());
    for (int i = 0; i < upload.leafIds().length; i++) {
      int index = i;
      lastWritesByLeaf.compute(upload.leafIds()[i], (_, last) -> new Write(sent, index, last));
    }
    try {
      ApiConnection.SyncReply reply = sender.send();
      sent.commitTimestamps.complete(
          reply.verdicts().stream().mapToLong(LeafHistory::getCommitTimestamp).toArray());
      highestWatermark.accumulateAndGet(reply.end().getWatermark(), Math::max);
      return reply;
    } catch (IOException | RuntimeException e) {
      sent.commitTimestamps.completeExceptionally(e);
      throw e;
    }
  }

  /**
   * Returns the hash of the leaf of a transaction in its author's view: the tree at {@code base},
   * with the earlier transactions of {@code upload} on top. It waits only for uploads of that leaf
   * that were sent before any device had received {@code base}.
   */
  ByteString getObservedHash(Workload.Upload upload, int transactionIndex, long base) {
    long leafId = upload.leafIds()[transactionIndex];
    for (int i = transactionIndex - 1; i >= 0; i--) {
      if (upload.leafIds()[i] == leafId) {
        return computeHash(upload.leafValues()[i]);
      }
    }
    ByteString hash = INITIAL_HASH;
    long newestTimestamp = 0;
    // Concurrent uploads can commit in another order than they were sent.
    for (Write write = lastWritesByLeaf.get(leafId); write != null; write = write.previous) {
      if (write.upload.priorWatermark < base) {
        long timestamp = write.upload.commitTimestamps.join()[write.transactionIndex];
        if (timestamp <= base && timestamp > newestTimestamp) {
          newestTimestamp = timestamp;
          int offset = write.transactionIndex * INITIAL_HASH.size();
          hash = write.upload.hashes.substring(offset, offset + INITIAL_HASH.size());
        }
      }
    }
    return hash;
  }

  private static long getCommitTimestamp(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.COMMITTED ? verdict.getTimestamp() : NOT_COMMITTED;
  }

  private static ByteString computeHash(String text) {
    return ObservedHash.ofValue(Values.ofText(text));
  }
}
