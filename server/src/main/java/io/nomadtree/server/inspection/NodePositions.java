package io.nomadtree.server.inspection;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.MissingShards;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The headers of some nodes and of all their past and present ancestors, from any shards. Headers
 * are never pruned, so it gives their paths at every timestamp up to the one that it was loaded
 * for. A node that has ended keeps its last parent and name. Immutable once it is loaded.
 */
public final class NodePositions implements Ancestry {
  /** A shard reads headers on its commit pool, so a call must stay short. */
  private static final int MAX_NODES_PER_CALL = 1000;

  private static final int MAX_NODES_PER_ROUND = 8 * MAX_NODES_PER_CALL;

  private final ShardRouter router;
  private final MissingShards missingShards;
  private final Executor executor;
  private final long oldestTimestamp;
  private final long timestamp;
  private final Map<NodeId, NodeHistory> histories = new HashMap<>();
  private final Set<NodeId> missingNodes;

  private NodePositions(
      ShardRouter router,
      MissingShards missingShards,
      Collection<NodeId> nodes,
      long oldestTimestamp,
      long timestamp,
      Executor executor) {
    this.oldestTimestamp = oldestTimestamp;
    this.executor = executor;
    this.missingShards = missingShards;
    this.router = router;
    this.timestamp = timestamp;
    missingNodes = new LinkedHashSet<>(nodes);
    missingNodes.remove(NodeId.ROOT);
    histories.put(NodeId.ROOT, NodeHistory.ROOT);
  }

  /** Loads the headers up to {@code timestamp}, which is in the past. */
  public static CompletableFuture<NodePositions> load(
      ShardRouter router, Collection<NodeId> nodes, long timestamp, Executor executor) {
    return load(router, MissingShards.FORBIDDEN, nodes, timestamp, executor);
  }

  /** As the other overload. A node on a shard that is left out gets no headers. */
  public static CompletableFuture<NodePositions> load(
      ShardRouter router,
      MissingShards missingShards,
      Collection<NodeId> nodes,
      long timestamp,
      Executor executor) {
    return loadRange(router, missingShards, nodes, /* oldestTimestamp= */ 0, timestamp, executor);
  }

  /** As {@link #load}, without the ancestors that the nodes had left by {@code oldestTimestamp}. */
  static CompletableFuture<NodePositions> loadRange(
      ShardRouter router,
      MissingShards missingShards,
      Collection<NodeId> nodes,
      long oldestTimestamp,
      long timestamp,
      Executor executor) {
    NodePositions positions =
        new NodePositions(router, missingShards, nodes, oldestTimestamp, timestamp, executor);
    return Futures.repeat(
            executor,
            () -> router.route(positions::requestHeaders).thenApply(positions::addHeaders))
        .thenApply(_ -> positions);
  }

  @Override
  public NodeHistory getHistory(NodeId node) {
    return histories.getOrDefault(node, NodeHistory.EMPTY);
  }

  /** Returns null if {@code node} was created after {@code at}, or has never existed. */
  public @Nullable Header findHeader(NodeId node, long at) {
    return getHistory(node).getAt(at);
  }

  /**
   * Returns the tombstone that a forwarded ensure had left under this ID at {@code at}, or null.
   */
  public @Nullable Header findForwarding(NodeId node, long at) {
    return histories.getOrDefault(node, NodeHistory.EMPTY).findForwardingAt(at, Integer.MAX_VALUE);
  }

  /** Returns null if {@code node} was created after {@code at}, or has never existed. */
  public @Nullable NodePath findPath(NodeId node, long at) {
    return findPath(node, at, Integer.MAX_VALUE);
  }

  /** Returns the path at which {@code node} had ended by {@code at}, or null if it had not. */
  public @Nullable NodePath findPathAtEnd(NodeId node, long at) {
    Header end = findEnd(node, at);
    return end == null
        ? null
        : findPath(node, end.writer().timestamp(), end.writer().operationIndex());
  }

  /** Returns the path directly after an operation of the commit {@code at}, or null. */
  public @Nullable NodePath findPath(NodeId node, long at, int operationIndex) {
    Deque<NodePath> steps = new ArrayDeque<>();
    for (NodeId current = node; !current.isRoot(); ) {
      Header header = getHistory(current).getAt(at, operationIndex);
      if (header == null || steps.size() == histories.size()) {
        return null;
      }
      steps.push(new NodePath(null, current, header.name()));
      current = header.parent();
    }
    NodePath path = NodePath.ROOT;
    for (NodePath step : steps) {
      path = new NodePath(path, step.node(), step.name());
    }
    return path;
  }

  private CompletableFuture<List<Map<NodeId, NodeHistory>>> requestHeaders(ShardMap shardMap) {
    Map<Integer, List<NodeId>> nodesByShardId = new TreeMap<>();
    Iterator<NodeId> missing = missingNodes.iterator();
    for (int count = 0; count < MAX_NODES_PER_ROUND && missing.hasNext(); count++) {
      NodeId node = missing.next();
      List<NodeId> nodes =
          nodesByShardId.computeIfAbsent(
              shardMap.getShardId(node.placementKey()), _ -> new ArrayList<>());
      if (nodes.size() < MAX_NODES_PER_CALL) {
        nodes.add(node);
      }
    }
    List<ShardMap.Shard> shards = nodesByShardId.keySet().stream().map(shardMap::getShard).toList();
    List<CompletableFuture<ShardResponse>> responses =
        router.callEach(
            shards, shard -> createRequest(Objects.requireNonNull(nodesByShardId.get(shard.id()))));
    List<CompletableFuture<Map<NodeId, NodeHistory>>> results = new ArrayList<>();
    nodesByShardId.forEach(
        (shardId, nodes) ->
            results.add(
                missingShards
                    .recover(
                        responses.get(results.size()),
                        () -> shardId,
                        ShardResponse.getDefaultInstance())
                    .thenApplyAsync(response -> decodeHistories(response, nodes), executor)));
    return Futures.collect(results);
  }

  private ShardRequest.Builder createRequest(List<NodeId> nodes) {
    HeadersRequest.Builder request = HeadersRequest.newBuilder().setMinimumTimestamp(timestamp);
    nodes.forEach(node -> request.addNodes(node.toBytes()));
    return ShardRequest.newBuilder().setHeaders(request);
  }

  private static Map<NodeId, NodeHistory> decodeHistories(
      ShardResponse response, List<NodeId> nodes) {
    return response.hasHeaders()
        ? PackedHistories.decode(response.getHeaders().getHistories())
        : nodes.stream().collect(Collectors.toMap(node -> node, _ -> NodeHistory.EMPTY));
  }

  /** Returns whether nodes are still missing. */
  private boolean addHeaders(List<Map<NodeId, NodeHistory>> results) {
    results.forEach(result -> result.forEach(this::addHistory));
    return !missingNodes.isEmpty();
  }

  private void addHistory(NodeId node, NodeHistory history) {
    histories.put(node, history);
    missingNodes.remove(node);
    for (Header header : history.headers().reversed()) {
      if (!histories.containsKey(header.parent())) {
        missingNodes.add(header.parent());
      }
      if (header.writer().timestamp() <= oldestTimestamp) {
        break;
      }
    }
  }
}
