package io.nomadtree.server.live;

import io.nomadtree.core.Scope;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.download.ScopeMemory;
import io.nomadtree.server.proto.ChangedPath;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Finds the watchers whose scope includes a changed path. Watchers with equal subscriptions share a
 * group, so a change to the price list costs one test and not one for each device. Not thread-safe.
 */
final class SubscriptionIndex<W> {
  /** A trie node with its two maps, and a level of the group's scope. */
  private static final int HEAP_BYTES_PER_NAME = 480;

  private static final int HEAP_BYTES_PER_GROUP = 320;
  private static final int HEAP_BYTES_PER_MEMBER = 128;

  /** The watchers of one subscription. */
  private final class Group {
    final Scope scope;
    final Set<W> watchers = new LinkedHashSet<>();

    Group(Subscription subscription) {
      scope = Scope.of(List.of(subscription));
    }

    boolean isAffected(ChangedPath change) {
      Scope position = scope;
      for (int level = 0; position != null && level < change.getNamesCount(); level++) {
        position = position.getChild(change.getNames(level));
      }
      return position != null && (change.getIsStructural() || position.carriesFields());
    }
  }

  /** The subscriptions at and below one path. */
  private final class TrieNode {
    final Map<String, TrieNode> children = new HashMap<>();
    final Map<Subscription, Group> groups = new HashMap<>();
  }

  private final TrieNode root = new TrieNode();
  private long heapBytes;

  /** Returns what a watcher of {@code subscription} adds if it is the first one. */
  static long estimateMaxBytes(Subscription subscription) {
    return estimateGroupBytes(subscription) + estimateMemberBytes(subscription);
  }

  private static long estimateGroupBytes(Subscription subscription) {
    return HEAP_BYTES_PER_GROUP + ScopeMemory.estimateHeapBytes(subscription, HEAP_BYTES_PER_NAME);
  }

  /** Each watcher keeps its own message. */
  private static long estimateMemberBytes(Subscription subscription) {
    return HEAP_BYTES_PER_MEMBER
        + ScopeMemory.estimateHeapBytes(subscription, /* bytesPerName= */ 0);
  }

  long getHeapBytes() {
    return heapBytes;
  }

  void addWatcher(Subscription subscription, W watcher) {
    TrieNode node = root;
    for (String name : TreePaths.parse(subscription.getPath())) {
      node = node.children.computeIfAbsent(name, _ -> new TrieNode());
    }
    heapBytes +=
        node.groups.containsKey(subscription)
            ? estimateMemberBytes(subscription)
            : estimateMaxBytes(subscription);
    node.groups.computeIfAbsent(subscription, Group::new).watchers.add(watcher);
  }

  void removeWatcher(Subscription subscription, W watcher) {
    removeBelow(root, TreePaths.parse(subscription.getPath()), subscription, watcher);
  }

  /** Passes each affected watcher and the highest timestamp of each of its subscriptions. */
  void matchChanges(List<ChangedPath> changes, BiConsumer<W, Long> consumer) {
    Map<Group, Long> timestampsByGroup = new HashMap<>();
    for (ChangedPath change : changes) {
      matchChange(root, 0, change, timestampsByGroup);
    }
    timestampsByGroup.forEach(
        (group, timestamp) ->
            group.watchers.forEach(watcher -> consumer.accept(watcher, timestamp)));
  }

  private void matchChange(TrieNode node, int level, ChangedPath change, Map<Group, Long> matches) {
    for (Group group : node.groups.values()) {
      if (group.isAffected(change)) {
        matches.merge(group, change.getTimestamp(), Math::max);
      }
    }
    if (level < change.getNamesCount()) {
      TrieNode child = node.children.get(change.getNames(level));
      if (child != null) {
        matchChange(child, level + 1, change, matches);
      }
    } else if (change.getIsStructural()) {
      // Another node, or none, is now the ancestor of the subscriptions below.
      node.children.values().forEach(child -> matchChange(child, level, change, matches));
    }
  }

  /** Returns whether {@code node} has become empty. */
  private boolean removeBelow(
      TrieNode node, List<String> names, Subscription subscription, W watcher) {
    if (names.isEmpty()) {
      node.groups.computeIfPresent(
          subscription,
          (_, group) -> group.watchers.remove(watcher) && group.watchers.isEmpty() ? null : group);
      heapBytes -=
          node.groups.containsKey(subscription)
              ? estimateMemberBytes(subscription)
              : estimateMaxBytes(subscription);
    } else {
      List<String> rest = names.subList(1, names.size());
      node.children.computeIfPresent(
          names.getFirst(),
          (_, child) -> removeBelow(child, rest, subscription, watcher) ? null : child);
    }
    return node.groups.isEmpty() && node.children.isEmpty();
  }
}
