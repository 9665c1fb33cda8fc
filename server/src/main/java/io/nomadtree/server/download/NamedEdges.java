package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EdgeReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeMap;

/**
 * The edges of one parent that have given names, in the order of siblings. A name is looked up only
 * once it is reached, so the pages of a large scope together read each name about once.
 */
final class NamedEdges implements Iterator<Edge> {
  private final EdgeReader reader;
  private final NodeId parent;
  private final long from;
  private final long to;
  private final byte[] afterPosition;
  private final NavigableMap<byte[], String> namesByPrefix = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], Edge> edgesByPosition = new TreeMap<>(Arrays::compareUnsigned);

  NamedEdges(
      EdgeReader reader,
      NodeId parent,
      Set<String> names,
      long from,
      long to,
      byte[] afterPosition) {
    this.reader = reader;
    this.parent = parent;
    this.from = from;
    this.to = to;
    this.afterPosition = afterPosition;
    names.forEach(
        name -> namesByPrefix.put(new KeyBuilder(new byte[0]).addText(name).build(), name));
    // The last name before the position can have further edges.
    byte[] firstPrefix = namesByPrefix.floorKey(afterPosition);
    if (firstPrefix != null) {
      namesByPrefix.headMap(firstPrefix).clear();
    }
  }

  @Override
  public boolean hasNext() {
    while (edgesByPosition.isEmpty() && !namesByPrefix.isEmpty()) {
      for (Edge edge : reader.find(parent, namesByPrefix.pollFirstEntry().getValue(), from, to)) {
        edgesByPosition.put(edge.getPosition(), edge);
      }
      edgesByPosition.headMap(afterPosition, true).clear();
    }
    return !edgesByPosition.isEmpty();
  }

  @Override
  public Edge next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return edgesByPosition.pollFirstEntry().getValue();
  }
}
