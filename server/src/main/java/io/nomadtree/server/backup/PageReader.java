package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.BackupChunk;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.TreeBackup;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Reads one page of a backup from a shard's store. It leaves out what was committed after the
 * backup's timestamp, and what lies outside the key range. For one use, on any thread.
 */
public final class PageReader {
  /** Also counts the records that are left out, so that a page takes bounded time. */
  private static final int MAX_VISITED_BYTES = 2 << 20;

  private final KeyValueStore store;
  private final RangeCursor cursor;
  private final KeyRange range;
  private final long timestamp;
  private final boolean isRestored;
  private final BackupPage.Builder page = BackupPage.newBuilder();
  private long visitedBytes;

  private PageReader(KeyValueStore store, RangeCursor cursor, KeyRange range, long timestamp) {
    this.store = store;
    this.cursor = cursor;
    this.range = range;
    this.timestamp = timestamp;
    isRestored = Epochs.load(store).isRestored();
  }

  /** Returns a response with the page and the next position. */
  public static BackupResponse.Builder readPage(
      KeyValueStore store, KeyRange range, ReadBackupPage request) {
    try (RangeCursor cursor = new RangeCursor(store)) {
      PageReader reader = new PageReader(store, cursor, range, request.getTimestamp());
      BackupResponse.Builder response =
          BackupResponse.newBuilder()
              .setNextPosition(
                  reader.readSpans(
                      reader.listSpans(request.getSection()), request.getPosition().toByteArray()));
      return reader.page.getRecordsCount() == 0
          ? response
          : response.setPage(BackupFormat.encodePage(reader.page.getRecordsList()));
    }
  }

  /** The keys from {@code start} up to but excluding {@code end}, and what copies each record. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Span(byte[] start, byte[] end, BiConsumer<byte[], byte[]> copier) {
    static Span ofPrefix(byte[] prefix, BiConsumer<byte[], byte[]> copier) {
      return new Span(prefix, getEndOfPrefix(prefix), copier);
    }
  }

  private List<Span> listSpans(BackupSection section) {
    return switch (section) {
      case DEVICES -> List.of(Span.ofPrefix(ShardKeys.getDevicePrefix(), this::copyDevice));
      case TREE ->
          TreeBackup.getPrefixes().stream()
              .map(prefix -> createRangeSpan(prefix, this::copyTreeRecord))
              .toList();
      case TRANSACTIONS ->
          List.of(
              Span.ofPrefix(
                  ShardKeys.TransactionIndex.ALL.getPrefix(""), (_, value) -> copyChunk(value)),
              createRangeSpan(
                  ShardKeys.getResolutionPrefix(), (_, value) -> copyWaitingMarker(value)),
              createRangeSpan(KeySpace.REPLACED_RESOLUTIONS.getPrefix(), this::copyReplacedMarker));
      case SETTINGS ->
          List.of(
              Span.ofPrefix(
                  ShardKeys.getRevocationPrefix(),
                  (key, value) -> page.addRecords(createRecord(key, value))),
              Span.ofPrefix(
                  ShardKeys.getTokenEndingPrefix(),
                  (key, value) -> page.addRecords(createRecord(key, value))),
              Span.ofPrefix(
                  ShardKeys.getRulesPrefix(),
                  (key, value) -> page.addRecords(createRecord(key, value))),
              // An erasure is never deleted, so its nodes are read second.
              Span.ofPrefix(KeySpace.ERASURES.getPrefix(), this::copyErasure),
              Span.ofPrefix(KeySpace.ERASED_NODES.getPrefix(), this::copyErasure),
              Span.ofPrefix(ShardKeys.getConsumerPrefix(), this::copyRootRecord),
              Span.ofPrefix(KeySpace.INDEX_CATALOG.getPrefix(), this::copyRootRecord),
              Span.ofPrefix(ShardKeys.getIdempotencySecretKey(), this::copyRootRecord),
              Span.ofPrefix(ShardKeys.getNoLegacyIdsKey(), this::copyRootRecord),
              Span.ofPrefix(ShardKeys.getTimelineKey(), this::copyRootRecord));
      case BACKUP_SECTION_UNSPECIFIED, UNRECOGNIZED ->
          throw new NomadtreeException(ErrorCode.MALFORMED, "section " + section + " is unknown");
    };
  }

  /** Returns the keys in which a placement key of {@link #range} follows {@code prefix}. */
  private Span createRangeSpan(byte[] prefix, BiConsumer<byte[], byte[]> copier) {
    return new Span(
        new KeyBuilder(prefix).addLong(range.firstKey()).build(),
        getEndOfPrefix(new KeyBuilder(prefix).addLong(range.lastKey()).build()),
        copier);
  }

