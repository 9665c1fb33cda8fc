package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.tree.LinkTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The compressed results of the download steps that many devices need, such as a page of the price
 * list or its changes since a commit, so that a leader reads and compresses each once. A key names
 * a final snapshot, so an entry stays valid until the epoch ends. One for each node; thread-safe.
 */
public final class StepCache {
  /**
   * Identifies a step.
   *
   * @param leadershipId from {@link #createLeadershipId}. A scan can outlive its term, and then
   *     read a partition that a later leader has split off, so no other term may use its results
   * @param from 0 if the result does not depend on it
   * @param to any timestamp with the same state of the partition as the watermark, or {@link
   *     #ANY_WATERMARK}
   */
  record Key(long leadershipId, ScanTask task, long from, long to, int pageBytes) {
    static final long ANY_WATERMARK = -1;
  }

  /** A step's result. It is valid from {@code lowestWatermark} on. */
  record Entry(
      List<Page> pages, long lowestWatermark, List<ScanTask> nextTasks, List<Anchor> anchors) {
    long estimateHeapBytes() {
      return (long) BYTES_PER_TASK * (nextTasks.size() + anchors.size())
          + pages.stream().mapToLong(page -> page.chunk().size()).sum();
    }
  }

  /** The tasks that a delta yields for each watermark from {@code from} up to its first change. */
  record DeltaPlan(long from, long firstChange, List<ScanTask> nextTasks) {}

  /** Identifies a page of a partition's links. */
  record LinkKey(long leadershipId, long placementKey, ByteString position, int limit) {}

  private static final int BYTES_PER_LINK_TABLE = 200;
  private static final int MAX_PLANS_PER_KEY = 64;
  private static final int BYTES_PER_TASK = 128;
  private static final int BYTES_PER_NAMED_CHILD = 160;
  private static final int MAX_FIELD_PAGES_PER_KEY = 8;
  private static final int FINGERPRINT_BITS = 10;

  final EquivalentWatermarks watermarks = new EquivalentWatermarks();
  final PageCache pages;
  private final LruCache<Key, Entry> entries;
  private final LruCache<Key, WalkPage> walkPages;
  private final LruCache<Key, List<FieldPage>> fieldPages;
  private final LruCache<Key, List<DeltaPlan>> deltaPlans;
  private final LruCache<LinkKey, LinkTable> linkTables;
  private final Map<Key, Object> computationLocks = new ConcurrentHashMap<>();
  private final AtomicLong leadershipCount = new AtomicLong();
  private final AtomicLongArray recentFingerprints = new AtomicLongArray(1 << FINGERPRINT_BITS);

  public StepCache(NodeMemory memory, long maxBytes, PageCache pages) {
    this.pages = pages;
    entries = memory.createCache(maxBytes / 16 * 6);
    walkPages = memory.createCache(maxBytes / 16 * 3);
    fieldPages = memory.createCache(maxBytes / 16 * 2);
    linkTables = memory.createCache(maxBytes / 16 * 4);
    deltaPlans = memory.createCache(maxBytes / 16);
  }

  /** Returns a new ID for one term of one shard's leader. */
  long createLeadershipId() {
    return leadershipCount.incrementAndGet();
  }

  public void clear() {
    List.of(entries, walkPages, fieldPages, deltaPlans, linkTables).forEach(LruCache::clear);
  }

  /** The scopes of an entry's next tasks are parts of those in its key. */
  private static long estimateHeapBytes(Key key) {
    return 2L * BYTES_PER_TASK
        + estimateHeapBytes(key.task.scope())
        + estimateHeapBytes(Objects.requireNonNullElse(key.task.previous(), Scope.STUB));
  }

  private static int estimateHeapBytes(Scope scope) {
    int byteCount = 0;
    for (Map.Entry<String, Scope> child : scope.namedChildren().entrySet()) {
      byteCount +=
          BYTES_PER_NAMED_CHILD + child.getKey().length() + estimateHeapBytes(child.getValue());
    }
    return byteCount;
  }

