package io.nomadtree.server.office;

import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.archive.ArchiveGate;
import io.nomadtree.server.inspection.FeedPoll;
import io.nomadtree.server.inspection.Notices;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.TransactionHeads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request for a page of the change feed: the verdicts of all shards, merged by timestamp up to
 * the point through which every shard's page is complete.
 */
final class ChangeFeed {
  private static final int DEFAULT_EVENT_COUNT = 100;
  private static final int MAX_EVENT_COUNT = 10_000;
  private static final int MIN_FILTERED_COUNT = 1000;

  /**
   * One thread formats about 40,000 events a second, and waits for their headers. So a large page
   * is divided into slices, each with a thread.
   */
  private static final int MAX_SLICE_COUNT = 4;

  private static final int MIN_SLICE_BYTES = 512 << 10;
  private static final SerializableString CURSOR = new SerializedString("cursor");

  private final ClusterAccess cluster;
  private final List<String> subtree;
  private final FeedCursor start;
  private final @Nullable String label;
  private final int maxCount;

  /** A consumer can have read past its stored position, and so have events that a restore lost. */
  private final long lostAfter;

  private long position;
  private EventPage events = EventPage.EMPTY;

  private ChangeFeed(ClusterAccess cluster, Arguments request) {
    this.cluster = cluster;
    subtree = cluster.getPaths().checkReadable(request.getText("path", "/"));
    label = request.hasValue("label") ? request.getText("label") : null;
    maxCount = request.getLimit(DEFAULT_EVENT_COUNT, MAX_EVENT_COUNT);
    start = findStart(cluster, request).limitToBackup(cluster);
    position = start.timestamp();
    lostAfter =
        request.hasValue("consumer")
            ? cluster.getEpochs().getSharedThrough(start.epoch())
            : Epochs.UNLIMITED;
  }

  static ObjectNode readPage(
      ClusterAccess cluster,
      Arguments request,
      Notices notices,
      ArchiveGate gate,
      IdempotencyKeys keys) {
    ChangeFeed feed = new ChangeFeed(cluster, request);
    FeedPoll poll =
        new FeedPoll(
            cluster.reads(),
            notices,
            gate::limitFeed,
            cluster.principal().subject(),
            // The keys of a page do not show which transactions have the label.
            feed.label == null ? feed.maxCount : Math.max(feed.maxCount, MIN_FILTERED_COUNT),
            Math.min(request.getCount("waitMillis", 0), ApiLimits.MAX_SILENCE_MILLIS));
    feed.addEvents(ClusterAccess.await(poll.readFirstPage(feed.position)));
    while (feed.events.eventCount() == 0 && ClusterAccess.await(poll.awaitVerdict(feed.position))) {
      feed.addEvents(ClusterAccess.await(poll.readNextPage(feed.position)));
    }
    boolean hasMore =
        ClusterAccess.await(
            poll.hasMore(feed.start.timestamp(), feed.position, feed.events.eventCount() > 0));
    boolean wasReaderEmpty = feed.start.isReaderEmpty() || feed.start.timestamp() == 0;
    if (!wasReaderEmpty) {
      ErasedPaths.checkPath(cluster, feed.subtree, feed.start.timestamp());
    }
    boolean isReaderEmpty =
        wasReaderEmpty && feed.events.eventCount() == 0 && !feed.subtree.isEmpty();
    Epochs epochs = cluster.getEpochs();
    ObjectNode reply = Json.createObject();
    if (feed.lostAfter != Epochs.UNLIMITED) {
      reply.put("lostAfter", Timestamps.format(feed.lostAfter));
    }
    reply
        .put(
            "cursor",
            new FeedCursor(epochs.getCurrent(), feed.position, isReaderEmpty).format(epochs))
        .put("hasMore", hasMore)
        .put("clusterId", keys.deriveClusterId(cluster))
        .put("epoch", Integer.toUnsignedString(epochs.getCurrent()));
    return reply.set("events", feed.events.toArray());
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

  /** Takes the matching events of {@code page}, and advances the position past them. */
  private void addEvents(FeedPage page) {
    position = page.getThrough();
    List<StoredTransaction> matches = new ArrayList<>();
    for (StoredTransaction stored : page.getTransactionsList()) {
      if (matches.size() == maxCount) {
        position = getTimestamp(stored) - 1;
        break;
      }
      if (label == null
          || label.equals(TransactionHeads.parseHead(stored).getMetadata().getLabel())) {
        matches.add(stored);
      }
    }
    events = formatPage(matches);
    if (events.coveredCount() < matches.size()) {
      position = getTimestamp(matches.get(events.coveredCount())) - 1;
    }
  }

  private EventPage formatPage(List<StoredTransaction> transactions) {
    int count = transactions.size();
    int maxSliceCount = Math.min(MAX_SLICE_COUNT, cluster.runtime().maxThreadCount().getAsInt());
    int sliceCount =
        Math.clamp(Math.min(count, sumBytes(transactions) / MIN_SLICE_BYTES), 1, maxSliceCount);
    if (sliceCount == 1) {
      return formatSlice(cluster, transactions, sliceCount);
    }
    List<CompletableFuture<EventPage>> slices = new ArrayList<>();
    for (ClusterAccess access : cluster.splitForThreads(sliceCount)) {
      int index = slices.size();
      List<StoredTransaction> slice =
          transactions.subList(index * count / sliceCount, (index + 1) * count / sliceCount);
      slices.add(
          CompletableFuture.supplyAsync(
              () -> formatSlice(access, slice, sliceCount), cluster.runtime().executor()));
    }
    // No slice may reserve memory after the request has ended, so a failure waits for all.
    ClusterAccess.await(CompletableFuture.allOf(slices.toArray(CompletableFuture<?>[]::new)));
    return slices.stream()
        .map(CompletableFuture::join)
        .reduce(EventPage.EMPTY, EventPage::appendPage);
  }

  private EventPage formatSlice(
      ClusterAccess access, List<StoredTransaction> transactions, int sliceCount) {
    TransactionReader reader = new TransactionReader();
    byte[] cursor = FeedCursor.createTemplate(access.getEpochs());
    return new EventFormatter(access, subtree, /* expandsMerges= */ true, sliceCount)
        .formatEvents(
            transactions.stream().map(stored -> EventSource.read(stored, reader)).iterator(),
            sumBytes(transactions),
            (record, json) -> {
              FeedCursor.setTimestamp(cursor, record.getVerdict().getTimestamp());
              json.writeFieldName(CURSOR);
              json.writeRawUTF8String(cursor, 0, cursor.length);
            });
  }

  private static long sumBytes(List<StoredTransaction> transactions) {
    return transactions.stream().mapToLong(StoredTransaction::getSerializedSize).sum();
  }

  private static long getTimestamp(StoredTransaction stored) {
    return stored.getVerdict().getTimestamp();
  }
}
