package io.nomadtree.server.split;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.proto.PlanSplitRequest;
import io.nomadtree.server.proto.PlanSplitResponse;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EdgeReader;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Measures a leader's stored bytes and uploads, and finds the key that halves either. The root's
 * leader also lists the top-level partitions. Confined to the shard's scheduler, except for {@link
 * #describe}.
 */
public final class ShardMeter {
  private static final long SIZE_INTERVAL_MILLIS = 2000;

  /** The rate is a mean over this time, so that a short burst splits nothing. */
  private static final long RATE_WINDOW_MILLIS = 10_000;

  private static final int SAMPLE_COUNT = 1024;

  /** Each part of a split gets at least one in this many bytes or uploads. */
  private static final int MAX_IMBALANCE = 8;

  /** More children of the root are not directories and lists that the whole fleet needs. */
  private static final int MAX_TOP_LEVEL_NODE_COUNT = 16;

  private final Leadership leadership;
  private final BooleanSupplier awaitsRestore;
  private final long[] homeKeys = new long[SAMPLE_COUNT];
  private KeyRange range;
  private long uploadCount;
  private long windowStartCount;
  private long windowStartMillis;
  private long nextSizeMillis = Long.MIN_VALUE;
  private volatile int uploadsPerSecond;
  private volatile long storedBytes;
  private volatile List<Long> topLevelKeys = List.of();

  public ShardMeter(Leadership leadership, BooleanSupplier awaitsRestore) {
    this.awaitsRestore = awaitsRestore;
    this.leadership = leadership;
    range = leadership.getRange();
    windowStartMillis = leadership.getEnvironment().getMonotonicMillis();
  }

  public void recordUpload(long homeKey) {
    homeKeys[(int) (uploadCount++ % SAMPLE_COUNT)] = homeKey;
  }

  public void describe(ReplicaStatus.Builder status) {
    status
        .setStoredBytes(storedBytes)
        .setUploadsPerSecond(uploadsPerSecond)
        .addAllTopLevelKeys(topLevelKeys);
  }

  /** Renews the figures that are due. */
  public void update() {
    long nowMillis = leadership.getEnvironment().getMonotonicMillis();
    if (!range.equals(leadership.getRange())) {
      range = leadership.getRange();
      uploadCount = 0;
      windowStartCount = 0;
      windowStartMillis = nowMillis;
      uploadsPerSecond = 0;
      nextSizeMillis = nowMillis;
    }
    if (nowMillis - windowStartMillis >= RATE_WINDOW_MILLIS) {
      uploadsPerSecond =
          (int) ((uploadCount - windowStartCount) * 1000 / (nowMillis - windowStartMillis));
      windowStartCount = uploadCount;
      windowStartMillis = nowMillis;
    } else {
      // The mean of the open window is at least this. A warm-up ends as soon as it shows load.
      uploadsPerSecond =
          (int)
              Math.max(
                  uploadsPerSecond, (uploadCount - windowStartCount) * 1000 / RATE_WINDOW_MILLIS);
    }
    if (nowMillis >= nextSizeMillis) {
      nextSizeMillis = nowMillis + SIZE_INTERVAL_MILLIS;
      KeyRange measured = range;
      // During a restore, the tree is incomplete.
      boolean readsTree =
          range.contains(NodeId.ROOT.placementKey()) && !awaitsRestore.getAsBoolean();
      var _ =
          leadership
              .getTasks()
              .monitorRun(
                  "measuring the shard",
                  CompletableFuture.runAsync(
                      () -> {
                        storedBytes =
                            estimateBytes(measured)
                                + leadership.getState().getStore().estimateUnflushedBytes();
                        if (readsTree) {
                          topLevelKeys = readTopLevelKeys();
                        }
                      },
                      leadership.getEnvironment().getBulkPool()));
    }
  }

