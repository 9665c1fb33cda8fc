package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.StoredLink;
import io.nomadtree.server.tree.ChangeFilter;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EdgeReader;
import io.nomadtree.server.tree.Header;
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

  void checkAnchor(ScanTask task) {
    String name = Objects.requireNonNull(task.position()).toStringUtf8();
    if (isStillAnchor(task.node(), name)) {

      output.addAnchor(NodeId.ROOT, name, task.node());
      output.addTask(task.continueAs(ScanTask.Kind.DELTA, null));
    } else {
      output.addTask(ScanTask.createRootWalk(name, task.previous(), task.scope()));
    }
  }

  /** Reports the anchor only if the names in its scope resolve as they did at {@code from}. */
  void checkAnchorAndChildren(ScanTask task) {
    String name = Objects.requireNonNull(task.position()).toStringUtf8();
    if (isStillAnchor(task.node(), name) && !hasChangedNamedChild(task)) {
      output.addAnchor(NodeId.ROOT, name, task.node());
    }
  }

  private boolean isStillAnchor(NodeId node, String name) {
    Header header = reader.getLiveHeader(node, to);
    return header != null
        && header.parent().isRoot()
        && header.name().equals(name)
        && header.creator().timestamp() <= from;
  }

  private boolean hasChangedNamedChild(ScanTask task) {
    if (filter.getChangeBound(task.node().placementKey()) <= from) {
      return false;
    }
    for (String name : task.scope().namedChildren().keySet()) {
      for (Edge edge : reader.getEdges().find(task.node(), name, from, to)) {
        if (!edge.wasPresent() || !edge.isPresent() || edge.timestamp() > from) {
          return true;
        }
      }
    }
    return false;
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
        output.addTask(ScanTask.createDelta(link.child(), previous, scope));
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
