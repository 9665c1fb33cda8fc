package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.rules.RuleChecker;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.erasure.Members;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.tree.Header;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges what an erasure destroys beyond the current values, which its transaction covers. */
final class ErasureChecks {
  private ErasureChecks() {}

  /** Throws if a field is unknown, or if a seal covers the last path of a member. */
  static void checkMembers(ClusterAccess cluster, Members members) {
    StoredErasure erasure = members.document().getErasure();
    NodeId target = NodeId.of(erasure.getNode());
    if (!members.unknownFields().isEmpty()) {
      throw Arguments.createMalformed(
          "node %s and its duplicates have never had the field \"%s\"; its current fields are %s"
              .formatted(
                  target,
                  members.unknownFields().getFirst(),
                  ErasureRequests.listFieldsWithValues(cluster, erasure)));
    }
    List<NodeId> tops = new ArrayList<>(List.of(target));
    tops.addAll(members.predecessors());
    long timestamp = erasure.getTimestamp();
    RuleChecker checker =
        new RuleChecker(
            RuleRequests.loadOwnRules(cluster, target.placementKey()),
            new LastPaths(
                cluster.getPaths().loadPositions(tops, timestamp),
                new SnapshotTree(cluster, timestamp)));
    tops.forEach(top -> checker.checkSeals(top, erasure.getFieldsCount() == 0));
  }

  /** The snapshot, in which a node that has ended keeps its last position and has no fields. */
  private record LastPaths(NodePositions positions, SnapshotTree snapshot) implements RuleTree {
    @Override
    public @Nullable Position findPosition(NodeId node) {
      return findPastPosition(node, snapshot.getTimestamp());
    }

    @Override
    public @Nullable Position findPastPosition(NodeId node, long timestamp) {
      Header header = node.isRoot() ? null : positions.findHeader(node, timestamp);
      return header == null ? null : new Position(header.parent(), header.name());
    }

    @Override
    public Value readValue(NodeId node, String field) {
      return snapshot.getValue(node, field);
    }

    @Override
    public boolean isInsertedByTransaction(NodeId node) {
      return false;
    }

    @Override
    public long getSourceTimestamp(Reference reference, boolean isAtBase) {
      return snapshot.getTimestamp();
    }

    @Override
    public @Nullable Source findSource(NodeId node, String field, long timestamp) {
      return null;
    }
  }
}
