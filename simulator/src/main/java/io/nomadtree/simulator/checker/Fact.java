package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Locale;

/**
 * One part of the state that operations read and write. Its node need not exist.
 *
 * @param field empty unless the aspect is {@code FIELD}
 */
record Fact(ByteString nodeId, Aspect aspect, String field) {
  enum Aspect {
    EXISTENCE,
    PARENT,
    NAME,
    /** All child edges. Each edge has its own versions. */
    CHILDREN,
    FIELD
  }

  static Fact of(ByteString nodeId, Aspect aspect) {
    return new Fact(nodeId, aspect, "");
  }

  static Fact ofExistence(ByteString nodeId) {
    return of(nodeId, Aspect.EXISTENCE);
  }

  static Fact ofField(ByteString nodeId, String field) {
    return new Fact(nodeId, Aspect.FIELD, field);
  }

  /** Returns the existence, parent and name of a node. */
  static List<Fact> listPosition(ByteString nodeId) {
    return List.of(ofExistence(nodeId), of(nodeId, Aspect.PARENT), of(nodeId, Aspect.NAME));
  }

  @Override
  public String toString() {
    return (aspect == Aspect.FIELD
            ? "field \"" + field + "\""
            : aspect.name().toLowerCase(Locale.ROOT))
        + " of node "
        + Identifiers.formatNodeId(nodeId);
  }
}
