package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.TreePaths;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.PathRequest;
import io.nomadtree.server.proto.PathResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the positions of ancestors whose shard is down. A parent's shard also stores the edge, so
 * it follows the paths of the grants from the root. The histories that it returns lack everything
 * before {@code from}, and must not be cached. Its steps run one after another.
 *
 * @param from an ancestor is found only if it has had its position from here through {@code to}
 */
record AncestorLocator(ShardRouter router, int unavailableShardId, long from, long to) {
  /** An edge to look up, with the rest of each path that takes it. */
  private record Step(NodeId parent, String name, List<List<String>> remainingPaths) {}

  /** Completes with the entries of those of {@code nodes} that it has found. */
  CompletableFuture<Map<NodeId, AncestorCache.Entry>> locateNodes(
      List<NodeId> nodes, GrantSet grants) {
    List<List<String>> paths =
        Stream.of(grants.getWritePathsList(), grants.getAddPathsList(), grants.getReadPathsList())
            .flatMap(List::stream)
            .map(TreePaths::parse)
            .toList();
    return searchLevel(listSteps(NodeId.ROOT, paths), nodes, new LinkedHashMap<>());
  }

  private CompletableFuture<Map<NodeId, AncestorCache.Entry>> searchLevel(
      List<Step> steps, List<NodeId> nodes, Map<NodeId, AncestorCache.Entry> found) {
    if (steps.isEmpty() || found.keySet().containsAll(nodes)) {
      return CompletableFuture.completedFuture(found);
    }
    return Futures.collect(steps.stream().map(this::findChild).toList())
        .thenCompose(
            responses -> {
              List<Step> nextSteps = new ArrayList<>();
              for (int i = 0; i < steps.size(); i++) {
                PathResponse response = responses.get(i);
                if (response.getNode().isEmpty()) {
                  continue;
                }
                NodeId child = NodeId.of(response.getNode());
                if (nodes.contains(child) && response.getEdgeTimestamp() <= from) {
                  found.put(child, createEntry(steps.get(i), response.getEdgeTimestamp()));
                }
                nextSteps.addAll(listSteps(child, steps.get(i).remainingPaths));
              }
              return searchLevel(nextSteps, nodes, found);
            });
  }

  private List<Step> listSteps(NodeId parent, List<List<String>> paths) {
    if (router.getShardId(parent) == unavailableShardId) {
      return List.of();
    }
    Map<String, List<List<String>>> remaindersByName =
        paths.stream()
            .filter(path -> !path.isEmpty())
            .collect(
                Collectors.groupingBy(
                    List::getFirst,
                    TreeMap::new,
                    Collectors.mapping(path -> path.subList(1, path.size()), Collectors.toList())));
    return remaindersByName.entrySet().stream()
        .map(entry -> new Step(parent, entry.getKey(), entry.getValue()))
        .toList();
  }

  /** A shard that fails counts as having no such child. */
  private CompletableFuture<PathResponse> findChild(Step step) {
    PathRequest.Builder request =
        PathRequest.newBuilder()
            .setNode(step.parent.toBytes())
            .addNames(step.name)
            .setTimestamp(to);
    return router
        .callOwner(step.parent.placementKey(), ShardRequest.newBuilder().setPath(request))
        .handle(
            (response, _) ->
                response == null ? PathResponse.getDefaultInstance() : response.getPath());
  }

  private AncestorCache.Entry createEntry(Step step, long edgeTimestamp) {
    Writer writer = Writer.of(StoredWriter.newBuilder().setTimestamp(edgeTimestamp).build());
    return new AncestorCache.Entry(
        new NodeHistory(List.of(Header.createLive(writer, step.parent, step.name))), to);
  }
}
