package io.nomadtree.server.sync;

import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.retention.RetentionPolicy;

/**
 * The tunable parts of a node's protocol classes.
 *
 * @param cacheBytes the heap for decoded nodes and shared download chunks, for all shards together
 * @param evaluationBytes the heap for usual evaluations, and again for large ones. Reads get half
 *     as much on the node that accepts them, and again on the leaders that answer. So do uploads to
 *     the archive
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
