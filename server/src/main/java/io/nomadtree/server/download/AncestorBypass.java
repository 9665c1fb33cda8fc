package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The plan of a download without some shards that hold only ancestors of its subscriptions. It
 * starts at the nodes that the cursor has for them, after a check that their paths are unchanged.
 * An edge is stored both with the parent and in the child's header, so either shard can confirm it.
 * Immutable after construction.
 */
final class AncestorBypass {
  /** {@code child} is the root if the name had no holder. */
  private record KnownEdge(NodeId parent, String name, NodeId child) {}

  private final ShardMap shardMap;
  private final Set<Integer> unavailableShardIds;
  private final Anchors known;
  private final Map<Integer, List<KnownEdge>> edgesByChildShard = new TreeMap<>();
  private final List<KnownEdge> edgesAtParents = new ArrayList<>();
  private final List<ScanTask> tasks = new ArrayList<>();

  /** {@code anchors} are those of a cursor that has exactly {@code scope}. */
  AncestorBypass(
      Scope scope, List<Anchor> anchors, ShardMap shardMap, Set<Integer> unavailableShardIds) {
    this.shardMap = shardMap;
    this.unavailableShardIds = Set.copyOf(unavailableShardIds);
    known = Anchors.ofCursor(scope, anchors);
    addNode(NodeId.ROOT, scope);
  }

  /** Returns whether the checks and the first tasks avoid the unavailable shards. */
  boolean isPossible() {
    return !tasks.isEmpty()
        && tasks.stream().allMatch(task -> isAvailable(task.node()))
        && edgesAtParents.stream().allMatch(edge -> isAvailable(edge.parent));
  }

  boolean avoidsAll(Set<Integer> shardIds) {
    return unavailableShardIds.containsAll(shardIds);
  }

  /** Returns the tasks, which are valid only if {@link #checkPaths} succeeds. */
  List<ScanTask> getTasks() {
    return tasks;
  }

  /** Returns the shards that the watermark must cover for the checks. */
  Set<Integer> getWitnessShardIds() {
    Set<Integer> shardIds = new TreeSet<>(edgesByChildShard.keySet());
    edgesAtParents.forEach(edge -> shardIds.add(getShardId(edge.parent)));
    return shardIds;
  }

  /** Completes with whether all names resolve at {@code to} as they did at {@code from}. */
  CompletableFuture<Boolean> checkPaths(ShardRouter router, long from, long to) {
    List<CompletableFuture<Boolean>> checks = new ArrayList<>();
    edgesByChildShard.forEach(
        (shardId, edges) -> {
          HeadersRequest.Builder request = HeadersRequest.newBuilder().setMinimumTimestamp(to);
          edges.forEach(edge -> request.addNodes(edge.child.toBytes()));
          checks.add(
              router
                  .call(shardMap.getShard(shardId), ShardRequest.newBuilder().setHeaders(request))
                  .thenApply(reply -> PackedHistories.decode(reply.getHeaders().getHistories()))
                  .thenApply(
                      histories ->
                          edges.stream().allMatch(edge -> isUnchanged(edge, histories, from, to))));
        });
    for (KnownEdge edge : edgesAtParents) {
      checks.add(
          SnapshotRead.resolvePath(router, edge.parent, List.of(edge.name), to)
              .thenApply(child -> child.orElse(NodeId.ROOT).equals(edge.child)));
    }
    return Futures.collect(checks).thenApply(results -> !results.contains(false));
  }

  private static boolean isUnchanged(
      KnownEdge edge, Map<NodeId, NodeHistory> histories, long from, long to) {
    Header header = Objects.requireNonNull(histories.get(edge.child)).getAt(to);
    return header != null
        && !header.isTombstone()
        && header.parent().equals(edge.parent)
        && header.name().equals(edge.name)
        && header.creator().timestamp() <= from;
  }

  private void addNode(NodeId node, Scope scope) {
    Map<String, NodeId> children = scope.carriesFields() ? null : known.findChildren(node, scope);
    if (children == null) {
      tasks.add(ScanTask.createDelta(node, scope, scope));
      return;
    }
    children.forEach(
        (name, child) -> {
          KnownEdge edge = new KnownEdge(node, name, child);
          if (!child.isRoot() && isAvailable(child)) {
            edgesByChildShard.computeIfAbsent(getShardId(child), _ -> new ArrayList<>()).add(edge);
          } else {
            edgesAtParents.add(edge);
          }
          if (!child.isRoot()) {
            addNode(child, Objects.requireNonNull(scope.getChild(name)));
          }
        });
  }

  private boolean isAvailable(NodeId node) {
    return !unavailableShardIds.contains(getShardId(node));
  }

  private int getShardId(NodeId node) {
    return shardMap.getShardId(node.placementKey());
  }
}
