package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.proto.StoredLink;
import io.nomadtree.server.tree.ChangeFilter;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EdgeReader;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that find the partitions in which a device's scope has changed. An unchanged
 * partition costs no seek.
 */
final class DeltaScanner {
  private static final int LINK_BATCH_SIZE = 512;

  /** With this many links, a scope that has only a part of the partition looks for its own. */
  private static final int MIN_SEARCHED_LINK_COUNT = 64;

  /** That search ends after this many edges. */
  private static final int MAX_SEARCHED_EDGE_COUNT = 256;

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

  void plan(ScanTask task, StepCache cache) {
    if (!task.scope().equals(task.previous()) || !task.scope().carriesAllChildren()) {
      output.addTask(task.continueAs(ScanTask.Kind.WALK, null));
      return;
    }
    long placementKey = task.node().placementKey();
    if (filter.getChangeBound(placementKey) > from) {
      new ChangeScanner(reader, task, to, output).start(from, cache);
    }
    if (filter.mayHaveLinks(placementKey)) {
      output.addTask(task.continueAs(ScanTask.Kind.LINKS, ByteString.EMPTY));
    }
  }

  void readLinks(ScanTask task) {
    byte[] position = Objects.requireNonNull(task.position()).toByteArray();
    int limit = Math.min(LINK_BATCH_SIZE, output.getMaxBytes() / StepOutput.OVERHEAD_BYTES);
    boolean maySearch = position.length == 0 && !task.carriesWholePartition(reader);
    limit = maySearch ? Math.min(limit, MIN_SEARCHED_LINK_COUNT) : limit;
    List<EdgeReader.Link> links =
        reader.getEdges().listLinks(task.node().placementKey(), from, to, position, limit);
    KeptNodes kept = new KeptNodes(reader, task.node(), task.scope(), from, to);
    boolean hasMore = links.size() == limit;
    List<EdgeReader.Link> found = maySearch && hasMore ? searchLinks(task.node(), kept) : null;
    addLinks(found != null ? found : links, kept);
    if (found == null && hasMore) {
      output.addTask(task.continueAs(ScanTask.Kind.LINKS, links.getLast().child().toBytes()));
    }
  }

  /** Returns the links below the kept nodes, or null if those have too many children. */
  private @Nullable List<EdgeReader.Link> searchLinks(NodeId top, KeptNodes kept) {
    Set<NodeId> linkedChildren = new TreeSet<>();
    Deque<NodeId> parents = new ArrayDeque<>(List.of(top));
    int edgeCount = 0;
    while (!parents.isEmpty()) {
      Iterator<Edge> edges =
          reader.getEdges().iterate(parents.remove(), from, to, EdgeReader.START);
      while (edges.hasNext()) {
        if (++edgeCount > MAX_SEARCHED_EDGE_COUNT) {
          return null;
        }
        Edge edge = edges.next();
        if (edge.child().placementKey() != top.placementKey()) {
          linkedChildren.add(edge.child());
        } else if (edge.isPresent()
            && Objects.requireNonNullElse(kept.getScope(edge.child()), Scope.STUB)
                .carriesAnyChild()) {
          parents.add(edge.child());
        }
      }
    }
    return linkedChildren.stream()
        .map(child -> reader.getEdges().getLink(top.placementKey(), child, from, to))
        .toList();
  }

  private void addLinks(List<EdgeReader.Link> links, KeptNodes kept) {
    for (EdgeReader.Link link : links) {
      Scope previous = getLinkScope(link.before(), kept);
      Scope scope = getLinkScope(link.after(), kept);
      if (previous != null && scope != null) {
        if (!Objects.requireNonNull(link.before())
            .getParent()
            .equals(Objects.requireNonNull(link.after()).getParent())) {
          output.addTask(ScanTask.createNodeWalk(link.child(), scope));
        }
        if (!ScanTask.remainsStub(previous, scope)
            || !Objects.equals(link.before(), link.after())) {
          output.addTask(ScanTask.createDelta(link.child(), previous, scope));
        }
        continue;
      }
      if (previous != null) {
        output.addRemoval(link.child());
      }
      if (scope != null) {
        output.addTask(ScanTask.createFullWalk(link.child(), scope));
      }
    }
  }

  private static @Nullable Scope getLinkScope(@Nullable StoredLink link, KeptNodes kept) {
    return link == null ? null : kept.getChildScope(NodeId.of(link.getParent()), link.getName());
  }
}
