package io.nomadtree.server.rules;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.SourceAnswer;
import io.nomadtree.server.proto.SourceHistory;
import io.nomadtree.server.proto.SourceInterval;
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
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Answers a {@link SourceQuery} on the shard that has the sources. It takes no lock. */
public final class SourceReader {
  /** A price list is inserted in large transactions, so few such pages fill a node's cache. */
  private static final int NEIGHBOR_COUNT = 256;

  private static final int MAX_VERSION_COUNT = 8;
  private static final int MAX_CHANGE_BYTES = 1 << 20;

  /** Of the histories in one partition that the query does not name. */
  private static final int MAX_PREFETCHED_BYTES = 4 << 20;

  private final TreeReader reader;
  private final long horizon;
  private final long finalThrough;

  /** Of all partitions of the query. */
  private final AtomicLong answerBytes;

  private SourceReader(TreeReader reader, long horizon, long finalThrough, AtomicLong answerBytes) {
    this.answerBytes = answerBytes;
    this.reader = reader;
    this.horizon = horizon;
    this.finalThrough = finalThrough;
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
    long preferred = Math.max(minimum, Math.min(query.getPreferredTimestamp(), logged));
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
            leadership.getEnvironment().getBulkPool());
  }

  /** Reads again if pruning can have removed a version meanwhile. */
  private static SourcePartition readPartition(
      Leadership leadership,
      SourcePageCache pages,
      SourcePartitionQuery query,
      long finalThrough,
      AtomicLong answerBytes) {
    ShardState state = leadership.getState();
    while (true) {
      long horizon = state.getCounters().getHorizon();
      if (finalThrough < horizon) {
        throw Futures.createUnavailable(
            "the retention horizon has passed the read of a copy's source");
      }
      try (TreeReader reader = state.getTree().openReader()) {
        SourcePartition partition =
            new SourceReader(reader, horizon, finalThrough, answerBytes)
                .read(
                    query,
                    pages,
                    state.getTree().getChangeFilter().getWriteBound(query.getPlacementKey()),
                    leadership.getEnvironment().getMonotonicMillis());
        if (state.getCounters().getHorizon() == horizon) {
          return partition;
        }
      }
    }
  }

  private SourcePartition read(
      SourcePartitionQuery query, SourcePageCache pages, long writeBound, long nowMillis) {
    SourcePartition.Builder partition = SourcePartition.newBuilder().setFinalThrough(finalThrough);
    Set<NodeId> changed =
        query.getSince() == 0 || query.getSince() < horizon
            ? null
            : reader
                .getChangeLog()
                .findNodesWithFieldChanges(
                    query.getPlacementKey(),
                    Math.min(query.getSince(), finalThrough),
                    finalThrough,
                    MAX_CHANGE_BYTES);
    partition.setIsReset(changed == null);
    Map<Cell, List<Long>> timestampsByCell = new LinkedHashMap<>();
    List<String> fields =
        query.getReadsList().stream().map(SourceRead::getField).distinct().toList();
    for (NodeId node : Objects.requireNonNullElse(changed, Set.<NodeId>of())) {
      partition.addChangedNodes(node.toBytes());
      fields.forEach(field -> timestampsByCell.put(new Cell(node, field), List.of()));
    }
    Set<Cell> pageStarts = new LinkedHashSet<>();
    for (SourceRead read : query.getReadsList()) {
      NodeId node = NodeId.of(read.getNode());
      timestampsByCell.put(new Cell(node, read.getField()), read.getTimestampsList());
      if (read.getIncludesNeighbors() && !node.isEnsured()) {
        int firstOrdinal = node.ordinal() - Math.floorMod(node.ordinal(), NEIGHBOR_COUNT);
        pageStarts.add(
            new Cell(new NodeId(node.placementKey(), node.group(), firstOrdinal), read.getField()));
      }
    }
    long prefetchedBytes = 0;
    for (Map.Entry<Cell, List<Long>> entry : timestampsByCell.entrySet()) {
      boolean isRequested = !entry.getValue().isEmpty();
      if (isRequested || prefetchedBytes < MAX_PREFETCHED_BYTES) {
        SourceHistory history = readHistory(entry.getKey(), entry.getValue());
        partition.addHistories(history);
        prefetchedBytes += isRequested ? 0 : history.getSerializedSize();
        CommitLimit.FACTS.checkSize(answerBytes.addAndGet(history.getSerializedSize()));
      }
    }
    for (Cell first : pageStarts) {
      ByteString page =
          prefetchedBytes < MAX_PREFETCHED_BYTES
              ? pages.findPage(first, finalThrough, writeBound, nowMillis, () -> readPage(first))
              : null;
      if (page != null) {
        partition.addNeighborPages(page);
        long contentBytes = Chunks.getContentBytes(page);
        prefetchedBytes += contentBytes;
        CommitLimit.FACTS.checkSize(answerBytes.addAndGet(contentBytes));
      }
    }
    return partition.build();
  }

  private ByteString readPage(Cell first) {
    SourcePartition.Builder page = SourcePartition.newBuilder();
    NodeId start = first.node();
    int byteCount = 0;
    for (int offset = 0; offset < NEIGHBOR_COUNT && byteCount < MAX_PREFETCHED_BYTES; offset++) {
      NodeId node = new NodeId(start.placementKey(), start.group(), start.ordinal() + offset);
      if (!reader.getHistory(node).isEmpty()) {
        SourceHistory history = readHistory(new Cell(node, first.name()), List.of());
        page.addHistories(history);
        byteCount += history.getSerializedSize();
      }
    }
    return Chunks.compress(page.build().toByteArray());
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
