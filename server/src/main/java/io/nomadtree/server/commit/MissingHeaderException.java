package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;

/** An evaluation has reached a node through an edge or a parent, and that node has no header. */
final class MissingHeaderException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  MissingHeaderException(NodeId node) {
    super("node " + node + " is referenced but has no header");
  }
}
