package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.tree.AdditionCopier;
import io.nomadtree.server.tree.ChangeFilter;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.TreeReader;
import java.util.Objects;

/**
 * Runs the tasks that find the partitions in which a device's scope has changed. An unchanged
 * partition costs no seek.
 */
final class DeltaScanner {
  private final TreeReader reader;
  private final ChangeFilter filter;
  private final long from;
  private final long to;
  private final StepOutput output;

  DeltaScanner(TreeReader reader, ChangeFilter filter, long from, long to, StepOutput output) {
    this.reader = reader;
    this.filter = filter;
    this.from = from;
    this.to = to;
    this.output = output;
  }

  /** Returns whether the task yields nothing, which the filter alone can prove. */
  static boolean isUnchanged(ScanTask task, ChangeFilter filter, long from) {
    long placementKey = task.node().placementKey();
    return switch (task.kind()) {
      case HEADER_CHECK, EDGE_CHECK -> filter.getChangeBound(placementKey) <= from;
      // The task of a mere ancestor has to report its children as anchors.
      case DELTA, CHECKED_DELTA ->
          filter.getChangeBound(placementKey) <= from
              && !filter.mayHaveLinks(placementKey)
              && task.scope().carriesFields()
              && task.scope().equals(task.previous());
      case WALK, LOG, STRUCTURE, INSERTS, FIELDS, LINKS, NODE_FIELDS -> false;
    };
  }

  /** Returns whether the node has the header that it had at {@code from}, or else reports it. */
  boolean checkHeader(NodeId node) {
    if (filter.getChangeBound(node.placementKey()) <= from
        || Objects.requireNonNull(reader.getHistory(node).getAt(to)).writer().timestamp() <= from) {
      return true;
    }
    output.addChangedAnchor(Anchor.newBuilder().setNode(node.toBytes()));
    return false;
  }

  void checkEdge(ScanTask task) {
    ByteString name = Objects.requireNonNull(task.position());
    for (Edge edge : reader.getEdges().find(task.node(), name.toStringUtf8(), from, to)) {
      if (edge.wasPresent() != edge.isPresent() || (edge.isPresent() && edge.timestamp() > from)) {
        output.addChangedAnchor(
            Anchor.newBuilder().setParent(task.node().toBytes()).setNameBytes(name));
        return;
      }
    }
  }

  void plan(ScanTask task, StepCache cache, AdditionCopier copier) {
    if (!task.scope().equals(task.previous()) || !task.scope().carriesAllChildren()) {
      output.addTask(task.continueAs(ScanTask.Kind.WALK, null));
      return;
    }
    long placementKey = task.node().placementKey();
    boolean followsLinks =
        filter.getChangeBound(placementKey) > from
            && new ChangeScanner(reader, filter, copier, task, to, output).start(from, cache);
    if (!followsLinks && filter.mayHaveLinks(placementKey)) {
      output.addTask(task.continueAs(ScanTask.Kind.LINKS, ByteString.EMPTY));
    }
  }
}
