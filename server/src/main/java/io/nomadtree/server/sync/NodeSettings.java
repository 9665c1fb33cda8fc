package io.nomadtree.server.sync;

import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.retention.RetentionPolicy;

/**
 * The tunable parts of a node's protocol classes.
 *
 * @param cacheBytes the full size of the caches for decoded nodes and shared download chunks
 * @param evaluationBytes the most heap that usual evaluations take, and again large ones, while it
 *     is free. Each other kind of task takes up to half as much
 * @param isRestoreTarget whether the cluster serves nothing until a backup is restored into it
 */
public record NodeSettings(
    RetentionPolicy retention,
    long cacheBytes,
    long evaluationBytes,
    boolean isRestoreTarget,
    ArchiveSettings archive) {
  public NodeSettings(RetentionPolicy retention, long cacheBytes, long evaluationBytes) {
    this(retention, cacheBytes, evaluationBytes, false, ArchiveSettings.UNCONFIGURED);
  }

  public NodeSettings withRestoreTarget(boolean value) {
    return new NodeSettings(retention, cacheBytes, evaluationBytes, value, archive);
  }

  public NodeSettings withArchive(ArchiveSettings value) {
    return new NodeSettings(retention, cacheBytes, evaluationBytes, isRestoreTarget, value);
  }
}
