package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.rpc.ShardMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link Anchors} of a download's watermark: those of its cursor that pass their
 * checks, and those that its walks report. For one thread at a time.
 */
final class PathResolution {
  private final DownloadRequest request;
  private final BitSet changedIndexes = new BitSet();

  /** Null while all anchors of the cursor are assumed to be unchanged. */
  private @Nullable Map<Anchors.Position, NodeId> nodesByPosition;

  PathResolution(DownloadRequest request) {
    this.request = request;
    if (request.resumed != null) {
      nodesByPosition =
          Anchors.parse(request.resumed.getTarget().getAnchors()).mapNodesByPosition(new BitSet());
    }
  }

  /** Starts a download from the cursor's anchors, and returns its first tasks. */
  List<ScanTask> planDelta(ShardMap shardMap, Set<Integer> unavailableShardIds) {
    Anchors anchors = Objects.requireNonNull(request.anchors);
    DeltaPlanner.Plan plan =
        DeltaPlanner.plan(anchors, changedIndexes, shardMap, unavailableShardIds);
    nodesByPosition =
        plan.walkedIndexes().isEmpty() ? null : anchors.mapNodesByPosition(plan.walkedIndexes());
    return plan.tasks();
  }

  /** Starts a download from the root. */
  void clear() {
    nodesByPosition = new HashMap<>();
  }

  /** Makes later plans resolve the anchors again whose checks a scan has reported. */
  void markChanged(List<Anchor> reported) {
    if (reported.isEmpty()) {
      return;
    }
    Set<Anchor> changed = new HashSet<>(reported);
    Anchors anchors = Objects.requireNonNull(request.anchors);
    for (int i = 1; i < anchors.entries().size(); i++) {
      NodeId node = anchors.entries().get(i).node();
      Anchors.Position position = anchors.getPosition(i);
      Anchor.Builder edge =
          Anchor.newBuilder().setParent(position.parent().toBytes()).setNameBytes(position.name());
      if (changed.contains(edge.build())
          || (node != null
              && changed.contains(Anchor.newBuilder().setNode(node.toBytes()).build()))) {
        changedIndexes.set(i);
      }
    }
  }

  /** Adds what a walk has reported. With unchanged anchors, that lies below all of them. */
  void addResolved(List<Anchor> reported) {
    if (nodesByPosition != null) {
      for (Anchor anchor : reported) {
        nodesByPosition.put(
            new Anchors.Position(NodeId.of(anchor.getParent()), anchor.getNameBytes()),
            NodeId.of(anchor.getNode()));
      }
    }
  }

  /**
   * Until the download's last task has run, names can be missing. The result is empty if the names
   * that earlier requests resolved are unknown.
   */
  ByteString serialize() {
    if (request.resumed != null && request.hasCompactTokens) {
      return ByteString.EMPTY;
    }
    return nodesByPosition == null
        ? Objects.requireNonNull(request.anchors).serialized()
        : Anchors.serialize(request.buildScope(), nodesByPosition);
  }
}