  /** Returns the entry for {@code key}, unless it was computed above {@code watermark}. */
  @Nullable Entry find(Key key, long watermark) {
    Entry entry = entries.get(key);
    return entry == null || entry.lowestWatermark > watermark ? null : entry;
  }

  void put(Key key, Entry entry) {
    entries.put(key, entry, estimateHeapBytes(key) + entry.estimateHeapBytes());
  }

  /** Returns the latest page for {@code key}, unless that is of a time above {@code watermark}. */
  @Nullable WalkPage findWalkPage(Key key, long watermark) {
    WalkPage page = walkPages.get(key);
    return page == null || page.watermark > watermark ? null : page;
  }

  void putWalkPage(Key key, WalkPage page) {
    walkPages.put(key, page, estimateHeapBytes(key) + page.estimateHeapBytes());
  }

  /** Returns the page that covers most of {@code (since, to]} and nothing else, or null. */
  @Nullable FieldPage findFieldPage(Key key, long since, long to) {
    return Objects.requireNonNullElse(fieldPages.get(key), List.<FieldPage>of()).stream()
        .filter(page -> page.since() >= since && page.to() <= to)
        .min(Comparator.comparingLong(FieldPage::since))
        .orElse(null);
  }

  /** Adds {@code added} in place of the page with the same start, or else of the oldest one. */
  synchronized void addFieldPage(Key key, FieldPage added) {
    List<FieldPage> retained = new ArrayList<>(List.of(added));
    long byteCount = estimateHeapBytes(key) + added.page().chunk().size();
    for (FieldPage page : Objects.requireNonNullElse(fieldPages.get(key), List.<FieldPage>of())) {
      if (page.since() != added.since() && retained.size() < MAX_FIELD_PAGES_PER_KEY) {
        retained.add(page);
        byteCount += BYTES_PER_TASK + page.page().chunk().size();
      }
    }
    fieldPages.put(key, retained, byteCount);
  }

  @Nullable DeltaPlan findDeltaPlan(Key key, long from) {
    for (DeltaPlan plan : Objects.requireNonNullElse(deltaPlans.get(key), List.<DeltaPlan>of())) {
      if (plan.from <= from && from < plan.firstChange) {
        return plan;
      }
    }
    return null;
  }

  /** Adds {@code added} in place of the plan with the same first change, or else the oldest. */
  synchronized void addDeltaPlan(Key key, DeltaPlan added) {
    List<DeltaPlan> retained = new ArrayList<>(List.of(added));
    for (DeltaPlan plan : Objects.requireNonNullElse(deltaPlans.get(key), List.<DeltaPlan>of())) {
      if (plan.firstChange != added.firstChange && retained.size() < MAX_PLANS_PER_KEY) {
        retained.add(plan);
      }
    }
    long taskCount = retained.stream().mapToLong(plan -> 1 + plan.nextTasks.size()).sum();
    deltaPlans.put(key, retained, estimateHeapBytes(key) + BYTES_PER_TASK * taskCount);
  }

  @Nullable LinkTable findLinks(LinkKey key) {
    return linkTables.get(key);
  }

  void putLinks(LinkKey key, LinkTable table) {
    linkTables.put(key, table, (long) BYTES_PER_LINK_TABLE + table.getByteCount());
  }

  /** Runs {@code computation} once no other thread runs one for {@code key}. */
  <T> T computeExclusively(Key key, Supplier<T> computation) {
    Object lock = computationLocks.computeIfAbsent(key, _ -> new Object());
    synchronized (lock) {
      try {
        return computation.get();
      } finally {
        computationLocks.remove(key, lock);
      }
    }
  }

  /**
   * Records that a device needs a result, and returns whether another one has recently needed the
   * same. A wrong answer only costs time.
   */
  boolean recordDemand(ScanTask task, long from, long to) {
    long fingerprint =
        Objects.hash(task.node(), task.scope(), task.position()) + 31 * (31 * from + to);
    int slot = Hashes.getSlot(fingerprint, FINGERPRINT_BITS);
    return recentFingerprints.getAndSet(slot, fingerprint) == fingerprint;
  }
}
