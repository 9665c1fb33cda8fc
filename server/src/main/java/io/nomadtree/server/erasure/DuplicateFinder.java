package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.TreeReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the duplicates of an erasure's nodes by their tombstones. The releases before 0.3.0 did not
 * mark the survivor of a merge, so {@link MemberCollector} misses those. The shard scans its nodes
 * once, and stores the merged ones; each later merge has a mark. Confined to the shard's scheduler.
 */
final class DuplicateFinder {
  private static final int SCANNED_NODES_PER_STEP = 10_000;

  private final Leadership leadership;
  private CompletableFuture<Void> scan = CompletableFuture.completedFuture(null);

  DuplicateFinder(Leadership leadership) {
    this.leadership = leadership;
  }

  /** Starts the scan unless that has ended, and then yields the duplicates that are no members. */
  CompletableFuture<ErasureResponse.Builder> pollDuplicates(Redaction redaction) {
    if (scan.isCompletedExceptionally()) {
      CompletableFuture<Void> failed = scan;
      scan = CompletableFuture.completedFuture(null);
      throw Futures.toError(failed.exceptionNow());
    }
    if (findNextNode() == null) {
      return CompletableFuture.supplyAsync(
          () -> listDuplicates(redaction), leadership.getEnvironment().getBulkPool());
    }
    if (scan.isDone()) {
      scan = Futures.repeat(leadership, this::runStep);
    }
    return CompletableFuture.completedFuture(ErasureResponse.newBuilder());
  }

  /** Returns null if the scan has ended. After a split, the position can be in the other half. */
  private @Nullable NodeId findNextNode() {
    KeyRange range = leadership.getRange();
    NodeId first = new NodeId(range.firstKey(), 0, 0);
    byte[] position = leadership.getState().getStore().get(KeySpace.MERGED_NODES.getPrefix());
    if (position == null) {
      return first;
    }
    NodeId next = position.length == 0 ? null : NodeId.read(position, 0);
    if (next != null && next.compareTo(first) < 0) {
      return first;
    }
    return next != null && range.contains(next.placementKey()) ? next : null;
  }

  /** Yields whether another step follows. */
  private CompletableFuture<Boolean> runStep() {
    NodeId first = findNextNode();
    if (first == null) {
      return CompletableFuture.completedFuture(false);
    }
    long lastKey = leadership.getRange().lastKey();
    return CompletableFuture.supplyAsync(
            () -> scanNodes(first, lastKey), leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            writes -> leadership.append(ShardEntry.newBuilder().setWrites(writes)), leadership)
        .thenApply(_ -> true);
  }

  private ShardWrites.Builder scanNodes(NodeId first, long lastKey) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    List<NodeId> nodes =
        leadership.getState().getTree().listNodes(first, lastKey, SCANNED_NODES_PER_STEP);
    try (TreeReader reader = leadership.getState().getTree().openReader()) {
      for (NodeId node : nodes) {
        Header header = reader.getHistory(node).getLatest();
        NodeId survivor = header.mergedInto();
        // The descendants that a merge has discarded name the survivor too.
        if (survivor != null && header.getEndedRoot().equals(node)) {
          byte[] key = KeySpace.MERGED_NODES.startKey().addBytes(node.toByteArray()).build();
          ShardState.addPut(writes, key, survivor.toBytes());
        }
      }
    }
    ShardState.addPut(
        writes,
        KeySpace.MERGED_NODES.getPrefix(),
        nodes.size() < SCANNED_NODES_PER_STEP ? ByteString.EMPTY : nodes.getLast().toBytes());
    return writes;
  }

  private ErasureResponse.Builder listDuplicates(Redaction redaction) {
    ErasureResponse.Builder response = ErasureResponse.newBuilder().setIsDone(true);
    byte[] prefix = KeySpace.MERGED_NODES.getPrefix();
    try (RangeCursor cursor = new RangeCursor(leadership.getState().getStore());
        TreeReader reader = leadership.getState().getTree().openReader()) {
      for (cursor.seek(prefix);
          cursor.isWithin(prefix)
              && response.getDuplicatesCount() < MemberCollector.MAX_EXCLUSION_COUNT;
          cursor.next()) {
        if (cursor.getKey().length == prefix.length) {
          continue;
        }
        NodeId node = NodeId.read(cursor.getKey(), prefix.length);
        if (redaction.containsNode(NodeId.read(cursor.getValue(), 0))
            && !redaction.containsNode(node)
            && leadership.getRange().contains(node.placementKey())
            && isMissed(reader.getHistory(node).getLatest(), redaction)) {
          response.addDuplicates(node.toBytes());
        }
      }
    }
    return response;
  }

  /** {@code header} is the last one of a node that is no member. */
  private static boolean isMissed(Header header, Redaction redaction) {
    StoredErasure erasure = redaction.getErasure();
    NodeId survivor = header.mergedInto();
    return survivor != null
        && redaction.containsNode(survivor)
        && header.writer().timestamp() <= erasure.getTimestamp()
        && !erasure
            .getExclusions()
            .getUndoneMergesList()
            .contains(NodeInspector.getTransactionId(header));
  }
}
