package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.validation.MissingFact;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The present headers of ancestors, for one evaluation. The cache only predicts the path above a
 * missing one, so that one round gets all of it.
 */
final class CurrentAncestors {
  private final UploadContext upload;
  private final WorkingTree tree;
  private final ReadSet facts;
  private final ReadRequests needs;
  private final Set<NodeId> nodesToLock = new HashSet<>();

  /** Those of the chunk's transactions, in ascending order. */
  private final long[] timestamps;

  CurrentAncestors(
      UploadContext upload,
      WorkingTree tree,
      ReadSet facts,
      ReadRequests needs,
      long[] timestamps) {
    this.upload = upload;
    this.tree = tree;
    this.facts = facts;
    this.needs = needs;
    this.timestamps = timestamps;
  }

  /** Returns an entry that is final through {@code timestamp} without a further round, or null. */
  AncestorCache.@Nullable Entry findFinalEntry(NodeId node, long timestamp) {
    AncestorCache.Entry entry = facts.ancestors.get(node);
    return entry != null && entry.finalThrough() >= timestamp
        ? entry
        : upload.ancestors().findFinal(node, timestamp);
  }

  /**
   * Returns a history whose latest position a lease or a lock keeps unchanged until the commit. It
   * takes the lock only if the node's shard has granted no lease that suffices.
   */
  NodeHistory getCurrentHistory(NodeId node) {
    if (!isMissing(node)) {
      return tree.getHistory(node);
    }
    AncestorCache.Entry entry = findFinalEntry(node, timestamps[timestamps.length - 1]);
    if (entry != null
        && !entry.history().isEmpty()
        && entry.history().getLatest().writer().timestamp() < timestamps[0]) {
      return entry.history();
    }
    if (entry != null
        || facts.ancestors.containsKey(node)
        || facts.recentAncestors.containsKey(node)
        || facts.isShardDown.test(node)) {
      return getLockedHistory(node);
    }
    throw requestPath(node);
  }

  private MissingFact requestPath(NodeId node) {
    NodeId step = node;
    while (isMissing(step) && needs.recentAncestors.add(step)) {
      step = predictParent(step);
    }
    return new MissingFact();
  }

  /** Returns a history whose latest position a lock keeps unchanged until the commit. */
  NodeHistory getLockedHistory(NodeId node) {
    return getLockedHistory(node, _ -> true);
  }

  /**
   * As {@link #getLockedHistory(NodeId)}, and the history also has the position at {@code
   * timestamp}. A position that held at the upload's arrival and is locked now counts in between.
   */
  NodeHistory getLockedHistory(NodeId node, long timestamp) {
    long requiredThrough = Math.min(timestamp, upload.getArrivalTimestamp());
    return getLockedHistory(
        node,
        entry ->
            entry.finalThrough() >= requiredThrough && entry.history().getAt(timestamp) != null);
  }

  /** {@code isSufficient} tests an entry that is to stand in for a shard that is down. */
  private NodeHistory getLockedHistory(NodeId node, Predicate<AncestorCache.Entry> isSufficient) {
    NodeHistory confirmed =
        isMissing(node) && facts.isShardDown.test(node)
            ? findByLockedEdge(node, isSufficient)
            : null;
    if (confirmed != null) {
      return confirmed;
    }

    for (NodeId step = node; isMissing(step) && nodesToLock.add(step); step = predictParent(step)) {
      if (!facts.isShardDown.test(step)) {
        facts.hasAvoidableLock = true;
        needs.addNode(facts.getNode(step), Lock.READ);
        // This keeps the cache current, and tells later attempts if the shard is down.
        needs.recentAncestors.add(step);
      }
    }
    return tree.getHistory(node);
  }

  /** Confirms the last known position on the parent's shard, or returns null. */
  private @Nullable NodeHistory findByLockedEdge(
      NodeId node, Predicate<AncestorCache.Entry> isSufficient) {
    Optional<AncestorCache.Entry> located = facts.recentAncestors.get(node);
    if (located == null) {
      needs.recentAncestors.add(node);
      throw new MissingFact();
    }
    AncestorCache.Entry entry = located.orElse(upload.ancestors().get(node));
    if (entry == null
        || entry.history().isEmpty()
        || entry.history().getLatest().name().isEmpty()
        || !isSufficient.test(entry)) {
      return null;
    }
    Header header = entry.history().getLatest();
    needs.addLock(facts.getPartition(header.parent()), Lock.READ);
    return tree.getSlots().confirmPositionByEdge(node, header) ? entry.history() : null;
  }

  /**
   * Returns a history with each commit from before the upload's arrival, or null if a shard that is
   * down or a commit in doubt leaves that open. It takes a lock only if such a commit can still be
   * in progress.
   */
  @Nullable NodeHistory findRecentHistory(NodeId node) {
    if (!isMissing(node)) {
      return tree.getHistory(node);
    }
    AncestorCache.Entry leased = findFinalEntry(node, upload.getArrivalTimestamp());
    if (leased != null && isRecent(leased)) {
      return leased.history();
    }
    Optional<AncestorCache.Entry> answer = facts.recentAncestors.get(node);
    if (answer != null) {
      return answer
          .map(entry -> isRecent(entry) ? entry.history() : findHistoryByLock(node))
          .orElse(null);
    }
    throw requestPath(node);
  }

  private @Nullable NodeHistory findHistoryByLock(NodeId node) {
    if (facts.isShardDown.test(node)) {
      return null;
    }
    facts.hasAvoidableLock = true;
    return tree.getHistory(node);
  }

  private boolean isMissing(NodeId node) {
    return tree.peekHistory(node) == null;
  }

  private boolean isRecent(AncestorCache.Entry entry) {
    return entry.finalThrough() >= upload.getArrivalTimestamp() && !entry.history().isEmpty();
  }

  /** Returns the root if the cache does not have {@code node}. */
  private NodeId predictParent(NodeId node) {
    AncestorCache.Entry entry = upload.ancestors().get(node);
    return entry == null || entry.history().isEmpty()
        ? NodeId.ROOT
        : entry.history().getLatest().parent();
  }
}
