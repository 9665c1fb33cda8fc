package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.TimeCorrections;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchivedDecision;
import io.nomadtree.server.proto.ArchivedDevice;
import io.nomadtree.server.proto.ArchivedSettings;
import io.nomadtree.server.proto.Decision;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.IndexCatalog;
import io.nomadtree.server.proto.RemoteFinish;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredConsumer;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.Messages;
import org.jspecify.annotations.Nullable;

/**
 * Translates a log entry into an entry of the archive, which has no store keys. Chunks and
 * partition writes stay bytes. It omits what a restore derives or does not need: indexes, locks,
 * heads, segments and pruning.
 */
final class ArchiveEntries {
  private static final ByteString CHUNK_PREFIX =
      ByteString.copyFrom(ShardKeys.TransactionIndex.ALL.getPrefix(""));

  private ArchiveEntries() {}

  /**
   * Returns null if the archive needs nothing of {@code entry}. A decision is queued as it is, so
   * that only the replica that uploads it has to translate it.
   */
  static @Nullable ByteString encodeForQueue(ShardEntry entry, ByteString serializedEntry) {
    if (entry.hasDecision()) {
      return serializedEntry;
    }
    ArchivedSettings settings = translateSettings(entry.getWrites());
    return settings.getSerializedSize() == 0
        ? null
        : ArchiveEntry.newBuilder()
            .setTimestamp(entry.getTimestamp())
            .setSettings(settings)
            .build()
            .toByteString();
  }

  /** Returns a serialized {@link ArchiveEntry}. Such an entry begins with its timestamp. */
  static byte[] translateQueued(byte[] queued) {
    if (WireFormat.getTagFieldNumber(queued[0]) == ArchiveEntry.TIMESTAMP_FIELD_NUMBER) {
      return queued;
    }
    ShardEntry entry = Messages.parse(ShardEntry.parser(), queued);
    return ArchiveEntry.newBuilder()
        .setTimestamp(entry.getTimestamp())
        .setDecision(translateDecision(entry.getDecision()))
        .build()
        .toByteArray();
  }

  private static ArchivedDecision.Builder translateDecision(Decision decision) {
    ArchivedDecision.Builder archived =
        ArchivedDecision.newBuilder().setHomeKey(decision.getHomeKey());
    addDecidedWrites(archived, decision.getHomeWrites());
    for (RemoteFinish remote : decision.getRemoteFinishesList()) {
      addDecidedWrites(
          archived, Messages.parse(ShardWrites.parser(), remote.getFinish().getWrites()));
    }
    return archived;
  }

  private static void addDecidedWrites(ArchivedDecision.Builder archived, ShardWrites writes) {
    archived.addAllPartitionWrites(writes.getPartitionWritesList());
    for (int i = 0; i < writes.getPutKeysCount(); i++) {
      ByteString key = writes.getPutKeys(i);
      ByteString value = writes.getPutValues(i);
      if (KeySpace.find(key.byteAt(0)) == KeySpace.RESOLUTIONS) {
        archived.addResolutions(Messages.parse(Resolution.parser(), value));
      } else if (KeySpace.find(key.byteAt(0)) == KeySpace.DEVICES) {
        archived.setDevice(translateDevice(key.toByteArray(), value));
      } else if (key.startsWith(CHUNK_PREFIX)) {
        archived.setCompressedChunk(value);
      }
    }
    for (ByteString key : writes.getDeletedKeysList()) {
      if (KeySpace.find(key.byteAt(0)) == KeySpace.RESOLUTIONS) {
        archived.addDisplacedTransactions(ShardKeys.getResolvedId(key.toByteArray()));
      }
    }
  }

  private static ArchivedSettings translateSettings(ShardWrites writes) {
    ArchivedSettings.Builder settings = ArchivedSettings.newBuilder();
    for (int i = 0; i < writes.getPutKeysCount(); i++) {
      ByteString key = writes.getPutKeys(i);
      ByteString value = writes.getPutValues(i);
      switch (KeySpace.find(key.byteAt(0))) {
        case DEVICES -> settings.addDevices(translateDevice(key.toByteArray(), value));
        case REVOCATIONS -> settings.addRevokedSubjects(ShardKeys.getSubject(key.toByteArray()));
        case TOKEN_ENDINGS ->
            settings.addTokenEndings(Messages.parse(TokenEnding.parser(), key.substring(1)));
        case RULES -> settings.addRules(Messages.parse(StoredRules.parser(), value));
        case CONSUMERS -> settings.addConsumers(Messages.parse(StoredConsumer.parser(), value));
        case IDEMPOTENCY_SECRET -> settings.setIdempotencySecret(value);
        case INDEX_CATALOG ->
            settings.setIndexCatalog(Messages.parse(IndexCatalog.parser(), value));
        case TIMELINE -> settings.setTimeline(Messages.parse(TimeCorrections.parser(), value));
        // A decision has them, or another entry has derived them from its records.
        case NODES, RECORDS, LINKS, RESOLUTIONS, TRANSACTIONS, PACKS, INDEX_MARKERS -> {}
        // The archive has an object for each erasure.
        case ERASURES, ERASED_NODES -> {}
        // Without this marker, a restored cluster only looks for more IDs.
        case NO_LEGACY_IDS -> {}
        // A restore derives or omits them.
        case COUNTERS,
            PREPARED_ROUNDS,
            DECISIONS,
            TRANSACTION_IDS,
            RETENTION_SAMPLES,
            PRUNED_CHUNK,
            CHECKPOINTS,
            HEADS,
            SEGMENTS,
            DIRTY_MARKERS,
            LAYOUT,
            EPOCH,
            SPLIT,
            TRIMMED_SPLIT,
            OVERRIDE,
            DEFERRED_POSITIONS,
            CLOCK_STEPS,
            RETRY_LINKS,
            RETRY_LINKS_COMPLETE,
            ARCHIVE_STATE,
            ARCHIVE_QUEUE,
            WAITING_LINKS,
            WAITING_LINKS_COMPLETE,
            WAITING_LINKS_RECEIVED,
            REPLACED_RESOLUTIONS,
            READ_LEASES,
            PURGE_MARK,
            GRANTED_NAMES,
            UNREPORTED_WORK,
            MERGED_NODES,
            INDEX_STATE,
            INDEX_ENTRIES,
            INDEX_PENDING,
            POSITION_LEASES,
            PARTITION_LEASES,
            SWEEP_JOB,
            SWEEP_PROGRESS -> {}
        case null -> {}
      }
    }
    for (ByteString key : writes.getDeletedKeysList()) {
      switch (KeySpace.find(key.byteAt(0))) {
        case REVOCATIONS -> settings.addReinstatedSubjects(ShardKeys.getSubject(key.toByteArray()));
        case CONSUMERS ->
            settings.addDeletedConsumers(ShardKeys.getConsumerName(key.toByteArray()));
        case null, default -> {}
      }
    }
    return settings.build();
  }

  private static ArchivedDevice.Builder translateDevice(byte[] key, ByteString value) {
    return ArchivedDevice.newBuilder()
        .setSubject(ShardKeys.getSubject(key))
        .setHomeKey(ShardKeys.getHomeKeyOfDevice(key))
        .setRecord(Messages.parse(DeviceRecord.parser(), value));
  }
}
