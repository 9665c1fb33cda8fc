package io.nomadtree.server.replication;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the promises of one group across all its replicas and their restarts. Every entry carries
 * a unique ID, and a replica's entry count is its position in the one committed history.
 */
final class HistoryChecker {
  private final List<Long> committedIds = new ArrayList<>();
  private final Set<Long> committedIdSet = new HashSet<>();
  private final Map<Long, Integer> leaderNodeIdsByTerm = new HashMap<>();
  private long highestLeaderTerm;
  private long nextId;

  synchronized long createId() {
    return ++nextId;
  }

  synchronized boolean isCommitted(long id) {
    return committedIdSet.contains(id);
  }

  synchronized int getCommittedCount() {
    return committedIds.size();
  }

  synchronized long getHighestLeaderTerm() {
    return highestLeaderTerm;
  }

  /** A replica has {@code id} as its entry number {@code index}. */
  synchronized void checkEntry(int nodeId, int index, long id) {
    if (index == committedIds.size()) {
      check(committedIdSet.add(id), "id=%d is applied twice", id);
      committedIds.add(id);
    }
    check(
        committedIds.get(index) == id,
        "nodeId=%d has id=%d at index=%d, but id=%d is committed there",
        nodeId,
        id,
        index,
        committedIds.get(index));
  }

  /** A term has one leader, and the newest leader has every committed entry. */
  synchronized void checkLeader(int nodeId, long term, int entryCount) {
    Integer previousNodeId = leaderNodeIdsByTerm.put(term, nodeId);
    check(
        previousNodeId == null,
        "term=%d had nodeId=%s and has nodeId=%d",
        term,
        previousNodeId,
        nodeId);
    check(
        term < highestLeaderTerm || entryCount == committedIds.size(),
        "nodeId=%d leads in term=%d with %d of %d entries",
        nodeId,
        term,
        entryCount,
        committedIds.size());
    highestLeaderTerm = Math.max(highestLeaderTerm, term);
  }

  @FormatMethod
  static void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(format.formatted(arguments));
    }
  }
}
