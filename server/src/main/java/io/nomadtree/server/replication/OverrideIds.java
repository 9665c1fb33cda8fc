package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * The overrides in a replica's history. An ID is the index of the override's range of terms,
 * followed by random bits. Two overrides that have missed each other continue in the same range,
 * and their IDs tell their logs apart. Owned by the group's scheduler.
 */
final class OverrideIds {
  private static final int RANDOM_BIT_COUNT = 48;

  private final ReplicaLog log;
  private final StateStore state;
  private final List<Long> appliedIds;

  OverrideIds(ReplicaLog log, StateStore state) {
    this.log = log;
    this.state = state;
    appliedIds = new ArrayList<>(state.readOverrideIds());
  }

  /** Returns 0 unless the next entry of {@code log} is the first after an override. */
  static long createId(ReplicaLog log, Environment environment) {
    long rangeIndex = getRangeIndex(log.getTerm());
    return rangeIndex == getRangeIndex(log.getLast().getTerm())
        ? 0
        : (rangeIndex << RANDOM_BIT_COUNT)
            | (environment.nextRandomLong() >>> (Long.SIZE - RANDOM_BIT_COUNT));
  }

  /** Returns whether the log of {@code ids} lacks an entry of {@code appliedIds}. */
  static boolean areDivergent(List<Long> appliedIds, List<Long> ids) {
    for (long appliedId : appliedIds) {
      for (long id : ids) {
        if (appliedId != id && (appliedId >>> RANDOM_BIT_COUNT) == (id >>> RANDOM_BIT_COUNT)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the log of {@code ids} lacks an entry that this replica has applied. */
  boolean isDivergent(List<Long> ids) {
    return areDivergent(appliedIds, ids);
  }

  /** Call it for each entry, with the batch that applies it. */
  void observeEntry(Entry entry, WriteBatch batch) {
    if (entry.getOverrideId() != 0) {
      appliedIds.add(entry.getOverrideId());
      StateStore.addOverrideIds(batch, appliedIds);
    }
  }

  List<Long> listAppliedIds() {
    return List.copyOf(appliedIds);
  }

  /** Includes the durable entries that are not applied. */
  List<Long> listIds() {
    List<Long> ids = new ArrayList<>(appliedIds);
    int term = state.getAppliedPosition().getTerm();
    for (long index = state.getAppliedIndex() + 1;
        index <= log.getDurableIndex()
            && getRangeIndex(term) < getRangeIndex(log.getLast().getTerm());
        index++) {
      Entry entry = log.readEntry(index);
      term = entry.getTerm();
      if (entry.getOverrideId() != 0) {
        ids.add(entry.getOverrideId());
      }
    }
    return ids;
  }

  private static int getRangeIndex(int term) {
    return term / ReplicatedLog.TERMS_PER_OVERRIDE;
  }
}
