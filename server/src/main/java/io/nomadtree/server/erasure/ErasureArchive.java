package io.nomadtree.server.erasure;

import io.nomadtree.server.objectstore.ObjectStore;
import org.jspecify.annotations.Nullable;

/** The archive's part in erasures. Call it on the scheduler of the root's shard. */
public interface ErasureArchive {
  /** Its objects are {@code ErasureDocument}s. They belong to no epoch, and are never deleted. */
  String DIRECTORY = "erasures/";

  /** Returns null if the cluster has no archive. */
  @Nullable ObjectStore findStore();

  /**
   * Returns a timestamp below which the archive has no page and no entry, or 0 if none is known.
   */
  long getRetainedFrom();

  /**
   * Takes base backups and shortens the retention, until nothing up to {@code timestamp} is left.
   */
  void expireThrough(long timestamp);

  /** {@code listener} runs on the shard's scheduler once the {@code attachment_gap} has risen. */
  void setGapListener(Runnable listener);
}
