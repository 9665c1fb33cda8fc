package io.nomadtree.server.restore;

import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.TokenEndingList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that a restore or a promotion loads from an archive. Each object was intact when the plan was
 * made.
 *
 * @param origins those of the cut's epoch
 * @param logs from the epoch of the base to that of the cut
 * @param access the newest revocations and token endings
 * @param lostCeiling the highest timestamp that the archive knows of any epoch
 * @param isLatest whether the archive has no later cut
 * @param losses a phrase for each part of the request that the archive cannot supply
 */
public record RestorePlan(
    Cut cut,
    List<EpochOrigin> origins,
    BaseBackup base,
    List<EpochLog> logs,
    ArchivedTail tail,
    Optional<TokenEndingList> access,
    List<ErasureDocument> erasures,
    long lostCeiling,
    boolean isLatest,
    List<String> losses) {
  private static final int MAX_LISTED_LOSSES = 10;

  /** The segments of one epoch up to the manifest {@code end}, which apply up to {@code cut}. */
  record EpochLog(ArchiveManifest end, long cut, List<LogScanner.Block> blocks) {}

  /** Joins the first few of {@code losses} for an error message. */
  public static String formatLosses(List<String> losses) {
    return losses.stream().limit(MAX_LISTED_LOSSES).collect(Collectors.joining(", and "))
        + (losses.size() > MAX_LISTED_LOSSES ? ", among %d losses".formatted(losses.size()) : "");
  }

  /**
   * Returns the timestamp up to which a replay of the tail meets the original trees, or 0. A
   * restore repeats each erasure at the cut, which can change what a later merge combines.
   */
  public long getCompleteThrough() {
    boolean hasLaterErasure =
        erasures.stream()
            .map(ErasureDocument::getErasure)
            .anyMatch(
                erasure ->
                    erasure.getThrough() == 0
                        || erasure.getThrough() > cut.timestamp()
                        || !tail.laterOrigins().isEmpty());
    return hasLaterErasure ? 0 : tail.completeThrough();
  }

  public long countSegments() {
    return Stream.concat(logs.stream(), tail.logs().stream())
        .flatMap(log -> log.blocks.stream())
        .distinct()
        .mapToLong(block -> block.positions().length)
        .sum();
  }
}
