package io.nomadtree.server.rules;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.SourceAnswer;
import io.nomadtree.server.proto.SourceHistory;
import io.nomadtree.server.proto.SourceInterval;
import io.nomadtree.server.proto.SourcePage;
import io.nomadtree.server.proto.SourcePartition;
import io.nomadtree.server.proto.SourcePartitionQuery;
import io.nomadtree.server.proto.SourceQuery;
import io.nomadtree.server.proto.SourceRead;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.CommitLimit;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.ChangeLog;
import io.nomadtree.server.tree.EncodedWrite;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Answers a {@link SourceQuery} on the shard that has the sources. It takes no lock. */
public final class SourceReader {
  private static final int MAX_VERSION_COUNT = 8;
  private static final int MAX_CHANGE_BYTES = 1 << 20;
  private static final int MAX_HEADER_COUNT = 256;

  private static final int PAGE_NODE_COUNT = 512;
  private static final int MAX_READ_BYTES_PER_PAGE = 4 << 20;

  /** A page omits a larger history. */
  private static final int MAX_PAGED_HISTORY_BYTES = 1 << 10;

  /** After more changes, reading a page again is cheaper than checking it for each node. */
  private static final int MAX_PAGE_CHECK_BYTES = 64 << 10;

  private final TreeReader reader;
  private final long placementKey;
  private final long horizon;
  private final long finalThrough;

  /** At least the timestamp of the partition's last write. */
  private final long writeBound;

  private SourceReader(
      TreeReader reader, long placementKey, long horizon, long finalThrough, long writeBound) {
    this.reader = reader;
    this.placementKey = placementKey;
    this.horizon = horizon;
    this.finalThrough = finalThrough;
    this.writeBound = writeBound;
  }

  /** Call it on the shard's scheduler. */
  public static CompletableFuture<SourceAnswer> readSources(
      Leadership leadership, ReadGate gate, SourcePageCache pages, SourceQuery query) {
    long[] partitions =
        query.getPartitionsList().stream()
            .mapToLong(SourcePartitionQuery::getPlacementKey)
            .toArray();
    // The versions below the horizon are gone, so an older timestamp is read at the horizon.
    ShardCounters counters = leadership.getState().getCounters();
    long minimum = Math.max(query.getMinimumTimestamp(), counters.getHorizon());
    // A higher timestamp than the logged ones would wait for the log, and no upload needs it yet.
    long logged = Math.max(counters.getCeiling(), counters.getClock());
    // A background read does not follow the time, so it does not write to an idle shard's log.
    long requested =
        Math.max(query.getPreferredTimestamp(), query.getIsBackground() ? counters.getClock() : 0);
    long preferred = Math.max(minimum, Math.min(requested, logged));
    return gate.admit(minimum, partitions)
        .thenCompose(_ -> gate.admit(preferred))
        .thenApplyAsync(
            admission -> {
              SourceAnswer.Builder answer = SourceAnswer.newBuilder();
              AtomicLong answerBytes = new AtomicLong();
              for (SourcePartitionQuery partition : query.getPartitionsList()) {
                long pending = admission.getLowestPendingTimestamp(partition.getPlacementKey());
                answer.addPartitions(
                    readPartition(
                        leadership,
                        pages,
                        partition,
                        Math.clamp(pending - 1, minimum, preferred),
                        answerBytes));
              }
              return answer.build();
            },
            query.getIsBackground()
                ? pages::runInBackground
                : leadership.getEnvironment().getCommitPool());
  }

  /** Reads again if pruning can have removed a version meanwhile. */
  private static SourcePartition readPartition(
      Leadership leadership,
      SourcePageCache pages,
      SourcePartitionQuery query,
      long finalThrough,
      AtomicLong answerBytes) {
    ShardState state = leadership.getState();
    long placementKey = query.getPlacementKey();
    while (true) {
      long horizon = state.getCounters().getHorizon();
      if (finalThrough < horizon) {
        throw Futures.createUnavailable(
            "the retention horizon has passed the read of a copy's source");
      }
      try (TreeReader reader = state.getTree().openReader()) {
        long writeBound = state.getTree().getChangeFilter().getWriteBound(placementKey);
        SourceReader sources =
            new SourceReader(reader, placementKey, horizon, finalThrough, writeBound);
        SourcePartition.Builder partition = sources.readCells(query, answerBytes);
        if (query.hasPage()) {
          Cell first =
              new Cell(NodeId.of(query.getPage().getFirstNode()), query.getPage().getField());
          SourcePageCache.Key key = new SourcePageCache.Key(leadership.getTerm(), horizon, first);
          partition.setPage(
              pages.updatePage(key, cached -> sources.refreshPage(first, cached)).content());
        }
        if (state.getCounters().getHorizon() == horizon) {
          return partition.build();
        }
      }
    }
  }

  /** {@code answerBytes} counts the histories of all partitions of the query. */
  private SourcePartition.Builder readCells(SourcePartitionQuery query, AtomicLong answerBytes) {
    SourcePartition.Builder partition = SourcePartition.newBuilder().setFinalThrough(finalThrough);
    Set<NodeId> changed =
        query.getSince() == 0 ? null : findChangedNodes(query.getSince(), MAX_CHANGE_BYTES);
    if (changed == null) {
      partition.setIsReset(true);
    } else {
      changed.forEach(node -> partition.addChangedNodes(node.toBytes()));
    }
    for (SourceRead read : query.getReadsList()) {
      SourceHistory history =
          readHistory(
              new Cell(NodeId.of(read.getNode()), read.getField()), read.getTimestampsList());
      partition.addHistories(history);
      CommitLimit.FACTS.checkSize(answerBytes.addAndGet(history.getSerializedSize()));
    }
    return partition;
  }

