package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.ObjectStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a node takes part in the archive.
 *
 * @param location names the store in messages. It is {@link #NO_LOCATION} if the operator has
 *     turned the archive off, and empty if the configuration does not mention one. Only the former
 *     ends the queues, so one node with an old configuration loses nothing
 * @param store null for those two locations
 * @param maxQueueBytes of each shard
 * @param baseInterval the time between two base backups
 * @param retention how far back a restore can go
 */
public record ArchiveSettings(
    String location,
    @Nullable ObjectStore store,
    long maxQueueBytes,
    GatePolicy gate,
    Duration baseInterval,
    Duration retention) {
  public static final String NO_LOCATION = "none";
  public static final long DEFAULT_MAX_QUEUE_BYTES = 4L << 30;
  public static final Duration DEFAULT_BASE_INTERVAL = Duration.ofDays(1);
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
  public static final ArchiveSettings UNCONFIGURED = createDefault("", null);

  /**
   * What waits for the archive.
   *
   * @param isRequired whether a reply fails if the archive does not catch up in time
   * @param holdsSyncs whether the verdicts and watermarks of devices wait
   * @param holdsFeed whether the feed delivers only archived commits
   */
  public record GatePolicy(boolean isRequired, boolean holdsSyncs, boolean holdsFeed) {
    /**
     * Syncs do not wait, because devices can resend their work. Turn that on if an acknowledged
     * order must outlast both the cluster and its device. journal/archive.md has the cost.
     */
    public static final GatePolicy DEFAULT = new GatePolicy(false, false, true);
  }

  public static ArchiveSettings createDefault(String location, @Nullable ObjectStore store) {
    return new ArchiveSettings(
        location,
        store,
        DEFAULT_MAX_QUEUE_BYTES,
        GatePolicy.DEFAULT,
        DEFAULT_BASE_INTERVAL,
        DEFAULT_RETENTION);
  }

  public boolean isTurnedOff() {
    return location.equals(NO_LOCATION);
  }
}
