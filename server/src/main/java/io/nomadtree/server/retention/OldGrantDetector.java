package io.nomadtree.server.retention;

import io.nomadtree.core.Timestamps;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.VerdictCursor;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the commits that only recorded grants have authorized, on a base that is far older than the
 * commit. A device that never downloads keeps a withdrawn grant in this way. Its work has the bytes
 * of a late upload, so the server commits it and reports it. Thread-safe.
 */
final class OldGrantDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(OldGrantDetector.class);

  /** A week by default, which is longer than a weekend offline. */
  private static final int MIN_BASE_AGE_IN_WATERMARK_AGES = 7;

  /** A new leader reads this far back, which is as long as the alert lasts. */
  private static final long FIRST_SCAN_SPAN = Timestamps.fromDurationMillis(86_400_000);

  /** A verdict is stored within this time of its timestamp. */
  private static final long SCAN_OVERLAP = Timestamps.fromDurationMillis(60_000);

  private final long minBaseAge;
  private long scannedThrough;
  private volatile long lastCommitTimestamp;

  OldGrantDetector(RetentionPolicy policy) {
    minBaseAge =
        Timestamps.fromDurationMillis(
            MIN_BASE_AGE_IN_WATERMARK_AGES * policy.getMaxWatermarkAge().toMillis());
  }

  /** Reads the commits since the last call. */
  synchronized void scanCommits(KeyValueStore store, long currentTimestamp) {
    long after = Math.max(scannedThrough, currentTimestamp - FIRST_SCAN_SPAN);
    Set<String> subjects = new TreeSet<>();
    byte[] prefix = ShardKeys.TransactionIndex.RECORDED_GRANTS.getPrefix("");
    try (VerdictCursor cursor =
        new VerdictCursor(store, prefix, Math.max(after, lastCommitTimestamp))) {
      for (StoredTransaction stored; (stored = cursor.readNext()) != null; ) {
        long timestamp = stored.getVerdict().getTimestamp();
        long base = TransactionHeads.parseHead(stored).getBase();
        if (base > 0 && timestamp - base > minBaseAge) {
          lastCommitTimestamp = timestamp;
          subjects.add(stored.getAuthor());
        }
      }
    }
    scannedThrough = currentTimestamp - SCAN_OVERLAP;
    if (!subjects.isEmpty()) {
      LOGGER.warn(
          "The subjects {} have committed under grants that they had only at a much older base",
          subjects);
    }
  }

  /** Returns the timestamp of the newest such commit that a scan has found, or 0. */
  long getLastCommitTimestamp() {
    return lastCommitTimestamp;
  }
}
