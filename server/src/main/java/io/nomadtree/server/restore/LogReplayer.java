package io.nomadtree.server.restore;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchivedDecision;
import io.nomadtree.server.proto.ArchivedDevice;
import io.nomadtree.server.proto.ArchivedSettings;
import io.nomadtree.server.proto.BackupChunk;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredConsumer;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.tree.EncodedWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Applies archived entries to a cluster that holds their base. It builds one page while the shards
 * apply the previous one. For one use.
 */
final class LogReplayer {
  /** A page has at most this many times {@code maxPageBytes}, which limits each shard's part. */
  private static final int MAX_PART_COUNT = 32;

  private final BackupLoader loader;
  private final Awaiter awaiter;
  private final long baseTimestamp;
  private final int maxPageBytes;
  private final List<BackupRecord> page = new ArrayList<>();
  private final Map<KeyRange, Long> partBytesByRange = new HashMap<>();
  private long pageBytes;
  private CompletableFuture<?> lastPage = CompletableFuture.completedFuture(null);

  LogReplayer(BackupLoader loader, Awaiter awaiter, long baseTimestamp, int maxPageBytes) {
    this.loader = loader;
    this.awaiter = awaiter;
    this.baseTimestamp = baseTimestamp;
    this.maxPageBytes = maxPageBytes;
  }

  /**
   * Adds the part of {@code entry} that the base lacks, up to {@code cut}. The base was read while
   * pins and settings changed, so their writes apply also from below its timestamp.
   */
  void addEntry(ArchiveEntry entry, long cut) {
    ArchivedDecision decision = entry.getDecision();
    if (entry.getTimestamp() > baseTimestamp && !decision.getCompressedChunk().isEmpty()) {
      addVerdicts(decision, cut);
    }
    if (entry.getTimestamp() <= cut) {
      if (decision.hasDevice()) {
        addDevice(decision.getDevice(), cut);
      }
      addSettings(entry.getSettings(), cut);
    }
  }

  /**
   * Adds the revocations, and the secret of the tail. Each can differ between two runs, so each has
   * a page of its own after the log.
   */
  void addNewestSettings(RestorePlan plan) {
    sendPage();
    plan.access().ifPresent(access -> addRecord(BackupRecord.newBuilder().setAccess(access)));
    if (!plan.tail().idempotencySecret().isEmpty()) {
      sendPage();
      addRootEntry(ShardKeys.getIdempotencySecretKey(), plan.tail().idempotencySecret());
    }
  }

  /** Returns once the shards have applied everything. */
  void finishReplay() {
    sendPage();
    awaiter.await(lastPage);
  }

  /** Either end of the range can lie between two verdicts of the decision. */
  private void addVerdicts(ArchivedDecision decision, long cut) {
    StoredChunk.Builder chunk = StoredChunk.newBuilder();
    Set<TransactionId> ids = new HashSet<>();
    for (StoredTransaction stored :
        ChunkCodec.decodeDecided(decision.getCompressedChunk(), decision.getPartitionWritesList())
            .getTransactionsList()) {
      if (isReplayed(stored.getVerdict().getTimestamp(), cut)) {
        chunk.addTransactions(stored);
        ids.add(stored.getVerdict().getTransaction());
      }
    }
    if (ids.isEmpty()) {
      return;
    }
    for (TransactionId id : decision.getDisplacedTransactionsList()) {
      if (ids.contains(id)) {
        addRecord(createRecord(id.getHomeKey()).setDisplacedTransaction(id));
      }
    }
    addRecord(
        createRecord(decision.getHomeKey()).setChunk(BackupChunk.newBuilder().setChunk(chunk)));
    for (ByteString serialized : decision.getPartitionWritesList()) {
      EncodedWrite write = new EncodedWrite(serialized);
      if (isReplayed(write.getTimestamp(), cut)) {
        addRecord(createRecord(write.getPlacementKey()).setPartitionWrite(serialized));
      }
    }
    for (Resolution resolution : decision.getResolutionsList()) {
      if (ids.contains(
          resolution.hasResolvedBy()
              ? resolution.getResolvedBy().getTransaction()
              : resolution.getWaitingAttempt())) {
        addRecord(createRecord(resolution.getTransaction().getHomeKey()).setResolution(resolution));
      }
    }
  }

  private boolean isReplayed(long timestamp, long cut) {
    return timestamp > baseTimestamp && timestamp <= cut;
  }

  /** A device can have a watermark from a shard whose clock is ahead of its home's. */
  private void addDevice(ArchivedDevice device, long cut) {
    DeviceRecord record = device.getRecord();
    addRecord(
        BackupFormat.createEntryRecord(
                ShardKeys.getDeviceKey(device.getSubject(), device.getHomeKey()),
                record.toBuilder().setPin(Math.min(record.getPin(), cut)).build().toByteString())
            .setPlacementKey(device.getHomeKey()));
  }

  private void addSettings(ArchivedSettings settings, long cut) {
    settings.getDevicesList().forEach(device -> addDevice(device, cut));
    for (StoredRules rules : settings.getRulesList()) {
      addRecord(
          BackupFormat.createEntryRecord(
              ShardKeys.getRulesKey(rules.getRules().getVersion()), rules.toByteString()));
    }
    for (StoredConsumer consumer : settings.getConsumersList()) {
      addRootEntry(ShardKeys.getConsumerKey(consumer.getName()), consumer.toByteString());
    }
    for (String name : settings.getDeletedConsumersList()) {
      addRecord(
          createRecord(NodeId.ROOT.placementKey())
              .setDeletedKey(ByteString.copyFrom(ShardKeys.getConsumerKey(name))));
    }
    if (!settings.getIdempotencySecret().isEmpty()) {
      addRootEntry(ShardKeys.getIdempotencySecretKey(), settings.getIdempotencySecret());
    }
    if (settings.hasIndexCatalog()) {
      addRootEntry(KeySpace.INDEX_CATALOG.getPrefix(), settings.getIndexCatalog().toByteString());
    }
    if (settings.hasTimeline()) {
      addRootEntry(ShardKeys.getTimelineKey(), settings.getTimeline().toByteString());
    }
  }

  private void addRootEntry(byte[] key, ByteString value) {
    addRecord(
        BackupFormat.createEntryRecord(key, value).setPlacementKey(NodeId.ROOT.placementKey()));
  }

  private static BackupRecord.Builder createRecord(long placementKey) {
    return BackupRecord.newBuilder().setPlacementKey(placementKey);
  }

  private void addRecord(BackupRecord.Builder builder) {
    BackupRecord record = builder.build();
    long byteCount = record.getSerializedSize();
    boolean isFull = pageBytes + byteCount > (long) MAX_PART_COUNT * maxPageBytes;
    for (KeyRange range : loader.listRanges(record)) {
      isFull |= partBytesByRange.getOrDefault(range, 0L) + byteCount > maxPageBytes;
    }
    if (isFull) {
      sendPage();
    }
    page.add(record);
    pageBytes += byteCount;
    loader.listRanges(record).forEach(range -> partBytesByRange.merge(range, byteCount, Long::sum));
  }

  private void sendPage() {
    awaiter.await(lastPage);
    lastPage = loader.sendLogPage(page);
    page.clear();
    partBytesByRange.clear();
    pageBytes = 0;
  }
}
