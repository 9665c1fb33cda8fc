package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.core.rules.RuleChecker;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.protocol.FieldRule;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Rule;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.erasure.Members;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.tree.Header;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies the rules to what an erasure destroys beyond the current values. */
final class ErasureChecks {
  private ErasureChecks() {}

  /**
   * Returns each of {@code fields}, and the names that any rule has renamed to it, by that field.
   */
  static Map<String, List<String>> listFormerNames(
      ClusterAccess cluster, NodeId node, List<String> fields) {
    Map<String, List<String>> namesByField = new TreeMap<>();
    fields.forEach(field -> namesByField.put(field, new ArrayList<>(List.of(field))));
    for (Rule rule :
        RuleRequests.loadOwnRules(cluster, node.placementKey()).getSource().getRulesList()) {
      for (FieldRule former : rule.getFieldsList()) {
        List<String> names = namesByField.get(former.getRenamedTo());
        if (names != null) {
          names.add(former.getName());
        }
      }
    }
    return namesByField;
  }

  /**
   * Removes the former names that do not concern the {@code members}. A rule for another path
   * counts if they have had the name and the target no longer has it, as when they have left that
   * path.
   */
  static void removeUnrelatedNames(
      ClusterAccess cluster, Members members, Map<String, List<String>> namesByField) {
    StoredErasure erasure = members.document().getErasure();
    NodeId node = NodeId.of(erasure.getNode());
    CompiledRules rules = RuleRequests.loadOwnRules(cluster, node.placementKey());
    RuleChecker checker = createChecker(cluster, rules, List.of(node), erasure.getTimestamp());
    List<String> currentNames = ErasureRequests.listFieldsWithValues(cluster, erasure);
    namesByField.forEach(
        (field, names) ->
            names.removeIf(
                name ->
                    !name.equals(field)
                        && !checker.getCurrentFieldName(node, name).equals(field)
                        && (members.unknownFields().contains(name)
                            || currentNames.contains(name))));
  }

  /**
   * Throws if a field is unknown under all its names, or if a seal covers the last path of a
   * member.
   */
  static void checkMembers(
      ClusterAccess cluster, Members members, Map<String, List<String>> namesByField) {
    StoredErasure erasure = members.document().getErasure();
    NodeId target = NodeId.of(erasure.getNode());
    namesByField.forEach(
        (field, names) -> {
          if (members.unknownFields().containsAll(names)) {
            throw Arguments.createMalformed(
                "node %s and its duplicates have never had the field \"%s\"; its current fields are %s"
                    .formatted(
                        target, field, ErasureRequests.listFieldsWithValues(cluster, erasure)));
          }
        });
    List<NodeId> tops = new ArrayList<>(List.of(target));
    tops.addAll(members.predecessors());
    CompiledRules rules = RuleRequests.loadOwnRules(cluster, target.placementKey());
    RuleChecker checker = createChecker(cluster, rules, tops, erasure.getTimestamp());
    tops.forEach(top -> checker.checkSeals(top, erasure.getFieldsCount() == 0));
  }

  private static RuleChecker createChecker(
      ClusterAccess cluster, CompiledRules rules, List<NodeId> nodes, long timestamp) {
    return new RuleChecker(
        rules,
        new LastPaths(
            cluster.getPaths().loadPositions(nodes, timestamp),
            new SnapshotTree(cluster, timestamp)));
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
