package io.nomadtree.server.restore;

import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveSegment;
import io.nomadtree.server.proto.ManifestShard;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/**
 * Checks a range of one shard's segments, and groups them into the blocks that a {@link LogMerger}
 * loads. It stops at the first segment that is missing or damaged. For one use.
 */
final class LogScanner {
  /** Stands for the end of the segments that exist. */
  static final long UNLIMITED = Long.MAX_VALUE;

  private static final int MAX_BLOCK_BYTES = 1 << 20;
  private static final int MAX_BLOCK_SEGMENTS = 64;

  /** Consecutive segments, with the range of their entries' timestamps. */
  @SuppressWarnings("ArrayRecordComponent") // A day can have millions of positions.
  record Block(
      int epoch, int shardId, long[] positions, long lowestTimestamp, long highestTimestamp) {}

  /** The segment at {@code position} is the shard's first that is missing or damaged. */
  record Damage(int shardId, long position, DamagedObjectException error) {
    /** Returns whether the cut of {@code manifest} needs nothing from the position on. */
    boolean follows(ArchiveManifest manifest) {
      return getNextPosition(manifest, shardId) <= position;
    }
  }

  private final ArchiveReader reader;
  private final int epoch;
  private final int shardId;
  private final List<Block> blocks;
  private final List<Long> blockPositions = new ArrayList<>();
  private LongSummaryStatistics blockTimestamps = new LongSummaryStatistics();
  private long blockBytes;
  private long position;

  /** The scan adds its blocks to {@code blocks}. */
  LogScanner(ArchiveReader reader, int epoch, int shardId, List<Block> blocks) {
    this.reader = reader;
    this.epoch = epoch;
    this.shardId = shardId;
    this.blocks = blocks;
  }

  /** Returns 0 if {@code manifest} lacks the shard. */
  static long getNextPosition(ArchiveManifest manifest, int shardId) {
    return manifest.getShardsList().stream()
        .filter(shard -> shard.getShardId() == shardId)
        .mapToLong(ManifestShard::getNextPosition)
        .findFirst()
        .orElse(0);
  }

  /**
   * Scans from {@code firstPosition}, or from the first segment if that is 0, up to but excluding
   * {@code endPosition}.
   */
  Optional<Damage> scanSegments(long firstPosition, long endPosition) {
    position = firstPosition;
    try {
      for (String group : reader.listNumbered(ArchiveNames.getSegmentDirectory(epoch, shardId))) {
        String name = ArchiveNames.getSegmentName(epoch, shardId, position);
        if (position < endPosition && (name.startsWith(group) || name.compareTo(group) < 0)) {
          scanGroup(group, endPosition);
        }
      }
      if (endPosition != UNLIMITED && position < endPosition) {
        throw createMissingError();
      }
      return Optional.empty();
    } catch (DamagedObjectException e) {
      return Optional.of(new Damage(shardId, position, e));
    } finally {
      endBlock();
    }
  }

  private void scanGroup(String group, long endPosition) {
    List<Long> positions =
        reader.listNumbered(group).stream()
            .map(ArchiveNames::parseNumber)
            .filter(listed -> listed >= position && listed < endPosition)
            .toList();
    reader
        .awaiter()
        .awaitEach(
            positions,
            reader.parallelism(),
            listed -> reader.readSegment(epoch, shardId, listed),
            (_, segment) -> addSegment(segment));
  }

  private void addSegment(ArchiveSegment segment) {
    if (position != 0 && segment.getFirstPosition() != position) {
      throw createMissingError();
    }
    position = segment.getFirstPosition() + segment.getEntriesCount();
    blockPositions.add(segment.getFirstPosition());
    blockBytes += segment.getSerializedSize();
    segment.getEntriesList().stream()
        .mapToLong(ArchiveEntry::getTimestamp)
        .forEach(blockTimestamps);
    if (blockBytes >= MAX_BLOCK_BYTES || blockPositions.size() == MAX_BLOCK_SEGMENTS) {
      endBlock();
    }
  }

  private void endBlock() {
    if (!blockPositions.isEmpty()) {
      blocks.add(
          new Block(
              epoch,
              shardId,
              blockPositions.stream().mapToLong(Long::longValue).toArray(),
              blockTimestamps.getMin(),
              blockTimestamps.getMax()));
    }
    blockPositions.clear();
    blockTimestamps = new LongSummaryStatistics();
    blockBytes = 0;
  }

  private DamagedObjectException createMissingError() {
    return new DamagedObjectException(
        ArchiveNames.getSegmentName(epoch, shardId, position), "is missing");
  }
}
