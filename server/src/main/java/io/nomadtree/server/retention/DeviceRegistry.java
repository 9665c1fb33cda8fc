package io.nomadtree.server.retention;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.commit.Coordinator;
import io.nomadtree.server.commit.GrantHistory;
import io.nomadtree.server.inspection.DeviceLister;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.PinsRequest;
import io.nomadtree.server.proto.RecordedGrants;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredConsumer;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The pins and revocations on one shard. Call it on the shard's scheduler. */
public final class DeviceRegistry {
  private final Leadership leadership;
  private final ReadGate gate;
  private final Coordinator coordinator;
  private final OldGrantDetector oldGrants;
  private volatile long oldestPin;

  public DeviceRegistry(
      Leadership leadership, ReadGate gate, Coordinator coordinator, RetentionPolicy policy) {
    oldGrants = new OldGrantDetector(policy);
    this.leadership = leadership;
    this.gate = gate;
    this.coordinator = coordinator;
  }

  /**
   * Returns the lowest timestamp that a pin, a running read or an undecided attempt needs. It first
   * raises the shard's clock, so that every later pin and watermark is at least the floor.
   */
  public CompletableFuture<Long> getLowestPin(PinsRequest request) {
    long lowestInUse = gate.getLowestTimestampInUse();
    return leadership
        .append(
            ShardEntry.newBuilder()
                .setCounters(ShardCounters.newBuilder().setClock(request.getFloor())))
        .thenApplyAsync(
            _ -> {
              AtomicLong lowest = new AtomicLong(NodeHistory.LATEST);
              Messages.forEach(
                  StoredConsumer.parser(),
                  leadership.getState().getStore(),
                  ShardKeys.getConsumerPrefix(),
                  consumer -> {
                    if (leadership.getRange().contains(NodeId.ROOT.placementKey())) {
                      lowest.accumulateAndGet(consumer.getPosition(), Math::min);
                    }
                  });
              Messages.forEach(
                  DeviceRecord.parser(),
                  leadership.getState().getStore(),
                  ShardKeys.getDevicePrefix(),
                  device -> lowest.accumulateAndGet(getOldestLiveBase(device, request), Math::min));
              oldestPin = lowest.get() == NodeHistory.LATEST ? 0 : lowest.get();
              oldGrants.scanCommits(leadership.getState().getStore(), request.getFloor());
              return Math.min(lowest.get(), lowestInUse);
            },
            leadership.getEnvironment().getBulkPool());
  }

  /**
   * A store reports a watermark only in its next sync, so it can have a later base than its pin.
   */
  private static long getOldestLiveBase(DeviceRecord device, PinsRequest request) {
    if (DeviceLister.isRetired(device)) {
      return NodeHistory.LATEST;
    }
    if (device.getUpdatedAt() >= request.getExpiry()) {
      return device.getPin();
    }
    return device.getSyncedAt() >= request.getExpiry()
        ? Math.max(device.getPin(), device.getSyncedAt() - request.getMaxWatermarkAge())
        : NodeHistory.LATEST;
  }

  /** See {@link ReadGate#proposeHorizon}. */
  public CompletableFuture<Long> proposeHorizon(long horizon) {
    return gate.proposeHorizon(horizon);
  }

  /** Adds what {@link #getLowestPin} last found. Thread-safe. */
  public void describe(ReplicaStatus.Builder status) {
    status.setOldestPin(oldestPin).setLastOldGrantCommit(oldGrants.getLastCommitTimestamp());
  }

  public CompletableFuture<Void> update(UpdateDeviceRequest request) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    byte[] revocationKey = ShardKeys.getRevocationKey(request.getSubject());
    switch (request.getAction()) {
      case REVOKE -> ShardState.addPut(writes, revocationKey, DeviceRecord.getDefaultInstance());
      case REINSTATE -> ShardState.addDelete(writes, revocationKey);
      case RETIRE -> {
        return retireStores(request.getSubject());
      }
      case ACTION_UNSPECIFIED, UNRECOGNIZED -> {
        return CompletableFuture.failedFuture(
            new NomadtreeException(
                ErrorCode.MALFORMED, "action must be REVOKE, REINSTATE or RETIRE"));
      }
    }
    return leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }

  /** An upload in progress would write back the record that it has loaded. */
  private CompletableFuture<Void> retireStores(String subject) {
    List<CompletableFuture<Void>> results = new ArrayList<>();
    byte[] prefix = ShardKeys.getDevicePrefix(subject);
    try (RangeCursor cursor = new RangeCursor(leadership.getState().getStore())) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        long homeKey = ShardKeys.getHomeKeyOfDevice(cursor.getKey());
        if (leadership.getRange().contains(homeKey)) {
          results.add(
              coordinator.runBetweenUploads(
                  homeKey, () -> retireStore(ShardKeys.getDeviceKey(subject, homeKey))));
        }
      }
    }
    // Without a store, nothing else shows that this replica still leads.
    results.add(leadership.confirm());
    return Futures.collect(results).thenRun(() -> {});
  }

  /** The record stays, because the store can still write and must remain listed. */
  private CompletableFuture<Void> retireStore(byte[] deviceKey) {
    DeviceRecord device =
        Objects.requireNonNull(
            Messages.load(DeviceRecord.parser(), leadership.getState().getStore(), deviceKey));
    RecordedGrants.Builder ended =
        RecordedGrants.newBuilder().setSince(device.getGrants(0).getSince()).setIsEnded(true);
    DeviceRecord.Builder retired = device.toBuilder().clearGrants().addGrants(ended);
    // Without these, the office's retries would get the older grants of their uploads.
    RecordedGrants newest = GrantHistory.getNewestGrants(device);
    if (!newest.getIsEnded()) {
      retired.setLastSyncGrants(newest);
    }
    ShardEntry.Builder entry = ShardEntry.newBuilder();
    ShardState.addPut(entry.getWritesBuilder(), deviceKey, retired.build());
    return leadership.append(entry);
  }
}
