package io.nomadtree.server.node;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.ArchiveSettings.GatePolicy;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.objectstore.MountGuard;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The object {@code archive} of node.json. Null selects the default.
 *
 * @param location as in {@link ObjectStoreLocation}, like the next three, or {@code none}
 * @param keyFile encrypts the archive
 * @param maxQueueMegabytes how much each shard keeps while the archive is down
 * @param required see {@link GatePolicy}, also for the next two
 */
public record ArchiveConfiguration(
    String location,
    @Nullable URI s3Endpoint,
    @Nullable String s3Region,
    @Nullable Path s3CredentialsFile,
    @Nullable Path keyFile,
    @Nullable Duration baseInterval,
    @Nullable Duration retention,
    @Nullable Integer maxQueueMegabytes,
    @Nullable Boolean required,
    @Nullable Boolean holdSyncs,
    @Nullable Boolean holdFeed) {
  public static final String KEY_FILE = "archive.key";
  public static final ArchiveConfiguration NONE =
      new ArchiveConfiguration(
          ArchiveSettings.NO_LOCATION, null, null, null, null, null, null, null, null, null, null);

  public ArchiveConfiguration {
    if (location == null) {
      throw new IllegalArgumentException("archive.location is required");
    }
    var _ = new ObjectStoreLocation(location, s3Endpoint, s3Region, s3CredentialsFile);
    if (maxQueueMegabytes != null && maxQueueMegabytes < 1) {
      throw new IllegalArgumentException(
          "archive.maxQueueMegabytes=" + maxQueueMegabytes + " must be at least 1");
    }
    if ((baseInterval != null && !baseInterval.isPositive())
        || (retention != null && !retention.isPositive())) {
      throw new IllegalArgumentException(
          "archive.baseInterval and archive.retention must be positive");
    }
    if (location.equals(ArchiveSettings.NO_LOCATION) && Boolean.TRUE.equals(required)) {
      throw new IllegalArgumentException("archive.required is true, but archive.location is none");
    }
  }

  /** Returns null if the archive is turned off. */
  @JsonIgnore
  public @Nullable ObjectStoreLocation getStoreLocation() {
    return location.equals(ArchiveSettings.NO_LOCATION)
        ? null
        : new ObjectStoreLocation(location, s3Endpoint, s3Region, s3CredentialsFile);
  }

  /** Returns these settings for another store, or {@link #NONE} for null. */
  public ArchiveConfiguration withStoreLocation(@Nullable ObjectStoreLocation store) {
    return store == null ? NONE : withFiles(store, keyFile);
  }

  public ArchiveConfiguration withGate(GatePolicy gate) {
    return new ArchiveConfiguration(
        location,
        s3Endpoint,
        s3Region,
        s3CredentialsFile,
        keyFile,
        baseInterval,
        retention,
        maxQueueMegabytes,
        gate.isRequired(),
        gate.holdsSyncs(),
        gate.holdsFeed());
  }

  ArchiveConfiguration resolvePaths(Path directory) {
    ObjectStoreLocation store = getStoreLocation();
    return store == null
        ? this
        : withFiles(
            new ObjectStoreLocation(
                store.isS3() ? location : directory.resolve(location).normalize().toString(),
                s3Endpoint,
                s3Region,
                s3CredentialsFile == null ? null : directory.resolve(s3CredentialsFile)),
            directory.resolve(Objects.requireNonNullElse(keyFile, Path.of(KEY_FILE))));
  }

  /** Call it after {@link #resolvePaths}. The caller closes the result's store. */
  ArchiveSettings openSettings(Executor executor, MountGuard mountGuard) throws IOException {
    ObjectStoreLocation store = getStoreLocation();
    return new ArchiveSettings(
        location,
        store == null
            ? null
            : store.openStore(
                ClusterKey.read(Objects.requireNonNull(keyFile)), executor, mountGuard),
        maxQueueMegabytes == null
            ? ArchiveSettings.DEFAULT_MAX_QUEUE_BYTES
            : (long) maxQueueMegabytes << 20,
        new GatePolicy(
            Objects.requireNonNullElse(required, GatePolicy.DEFAULT.isRequired()),
            Objects.requireNonNullElse(holdSyncs, GatePolicy.DEFAULT.holdsSyncs()),
            Objects.requireNonNullElse(holdFeed, GatePolicy.DEFAULT.holdsFeed())),
        Objects.requireNonNullElse(baseInterval, ArchiveSettings.DEFAULT_BASE_INTERVAL),
        Objects.requireNonNullElse(retention, ArchiveSettings.DEFAULT_RETENTION));
  }

  private ArchiveConfiguration withFiles(ObjectStoreLocation store, @Nullable Path newKeyFile) {
    return new ArchiveConfiguration(
        store.location(),
        store.s3Endpoint(),
        store.s3Region(),
        store.s3CredentialsFile(),
        newKeyFile,
        baseInterval,
        retention,
        maxQueueMegabytes,
        required,
        holdSyncs,
        holdFeed);
  }
}
