package io.nomadtree.server.restore;

import com.google.protobuf.ByteString;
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
import java.util.OptionalLong;

/**
 * Checks a range of one shard's segments, and groups them into the blocks that a {@link LogMerger}
 * loads. For one use.
 */
final class LogScanner {
  /** Stands for the first segment that exists. */
  static final long FIRST_EXISTING = -1;

  /** Stands for the end of the segments that exist. */
  static final long UNLIMITED = Long.MAX_VALUE;

  private static final int MAX_BLOCK_BYTES = 1 << 20;
  private static final int MAX_BLOCK_SEGMENTS = 64;

  /**
   * Consecutive segments, with the range of their entries' timestamps, and any secret that they
   * set.
   */
  @SuppressWarnings("ArrayRecordComponent") // A day can have millions of positions.
  record Block(
      int epoch,
      int shardId,
      long[] positions,
      long lowestTimestamp,
      long highestTimestamp,
      ByteString idempotencySecret) {}

  /** The segment at {@code position} is missing or damaged. */
  record Damage(int shardId, long position, DamagedObjectException error) {
    /** Returns whether the cut of {@code manifest} needs nothing from the position on. */
    boolean follows(ArchiveManifest manifest) {
      return findNextPosition(manifest, shardId).orElse(0) <= position;
    }
  }

  private final ArchiveReader reader;
  private final int epoch;
  private final int shardId;
  private final List<Block> blocks;
  private final List<Long> blockPositions = new ArrayList<>();
  private LongSummaryStatistics blockTimestamps = new LongSummaryStatistics();
  private ByteString blockSecret = ByteString.EMPTY;
  private long blockBytes;
  private long position;

  /** The scan adds its blocks to {@code blocks}. */
  LogScanner(ArchiveReader reader, int epoch, int shardId, List<Block> blocks) {
    this.reader = reader;
    this.epoch = epoch;
    this.shardId = shardId;
    this.blocks = blocks;
  }

  /** Returns an empty result if {@code manifest} lacks the shard. */
  static OptionalLong findNextPosition(ArchiveManifest manifest, int shardId) {
    return manifest.getShardsList().stream()
        .filter(shard -> shard.getShardId() == shardId)
        .mapToLong(ManifestShard::getNextPosition)
        .findFirst();
  }

  /**
   * Adds the segments between two manifests to {@code blocks}. Returns the first damage of each
   * shard that has any.
   */
  static List<Damage> scanRounds(
      ArchiveReader reader, ArchiveManifest start, ArchiveManifest end, List<Block> blocks) {
    List<Damage> damages = new ArrayList<>();
    for (ManifestShard shard : end.getShardsList()) {
      new LogScanner(reader, end.getEpoch(), shard.getShardId(), blocks)
          .scanSegments(
              Math.max(
                  shard.getFirstPosition(), findNextPosition(start, shard.getShardId()).orElse(0)),
              shard.getNextPosition())
          .ifPresent(damages::add);
    }
    return damages;
  }

  /** As {@link #scanSegments}, but it continues with the next segment after each damage. */
  List<Damage> scanPastDamage(long firstPosition, long endPosition) {
    List<Damage> damages = new ArrayList<>();
    for (Optional<Damage> damage = scanSegments(firstPosition, endPosition); damage.isPresent(); ) {
      damages.add(damage.get());
      damage =
          scanSegments(findPositionAfter(damage.get().position).orElse(endPosition), endPosition);
    }
    return damages;
  }

  /**
   * Scans from {@code firstPosition} up to but excluding {@code endPosition}, and stops at the
   * first segment that is missing or damaged.
   */
  Optional<Damage> scanSegments(long firstPosition, long endPosition) {
    position = firstPosition;
    if (position >= endPosition) {
      return Optional.empty();
    }
    try {
      for (String group : listGroupsFrom(Math.max(position, 0))) {
        if (position < endPosition) {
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

  private Optional<Long> findPositionAfter(long previous) {
    return listGroupsFrom(previous).stream()
        .flatMap(group -> reader.listNumbered(group).stream())
        .map(ArchiveNames::parseNumber)
        .filter(listed -> listed > previous)
        .findFirst();
  }

  private List<String> listGroupsFrom(long firstPosition) {
    String name = ArchiveNames.getSegmentName(epoch, shardId, firstPosition);
    return reader.listNumbered(ArchiveNames.getSegmentDirectory(epoch, shardId)).stream()
        .filter(group -> name.startsWith(group) || name.compareTo(group) < 0)
        .toList();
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
    if (position != FIRST_EXISTING && segment.getFirstPosition() != position) {
      throw createMissingError();
    }
    position = segment.getFirstPosition() + segment.getEntriesCount();
    blockPositions.add(segment.getFirstPosition());
    blockBytes += segment.getSerializedSize();
    for (ArchiveEntry entry : segment.getEntriesList()) {
      blockTimestamps.accept(entry.getTimestamp());
      if (!entry.getSettings().getIdempotencySecret().isEmpty()) {
        blockSecret = entry.getSettings().getIdempotencySecret();
      }
    }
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
              blockTimestamps.getMax(),
              blockSecret));
    }
    blockPositions.clear();
    blockTimestamps = new LongSummaryStatistics();
    blockSecret = ByteString.EMPTY;
    blockBytes = 0;
  }

  private DamagedObjectException createMissingError() {
    return new DamagedObjectException(
        ArchiveNames.getSegmentName(epoch, shardId, position), "is missing");
  }
}
