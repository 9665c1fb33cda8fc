package io.nomadtree.server.archive;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.ArchiveStop;

/** The archive holds a history that this cluster does not continue, so the cluster has to stop. */
final class ArchiveConflictException extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  private final ArchiveStop stop;

  private ArchiveConflictException(String reason, String location) {
    super(ErrorCode.UNAVAILABLE, reason);
    stop = ArchiveStop.newBuilder().setReason(reason).setLocation(location).build();
  }

  static ArchiveConflictException createSealed(String location, int successorEpoch) {
    return new ArchiveConflictException(
        "a restore from the archive %s has replaced this cluster with one of epoch %s"
            .formatted(location, Integer.toUnsignedString(successorEpoch)),
        /* location= */ "");
  }

  static ArchiveConflictException createStale(String location, int shardId) {
    return new ArchiveConflictException(
        ("the archive %s has commits that shard %d lacks, so its data directories are old copies;"
                + " start the current ones, or restore from the archive")
            .formatted(location, shardId),
        location);
  }

  static ArchiveConflictException createUsed(String location) {
    return new ArchiveConflictException(
        ("this cluster began empty, but the archive %s belongs to another one; restore from that"
                + " archive, or configure another location")
            .formatted(location),
        location);
  }

  ArchiveStop getStop() {
    return stop;
  }
}
