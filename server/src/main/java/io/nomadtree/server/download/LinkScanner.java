package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EdgeReader;
import io.nomadtree.server.tree.LinkTable;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs a {@code LINKS} task, which leads from a territory to its accounts. */
final class LinkScanner {
  private static final int LINK_BATCH_SIZE = 512;

  /** With this many links, a scope that has only a part of the partition looks for its own. */
  private static final int MIN_SEARCHED_LINK_COUNT = 64;

  /** That search ends after this many edges. */
  private static final int MAX_SEARCHED_EDGE_COUNT = 256;

  private final TreeReader reader;
  private final long from;
  private final long to;
  private final StepOutput output;

  LinkScanner(TreeReader reader, long from, long to, StepOutput output) {
    this.reader = reader;
    this.from = from;
    this.to = to;
    this.output = output;
  }

  /** The task's partition has no change above {@code changeBound} and up to the watermark. */
  void readLinks(ScanTask task, StepCache cache, long leadershipId, long changeBound) {
    long placementKey = task.node().placementKey();
    ByteString position = Objects.requireNonNull(task.position());
    int limit = Math.min(LINK_BATCH_SIZE, output.getMaxBytes() / StepOutput.OVERHEAD_BYTES);
    boolean maySearch = position.isEmpty() && !task.carriesWholePartition(reader);
    limit = maySearch ? Math.min(limit, MIN_SEARCHED_LINK_COUNT) : limit;
    StepCache.LinkKey key = new StepCache.LinkKey(leadershipId, placementKey, position, limit);
    LinkTable table = cache.findLinks(key);
    if (table == null || !table.covers(from, changeBound)) {
      table = reader.getEdges().readLinks(placementKey, from, to, position.toByteArray(), limit);
      cache.putLinks(key, table);
    }
    KeptNodes kept = new KeptNodes(reader, task.node(), task.scope(), from, to);
    NodeId lastChild = table.getLastChild();
    List<LinkTable.Link> found =
        maySearch && lastChild != null ? searchLinks(task.node(), kept) : null;
    addLinks(found != null ? found : table.listLinks(from, to), kept);
    if (found == null && lastChild != null) {
      output.addTask(task.continueAs(ScanTask.Kind.LINKS, lastChild.toBytes()));
    }
  }

  /** Returns the links below the kept nodes, or null if those have too many children. */
  private @Nullable List<LinkTable.Link> searchLinks(NodeId top, KeptNodes kept) {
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
        .map(child -> reader.getEdges().readLink(top.placementKey(), child, from, to))
        .flatMap(table -> table.listLinks(from, to).stream())
        .toList();
  }

  private void addLinks(List<LinkTable.Link> links, KeptNodes kept) {
    for (LinkTable.Link link : links) {
      Scope previous = getLinkScope(link.before(), kept);
      Scope scope = getLinkScope(link.after(), kept);
      if (previous != null && scope != null) {
        if (!Objects.requireNonNull(link.before())
            .parent()
            .equals(Objects.requireNonNull(link.after()).parent())) {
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
        LinkTable.Position position = Objects.requireNonNull(link.after());
        new LinkedStubs(reader, to, output)
            .addChild(position.parent(), position.name(), link.child(), scope);
      }
    }
  }

  private static @Nullable Scope getLinkScope(LinkTable.@Nullable Position link, KeptNodes kept) {
    return link == null ? null : kept.getChildScope(link.parent(), link.name());
  }
}