  private List<Long> readTopLevelKeys() {
    Set<Long> keys = new TreeSet<>(List.of(NodeId.ROOT.placementKey()));
    try (TreeReader reader = leadership.getState().getTree().openReader()) {
      Iterator<Edge> edges =
          reader
              .getEdges()
              .iterate(NodeId.ROOT, NodeHistory.LATEST, NodeHistory.LATEST, EdgeReader.START);
      for (int count = 0; count < MAX_TOP_LEVEL_NODE_COUNT && edges.hasNext(); count++) {
        keys.add(edges.next().child().placementKey());
      }
      return edges.hasNext() ? List.of(NodeId.ROOT.placementKey()) : List.copyOf(keys);
    }
  }

  /** Fails with {@code MALFORMED} if one partition has too much of the weight. */
  public CompletableFuture<PlanSplitResponse> planSplit(PlanSplitRequest request) {
    update();
    KeyRange whole = range;
    long[] samples = Arrays.copyOf(homeKeys, (int) Math.min(uploadCount, SAMPLE_COUNT));
    return CompletableFuture.supplyAsync(
        () -> {
          PlanSplitResponse.Builder plan = PlanSplitResponse.newBuilder();
          if (request.getByLoad()) {
            return plan.setWeight(uploadsPerSecond)
                .setSplitKey(
                    findSplitKey(
                        whole, part -> Arrays.stream(samples).filter(part::contains).count()))
                .build();
          }
          // Sizes of files are estimated far better than those of write buffers.
          leadership.getState().getStore().flush();
          return plan.setWeight(estimateBytes(whole))
              .setSplitKey(findSplitKey(whole, this::estimateBytes))
              .build();
        },
        leadership.getEnvironment().getBulkPool());
  }

  private long estimateBytes(KeyRange part) {
    KeyValueStore store = leadership.getState().getStore();
    return ShardRanges.listPrefixes().stream()
        .mapToLong(
            prefix ->
                store.estimateBytes(
                    ShardRanges.getFirstStoreKey(prefix, part),
                    ShardRanges.getEndStoreKey(prefix, part)))
        .sum();
  }

  /**
   * Prefers a key that keeps a region together, and then {@code near} partitions. Without weight,
   * halves the keys.
   */
  static long findSplitKey(KeyRange whole, ToLongFunction<KeyRange> weigher) {
    long total = weigher.applyAsLong(whole);
    long median =
        total == 0
            ? getMiddle(whole.firstKey(), whole.lastKey()) + 1
            : findMedian(whole, weigher, total);
    ToLongFunction<Long> weighSmallerPart =
        key ->
            Math.min(
                weigher.applyAsLong(whole.getPartBelow(key)),
                weigher.applyAsLong(whole.getPartFrom(key)));
    for (Placement placement : List.of(Placement.REGIONAL, Placement.NEAR, Placement.INHERIT)) {
      long mask = placement.getRandomMask();
      Optional<Long> best =
          Stream.of(median & ~mask, (median | mask) + 1)
              .filter(
                  key ->
                      whole.canSplitAt(key)
                          && weighSmallerPart.applyAsLong(key) * MAX_IMBALANCE >= total)
              .max(Comparator.comparingLong(weighSmallerPart));
      if (best.isPresent()) {
        return best.get();
      }
    }
    throw new NomadtreeException(
        ErrorCode.MALFORMED,
        "no key halves the shard, because most of it is the one partition %016x".formatted(median));
  }

  /** Returns the lowest key up to which the range has half of its weight. */
  private static long findMedian(KeyRange whole, ToLongFunction<KeyRange> weigher, long total) {
    long low = whole.firstKey();
    long high = whole.lastKey();
    while (low != high) {
      long middle = getMiddle(low, high);
      if (2 * weigher.applyAsLong(new KeyRange(whole.firstKey(), middle)) >= total) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static long getMiddle(long low, long high) {
    return low + ((high - low) >>> 1);
  }
}
