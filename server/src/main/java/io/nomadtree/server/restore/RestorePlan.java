package io.nomadtree.server.restore;

import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.proto.TokenEndingList;
import java.util.List;
import java.util.Optional;

/**
 * What a restore loads from an archive. Each object was intact when the plan was made.
 *
 * @param origins those of the cut's epoch
 * @param logs from the epoch of the base to that of the cut
 * @param access the newest revocations and token endings
 * @param lostCeiling the highest timestamp that the archive knows of any epoch
 * @param isLatest whether the archive has no later cut
 */
public record RestorePlan(
    Cut cut,
    List<EpochOrigin> origins,
    BaseBackup base,
    List<EpochLog> logs,
    Optional<TokenEndingList> access,
    long lostCeiling,
    boolean isLatest) {
  /** The segments of one epoch up to the manifest {@code end}, which apply up to {@code cut}. */
  record EpochLog(ArchiveManifest end, long cut, List<LogScanner.Block> blocks) {}

  RestorePlan withoutAccess() {
    return new RestorePlan(cut, origins, base, logs, Optional.empty(), lostCeiling, isLatest);
  }

  public long countSegments() {
    return logs.stream()
        .flatMap(log -> log.blocks.stream())
        .mapToLong(block -> block.positions().length)
        .sum();
  }
}
