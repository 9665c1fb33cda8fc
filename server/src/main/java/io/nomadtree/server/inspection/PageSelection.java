package io.nomadtree.server.inspection;

import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.TransactionKeys;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The transactions of all shards that make up one page of a listing or of the feed. It is chosen
 * from their timestamps and sizes, so a node loads one page whatever the number of shards.
 */
public final class PageSelection {
  /** Of all shards together. A page ends early if one shard has more than its share of it. */
  private static final int MAX_KEY_COUNT = 60_000;

  private static final int MAX_BYTES_PER_KEY = 13;

  /** For the tags and lengths around a transaction, and around a shard's part of the page. */
  private static final int FRAMING_BYTES = 64;

  private final long[] byteCountsByShard;
  private long lastTimestamp;
  private boolean hasMore;
  private boolean needsMoreKeys;

  /**
   * Takes the first of {@code keys}, which has one list for each shard, until they are {@code
   * maxCount}, exceed {@code maxBytes}, or reach the end of a list that is cut off.
   */
  public PageSelection(
      List<TransactionKeys> keys, boolean isNewestFirst, int maxCount, long maxBytes) {
    byteCountsByShard = new long[keys.size()];
    int[] nextIndexes = new int[keys.size()];
    Comparator<Integer> order =
        Comparator.comparingLong(shard -> keys.get(shard).getTimestamps(nextIndexes[shard]));
    Queue<Integer> shards = new PriorityQueue<>(isNewestFirst ? order.reversed() : order);
    for (int shard = 0; shard < keys.size(); shard++) {
      if (keys.get(shard).getTimestampsCount() > 0) {
        shards.add(shard);
      }
    }
    long byteCount = 0;
    for (int count = 0; !shards.isEmpty() && !hasMore; count++) {
      int shard = shards.remove();
      TransactionKeys list = keys.get(shard);
      int index = nextIndexes[shard]++;
      lastTimestamp = list.getTimestamps(index);
      byteCount += list.getByteCounts(index);
      byteCountsByShard[shard] += list.getByteCounts(index) + FRAMING_BYTES;
      boolean isLastOfShard = index == list.getTimestampsCount() - 1;
      if (!isLastOfShard) {
        shards.add(shard);
      }
      boolean isFull = count + 1 == maxCount || byteCount > maxBytes;
      hasMore = (isLastOfShard && list.getHasMore()) || (isFull && !shards.isEmpty());
      needsMoreKeys = hasMore && !isFull;
    }
  }

  /** Returns how many keys each shard lists for a page of {@code maxCount} transactions. */
  public static int limitKeyCount(int maxCount, ShardMap map) {
    return Math.min(maxCount, MAX_KEY_COUNT / map.shards().size());
  }

  /** Sends {@code request}, which asks for up to {@code keyCount} keys, to {@code shards}. */
  public static CompletableFuture<List<ShardResponse>> listKeys(
      BudgetedCalls calls,
      List<ShardMap.Shard> shards,
      ShardRequest.Builder request,
      int keyCount) {
    return calls.callEach(shards, request, (long) MAX_BYTES_PER_KEY * keyCount + FRAMING_BYTES);
  }

  /** Sends {@code request} to the shards that have a part of the page. */
  public CompletableFuture<List<ShardResponse>> loadParts(
      BudgetedCalls calls, ShardMap map, ShardRequest.Builder request) {
    calls.reserveResponses(Arrays.stream(byteCountsByShard).sum());
    List<CompletableFuture<ShardResponse>> parts = new ArrayList<>();
    for (int shard = 0; shard < byteCountsByShard.length; shard++) {
      if (byteCountsByShard[shard] > 0) {
        parts.add(calls.call(map.shards().get(shard), request, byteCountsByShard[shard]));
      }
    }
    return Futures.collect(parts);
  }

  /** Returns that of the page's last transaction, or 0 if it has none. */
  public long getLastTimestamp() {
    return lastTimestamp;
  }

  /** Returns whether the page is not full, and ends with a list that is cut off. */
  public boolean needsMoreKeys() {
    return needsMoreKeys;
  }

  public boolean hasMore() {
    return hasMore;
  }
}
