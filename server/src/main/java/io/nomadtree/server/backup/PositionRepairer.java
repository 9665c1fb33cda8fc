package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.proto.DeferredPositions;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.LostEdges;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reattaches the nodes on other shards whose parent a forced rejoin has lost, once a resend has
 * brought that parent back. Each repair is a transaction with a move, so it has the usual guards,
 * reaches the devices, and is in the inbox if it fails. Confined to the shard's scheduler, except
 * for the methods that block.
 */
final class PositionRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PositionRepairer.class);
  private static final String AUTHOR = "force-rejoin";

  /** All of them are in one record. */
  private static final int MAX_POSITION_COUNT = 10_000;

  private static final long MIN_POLL_INTERVAL_MILLIS = 1000;

  private final Leadership leadership;
  private final ShardRouter router;
  private final Map<ByteString, HeaderWrite> positionsByNode = new LinkedHashMap<>();

  /** The keys of a backup's records, which the next save replaces. */
  private final List<byte[]> restoredKeys = new ArrayList<>();

  PositionRepairer(Leadership leadership, ShardRouter router) {
    this.leadership = leadership;
    this.router = router;
    loadPositions();
  }

  private void loadPositions() {
    byte[] prefix = ShardKeys.getDeferredPositionsKey();
    restoredKeys.clear();
    try (RangeCursor cursor = new RangeCursor(leadership.getState().getStore())) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        Messages.parse(DeferredPositions.parser(), cursor.getValue())
            .getHeadersList()
            .forEach(position -> positionsByNode.putIfAbsent(position.getNode(), position));
        if (cursor.getKey().length > prefix.length) {
          restoredKeys.add(cursor.getKey());
        }
      }
    }
  }

  /** Loads the positions of a backup. Returns whether it had none, and so no repairs scheduled. */
  boolean loadRestoredPositions() {
    boolean wasEmpty = positionsByNode.isEmpty();
    loadPositions();
    return wasEmpty;
  }

  /** {@code position} has the node's latest header. */
  void addPosition(HeaderWrite position) {
    boolean isKnown = positionsByNode.containsKey(position.getNode());
    boolean isDeferred = isKnown || positionsByNode.size() < MAX_POSITION_COUNT;
    if (isDeferred) {
      positionsByNode.put(position.getNode(), position);
    }
    if (!isKnown) {
      LOGGER.error(
          "A forced rejoin has lost the position of node {}, named \"{}\" under node {}; {}",
          NodeId.of(position.getNode()),
          position.getHeader().getName(),
          getParent(position),
          isDeferred
              ? "move it by its ID unless a device resends that parent"
              : "move it by its ID");
    }
  }

  void savePositions(ShardEntry.Builder entry) {
    restoredKeys.forEach(key -> ShardState.addDelete(entry.getWritesBuilder(), key));
    restoredKeys.clear();
    ShardState.addPut(
        entry.getWritesBuilder(),
        ShardKeys.getDeferredPositionsKey(),
        DeferredPositions.newBuilder().addAllHeaders(positionsByNode.values()).build());
  }

  /** Call it once the shard serves. */
  void scheduleRepairs() {
    if (!positionsByNode.isEmpty()) {
      leadership.schedule(this::startRepairs, MIN_POLL_INTERVAL_MILLIS + positionsByNode.size());
    }
  }

  private void startRepairs() {
    List<HeaderWrite> positions = List.copyOf(positionsByNode.values());
    Futures.onComplete(
        CompletableFuture.supplyAsync(
            () -> filterRepairable(positions), leadership.getEnvironment().getBulkPool()),
        leadership.getExecutor(),
        repairable -> {
          if (repairable.isEmpty()) {
            scheduleRepairs();
          } else {
            uploadMoves(repairable.iterator());
          }
        },
        _ -> scheduleRepairs());
  }

  /** After a split, both shards have all positions. It blocks. */
  private List<HeaderWrite> filterRepairable(List<HeaderWrite> positions) {
    try (TreeReader reader = leadership.getState().getTree().openReader()) {
      return positions.stream()
          .filter(position -> leadership.getRange().contains(getParent(position).placementKey()))
          .filter(position -> LostEdges.isLive(reader, getParent(position)))
          .toList();
    }
  }

  private void uploadMoves(Iterator<HeaderWrite> positions) {
    if (!positions.hasNext()) {
      ShardEntry.Builder entry = ShardEntry.newBuilder();
      savePositions(entry);
      leadership.whenDone(leadership.append(entry), this::scheduleRepairs);
      return;
    }
    HeaderWrite position = positions.next();
    Transaction move = createMove(position);
    UploadRequest.Builder upload =
        UploadRequest.newBuilder()
            .setHomeKey(move.getId().getHomeKey())
            .setSubject(AUTHOR)
            .setGrants(GrantSet.newBuilder().setAdministrator(true).build().toByteString())
            .setKnownPast(move.getBase())
            .addTransactions(move.toByteString());
    Futures.onComplete(
        router.callOwner(upload.getHomeKey(), ShardRequest.newBuilder().setUpload(upload)),
        leadership.getExecutor(),
        _ -> {
          positionsByNode.remove(position.getNode());
          uploadMoves(positions);
        },
        _ -> scheduleRepairs());
  }

  /** The ID is derived from the content, so the upload of another leader gets the same verdict. */
  private static Transaction createMove(HeaderWrite position) {
    ByteString parent = position.getHeader().getParent();
    Transaction.Builder move =
        Transaction.newBuilder().setBase(position.getHeader().getWriter().getTimestamp());
    move.addOperationsBuilder()
        .setMove(
            Move.newBuilder()
                .setNode(position.getNode())
                .setParent(parent)
                .setObservedParent(parent));
    long hash = BigEndian.getLong(Hashes.createSha256().digest(move.build().toByteArray()), 0);
    // Neither part of an ID may be 0.
    return move.setId(TransactionIds.create(getParent(position).placementKey() | 1, hash | 1))
        .build();
  }

  private static NodeId getParent(HeaderWrite position) {
    return NodeId.of(position.getHeader().getParent());
  }
}
