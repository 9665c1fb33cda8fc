package io.nomadtree.server.replication;

import com.google.protobuf.Parser;
import io.nomadtree.server.replication.proto.DiskHistoryRecord;
import io.nomadtree.server.replication.proto.DiskRecord;
import io.nomadtree.server.replication.proto.DiskStamp;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.storage.CorruptionException;
import io.nomadtree.server.storage.LogStore;
import io.nomadtree.server.storage.StorageEngine;
import io.nomadtree.server.storage.SyncMarker;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store that holds the Raft logs of all groups on a node. Thread-safe. Writes that arrive
 * during one fsync share the next one, and become durable in submission order. A failed write stops
 * the node.
 *
 * <p>Each group commit stores a random token, and copies it to the {@link SyncMarker} before it
 * reports any write as durable. A disk that matches the marker at startup therefore holds all that
 * this node ever acknowledged. Any other disk begins a new epoch, in which every group must rejoin.
 * So does one that the {@link DiskHistory} proves stale.
 */
final class SharedLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedLog.class);
  private static final String STORE_NAME = "log";
  private static final byte[] DISK_RECORD_KEY = {0};
  private static final byte[] HISTORY_KEY = {0, 1};

  private record OpenedStore(LogStore store, boolean wasCorrupt) {}

  private record PendingWrite(
      OptionalInt groupId, WriteBatch batch, long queuedMillis, Runnable onDurable) {}

  private final Environment environment;
  private final Scheduler writer;
  private final SyncMarker marker;
  private final WrittenGroups writtenGroups;
  private final LogStore store;
  private final LogLatencyMeter latencyMeter;
  private final DiskHistory history;
  private final long initialCommitCount;

  /** The node has run on another log since, and the marker says for which groups. */
  private final boolean isRemounted;

  private final AtomicLong epoch;
  private volatile long rollbackEpoch;
  private volatile boolean hasWrittenMarker;
  private volatile boolean isProvenOld;
  private volatile boolean isHalted;

  /** The groups that are known to have been created after the last rollback. */
  private final Set<Integer> laterGroupIds = ConcurrentHashMap.newKeySet();

  private final Map<Integer, Long> firstEpochsByGroupId = new ConcurrentHashMap<>();

  /** Guarded by {@code this}. */
  private List<PendingWrite> pendingWrites = new ArrayList<>();

  SharedLog(Environment environment, StorageEngine engine, SyncMarker marker) {
    this.environment = environment;
    this.marker = marker;
    latencyMeter =
        new LogLatencyMeter(
            () -> Math.max(engine.getReadLatencyMillis(), environment.getHungTaskMillis()));
    writer = environment.createScheduler("raft-log");
    boolean hasOtherStores =
        engine.listStores().stream().anyMatch(name -> !name.equals(STORE_NAME));
    OpenedStore opened = openOrReplaceStore(engine);
    store = opened.store;
    DiskRecord record =
        read(DISK_RECORD_KEY, DiskRecord.parser()).orElse(DiskRecord.getDefaultInstance());

    long token = marker.read();
    boolean canCompare = token != 0 && record.getEpoch() != 0;
    // With previousSyncToken, the process ended between an fsync and the update of the marker.
    LongPredicate matchesToken =
        value -> value == record.getSyncToken() || value == record.getPreviousSyncToken();
    boolean isCurrent = canCompare && matchesToken.test(token);
    writtenGroups = new WrittenGroups(marker);
    isRemounted = canCompare && !isCurrent && writtenGroups.isTrackedSince(matchesToken);
    if (record.getEpoch() == 0) {
      writtenGroups.beginTracking(token);
    }
    // The first commit precedes all other stores.
    boolean isErased = record.getEpoch() == 0 && (hasOtherStores || marker.hasBeenWritten());
    boolean isRolledBack =
        opened.wasCorrupt
            || store.hasLostCommits()
            || isErased
            || (canCompare && !isCurrent && !isRemounted);
    boolean beginsEpoch = isRolledBack || !isCurrent;
    epoch = new AtomicLong(record.getEpoch() + (beginsEpoch ? 1 : 0));
    rollbackEpoch = isRolledBack ? epoch.get() : record.getRollbackEpoch();
    initialCommitCount = record.getCommitCount();
    isHalted = record.getIsHalted();
    history =
        new DiskHistory(
            environment,
            read(HISTORY_KEY, DiskHistoryRecord.parser())
                .orElse(DiskHistoryRecord.getDefaultInstance()),
            record.getCommitCount(),
            isRolledBack);
    if (isRolledBack) {
      LOGGER.warn("The log has lost synced writes; all replicas on this node will rejoin");
    }
    WriteBatch batch = new WriteBatch();
    if (isRemounted) {
      List<Integer> groupIds = writtenGroups.listGroupIds();
      LOGGER.warn(
          "The log has lost synced writes of the groups {}; all replicas on this node will rejoin",
          groupIds);
      groupIds.forEach(groupId -> new ReplicaLog(groupId, this, Runnable::run).addRollback(batch));
    }
    commit(batch, /* hasGroupWrites= */ false);
  }

  private static OpenedStore openOrReplaceStore(StorageEngine engine) {
    try {
      return new OpenedStore(engine.openLog(STORE_NAME), /* wasCorrupt= */ false);
    } catch (CorruptionException e) {
      LOGGER.error("Quarantining the log: {}", e.getMessage());
      engine.quarantineStore(STORE_NAME);
      return new OpenedStore(engine.openLog(STORE_NAME), /* wasCorrupt= */ true);
    }
  }

  long getEpoch() {
    return epoch.get();
  }

  /**
   * Makes every group rejoin if a peer's stamps of this node prove the disk stale. The running
   * replicas must then be restarted.
   *
   * @param earlier the peer's stamp of the disk before that of {@code latest}
   * @return whether an epoch has begun
   */
  boolean beginEpochIfStale(DiskStamp latest, DiskStamp earlier) {
    // The stamps of an empty directory replace that of the volume, and say nothing about it.
    DiskStamp own = earlier.getDiskId() == history.getStamp().getDiskId() ? earlier : latest;
    if (isBeyondInitialState(own) && history.isOfEarlierProcess(own)) {
      history.beginEpoch(latest);
      beginEpoch(/* isRolledBack= */ true);
      return true;
    }
    if (history.beginEpochIfStale(latest)) {
      beginEpoch(!isRemounted && isBeyondInitialState(latest));
      return true;
    }
    return false;
  }

  /** Once replicas have run, the stamp is usually that of a disk whose loss they have repaired. */
  private boolean isBeyondInitialState(DiskStamp issued) {
    return !hasWrittenMarker && !isProvenOld && issued.getCommitCount() > initialCommitCount;
  }

  private void beginEpoch(boolean isRolledBack) {
    long newEpoch = epoch.incrementAndGet();
    if (isRolledBack) {
      isProvenOld = true;
      rollbackEpoch = newEpoch;
      laterGroupIds.clear();
    }
    saveHistory();
  }

  boolean isHalted() {
    return isHalted;
  }

  /** The running replicas must then be restarted. */
  void halt(Runnable onDurable) {
    isHalted = true;
    write(OptionalInt.empty(), new WriteBatch(), onDurable);
  }

  DiskHistory getHistory() {
    return history;
  }

  void saveHistory() {
    write(OptionalInt.empty(), new WriteBatch(), () -> {});
  }

  /** Records that no replica of the group has run on this node before {@code firstEpoch}. */
  void setFirstEpoch(int groupId, long firstEpoch) {
    firstEpochsByGroupId.put(groupId, firstEpoch);
  }

  boolean isCreatedInCurrentEpoch(int groupId) {
    return firstEpochsByGroupId.getOrDefault(groupId, 0L) == getEpoch();
  }

  LogLatencyMeter getLatencyMeter() {
    return latencyMeter;
  }

  long getRollbackEpoch() {
    return rollbackEpoch;
  }

  void addGroupCreatedAfterRollback(int groupId) {
    laterGroupIds.add(groupId);
  }

  boolean isCreatedAfterRollback(int groupId) {
    return laterGroupIds.contains(groupId);
  }

  /** Sees at least the writes that were reported as durable. */
  <T> Optional<T> read(byte[] key, Parser<T> parser) {
    return Records.read(store::get, key, parser);
  }

  /** Queues {@code batch}. {@code onDurable} runs on the log's scheduler and must not block. */
  synchronized void write(OptionalInt groupId, WriteBatch batch, Runnable onDurable) {
    pendingWrites.add(
        new PendingWrite(groupId, batch, environment.getMonotonicMillis(), onDurable));
    if (pendingWrites.size() == 1) {
      writer.execute(this::commitPendingWrites);
    }
  }

  /** Completes once no file has a value that a write queued by now deletes. */
  CompletableFuture<Void> purgeDeleted() {
    CompletableFuture<Void> purged = new CompletableFuture<>();
    write(
        OptionalInt.empty(),
        new WriteBatch(),
        () -> {
          store.purgeDeleted();
          purged.complete(null);
        });
    return purged;
  }

  private synchronized List<PendingWrite> takePendingWrites() {
    List<PendingWrite> writes = pendingWrites;
    pendingWrites = new ArrayList<>();
    return writes;
  }

  private void commitPendingWrites() {
    List<PendingWrite> writes = takePendingWrites();
    WriteBatch batch = new WriteBatch();
    for (PendingWrite write : writes) {
      batch.addAll(write.batch);
      write.groupId.ifPresent(writtenGroups::addGroup);
    }
    commit(batch, /* hasGroupWrites= */ batch.size() > 0);
    latencyMeter.recordCommit(
        writes.getFirst().queuedMillis,
        environment.getMonotonicMillis(),
        environment.getWakeUpMicros());
    writes.forEach(write -> write.onDurable.run());
  }

  private void commit(WriteBatch batch, boolean hasGroupWrites) {
    // A copy that lacks only commits without group writes has lost nothing that was acknowledged.
    long commitCount = history.getStamp().getCommitCount() + (hasGroupWrites ? 1 : 0);
    long token = environment.nextRandomLong() | 1;
    DiskRecord record =
        DiskRecord.newBuilder()
            .setSyncToken(token)
            .setPreviousSyncToken(marker.read())
            .setCommitCount(commitCount)
            .setEpoch(getEpoch())
            .setRollbackEpoch(rollbackEpoch)
            .setIsHalted(isHalted)
            .build();
    batch.put(DISK_RECORD_KEY, record.toByteArray());
    history.takeUnsavedRecord().ifPresent(unsaved -> batch.put(HISTORY_KEY, unsaved.toByteArray()));
    store.commit(batch);
    history.setCommitCount(commitCount);
    // Otherwise a start on an unmounted volume's empty directory would invalidate the real disk.
    if (hasGroupWrites) {
      marker.write(token);
      hasWrittenMarker = true;
    }
  }
}
