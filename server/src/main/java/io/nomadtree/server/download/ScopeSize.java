package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EdgeReader;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/** Counts the edges that a {@link SubtreeWalker} would visit in the partition of a task. */
final class ScopeSize {
  private record Parent(NodeId node, Scope scope) {}

  private ScopeSize() {}

  /** Reads at most about {@code maxEdgeCount} edges. */
  static boolean isWithin(TreeReader reader, ScanTask task, long from, long to, long maxEdgeCount) {
    Deque<Parent> parents = new ArrayDeque<>();
    parents.add(new Parent(task.node(), task.scope()));
    for (long edgeCount = 0; !parents.isEmpty(); ) {
      Parent parent = parents.removeLast();
      Iterator<Edge> edges =
          parent.scope.carriesAllChildren()
              ? reader.getEdges().iterate(parent.node, from, to, EdgeReader.START)
              : new NamedEdges(
                  reader.getEdges(),
                  parent.node,
                  parent.scope.namedChildren().keySet(),
                  from,
                  to,
                  EdgeReader.START);
      while (edges.hasNext()) {
        if (++edgeCount > maxEdgeCount) {
          return false;
        }
        Edge edge = edges.next();
        Scope scope = edge.isPresent() ? parent.scope.getChild(edge.name()) : null;
        if (scope != null && edge.child().placementKey() == task.node().placementKey()) {
          parents.add(new Parent(edge.child(), scope));
        }
      }
    }
    return true;
  }
}
