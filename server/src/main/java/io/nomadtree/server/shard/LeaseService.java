package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.LeaseRequest;
import io.nomadtree.server.proto.LeasedHistories;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers a {@link LeaseRequest}. Confined to the shard's scheduler. */
public record LeaseService(Leadership leadership, Participant participant, ReadGate gate) {

  public CompletableFuture<LeasedHistories> handleRequest(LeaseRequest request) {
    List<NodeId> nodes = request.getNodesList().stream().map(NodeId::of).toList();
    PositionLeases leases = participant.getLeases();
    if (request.getRevokes()) {
      return CompletableFuture.completedFuture(
          LeasedHistories.newBuilder().setRevokedThrough(leases.revokeLeases(nodes)).build());
    }
    long minimum = request.getMinimumTimestamp();
    return gate.admitHeaders(minimum, nodes)
        .thenCombine(leases.coverShortLease(), (_, _) -> nodes)
        .thenComposeAsync(_ -> readAndLease(nodes, minimum), leadership.getExecutor());
  }

  private CompletableFuture<LeasedHistories> readAndLease(List<NodeId> nodes, long minimum) {
    long releaseCount = participant.getLockTable().getExclusiveReleaseCount();
    return CompletableFuture.supplyAsync(
            () -> readAncestry(nodes), leadership.getEnvironment().getCommitPool())
        .thenApplyAsync(
            histories -> {
              LeasedHistories.Builder result =
                  participant
                      .getLeases()
                      .grantLeases(histories, releaseCount, /* allowsLongLeases= */ true);
              for (int i = 0; i < histories.size(); i++) {
                result.setFinalThrough(i, Math.max(minimum, result.getFinalThrough(i)));
              }
              return result.setHistories(PackedHistories.encode(histories)).build();
            },
            leadership.getExecutor());
  }

  private Map<NodeId, NodeHistory> readAncestry(List<NodeId> nodes) {
    Map<NodeId, NodeHistory> histories = new LinkedHashMap<>();
    try (TreeReader reader = leadership.getState().getTree().openReader()) {
      nodes.forEach(node -> reader.collectAncestry(node, histories));
    }
    return histories;
  }
}
