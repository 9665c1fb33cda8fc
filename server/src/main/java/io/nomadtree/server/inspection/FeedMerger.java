package io.nomadtree.server.inspection;

import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.proto.FeedQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Merges one page of the feed from all shards, on the node that accepted the request. Every shard
 * closes the page's range and lists the keys of about its share. A shard that has more is asked for
 * a longer list, so a page reads about as much as it returns at any shard count. Used once.
 */
final class FeedMerger {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** A first list has this multiple of an even share, and each further one of the previous. */
  private static final int GROWTH_FACTOR = 2;

  private static final int MIN_KEY_COUNT = 4;
  private static final int MIN_LISTED_BYTES = 16 << 10;

  private final BudgetedCalls calls;
  private final ShardMap map;
  private final String subject;
  private final FeedQuery query;

  /** The keys of each shard, in the order of the map. */
  private final List<FeedPage> lists = new ArrayList<>();

  private FeedMerger(BudgetedCalls calls, ShardMap map, String subject, FeedQuery query) {
    this.calls = calls;
    this.map = map;
    this.subject = subject;
    this.query = query;
  }

  /** Yields all verdicts in a prefix of the range of {@code query}, which is not empty. */
  static CompletableFuture<FeedPage> readPage(
      BudgetedCalls calls, String subject, FeedQuery query) {
    return calls.router().route(map -> new FeedMerger(calls, map, subject, query).mergePage());
  }

  private CompletableFuture<FeedPage> mergePage() {
    return listKeys(map.shards(), GROWTH_FACTOR)
        .thenAccept(lists::addAll)
        .thenCompose(_ -> selectPage(GROWTH_FACTOR))
        .thenCompose(this::loadPage);
  }

  private CompletableFuture<List<FeedPage>> listKeys(List<ShardMap.Shard> shards, long shareCount) {
    int shardCount = map.shards().size();
    int keyCount =
        Math.clamp(
            MIN_KEY_COUNT * shareCount / GROWTH_FACTOR
                + shareCount * query.getMaxCount() / shardCount,
            1,
            query.getMaxCount());
    int firstChunkKeyCount = PageSelection.limitKeyCount(query.getMaxCount(), map);
    FeedQuery.Builder listing =
        query.toBuilder()
            .setListsKeys(true)
            .setMaxCount(keyCount)
            .setMaxFirstChunkKeyCount(firstChunkKeyCount)
            .setMaxBytes(
                Math.clamp(
                    shareCount * MAX_PAGE_BYTES / shardCount,
                    MIN_LISTED_BYTES,
                    FeedReader.MAX_PAGE_BYTES));
    return PageSelection.listKeys(
            calls, shards, createRequest(listing), Math.max(keyCount, firstChunkKeyCount))
        .thenApply(FeedMerger::listPages);
  }

  /** Each round doubles the length of the lists that end first, and the number of those. */
  private CompletableFuture<PageSelection> selectPage(int shareCount) {
    PageSelection selection =
        new PageSelection(
            lists.stream().map(FeedPage::getKeys).toList(),
            /* isNewestFirst= */ false,
            query.getMaxCount(),
            MAX_PAGE_BYTES);
    if (!selection.needsMoreKeys() || shareCount >= lists.size()) {
      return CompletableFuture.completedFuture(selection);
    }
    List<Integer> indexes =
        IntStream.range(0, lists.size())
            .boxed()
            .filter(index -> lists.get(index).getKeys().getHasMore())
            .sorted(Comparator.comparingLong(index -> lists.get(index).getThrough()))
            .limit(Math.min(shareCount, Math.ceilDiv(lists.size(), shareCount)))
            .toList();
    return listKeys(
            indexes.stream().map(map.shards()::get).toList(), (long) GROWTH_FACTOR * shareCount)
        .thenCompose(
            longer -> {
              for (int i = 0; i < indexes.size(); i++) {
                lists.set(indexes.get(i), longer.get(i));
              }
              return selectPage(GROWTH_FACTOR * shareCount);
            });
  }

  private CompletableFuture<FeedPage> loadPage(PageSelection selection) {
    long through = selection.hasMore() ? selection.getLastTimestamp() : query.getThrough();
    return selection
        .loadParts(calls, map, createRequest(query.toBuilder().setThrough(through)))
        .thenApply(responses -> mergeParts(listPages(responses), through));
  }

  /** A shard's horizon can have advanced since it listed its keys. */
  private FeedPage mergeParts(List<FeedPage> parts, long selectedThrough) {
    long listedAfter = lists.stream().mapToLong(FeedPage::getAfter).max().orElseThrow();
    long after = parts.stream().mapToLong(FeedPage::getAfter).reduce(listedAfter, Math::max);
    long through =
        parts.stream().mapToLong(FeedPage::getThrough).reduce(selectedThrough, Math::min);
    return FeedPage.newBuilder()
        .setAfter(after)
        .setThrough(Math.max(after, through))
        .addAllTransactions(
            parts.stream()
                .flatMap(part -> part.getEncodedTransactionsList().stream())
                .map(bytes -> Messages.parse(StoredTransaction.parser(), bytes))
                .filter(stored -> getTimestamp(stored) > after && getTimestamp(stored) <= through)
                .sorted(Comparator.comparingLong(FeedMerger::getTimestamp))
                .toList())
        .build();
  }

  private ShardRequest.Builder createRequest(FeedQuery.Builder shardQuery) {
    return ShardRequest.newBuilder()
        .setInspection(InspectionRequest.newBuilder().setSubject(subject).setFeed(shardQuery));
  }

  private static List<FeedPage> listPages(List<ShardResponse> responses) {
    return responses.stream().map(response -> response.getInspection().getFeed()).toList();
  }

  private static long getTimestamp(StoredTransaction stored) {
    return stored.getVerdict().getTimestamp();
  }
}
