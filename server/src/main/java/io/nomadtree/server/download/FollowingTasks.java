package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Derives the pending tasks of a snapshot read from its first one: for each ancestor up to the
 * read's top node, the walk of the later children. For one call.
 */
final class FollowingTasks {
  private final ReadServices services;
  private final long timestamp;
  private final ScanTask topTask;

  /** From {@link #highestAncestor} down to the node of the first task. */
  private final Deque<Edge> path = new ArrayDeque<>();

  private NodeId highestAncestor = NodeId.ROOT;

  FollowingTasks(ReadServices services, long timestamp, ScanTask topTask) {
    this.services = services;
    this.timestamp = timestamp;
    this.topTask = topTask;
  }

  /** Returns the tasks that follow {@code firstTask}, in order. */
  CompletableFuture<List<ScanTask>> listTasks(ScanTask firstTask) {
    highestAncestor = firstTask.node();
    return Futures.repeat(services.executor(), this::loadAncestors)
        .thenApply(_ -> createTasks(firstTask));
  }

  /** Extends the path through one partition, and completes with whether it lacks further nodes. */
  private CompletableFuture<Boolean> loadAncestors() {
    HeadersRequest.Builder request =
        HeadersRequest.newBuilder()
            .addNodes(highestAncestor.toBytes())
            .setMinimumTimestamp(timestamp);
    return services
        .router()
        .callOwner(highestAncestor.placementKey(), ShardRequest.newBuilder().setHeaders(request))
        .thenApply(reply -> extendPath(PackedHistories.decode(reply.getHeaders().getHistories())));
  }

  private boolean extendPath(Map<NodeId, NodeHistory> histories) {
    while (!highestAncestor.equals(topTask.node()) && !highestAncestor.isRoot()) {
      NodeHistory history = histories.get(highestAncestor);
      if (history == null) {
        return true;
      }
      Header header = Objects.requireNonNull(history.getAt(timestamp));
      path.addFirst(new Edge(header.name(), highestAncestor, true, true, 0, 0));
      highestAncestor = header.parent();
    }
    return false;
  }

  private List<ScanTask> createTasks(ScanTask firstTask) {
    Deque<ScanTask> tasks = new ArrayDeque<>();
    ScanTask parent = topTask;
    for (Edge edge : path) {
      tasks.addFirst(
          parent.continueAs(ScanTask.Kind.WALK, ByteString.copyFrom(edge.getPosition())));
      Scope scope = Objects.requireNonNull(parent.scope().getChild(edge.name()));
      parent = ScanTask.createFullWalk(edge.child(), scope);
    }
    if (firstTask.kind() == ScanTask.Kind.NODE_FIELDS) {
      tasks.addFirst(firstTask.continueAs(ScanTask.Kind.WALK, ByteString.EMPTY));
    }
    return List.copyOf(tasks);
  }
}
