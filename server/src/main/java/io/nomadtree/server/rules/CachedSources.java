package io.nomadtree.server.rules;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.server.proto.SourcePartition;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link SourceCache} in one partition. A change evicts none: it only bounds the
 * entry, which still serves the bases of the devices that were offline meanwhile. Answers can
 * arrive in any order. Thread-safe.
 */
final class CachedSources {
  /** A column is preloaded again once the changes exceed this share of its entries. */
  private static final double MAX_CHANGED_SHARE = 0.01;

  private static final class Entry {
    /** For {@link SourceHistories}. */
    final byte[] history;

    /** The last timestamp that it covers, or LATEST if it follows the partition. */
    final long bound;

    Entry(byte[] history, long bound) {
      this.history = history;
      this.bound = bound;
    }

    Entry limitTo(long timestamp) {
      return bound == NodeHistory.LATEST ? new Entry(history, timestamp) : this;
    }
  }

  private final Map<String, Map<NodeId, Entry>> entriesByField = new ConcurrentHashMap<>();

  /** It advances only after the entries that changed are bounded. */
  private volatile long finalThrough;

  /** No node has changed after it, up to {@link #finalThrough}. */
  private long changedThrough;

  /** For each preloaded field, the changes since its preload began. */
  private final Map<String, Long> changeCountsByField = new HashMap<>(0);

  long getFinalThrough() {
    return finalThrough;
  }

  RuleTree.@Nullable Source findSource(NodeId node, String field, long timestamp) {
    // It must be read before the entry.
    long unchangedThrough = finalThrough;
    Map<NodeId, Entry> entries = entriesByField.get(field);
    Entry entry = entries == null ? null : entries.get(node);
    return entry == null
            || timestamp > (entry.bound == NodeHistory.LATEST ? unchangedThrough : entry.bound)
        ? null
        : SourceHistories.findSource(entry.history, timestamp);
  }

  int countEntries(String field) {
    return entriesByField.getOrDefault(field, Map.of()).size();
  }

  /** The {@code since} of the query was an earlier result of {@link #getFinalThrough}. */
  synchronized void applyChanges(SourcePartition answer) {
    if (answer.getFinalThrough() <= finalThrough) {
      return;
    }
    for (Map<NodeId, Entry> entries : entriesByField.values()) {
      if (answer.getIsReset()) {
        entries.replaceAll((_, entry) -> entry.limitTo(finalThrough));
      }
      for (ByteString node : answer.getChangedNodesList()) {
        entries.computeIfPresent(NodeId.of(node), (_, entry) -> entry.limitTo(finalThrough));
      }
    }
    if (answer.getIsReset()) {
      changeCountsByField.clear();
    }
    changeCountsByField.replaceAll((_, count) -> count + answer.getChangedNodesCount());
    if (answer.getIsReset() || answer.getChangedNodesCount() > 0) {
      changedThrough = answer.getFinalThrough();
    }
    finalThrough = answer.getFinalThrough();
  }

  /**
   * Call it after {@link #applyChanges} with the answer, which is final through {@code timestamp}.
   * Returns the size of the replaced history, or 0.
   */
  synchronized int putHistory(Cell cell, byte[] history, long timestamp) {
    Entry replaced =
        entriesByField
            .computeIfAbsent(cell.name(), _ -> new ConcurrentHashMap<>())
            .put(
                cell.node(),
                new Entry(history, timestamp >= changedThrough ? NodeHistory.LATEST : timestamp));
    return replaced == null ? 0 : replaced.history.length;
  }

  /** Returns whether {@code field} needs a preload, which the caller must then run or cancel. */
  synchronized boolean tryStartPreload(String field) {
    Long changeCount = changeCountsByField.get(field);
    if (changeCount != null && changeCount <= MAX_CHANGED_SHARE * countEntries(field)) {
      return false;
    }
    changeCountsByField.put(field, 0L);
    return true;
  }

  synchronized void cancelPreload(String field) {
    changeCountsByField.remove(field);
  }
}
