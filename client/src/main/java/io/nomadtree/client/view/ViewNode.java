package io.nomadtree.client.view;

import io.nomadtree.client.query.QuerySource;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One validity interval of a node in the local view. Only {@link Overlay} changes it. */
final class ViewNode implements QuerySource.Node {
  /** The incarnation of a node of the replica, and of a node that the device does not carry. */
  static final int BASE_INCARNATION = 0;

  /**
   * A node's edge to its parent. If {@code ensure} creates the parent again, the incarnations
   * differ, and the former children stay ended.
   */
  record Position(NodeId parent, int parentIncarnation, String name) {}

  final NodeId id;
  final int incarnation;
  final long validFrom;

  /** What the device knows about the node. A local move does not change it. */
  Scope scope;

  /** {@code scope} before a local merge narrowed it. Nodes of the replica inherit only this one. */
  final Scope initialScope;

  /** An absent value marks a field that is known to be absent. */
  final Map<String, Value> fields = new HashMap<>();

  /** Null for the root. */
  @Nullable Position position;

  boolean isEnded;

  ViewNode(NodeId id, int incarnation, long validFrom, Scope scope) {
    this.id = id;
    this.incarnation = incarnation;
    this.validFrom = validFrom;
    this.scope = scope;
    initialScope = scope;
  }

  @Override
  public NodeId getId() {
    return id;
  }

  @Override
  public @Nullable NodeId findParent() {
    return position == null ? null : position.parent();
  }

  @Override
  public int getIncarnation() {
    return incarnation;
  }

  @Override
  public Value getValue(String field) {
    return fields.getOrDefault(field, Values.ABSENT);
  }

  @Override
  public String getName() {
    return position == null ? "" : position.name();
  }

  /** Returns the value of {@code field}, or null if the device does not know it. */
  @Nullable Value findValue(String field) {
    return fields.getOrDefault(field, scope.carriesFields() ? Values.ABSENT : null);
  }

  TreeNode toTreeNode() {
    SortedMap<String, Value> presentFields = new TreeMap<>(fields);
    presentFields.values().removeIf(Values::isAbsent);
    return new TreeNode(
        id,
        findParent(),
        getName(),
        validFrom,
        Collections.unmodifiableSortedMap(presentFields),
        scope.carriesFields(),
        scope.carriesAllChildren());
  }
}
