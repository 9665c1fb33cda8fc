package io.nomadtree.server.sync;

import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.retention.RetentionPolicy;

/**
 * The tunable parts of a node's protocol classes.
 *
 * @param cacheBytes the heap for decoded nodes and shared download chunks, for all shards together
 * @param isRestoreTarget whether the cluster serves nothing until a backup is restored into it
 */
public record NodeSettings(
    RetentionPolicy retention, long cacheBytes, boolean isRestoreTarget, ArchiveSettings archive) {
  public NodeSettings(RetentionPolicy retention, long cacheBytes, boolean isRestoreTarget) {
    this(retention, cacheBytes, isRestoreTarget, ArchiveSettings.UNCONFIGURED);
  }

  public NodeSettings(RetentionPolicy retention, long cacheBytes) {
    this(retention, cacheBytes, false);
  }

  public NodeSettings withRestoreTarget(boolean value) {
    return new NodeSettings(retention, cacheBytes, value, archive);
  }

  public NodeSettings withArchive(ArchiveSettings value) {
    return new NodeSettings(retention, cacheBytes, isRestoreTarget, value);
  }

  /** Uses the default retention and 40% of the heap. */
  public static NodeSettings createDefault() {
    return new NodeSettings(RetentionPolicy.DEFAULT, Runtime.getRuntime().maxMemory() * 2 / 5);
  }
}
