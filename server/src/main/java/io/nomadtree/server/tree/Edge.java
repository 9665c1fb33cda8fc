package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.storage.KeyBuilder;

/**
 * A child under one name, compared between two timestamps.
 *
 * @param timestamp the edge's last change at or below the later timestamp
 * @param operationIndex the operation that made that change
 */
public record Edge(
    String name,
    NodeId child,
    boolean wasPresent,
    boolean isPresent,
    long timestamp,
    int operationIndex) {
  /** Returns a value whose byte order is the order of siblings. */
  public byte[] getPosition() {
    return new KeyBuilder(new byte[0]).addText(name).addBytes(child.toByteArray()).build();
  }
}
