package io.nomadtree.client.query;

import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The sorted matches of a query: a packed index, and a small one of the changes since. */
final class MatchIndex implements Accumulator<List<NodeId>> {
  static final int MAX_MATCH_COUNT = 1_000_000;

  /** Each update sorts the changes, and each merge copies the packed index. */
  static final int MAX_CHANGE_COUNT = 2048;

  private final int fieldCount;
  private final Set<NodeId> hiddenIds = new HashSet<>();
  private final Map<NodeId, ChildIndex.Entry> changedEntries = new HashMap<>();
  private ChildIndex packed = ChildIndex.EMPTY;
  private ChildIndex changed = ChildIndex.EMPTY;

  // Those of the running update.
  private Map<NodeId, ChildIndex.Entry> addedEntries = new HashMap<>();
  private List<NodeId> removedIds = new ArrayList<>();

  private int matchCount;

  MatchIndex(int fieldCount) {
    this.fieldCount = fieldCount;
  }

  ChildPage selectPage(ChildQuery query, Function<NodeId, TreeNode> loadNode) {
    return packed.selectPage(query, changed, hiddenIds::contains, loadNode);
  }

  @Override
  public List<NodeId> addMatches(List<Match> matches) {
    for (Match match : matches) {
      addedEntries.put(
          match.id(), ChildIndex.Entry.of(match.id(), match.row().subList(0, fieldCount)));
    }
    checkMatchCount(addedEntries.size());
    return matches.stream().map(Match::id).collect(Collectors.toList());
  }

  @Override
  public void removeBlock(List<NodeId> ids) {
    removedIds.addAll(ids);
  }

  @Override
  public void finishUpdate() {
    if (addedEntries.isEmpty() && removedIds.isEmpty()) {
      return;
    }
    matchCount += addedEntries.size() - removedIds.size();
    checkMatchCount(matchCount);
    hiddenIds.addAll(removedIds);
    removedIds.forEach(changedEntries::remove);
    addedEntries.forEach(
        (id, entry) -> {
          // Most nodes of a block that was scanned again have not changed.
          if (hiddenIds.contains(id) && packed.hasEntry(entry)) {
            hiddenIds.remove(id);
          } else {
            changedEntries.put(id, entry);
          }
        });
    addedEntries = new HashMap<>();
    removedIds = new ArrayList<>();
    if (hiddenIds.size() + changedEntries.size() > MAX_CHANGE_COUNT) {
      packed = packed.replaceEntries(hiddenIds, new ArrayList<>(changedEntries.values()));
      hiddenIds.clear();
      changedEntries.clear();
    }
    changed = ChildIndex.of(new ArrayList<>(changedEntries.values()));
  }

  private static void checkMatchCount(int count) {
    if (count > MAX_MATCH_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the query matches more than " + MAX_MATCH_COUNT + " nodes; narrow its pattern or where");
    }
  }
}