  /** Returns the nodes whose histories can have changed after {@code since}, or null if any can. */
  private @Nullable Set<NodeId> findChangedNodes(long since, int maxBytes) {
    Set<NodeId> nodes = new LinkedHashSet<>();
    if (Math.min(writeBound, finalThrough) <= since) {
      return nodes;
    }
    if (since < horizon) {
      return null;
    }
    ChangeLog.Page records =
        reader
            .getChangeLog()
            .read(
                placementKey,
                new ChangeLog.Position(since + 1, 0),
                finalThrough,
                maxBytes,
                _ -> false);
    if (records.next() != null) {
      return null;
    }
    int headerCount = 0;
    for (EncodedWrite record : records.writes()) {
      record.forEachField(field -> nodes.add(field.getCell().node()));
      record.forEachInsert((node, _) -> nodes.add(node));
      for (HeaderWrite header : record.parseHeaders()) {
        NodeId node = NodeId.of(header.getNode());
        // The descendants of a node end with it, without a write of their own.
        if (++headerCount > MAX_HEADER_COUNT
            || reader.getEdges().iterateWithFormer(node, since).hasNext()) {
          return null;
        }
        nodes.add(node);
      }
    }
    return nodes;
  }

  /** Keeps the content of {@code cached} unless a node in its range has changed. */
  private SourcePageCache.Page refreshPage(Cell first, SourcePageCache.@Nullable Page cached) {
    if (cached != null) {
      Set<NodeId> changed = findChangedNodes(cached.finalThrough(), MAX_PAGE_CHECK_BYTES);
      ByteString next = cached.content().getNextNode();
      if (changed != null
          && changed.stream()
              .noneMatch(
                  node ->
                      node.compareTo(first.node()) >= 0
                          && (next.isEmpty() || node.compareTo(NodeId.of(next)) < 0))) {
        return new SourcePageCache.Page(
            Math.max(cached.finalThrough(), finalThrough), cached.content());
      }
    }
    return new SourcePageCache.Page(finalThrough, readPage(first));
  }

  private SourcePage readPage(Cell first) {
    SourcePage.Builder page = SourcePage.newBuilder();
    SourcePartition.Builder histories = SourcePartition.newBuilder();
    int nodeCount = 0;
    long readBytes = 0;
    for (NodeId node : reader.listNodes(first.node(), PAGE_NODE_COUNT + 1)) {
      if (nodeCount++ == PAGE_NODE_COUNT || readBytes >= MAX_READ_BYTES_PER_PAGE) {
        page.setNextNode(node.toBytes());
        break;
      }
      SourceHistory history = readHistory(new Cell(node, first.name()), List.of());
      readBytes += history.getSerializedSize();
      if (history.getSerializedSize() <= MAX_PAGED_HISTORY_BYTES && hasValue(history)) {
        histories.addHistories(history);
      }
    }
    return page.setHistories(Chunks.compress(histories.build().toByteArray())).build();
  }

  private static boolean hasValue(SourceHistory history) {
    return history.getIntervalsList().stream()
        .anyMatch(interval -> interval.hasValue() && !Values.isAbsent(interval.getValue()));
  }

  /** Covers the time since the field's last few versions, and each of {@code timestamps}. */
  private SourceHistory readHistory(Cell cell, List<Long> timestamps) {
    NavigableSet<Long> changes = new TreeSet<>(Set.of(0L));
    List<StoredFieldVersion> versions =
        reader.readFieldVersions(cell, finalThrough, MAX_VERSION_COUNT);
    versions.forEach(version -> changes.add(version.getWriter().getTimestamp()));
    long oldestKnown =
        versions.size() < MAX_VERSION_COUNT ? 0 : versions.getLast().getWriter().getTimestamp();
    Map<NodeId, NodeHistory> ancestry = new HashMap<>();
    reader.collectAncestry(cell.node(), ancestry);
    ancestry
        .values()
        .forEach(
            history ->
                history.headers().forEach(header -> changes.add(header.writer().timestamp())));

    SourceHistory.Builder history =
        SourceHistory.newBuilder().setNode(cell.node().toBytes()).setField(cell.name());
    long last = NodeHistory.LATEST;
    for (long first : changes.subSet(oldestKnown, true, finalThrough, true).descendingSet()) {
      history.addIntervals(readInterval(cell, first <= horizon ? 0 : first, last));
      if (first <= horizon) {
        return history.build();
      }
      last = first - 1;
    }
    for (long timestamp : timestamps) {
      if (timestamp <= last) {
        history.addIntervals(readInterval(cell, timestamp, timestamp));
      }
    }
    return history.build();
  }

  private SourceInterval readInterval(Cell cell, long first, long last) {
    long timestamp = Math.max(first, horizon);
    SourceInterval.Builder interval =
        SourceInterval.newBuilder().setFirstTimestamp(first).setLastTimestamp(last);
    Header header = cell.node().isRoot() ? null : reader.getLiveHeader(cell.node(), timestamp);
    if (header != null) {
      interval
          .setParent(header.parent().toBytes())
          .setName(header.name())
          .setValue(reader.readValue(cell, timestamp));
    }
    return interval.build();
  }
}
