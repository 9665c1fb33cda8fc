package io.nomadtree.client.query;

import com.google.protobuf.ByteString;
import io.nomadtree.client.query.Accumulator.Match;
import io.nomadtree.client.query.MatchEntries.Entry;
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
final class MatchTree<B> {
  private static final int MAX_BLOCK_NODE_COUNT = 64;

  /** A scanned subtree, with the matches that the accumulator does not have yet. */
  private record Scan<B>(Entry<B> entry, List<Match> matches, int nodeCount) {}

  final Accumulator<B> accumulator;

  /** The nodes that changed since the last update, with their former and new parents. */
  private final Set<NodeId> changedIds = new HashSet<>(Set.of(NodeId.ROOT));

  /** Those of them that can have lost a child. */
  private final Set<NodeId> changedParents = new HashSet<>();

  private final Selection selection;
  private final MatchEntries<B> entries;

  MatchTree(Selection selection, Accumulator<B> accumulator) {
    entries = new MatchEntries<>(accumulator);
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

  /** Returns the number of nodes that it has read. */
  <N extends QuerySource.Node> int update(QuerySource<N> source) {
    if (changedIds.isEmpty()) {
      return 0;
    }
    Update<N> update = new Update<>(source);
    update.run();
    changedIds.clear();
    changedParents.clear();
    accumulator.finishUpdate();
    return update.readCount;
  }

  /** It follows {@link #update}. Returns null for a tree that cannot be stored. */
  @Nullable ByteString serialize(QuerySource<?> source) {
    Set<NodeId> localIds = new HashSet<>();
    for (QuerySource.Change change : source.getChangeLog()) {
      localIds.add(change.id());
      localIds.add(change.parent());
    }
    return entries.serialize(localIds);
  }

  void restore(SnapshotStore.Snapshot snapshot) {
    // The local changes of that view can be gone.
    entries.restore(snapshot.content()).forEach(id -> recordChange(new QuerySource.Change(id, id)));
    snapshot.changedIds().forEach(id -> recordChange(new QuerySource.Change(id, id)));
  }

  /**
   * Detaches the entries of the changed nodes and their ancestors, and then descends to those nodes
   * from the root. It attaches an entry again if that still describes its subtree.
   */
  private final class Update<N extends QuerySource.Node> {
    private final QuerySource<N> source;
    private final Set<NodeId> markedIds = new HashSet<>();
    private final Map<NodeId, List<N>> markedChildren = new HashMap<>();
    private final Map<NodeId, Entry<B>> detached = new HashMap<>();
    private int readCount;

    Update(QuerySource<N> source) {
      this.source = source;
    }

    void run() {
      changedIds.forEach(this::markLineage);
      // A changed block has a marked parent, or ends with an ancestor.
      listMarkedEntries().forEach(entries::unpackBlocks);
      for (Entry<B> entry : listMarkedEntries()) {
        detached.put(entry.id, entry);
        entries.detach(entry);
      }
      if (markedIds.contains(NodeId.ROOT)) {
        N root = Objects.requireNonNull(source.findLiveNode(NodeId.ROOT));
        addScan(null, visitNode(root, 0, selection.createEmptyRow()));
      }
      detached.values().forEach(entries::removeSubtree);
    }

    private List<Entry<B>> listMarkedEntries() {
      List<Entry<B>> marked = new ArrayList<>();
      for (NodeId id : markedIds) {
        Entry<B> entry = entries.find(id);
        if (entry != null) {
          marked.add(entry);
        }
      }
      return marked;
    }

    private void markLineage(NodeId changedId) {
      for (NodeId id = changedId; id != null && markedIds.add(id); ) {
        readCount++;
        N node = source.findLiveNode(id);
        id = node == null ? null : node.findParent();
        if (node != null && id != null) {
          markedChildren.computeIfAbsent(id, parent -> new ArrayList<>()).add(node);
        }
      }
    }

    private Scan<B> visitNode(N node, int level, Value[] parentRow) {
      Value[] row = selection.extendRow(parentRow, level, node);
      Entry<B> entry = detached.get(node.getId());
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
      return new Scan<>(entry, List.of(), MAX_BLOCK_NODE_COUNT + 1);
    }

    private boolean hasChangeBelow(NodeId id) {
      return changedParents.contains(id) || markedChildren.containsKey(id);
    }

    private Scan<B> scanSubtree(N node, int level, Value[] row) {
      readCount++;
      Entry<B> entry = new Entry<>(node.getId(), level, node.getIncarnation(), row);
      List<Match> matches = new ArrayList<>(1);
      if (selection.isMatch(level, row)) {
        matches.add(new Match(entry.id, Arrays.asList(row)));
      }
      if (!selection.canHaveMatchBelow(level, row)) {
        return new Scan<>(entry, matches, 1);
      }
      int nodeCount = 1;
      List<Scan<B>> scans = new ArrayList<>();
      for (N child : selection.listChildren(source, node, level)) {
        Scan<B> scan = visitNode(child, level + 1, row);
        scans.add(scan);
        nodeCount += scan.nodeCount();
      }
      if (nodeCount <= MAX_BLOCK_NODE_COUNT) {
        scans.forEach(scan -> matches.addAll(scan.matches()));
      } else {
        entry.children = new HashSet<>();
        scans.forEach(scan -> addScan(entry, scan));
        entries.packBlocks(entry);
      }
      return new Scan<>(entry, matches, nodeCount);
    }

    private void addScan(@Nullable Entry<B> parent, Scan<B> scan) {
      Entry<B> entry = scan.entry();
      if (!scan.matches().isEmpty()) {
        entry.block = accumulator.addMatches(scan.matches());
      }
      if (entry.block != null || entry.children != null) {
        entries.attach(entry, parent);
      }
    }
  }
}
