package io.nomadtree.server.live;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ChangeQuery;
import io.nomadtree.server.proto.ChangedPaths;
import io.nomadtree.server.proto.DeviceEntry;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.ShardNotice;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the notices of shards into a complete sequence of changes, and into the set of revoked
 * subjects. It calls a shard only for what a notice lacks. Confined to {@code scheduler}, on which
 * it also calls its listeners.
 */
final class ShardFollower {
  private static final long RETRY_DELAY_MILLIS = 250;

  private static final class Position {
    /** The listener has all changes up to this batch. */
    long batchNumber;

    long announcedBatchNumber;
    boolean isFetching;
  }

  private final ShardRouter router;
  private final Scheduler scheduler;
  private final Consumer<ChangedPaths> changeListener;
  private final Consumer<Set<String>> revocationListener;
  private final Map<Integer, Position> positionsByShardId = new HashMap<>();
  private @Nullable Long announcedDigest;
  private boolean isFetchingRevocations;
  private boolean isClosed;

  ShardFollower(
      ShardRouter router,
      Scheduler scheduler,
      Consumer<ChangedPaths> changeListener,
      Consumer<Set<String>> revocationListener) {
    this.router = router;
    this.scheduler = scheduler;
    this.changeListener = changeListener;
    this.revocationListener = revocationListener;
  }

  void close() {
    isClosed = true;
  }

  void addNotice(ShardNotice notice) {
    int shardId = notice.getShardId();
    ChangedPaths changes = notice.getChanges();
    Position position = positionsByShardId.get(shardId);
    if (position == null) {
      position = new Position();
      positionsByShardId.put(shardId, position);
      addChanges(position, changes.toBuilder().setHasGap(true).build());
    } else if (notice.getAfterBatchNumber() <= position.batchNumber
        && changes.getBatchNumber() > position.batchNumber) {
      addChanges(position, changes);
    }
    position.announcedBatchNumber =
        Math.max(position.announcedBatchNumber, changes.getBatchNumber());
    if (!position.isFetching) {
      fetchChanges(shardId, position);
    }
    if (shardId == router.getShardId(NodeId.ROOT)
        && !Long.valueOf(notice.getTokenEndingsDigest()).equals(announcedDigest)) {
      announcedDigest = notice.getTokenEndingsDigest();
      if (!isFetchingRevocations) {
        fetchRevocations();
      }
    }
  }

  private void addChanges(Position position, ChangedPaths changes) {
    position.batchNumber = Math.max(position.batchNumber, changes.getBatchNumber());
    changeListener.accept(changes);
  }

  private void fetchChanges(int shardId, Position position) {
    long after = position.batchNumber;
    position.isFetching = after < position.announcedBatchNumber;
    if (position.isFetching) {
      Runnable next = () -> fetchChanges(shardId, position);
      callShard(
          shardId,
          InspectionRequest.newBuilder().setChanges(ChangeQuery.newBuilder().setBatchNumber(after)),
          response -> {
            addChanges(position, response.getChanges());
            // A former leader can answer without progress.
            scheduler.schedule(next, position.batchNumber > after ? 0 : RETRY_DELAY_MILLIS);
          },
          next);
    }
  }

  private void fetchRevocations() {
    Long digest = announcedDigest;
    isFetchingRevocations = true;
    callShard(
        router.getShardId(NodeId.ROOT),
        InspectionRequest.newBuilder().setRevocations(true),
        response -> {
          isFetchingRevocations = false;
          revocationListener.accept(
              response.getDevices().getDevicesList().stream()
                  .map(DeviceEntry::getSubject)
                  .collect(Collectors.toSet()));
          if (!Objects.equals(digest, announcedDigest)) {
            fetchRevocations();
          }
        },
        this::fetchRevocations);
  }

  private void callShard(
      int shardId,
      InspectionRequest.Builder request,
      Consumer<InspectionResponse> onSuccess,
      Runnable retry) {
    if (isClosed) {
      return;
    }
    ShardMap map = router.getShardMap();
    if (!map.containsShard(shardId)) {
      // This node has yet to learn of the split.
      scheduler.schedule(retry, RETRY_DELAY_MILLIS);
      return;
    }
    Futures.onComplete(
        router.call(map.getShard(shardId), ShardRequest.newBuilder().setInspection(request)),
        scheduler,
        response -> {
          if (!isClosed) {
            onSuccess.accept(response.getInspection());
          }
        },
        _ -> scheduler.schedule(retry, RETRY_DELAY_MILLIS));
  }
}
