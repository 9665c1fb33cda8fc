package io.nomadtree.server.restore;

import io.nomadtree.server.proto.ArchiveEntry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Merges the entries of all shards by timestamp, which is an order in which they can apply: a
 * decision that waited for another's locks has only higher timestamps. A block is loaded when the
 * merge reaches its lowest timestamp, so memory holds about one for each shard.
 */
final class LogMerger implements Iterator<ArchiveEntry> {
  private final ArchiveReader reader;
  private final Queue<LogScanner.Block> blocks =
      new PriorityQueue<>(Comparator.comparingLong(LogScanner.Block::lowestTimestamp));
  private final Queue<ArchiveEntry> entries =
      new PriorityQueue<>(Comparator.comparingLong(ArchiveEntry::getTimestamp));

  private LogMerger(ArchiveReader reader, List<LogScanner.Block> blocks) {
    this.reader = reader;
    this.blocks.addAll(blocks);
  }

  /** Returns a lazy stream. */
  static Stream<ArchiveEntry> mergeBlocks(ArchiveReader reader, List<LogScanner.Block> blocks) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(new LogMerger(reader, blocks), Spliterator.ORDERED),
        false);
  }

  @Override
  public boolean hasNext() {
    return !entries.isEmpty() || !blocks.isEmpty();
  }

  @Override
  public ArchiveEntry next() {
    while (!blocks.isEmpty()
        && (entries.isEmpty()
            || blocks.element().lowestTimestamp() <= entries.element().getTimestamp())) {
      loadBlock(blocks.remove());
    }
    return entries.remove();
  }

  private void loadBlock(LogScanner.Block block) {
    reader
        .awaiter()
        .awaitEach(
            Arrays.stream(block.positions()).boxed().toList(),
            reader.parallelism(),
            position -> reader.readSegment(block.epoch(), block.shardId(), position),
            (_, segment) -> entries.addAll(segment.getEntriesList()));
  }
}