  /** Returns the next position, or an empty one at the end of {@code spans}. */
  private ByteString readSpans(List<Span> spans, byte[] position) {
    // The spans are not in key order, but each has a first byte of its own.
    List<Span> remaining =
        spans.stream()
            .dropWhile(span -> position.length > 0 && span.start[0] != position[0])
            .toList();
    if (remaining.isEmpty()) {
      throw new NomadtreeException(ErrorCode.MALFORMED, "the position is not one of the section");
    }
    byte[] lastKey = null;
    for (Span span : remaining) {
      boolean isResumed =
          position.length > 0
              && span.start[0] == position[0]
              && Arrays.compareUnsigned(position, span.start) > 0;
      for (cursor.seek(isResumed ? position : span.start);
          cursor.isBefore(span.end);
          cursor.next()) {
        byte[] key = cursor.getKey();
        byte[] value = cursor.getValue();
        // A larger record gets its own page, which then still fits in a request.
        if (lastKey != null && visitedBytes + value.length > MAX_VISITED_BYTES) {

          return ByteString.copyFrom(new KeyBuilder(lastKey).addByte(0).build());
        }
        visitedBytes += key.length + value.length;
        span.copier.accept(key, value);
        lastKey = key;
      }
    }
    return ByteString.EMPTY;
  }

  private void copyRootRecord(byte[] key, byte[] value) {
    page.addRecords(createRecord(key, value).setPlacementKey(NodeId.ROOT.placementKey()));
  }

  /** The root's shard gives the other shards their copies. */
  private void copyErasure(byte[] key, byte[] value) {
    if (range.contains(NodeId.ROOT.placementKey())) {
      copyRootRecord(key, value);
    }
  }

  private void copyDevice(byte[] key, byte[] value) {
    long homeKey = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    if (range.contains(homeKey)) {
      page.addRecords(createRecord(key, value).setPlacementKey(homeKey));
    }
  }

  private void copyTreeRecord(byte[] key, byte[] value) {
    if (TreeBackup.getCommitTimestamp(key, value) <= timestamp) {
      page.addRecords(createRecord(key, value).setPlacementKey(ByteBuffer.wrap(key).getLong(1)));
    }
  }

  /** The timestamp can lie between two verdicts of a chunk. */
  private void copyChunk(byte[] value) {
    StoredChunk chunk = ChunkCodec.decodeStored(store, value);
    visitedBytes += chunk.getSerializedSize();
    Verdict first = chunk.getTransactions(0).getVerdict();
    long homeKey = first.getTransaction().getHomeKey();
    if (!range.contains(homeKey) || first.getTimestamp() > timestamp) {
      return;
    }
    TransactionStore transactions = new TransactionStore(store);
    BackupChunk.Builder copy = BackupChunk.newBuilder();
    for (StoredTransaction stored : chunk.getTransactionsList()) {
      Verdict verdict = stored.getVerdict();
      if (verdict.getTimestamp() > timestamp) {
        break;
      }
      if (isDisplaced(transactions, verdict, chunk)) {
        continue;
      }
      copy.getChunkBuilder().addTransactions(stored);
      Resolution resolution =
          verdict.getStatus() == VerdictStatus.COMMITTED
              ? null
              : transactions.loadResolutionRecord(verdict.getTransaction(), timestamp);
      if (resolution != null && isResolved(resolution)) {
        copy.addResolutions(resolution.toBuilder().clearWaitingAttempt().clearWaitingVerdict());
      }
    }
    page.addRecords(BackupRecord.newBuilder().setPlacementKey(homeKey).setChunk(copy));
  }

  private void copyReplacedMarker(byte[] key, byte[] value) {
    if (ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) > timestamp) {
      copyWaitingMarker(value);
    }
  }

  /** No chunk can carry a marker, because its first attempt need not have been resent yet. */
  private void copyWaitingMarker(byte[] value) {
    Resolution record = Messages.parse(Resolution.parser(), value);
    if (record.hasWaitingVerdict()
        && record.getWaitingVerdict().getTimestamp() <= timestamp
        && !isResolved(record)) {
      Resolution marker =
          record.toBuilder().clearResolvedBy().clearDismissed().clearRedirects().build();
      page.addRecords(
          BackupFormat.createEntryRecord(
                  ShardKeys.getResolutionKey(marker.getTransaction()), marker.toByteString())
              .setPlacementKey(marker.getTransaction().getHomeKey()));
    }
  }

  /** Returns whether {@code record} had resolved its work at the backup's timestamp. */
  private boolean isResolved(Resolution record) {
    return record.hasResolvedBy() && record.getResolvedBy().getCommitTimestamp() <= timestamp;
  }

  /** Returns whether the backup has a later verdict of the ID, which has displaced this one. */
  private boolean isDisplaced(TransactionStore transactions, Verdict verdict, StoredChunk chunk) {
    TransactionLocation location =
        isRestored ? transactions.loadLocation(verdict.getTransaction()) : null;
    return location != null
        && location.getChunkTimestamp() != TransactionStore.getTimestamp(chunk)
        && transactions.loadTransactions(location).stream()
            .allMatch(successor -> successor.getVerdict().getTimestamp() <= timestamp);
  }

  private static BackupRecord.Builder createRecord(byte[] key, byte[] value) {
    return BackupFormat.createEntryRecord(key, UnsafeByteOperations.unsafeWrap(value));
  }

  /** Returns the lowest key above all keys with {@code prefix}, whose first byte is below 255. */
  private static byte[] getEndOfPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == -1) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }
}
