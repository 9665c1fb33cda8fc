package io.nomadtree.server.shard;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Decides which partitions are worth a lease: those that many syncs read and few write. Each has a
 * credit, which a scan raises, and which time and writes lower. So at most one write waits for a
 * lease for every {@link #WRITE_COST} scans. Confined to the shard's scheduler.
 */
final class PartitionDemand {
  private static final int WRITE_COST = 200;
  private static final int MAX_CREDIT = 3 * WRITE_COST;

  /** Below this rate of scans, the renewals would cost the leader more than the scans. */
  private static final double DECAY_PER_MILLISECOND = 20.0 / 1000;

  /** A series of writes that follow each other more closely waits only once. */
  private static final long MIN_QUIET_MILLIS = 250;

  private static final long MIN_LEASE_MILLIS = 500;
  private static final long MAX_LEASE_MILLIS = 1000;
  private static final int MAX_PARTITION_COUNT = 128;

  private static final class Entry {
    double credit;
    long updatedMillis;
    long lastWriteMillis;

    Entry(long nowMillis) {
      updatedMillis = nowMillis;
      lastWriteMillis = nowMillis;
    }

    double getCredit(long nowMillis) {
      return Math.max(0, credit - (nowMillis - updatedMillis) * DECAY_PER_MILLISECOND);
    }

    void addCredit(double amount, long nowMillis) {
      credit = Math.clamp(getCredit(nowMillis) + amount, 0, MAX_CREDIT);
      updatedMillis = nowMillis;
    }
  }

  /** In the order of their last reads. */
  private final SequencedMap<Long, Entry> entries = new LinkedHashMap<>();

  void recordReads(long placementKey, int count, long nowMillis) {
    Entry entry = entries.computeIfAbsent(placementKey, _ -> new Entry(nowMillis));
    entries.putLast(placementKey, entry);
    entry.addCredit(count, nowMillis);
    if (entries.size() > MAX_PARTITION_COUNT) {
      entries.pollFirstEntry();
    }
  }

  void recordWrites(WrittenKeys keys, long nowMillis) {
    for (int i = 0; i < keys.getSize() && !entries.isEmpty(); i++) {
      Entry entry = entries.get(keys.getKey(i));
      if (entry != null) {
        entry.addCredit(-WRITE_COST, nowMillis);
        entry.lastWriteMillis = nowMillis;
      }
    }
  }

  /** Records that a write which {@link #recordWrites} has counted is still in progress. */
  void recordPendingWrite(long placementKey, long nowMillis) {
    Entry entry = entries.get(placementKey);
    if (entry != null) {
      entry.lastWriteMillis = nowMillis;
    }
  }

  /** Returns how long a lease that begins now should last, or 0 for none. */
  long computeLeaseMillis(long placementKey, long nowMillis) {
    Entry entry = entries.get(placementKey);
    long quietMillis = entry == null ? 0 : nowMillis - entry.lastWriteMillis;
    return entry == null
            || quietMillis < MIN_QUIET_MILLIS
            || entry.getCredit(nowMillis) < WRITE_COST
        ? 0
        : Math.clamp(quietMillis, MIN_LEASE_MILLIS, MAX_LEASE_MILLIS);
  }
}
