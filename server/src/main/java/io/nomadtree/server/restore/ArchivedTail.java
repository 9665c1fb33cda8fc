package io.nomadtree.server.restore;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.shard.ChunkCodec;
import java.util.List;
import java.util.function.Consumer;

/**
 * The archived transactions above a cut.
 *
 * @param completeThrough up to which it has every commit of the cut's epoch, or 0
 * @param logs from the epoch of the cut on. Each counts up to where the next epoch continues it
 * @param laterOrigins of the epochs after the cut's
 * @param idempotencySecret what the IDs of the transactions derive from, or empty if the tail has
 *     no write of it
 */
public record ArchivedTail(
    long cut,
    long completeThrough,
    List<RestorePlan.EpochLog> logs,
    List<EpochOrigin> laterOrigins,
    ByteString idempotencySecret) {
  static final ArchivedTail EMPTY = new ArchivedTail(0, 0, List.of(), List.of(), ByteString.EMPTY);

  /** Passes on the chunks with a verdict above the cut, ascending by their last verdict. */
  public void readChunks(ArchiveReader reader, Consumer<StoredChunk> consumer) {
    logs.forEach(log -> readChunks(reader, log.blocks(), cut, log.cut(), consumer));
  }

  /**
   * Passes on the chunks with a verdict above {@code after}, without their verdicts above {@code
   * through}.
   */
  static void readChunks(
      ArchiveReader reader,
      List<LogScanner.Block> blocks,
      long after,
      long through,
      Consumer<StoredChunk> consumer) {
    LogMerger.mergeBlocks(
            reader, blocks.stream().filter(block -> block.highestTimestamp() > after).toList())
        .filter(entry -> entry.getTimestamp() > after)
        .map(ArchiveEntry::getDecision)
        .filter(decision -> !decision.getCompressedChunk().isEmpty())
        .map(
            decision ->
                ChunkCodec.decodeDecided(
                    decision.getCompressedChunk(), decision.getPartitionWritesList()))
        .map(chunk -> limitChunk(chunk, through))
        .filter(chunk -> chunk.getTransactionsCount() > 0)
        .forEachOrdered(consumer);
  }

  long getHighestTimestamp() {
    return logs.stream()
        .flatMap(log -> log.blocks().stream())
        .mapToLong(LogScanner.Block::highestTimestamp)
        .max()
        .orElse(0);
  }

  private static StoredChunk limitChunk(StoredChunk chunk, long through) {
    return chunk.toBuilder()
        .clearTransactions()
        .addAllTransactions(
            chunk.getTransactionsList().stream()
                .filter(stored -> stored.getVerdict().getTimestamp() <= through)
                .toList())
        .build();
  }
}
