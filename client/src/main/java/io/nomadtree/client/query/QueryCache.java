package io.nomadtree.client.query;

import io.nomadtree.client.query.QuerySource.Change;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of the queries over path patterns, which outlives a local view. It follows local
 * changes through the views' logs, and must be told of changes to the replica. Internal to the SDK.
 * Only {@link #createLease} and {@link Lease#close} are thread-safe.
 */
public final class QueryCache {
  /** After more changes than these, a query starts anew. */
  public static final int MAX_CHANGED_ID_COUNT = 200_000;

  static final int MAX_UNLEASED_QUERY_COUNT = 4;

  /** Keeps the queries that the last run of a live query has used. */
  public final class Lease {
    private final Set<List<?>> keys = new HashSet<>();

    public <T extends @Nullable Object> T runQuery(Supplier<T> query) {
      Lease outerLease = currentLease;
      keys.clear();
      currentLease = this;
      try {
        return query.get();
      } finally {
        currentLease = outerLease;
        evictQueries();
      }
    }

    public void close() {
      leases.remove(this);
    }
  }

  /** The least recently used comes first. */
  private final Map<List<?>, MatchTree<?>> trees = new LinkedHashMap<>();

  private final Set<Lease> leases = new CopyOnWriteArraySet<>();
  private @Nullable Lease currentLease;
  private List<Change> changeLog = List.of();
  private int changeLogOffset;

  public Lease createLease() {
    Lease lease = new Lease();
    leases.add(lease);
    return lease;
  }

  public boolean isEmpty() {
    return trees.isEmpty();
  }

  public void clear() {
    trees.clear();
  }

  /** Takes the nodes that have changed, with their former and new parents. */
  public void markChanged(Collection<NodeId> ids) {
    recordChanges(ids.stream().map(id -> new Change(id, id)));
  }

  public ChildPage queryNodes(
      QuerySource<?> source,
      String pattern,
      List<FieldCondition> where,
      ChildQuery query,
      Function<NodeId, TreeNode> loadNode) {
    List<String> fields = query.listIndexFields();
    List<FieldCondition> conditions = List.copyOf(where);
    List<?> key = List.of(pattern, conditions, fields);
    Selection selection = new Selection(pattern, fields, conditions);
    return updateTree(source, key, selection, new MatchIndex(fields.size()), MatchIndex.class)
        .selectPage(query, loadNode);
  }

  public List<TotalsGroup> queryTotals(QuerySource<?> source, String pattern, TotalsQuery query) {
    List<?> key =
        List.of(
            pattern,
            query.conditions,
            query.groupFields,
            query.sums,
            query.words,
            query.searchFields);
    Selection selection = new Selection(pattern, query.listFields(), query.conditions);
    return updateTree(source, key, selection, new Totals(query), Totals.class).listGroups();
  }

  private <A extends Accumulator> A updateTree(
      QuerySource<?> source, List<?> key, Selection selection, A empty, Class<A> type) {
    followChangeLog(source.getChangeLog());
    // It stays removed if the update throws.
    MatchTree<?> cached = trees.remove(key);
    MatchTree<?> tree = cached != null ? cached : new MatchTree<>(selection, empty);
    tree.update(source);
    trees.put(key, tree);
    if (currentLease != null) {
      currentLease.keys.add(key);
    } else {
      evictQueries();
    }
    return type.cast(tree.accumulator);
  }

  @SuppressWarnings("ReferenceEquality") // Each view has its own log.
  private void followChangeLog(List<Change> log) {
    if (log != changeLog) {
      recordChanges(changeLog.stream());
      changeLog = log;
      changeLogOffset = 0;
    }
    recordChanges(log.subList(changeLogOffset, log.size()).stream());
    changeLogOffset = log.size();
  }

  private void recordChanges(Stream<Change> changes) {
    if (!trees.isEmpty()) {
      changes.forEach(change -> trees.values().forEach(tree -> tree.recordChange(change)));
      trees.values().removeIf(tree -> tree.getChangedCount() > MAX_CHANGED_ID_COUNT);
    }
  }

  private void evictQueries() {
    List<List<?>> keys = new ArrayList<>(trees.keySet());
    leases.forEach(lease -> keys.removeAll(lease.keys));
    keys.subList(0, Math.max(0, keys.size() - MAX_UNLEASED_QUERY_COUNT)).forEach(trees::remove);
  }
}
