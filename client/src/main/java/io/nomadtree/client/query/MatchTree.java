package io.nomadtree.client.query;

import io.nomadtree.client.query.Accumulator.Match;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an accumulator equal to the matches of a selection. It mirrors only the top of the tree: a
 * small subtree is one block, which is scanned again after any change in it. So the memory grows
 * with the orders and not with their lines, and an update reads the changed blocks and their
 * ancestors. Not thread-safe, and unusable after an exception.
 */
final class MatchTree<A extends Accumulator> {
  private static final int MAX_BLOCK_NODE_COUNT = 64;

  /** A block, or a node whose children are entries. A block without matches has no entry. */
  private static final class Entry {
    final NodeId id;
    final int level;
    final int incarnation;
    final Value[] row;
    @Nullable Entry parent;

    /** Null for a block. */
    @Nullable Set<Entry> children;

    @Nullable Runnable removeMatches;

    Entry(QuerySource.Node node, int level, Value[] row) {
      id = node.getId();
      this.level = level;
      incarnation = node.getIncarnation();
      this.row = row;
    }
  }

  /** A scanned subtree, with the matches that the accumulator does not have yet. */
  private record Scan(Entry entry, List<Match> matches, int nodeCount) {}

  final A accumulator;

  /** The nodes that changed since the last update, with their former and new parents. */
  private final Set<NodeId> changedIds = new HashSet<>(Set.of(NodeId.ROOT));

  /** Those of them that can have lost a child. */
  private final Set<NodeId> changedParents = new HashSet<>();

  private final Selection selection;
  private final Map<NodeId, Entry> entries = new HashMap<>();

  MatchTree(Selection selection, A accumulator) {
    this.selection = selection;
    this.accumulator = accumulator;
  }

  void recordChange(QuerySource.Change change) {
    changedIds.add(change.id());
    changedIds.add(change.parent());
    changedParents.add(change.parent());
  }

  int getChangedCount() {
    return changedIds.size();
  }

  <N extends QuerySource.Node> void update(QuerySource<N> source) {
    if (!changedIds.isEmpty()) {
      new Update<>(source).run();
      changedIds.clear();
      changedParents.clear();
      accumulator.finishUpdate();
    }
  }

  /**
   * Detaches the entries of the changed nodes and their ancestors, and then descends to those nodes
   * from the root. It attaches an entry again if that still describes its subtree.
   */
  private final class Update<N extends QuerySource.Node> {
    private final QuerySource<N> source;
    private final Set<NodeId> markedIds = new HashSet<>();
    private final Map<NodeId, List<N>> markedChildren = new HashMap<>();
    private final Map<NodeId, Entry> detached = new HashMap<>();

    Update(QuerySource<N> source) {
      this.source = source;
    }

    void run() {
      changedIds.forEach(this::markLineage);
      if (markedIds.contains(NodeId.ROOT)) {
        N root = Objects.requireNonNull(source.findLiveNode(NodeId.ROOT));
        addScan(null, visitNode(root, 0, selection.createEmptyRow()));
      }
      detached.values().forEach(this::removeSubtree);
    }

    private void markLineage(NodeId changedId) {
      for (NodeId id = changedId; id != null && markedIds.add(id); ) {
        Entry entry = entries.get(id);
        if (entry != null) {
          detached.put(id, entry);
          if (entry.parent != null) {
            Objects.requireNonNull(entry.parent.children).remove(entry);
          }
        }
        N node = source.findLiveNode(id);
        id = node == null ? null : node.findParent();
        if (node != null && id != null) {
          markedChildren.computeIfAbsent(id, parent -> new ArrayList<>()).add(node);
        }
      }
    }

    private Scan visitNode(N node, int level, Value[] parentRow) {
      Value[] row = selection.extendRow(parentRow, level, node);
      Entry entry = detached.get(node.getId());
      if (entry == null
          || (entry.children == null && hasChangeBelow(entry.id))
          || entry.level != level
          || entry.incarnation != node.getIncarnation()
          || !Arrays.equals(entry.row, row)) {
        return scanSubtree(node, level, row);
      }
      detached.remove(entry.id);
      for (N child : markedChildren.getOrDefault(entry.id, List.of())) {
        if (selection.acceptsChildName(level, child.getName())) {
          addScan(entry, visitNode(child, level + 1, row));
        }
      }
      // The count makes its parent keep it as an entry.
      return new Scan(entry, List.of(), MAX_BLOCK_NODE_COUNT + 1);
    }

    private boolean hasChangeBelow(NodeId id) {
      return changedParents.contains(id) || markedChildren.containsKey(id);
    }

    private Scan scanSubtree(N node, int level, Value[] row) {
      Entry entry = new Entry(node, level, row);
      List<Match> matches = new ArrayList<>(1);
      if (selection.isMatch(level, row)) {
        matches.add(new Match(entry.id, Arrays.asList(row)));
      }
      if (!selection.canHaveMatchBelow(level, row)) {
        return new Scan(entry, matches, 1);
      }
      int nodeCount = 1;
      List<Scan> scans = new ArrayList<>();
      for (N child : selection.listChildren(source, node, level)) {
        Scan scan = visitNode(child, level + 1, row);
        scans.add(scan);
        nodeCount += scan.nodeCount();
      }
      if (nodeCount <= MAX_BLOCK_NODE_COUNT) {
        scans.forEach(scan -> matches.addAll(scan.matches()));
      } else {
        entry.children = new HashSet<>();
        scans.forEach(scan -> addScan(entry, scan));
      }
      return new Scan(entry, matches, nodeCount);
    }

    private void addScan(@Nullable Entry parent, Scan scan) {
      Entry entry = scan.entry();
      if (!scan.matches().isEmpty()) {
        entry.removeMatches = accumulator.addMatches(scan.matches());
      }
      if (entry.removeMatches != null || entry.children != null) {
        entries.put(entry.id, entry);
        entry.parent = parent;
        if (parent != null) {
          Objects.requireNonNull(parent.children).add(entry);
        }
      }
    }

    private void removeSubtree(Entry entry) {
      // A scan can have made a new entry for the same node.
      entries.remove(entry.id, entry);
      if (entry.removeMatches != null) {
        entry.removeMatches.run();
      }
      if (entry.children != null) {
        entry.children.forEach(this::removeSubtree);
      }
    }
  }
}
