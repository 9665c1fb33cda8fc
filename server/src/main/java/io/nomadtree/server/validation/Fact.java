package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A unit of state that a guard reads.
 *
 * @param field the name of a {@code FIELD}, or else empty
 * @param child the child of an {@code EDGE}, or else null
 */
record Fact(Kind kind, NodeId node, String field, @Nullable NodeId child) {

  enum Kind {
    EXISTENCE,
    PARENT,
    NAME,
    FIELD,
    /** Whether one node is a child of {@code node}. */
    EDGE,
    /** The set of children, which operations name. Its versions are those of the edges. */
    CHILDREN
  }

  static Fact ofExistence(NodeId node) {
    return new Fact(Kind.EXISTENCE, node, "", null);
  }

  static Fact ofParent(NodeId node) {
    return new Fact(Kind.PARENT, node, "", null);
  }

  static Fact ofName(NodeId node) {
    return new Fact(Kind.NAME, node, "", null);
  }

  static Fact ofField(NodeId node, String field) {
    return new Fact(Kind.FIELD, node, field, null);
  }

  static Fact ofEdge(NodeId parent, NodeId child) {
    return new Fact(Kind.EDGE, parent, "", child);
  }

  static Fact ofChildren(NodeId node) {
    return new Fact(Kind.CHILDREN, node, "", null);
  }

  /** Returns the existence, parent and name of {@code node}. */
  static List<Fact> listPosition(NodeId node) {
    return List.of(ofExistence(node), ofParent(node), ofName(node));
  }

  /** Returns the facts that a delete or merge discards of one node. */
  static List<Fact> listDiscarded(DiscardedFacts.Loss loss) {
    List<Fact> facts =
        new ArrayList<>(loss.losesPosition() ? listPosition(loss.node()) : List.of());
    loss.fields().keySet().forEach(field -> facts.add(ofField(loss.node(), field)));
    return facts;
  }

  /** Is the same in every process, and for the existence, parent and name of one node. */
  int computeHash() {
    int kindHash =
        switch (kind) {
          case EXISTENCE, PARENT, NAME -> 0;
          case EDGE, CHILDREN -> 1;
          case FIELD -> 2 + field.hashCode();
        };
    return node.hashCode() ^ (kindHash * 0x9e3779b9);
  }

  Cell toCell() {
    return new Cell(node, field);
  }
}
