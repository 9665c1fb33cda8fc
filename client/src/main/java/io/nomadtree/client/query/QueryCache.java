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
import java.util.stream.Collectors;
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

  /** A query that would read more nodes after a restart is stored. */
  private static final int MAX_UNSTORED_COUNT = 10_000;

  private static final class QueryState {
    final MatchTree<?> tree;

    /** About how many nodes the query would read after a restart. */
    long unstoredCount;

    boolean isStored;

    QueryState(MatchTree<?> tree) {
      this.tree = tree;
    }
  }

  /** Keeps the queries that the last run of a live query has used. */
  public final class Lease {
    private final Set<String> keys = new HashSet<>();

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
  private final Map<String, QueryState> states = new LinkedHashMap<>();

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
    return states.isEmpty();
  }

  public void clear() {
    states.clear();
  }

  /** Takes the nodes that have changed, with their former and new parents. */
  public void markChanged(Collection<NodeId> ids) {
    states.values().forEach(state -> state.unstoredCount += ids.size());
    recordChanges(ids.stream().map(id -> new Change(id, id)));
  }

  /** Writes the snapshots again, after an erasure has deleted them. */
  public void replaceSnapshots(QuerySource<?> source) {
    followChangeLog(source.getChangeLog());
    new LinkedHashMap<>(states)
        .forEach(
            (key, state) -> {
              if (state.isStored) {
                state.unstoredCount += MAX_UNSTORED_COUNT + 1;
                updateState(source, key, state);
              }
            });
  }

  public ChildPage queryNodes(
      QuerySource<?> source,
      String pattern,
      List<FieldCondition> where,
      ChildQuery query,
      Function<NodeId, TreeNode> loadNode) {
    List<String> fields = query.listIndexFields();
    List<FieldCondition> conditions = List.copyOf(where);
    String key = formatKey(List.of("nodes", pattern, conditions, fields));
    Selection selection = new Selection(pattern, fields, conditions);
    return updateTree(source, key, selection, new MatchIndex(fields.size()), MatchIndex.class)
        .selectPage(query, loadNode);
  }

  public List<TotalsGroup> queryTotals(QuerySource<?> source, String pattern, TotalsQuery query) {
    String key = formatKey(List.of("totals", pattern, query.listKeyParts()));
    Selection selection = new Selection(pattern, query.listFields(), query.conditions);
    return updateTree(source, key, selection, new Totals(query), Totals.class).listGroups();
  }

  private <A extends Accumulator<?>> A updateTree(
      QuerySource<?> source, String key, Selection selection, A empty, Class<A> type) {
    followChangeLog(source.getChangeLog());
    QueryState known = states.get(key);
    QueryState state = known != null ? known : createState(source, key, selection, empty);
    updateState(source, key, state);
    if (currentLease != null) {
      currentLease.keys.add(key);
    } else {
      evictQueries();
    }
    return type.cast(state.tree.accumulator);
  }

  private void updateState(QuerySource<?> source, String key, QueryState state) {
    // It stays removed if the update throws.
    boolean isNew = states.remove(key) == null;
    int readCount = state.tree.update(source);
    states.put(key, state);
    // Local changes do not count, so that no save waits for a snapshot.
    state.unstoredCount += isNew ? readCount : 0;
    if (state.unstoredCount > MAX_UNSTORED_COUNT) {
      state.unstoredCount = 0;
      state.isStored = true;
      source.getSnapshotStore().putSnapshot(key, () -> state.tree.serialize(source));
    }
  }

  private QueryState createState(
      QuerySource<?> source, String key, Selection selection, Accumulator<?> empty) {
    QueryState state = new QueryState(new MatchTree<>(selection, empty));
    SnapshotStore.Snapshot snapshot = source.getSnapshotStore().findSnapshot(key);
    if (snapshot != null) {
      state.isStored = true;
      state.tree.restore(snapshot);
      changeLog.forEach(state.tree::recordChange);
    }
    return state;
  }

  /** Different parts give different keys, in every run of the program. */
  private static String formatKey(Object part) {
    if (part instanceof FieldCondition condition) {
      return formatKey(condition.listKeyParts());
    } else if (part instanceof List<?> parts) {
      return parts.stream().map(QueryCache::formatKey).collect(Collectors.joining("", "[", "]"));
    }
    String text = part.toString();
    return text.length() + ":" + text;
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
    if (!states.isEmpty()) {
      changes.forEach(change -> states.values().forEach(state -> state.tree.recordChange(change)));
      states.values().removeIf(state -> state.tree.getChangedCount() > MAX_CHANGED_ID_COUNT);
    }
  }

  private void evictQueries() {
    List<String> keys = new ArrayList<>(states.keySet());
    leases.forEach(lease -> keys.removeAll(lease.keys));
    keys.subList(0, Math.max(0, keys.size() - MAX_UNLEASED_QUERY_COUNT)).forEach(states::remove);
  }
}
