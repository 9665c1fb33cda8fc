package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.archive.ArchiveGate;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.inspection.PageSelection;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.proto.FeedQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.shard.Epochs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request for a page of the change feed: the verdicts of all shards, merged by timestamp up to
 * the point through which every shard's page is complete.
 */
final class ChangeFeed {
  private static final int DEFAULT_EVENT_COUNT = 100;
  private static final int MAX_EVENT_COUNT = 10_000;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long POLL_INTERVAL_MILLIS = 100;

  private final ClusterAccess cluster;
  private final EventFormatter formatter;
  private final @Nullable String label;
  private final int maxCount;
  private final ArrayNode events = Json.createObject().arrayNode();

  /** A consumer can have read past its stored position, and so have events that a restore lost. */
  private final long lostAfter;

  private long position;
  private boolean hasMore;

  private ChangeFeed(ClusterAccess cluster, Arguments request) {
    this.cluster = cluster;
    formatter =
        new EventFormatter(
            cluster,
            cluster.checkReadable(request.getText("path", "/")),
            /* expandsMerges= */ true);
    label = request.hasValue("label") ? request.getText("label") : null;
    maxCount = request.getLimit(DEFAULT_EVENT_COUNT, MAX_EVENT_COUNT);
    FeedCursor start = findStart(cluster, request);
    position = start.limitToBackup(cluster).timestamp();
    lostAfter =
        request.hasValue("consumer")
            ? cluster.getEpochs().getSharedThrough(start.epoch())
            : Epochs.UNLIMITED;
  }

  static ObjectNode readPage(ClusterAccess cluster, Arguments request, ArchiveGate gate) {
    long waitMillis = Math.min(request.getCount("waitMillis", 0), ApiLimits.MAX_SILENCE_MILLIS);
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    ChangeFeed feed = new ChangeFeed(cluster, request);
    feed.readEvents(gate, /* isUrgent= */ true);
    while (feed.events.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      cluster.sleep(feed.hasMore ? 0 : POLL_INTERVAL_MILLIS);
      feed.readEvents(gate, /* isUrgent= */ false);
    }
    ObjectNode reply = Json.createObject();
    if (feed.lostAfter != Epochs.UNLIMITED) {
      reply.put("lostAfter", Timestamps.format(feed.lostAfter));
    }
    reply.put("cursor", feed.formatCursor(feed.position)).put("hasMore", feed.hasMore);
    return reply.set("events", feed.events);
  }

  private static FeedCursor findStart(ClusterAccess cluster, Arguments request) {
    if (Stream.of("cursor", "consumer", "from").filter(request::hasValue).count() > 1) {
      throw Arguments.createMalformed("\"cursor\", \"consumer\" and \"from\" exclude each other");
    }
    if (request.hasValue("consumer")) {
      return Consumers.getCursor(cluster, request.getText("consumer"));
    }
    return request.hasValue("cursor")
        ? FeedCursor.parse(request.getText("cursor"), cluster)
        : FeedCursor.parseStart(request, cluster);
  }

  /** Adds the matching events of one round of shard pages, and advances the position past it. */
  private void readEvents(ArchiveGate gate, boolean isUrgent) {
    long latest = ClusterAccess.await(gate.limitFeed(cluster.getLatestTimestamp(), isUrgent));
    if (latest <= position) {
      return;
    }
    List<FeedPage> pages = cluster.readShards((calls, map) -> loadPages(calls, map, latest));
    long after = pages.stream().mapToLong(FeedPage::getAfter).max().orElseThrow();
    long through = pages.stream().mapToLong(FeedPage::getThrough).min().orElseThrow();
    List<StoredTransaction> candidates =
        pages.stream()
            .flatMap(page -> page.getTransactionsList().stream())
            .filter(stored -> getTimestamp(stored) > after && getTimestamp(stored) <= through)
            .sorted(Comparator.comparingLong(ChangeFeed::getTimestamp))
            .toList();
    position = Math.max(after, through);
    List<TransactionRecord> records = new ArrayList<>();
    long byteCount = 0;
    for (StoredTransaction stored : candidates) {
      if (records.size() == maxCount || byteCount >= MAX_PAGE_BYTES) {
        position = getTimestamp(stored) - 1;
        break;
      }
      cluster.reserveReplyMemory(byteCount + stored.getSerializedSize(), 0);
      TransactionRecord record = TransactionFinder.createRecord(stored).build();
      if (label == null || label.equals(record.getTransaction().getMetadata().getLabel())) {
        records.add(record);
        byteCount += stored.getSerializedSize();
      }
    }
    int coveredCount =
        formatter.formatEvents(
            records,
            (record, event) ->
                events.add(event.put("cursor", formatCursor(record.getVerdict().getTimestamp()))));
    if (coveredCount < records.size()) {
      position = records.get(coveredCount).getVerdict().getTimestamp() - 1;
    }
    hasMore = position < latest;
  }

  /**
   * Returns the parts of one page. The first has no transactions, and bounds the page for the
   * shards that have no part in it.
   */
  private CompletableFuture<List<FeedPage>> loadPages(
      BudgetedCalls calls, ShardMap map, long latest) {
    int keyCount = PageSelection.limitKeyCount(maxCount, map);
    FeedQuery query =
        FeedQuery.newBuilder().setAfter(position).setThrough(latest).setMaxCount(keyCount).build();
    return PageSelection.listKeys(
            calls, map, wrapQuery(query.toBuilder().setListsKeys(true)), keyCount)
        .thenApply(ChangeFeed::listPages)
        .thenCompose(
            listed -> {
              // The keys do not show which transactions have the label.
              var selection =
                  new PageSelection(
                      listed.stream().map(FeedPage::getKeys).toList(),
                      /* isNewestFirst= */ false,
                      label == null ? maxCount : Integer.MAX_VALUE,
                      MAX_PAGE_BYTES);
              FeedPage bounds =
                  FeedPage.newBuilder()
                      .setAfter(listed.stream().mapToLong(FeedPage::getAfter).max().orElseThrow())
                      .setThrough(selection.hasMore() ? selection.getLastTimestamp() : latest)
                      .build();
              return selection
                  .loadParts(
                      calls, map, wrapQuery(query.toBuilder().setThrough(bounds.getThrough())))
                  .thenApply(
                      parts ->
                          Stream.concat(Stream.of(bounds), listPages(parts).stream()).toList());
            });
  }

  private ShardRequest.Builder wrapQuery(FeedQuery.Builder query) {
    return cluster.wrapRequest(InspectionRequest.newBuilder().setFeed(query));
  }

  private static List<FeedPage> listPages(List<ShardResponse> responses) {
    return responses.stream().map(response -> response.getInspection().getFeed()).toList();
  }

  private String formatCursor(long timestamp) {
    Epochs epochs = cluster.getEpochs();
    return new FeedCursor(epochs.getCurrent(), timestamp).format(epochs);
  }

  private static long getTimestamp(StoredTransaction stored) {
    return stored.getVerdict().getTimestamp();
  }
}
