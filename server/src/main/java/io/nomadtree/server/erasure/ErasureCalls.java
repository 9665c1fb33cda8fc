package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.server.proto.ErasureMark;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.InspectedNode;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Sends the requests of erasures to shards. Thread-safe. */
public record ErasureCalls(ShardRouter router) {
  private static final int MAX_NODES_PER_REQUEST = 2000;

  public CompletableFuture<ErasureResponse> callRoot(ErasureRequest.Builder request) {
    return callOwner(NodeId.ROOT.placementKey(), request);
  }

  public CompletableFuture<List<ErasureResponse>> callAll(ErasureRequest.Builder request) {
    return router
        .callAll(ShardRequest.newBuilder().setErasure(request))
        .thenApply(responses -> responses.stream().map(ShardResponse::getErasure).toList());
  }

  /** Yields {@code page} with the {@code is_erased} and {@code erased_fields} of its nodes. */
  public CompletableFuture<ReadResponse> markErasures(ReadResponse page) {
    List<NodeId> nodes =
        page.getNodesList().stream().map(node -> NodeId.of(node.getId())).distinct().toList();
    return readMarks(nodes, page.getTimestamp())
        .thenApply(
            marks -> {
              Map<ByteString, List<ErasureMark>> marksByNode =
                  marks.stream().collect(Collectors.groupingBy(ErasureMark::getNode));
              ReadResponse.Builder marked = page.toBuilder();
              for (int i = 0; i < page.getNodesCount(); i++) {
                List<ErasureMark> own = marksByNode.get(page.getNodes(i).getId());
                if (own != null) {
                  marked.setNodes(i, markNode(page.getNodes(i), own));
                }
              }
              return marked.build();
            });
  }

  /** It also hides the values, which the shard has until its rewrite. */
  private static Node markNode(Node node, List<ErasureMark> marks) {
    Node.Builder marked = node.toBuilder().clearFields();
    if (marks.stream().anyMatch(mark -> mark.getFieldsCount() == 0)) {
      return marked.setIsErased(true).build();
    }
    Set<String> erased = new TreeSet<>();
    marks.forEach(mark -> erased.addAll(mark.getFieldsList()));
    node.getFieldsList().stream()
        .filter(field -> !erased.contains(field.getName()))
        .forEach(marked::addFields);
    return marked.addAllErasedFields(erased).build();
  }

  /** Yields the marks of those of {@code nodes} that lack erased values at {@code timestamp}. */
  public CompletableFuture<List<ErasureMark>> readMarks(Collection<NodeId> nodes, long timestamp) {
    return readMarks(nodes, NodeInspection.newBuilder().setTimestamp(timestamp).build());
  }

  /** Yields the marks of the erasures that cover what was written at {@code timestamp}. */
  public CompletableFuture<List<ErasureMark>> readMarksOfCommit(
      Collection<NodeId> nodes, long timestamp) {
    return readMarks(
        nodes, NodeInspection.newBuilder().setTimestamp(timestamp).setIsCommit(true).build());
  }

  private CompletableFuture<List<ErasureMark>> readMarks(
      Collection<NodeId> nodes, NodeInspection query) {
    return callOwners(
            nodes,
            part -> ErasureRequest.newBuilder().setReadMarks(addNodes(query.toBuilder(), part)))
        .thenApply(
            replies ->
                replies.stream().flatMap(reply -> reply.response.getMarksList().stream()).toList());
  }

  /** Yields the names of the fields that have a value, unless the node has ended. */
  public CompletableFuture<List<String>> listFields(NodeId node, long timestamp) {
    return inspectNodes(
            List.of(node),
            NodeInspection.newBuilder().setTimestamp(timestamp).setListsFields(true).build())
        .thenApply(results -> results.values().iterator().next().getFieldsList());
  }

  CompletableFuture<ErasureResponse> callOwner(long placementKey, ErasureRequest.Builder request) {
    return router
        .callOwner(placementKey, ShardRequest.newBuilder().setErasure(request))
        .thenApply(ShardResponse::getErasure);
  }

  /** {@code query} has no nodes. The result is in the order of the IDs. */
  CompletableFuture<Map<NodeId, InspectedNode>> inspectNodes(
      Collection<NodeId> nodes, NodeInspection query) {
    return callOwners(
            nodes,
            part -> ErasureRequest.newBuilder().setInspect(addNodes(query.toBuilder(), part)))
        .thenApply(
            replies -> {
              Map<NodeId, InspectedNode> results = new TreeMap<>();
              for (Reply reply : replies) {
                for (int i = 0; i < reply.nodes.size(); i++) {
                  results.put(reply.nodes.get(i), reply.response.getNodes(i));
                }
              }
              return results;
            });
  }

  private record Reply(List<NodeId> nodes, ErasureResponse response) {}

  private CompletableFuture<List<Reply>> callOwners(
      Collection<NodeId> nodes, Function<List<NodeId>, ErasureRequest.Builder> createRequest) {
    return router.route(
        map -> {
          Map<Integer, List<NodeId>> nodesByShardId = new TreeMap<>();
          for (NodeId node : nodes) {
            nodesByShardId
                .computeIfAbsent(map.getShardId(node.placementKey()), _ -> new ArrayList<>())
                .add(node);
          }
          List<CompletableFuture<Reply>> replies = new ArrayList<>();
          nodesByShardId.forEach(
              (shardId, owned) -> {
                for (List<NodeId> part :
                    owned.stream().gather(Gatherers.windowFixed(MAX_NODES_PER_REQUEST)).toList()) {
                  replies.add(
                      router
                          .call(
                              map.getShard(shardId),
                              ShardRequest.newBuilder().setErasure(createRequest.apply(part)))
                          .thenApply(response -> new Reply(part, response.getErasure())));
                }
              });
          return Futures.collect(replies);
        });
  }

  private static NodeInspection.Builder addNodes(NodeInspection.Builder query, List<NodeId> nodes) {
    nodes.forEach(node -> query.addNodes(node.toBytes()));
    return query;
  }
}
