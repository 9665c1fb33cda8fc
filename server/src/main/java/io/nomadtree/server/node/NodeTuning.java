package io.nomadtree.server.node;

import io.nomadtree.server.replication.ReplicationOptions;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.sync.NodeSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The retention, memory and snapshot settings of a node. Null selects the default.
 *
 * @param retention history is kept at least this long
 * @param pinLifetime a device's pin ends if it has not advanced for this long
 * @param cacheMegabytes the heap for decoded nodes and shared download chunks
 * @param storageMemoryMegabytes the native memory for RocksDB's cache and write buffers
 * @param snapshotMegabytesPerSecond the rate at which the node sends snapshots, before compression
 */
public record NodeTuning(
    @Nullable Duration retention,
    @Nullable Duration pinLifetime,
    @Nullable Integer cacheMegabytes,
    @Nullable Integer storageMemoryMegabytes,
    @Nullable Integer snapshotMegabytesPerSecond) {
  public static final NodeTuning DEFAULT = new NodeTuning(null, null, null, null, null);

  private static final int DEFAULT_STORAGE_MEMORY_MEGABYTES = 1024;
  private static final int MIN_MEGABYTES = 64;
  private static final int MAX_SNAPSHOT_MEGABYTES_PER_SECOND = 2000;

  public NodeTuning {
    checkMegabytes("cacheMegabytes", cacheMegabytes);
    checkMegabytes("storageMemoryMegabytes", storageMemoryMegabytes);
    if (snapshotMegabytesPerSecond != null
        && (snapshotMegabytesPerSecond < 1
            || snapshotMegabytesPerSecond > MAX_SNAPSHOT_MEGABYTES_PER_SECOND)) {
      throw new IllegalArgumentException(
          "snapshotMegabytesPerSecond=%d must be from 1 to %d"
              .formatted(snapshotMegabytesPerSecond, MAX_SNAPSHOT_MEGABYTES_PER_SECOND));
    }
    var _ = createRetentionPolicy(retention, pinLifetime);
  }

  public static NodeTuning ofRetention(Duration retention) {
    return new NodeTuning(retention, null, null, null, null);
  }

  public NodeSettings createSettings() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new NodeSettings(
        createRetentionPolicy(retention, pinLifetime),
        cacheMegabytes == null ? heapBytes * 2 / 5 : (long) cacheMegabytes << 20,
        heapBytes / 8);
  }

  ReplicationOptions createReplicationOptions() {
    return snapshotMegabytesPerSecond == null
        ? ReplicationOptions.DEFAULT
        : ReplicationOptions.DEFAULT.withSnapshotBytesPerSecond(snapshotMegabytesPerSecond << 20);
  }

  long computeStorageMemoryBytes() {
    long megabytes =
        Objects.requireNonNullElse(storageMemoryMegabytes, DEFAULT_STORAGE_MEMORY_MEGABYTES);
    return megabytes << 20;
  }

  private static RetentionPolicy createRetentionPolicy(
      @Nullable Duration retention, @Nullable Duration pinLifetime) {
    Duration period = Objects.requireNonNullElse(retention, RetentionPolicy.DEFAULT.period());
    Duration defaultLifetime =
        Collections.max(List.of(period, RetentionPolicy.DEFAULT.pinLifetime()));
    return new RetentionPolicy(period, Objects.requireNonNullElse(pinLifetime, defaultLifetime));
  }

  private static void checkMegabytes(String name, @Nullable Integer value) {
    if (value != null && value < MIN_MEGABYTES) {
      throw new IllegalArgumentException(name + "=" + value + " must be at least " + MIN_MEGABYTES);
    }
  }
}
