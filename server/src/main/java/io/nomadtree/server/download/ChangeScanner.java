package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.ChangePosition;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.AdditionCopier;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.ChangeFilter;
import io.nomadtree.server.tree.ChangeLog;
import io.nomadtree.server.tree.EncodedBlockWrite;
import io.nomadtree.server.tree.EncodedFieldWrite;
import io.nomadtree.server.tree.EncodedWrite;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NetChanges;
import io.nomadtree.server.tree.TreeReader;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that turn a partition's change index into a device's changes, so that a download
 * costs what changed. A few records are read directly. For a busy partition, the inserted nodes
 * come in pages that devices share, and the fields come from its {@link NetChanges}. A scope that
 * carries little of such a partition reads only the records that concern it. If the summary would
 * be too large, a small scope is compared at both watermarks instead.
 */
final class ChangeScanner {
  /** A range with more change records than fit in this is summarized. */
  private static final int MAX_DIRECT_BYTES = 32 << 10;

  /** One record in 2 to this power ends a page, so that all devices reach the same pages. */
  private static final int PAGE_BOUNDARY_BITS = 5;

  /** A walk's pages are rarely shared, so it must save this much of the index for each edge. */
  private static final int MIN_CHANGED_BYTES_PER_EDGE = 2 << 10;

  /** A walk of up to this many edges is always worthwhile. */
  private static final int MIN_WALK_BUDGET = 256;

  private final TreeReader reader;
  private final ChangeFilter filter;
  private final AdditionCopier copier;
  private final ScanTask task;
  private final long placementKey;
  private final long to;
  private final StepOutput output;

  /** {@code copier} appends to the changes of {@code output}. */
  ChangeScanner(
      TreeReader reader,
      ChangeFilter filter,
      AdditionCopier copier,
      ScanTask task,
      long to,
      StepOutput output) {
    this.filter = filter;
    this.copier = copier;
    this.reader = reader;
    this.task = task;
    this.placementKey = task.node().placementKey();
    this.to = to;
    this.output = output;
  }

  /**
   * Sends the changes above {@code from}, or adds the tasks that will. Returns whether those follow
   * the partition's links too.
   */
  boolean start(long from, StepCache cache) {
    if (reader.hasNetChanges(placementKey)) {
      NetChanges summary = loadPartitionSummary(from);
      long firstChange =
          summary != null
              ? summary.findFirstChange(from)
              : reader.getChangeLog().findFirstChange(placementKey, from);
      return firstChange <= to && addSummaryTasks(firstChange, summary);
    }
    ChangeLog.Page page = readDirectly(from);
    if (page.writes().isEmpty()) {
      return false;
    }
    long firstChange = page.writes().getFirst().getTimestamp();
    if (page.next() != null) {
      return addSummaryTasks(firstChange, loadPartitionSummary(from));
    }
    if (output.isWorthOwnChunk(page.byteCount())
        && cache.recordDemand(task, firstChange, page.writes().getLast().getTimestamp())) {
      addLogTask(ScanTask.Kind.LOG, firstChange - 1, new ChangeLog.Position(firstChange, 0));
    } else {
      addWholeRange(page, firstChange - 1);
    }
    return false;
  }

  /**
   * Sends a whole partition that was created above {@code from}, such as a new account, from its
   * records. Returns false, and sends nothing, if it needs a walk.
   */
  boolean tryCopyNewPartition(long from) {
    if (!task.scope().carriesWholeSubtree()
        || filter.mayHaveLinks(placementKey)
        || !reader.isOnlyTop(task.node())) {
      return false;
    }
    ChangeLog.Page page = readDirectly(from);
    // No record precedes the one that inserts the only top.
    return page.next() == null
        && !page.writes().isEmpty()
        && page.writes().getFirst().insertsBlockOf(task.node())
        && copier.tryCopy(page.writes(), _ -> true);
  }

  private ChangeLog.Page readDirectly(long from) {
    return readPage(
        new ChangeLog.Position(from + 1, 0),
        to,
        Math.min(MAX_DIRECT_BYTES, output.getMaxBytes()),
        _ -> false);
  }

  /** {@code page} has all records above {@code since}. */
  private void addWholeRange(ChangeLog.Page page, long since) {
    // A commit writes only to live nodes, and the copier fails if one has ended.
    if (task.scope().carriesWholeSubtree() && reader.isOnlyTop(task.node())) {
      // A LINKS task leaves the links below a reopened node to the walk of that node.
      boolean mayHaveLinks = filter.mayHaveLinks(placementKey);
      if (copier.tryCopy(page.writes(), node -> !mayHaveLinks || isOnlyHeader(node, since))) {
        output.addWork((long) StepOutput.OVERHEAD_BYTES * page.writes().size());
        return;
      }
    }
    boolean hasHeaderOfInsertedNode =
        page.writes().stream()
            .flatMap(write -> write.parseHeaders().stream())
            .anyMatch(header -> !NodeId.of(header.getNode()).isEnsured());
    addWrites(page, since, createKeptNodes(since), hasHeaderOfInsertedNode, true);
  }

  /** Returns whether the node was created above {@code since}, and has no other header. */
  private boolean isOnlyHeader(NodeId node, long since) {
    List<Header> headers = reader.getHistory(node).headers();
    return headers.size() == 1
        && !headers.getFirst().isTombstone()
        && headers.getFirst().writer().timestamp() > since;
  }

  private KeptNodes createKeptNodes(long since) {
    return new KeptNodes(reader, task.node(), task.scope(), since, to);
  }

  /** Returns the result of {@link #start}. */
  private boolean addSummaryTasks(long firstChange, @Nullable NetChanges partitionSummary) {
    // All devices whose watermark precedes the same change get the same tasks.
    long since = firstChange - 1;
    output.setFirstChange(firstChange);
    NetChanges summary = selectScope(partitionSummary, since);
    if (summary == null) {
      long budget =
          MIN_WALK_BUDGET
              + reader.estimateChangedBytes(placementKey, since) / MIN_CHANGED_BYTES_PER_EDGE;
      if (ScopeSize.isWithin(reader, task, since, to, budget)) {
        output.addTask(task.continueAs(ScanTask.Kind.WALK, null));
        return true;
      }
      addLogTask(ScanTask.Kind.LOG, since, new ChangeLog.Position(firstChange, 0));
      return false;
    }
    if (summary.isSelection() || summary.hasHeaderChanges(since, to)) {
      addLogTask(
          ScanTask.Kind.STRUCTURE,
          since,
          new ChangeLog.Position(summary.findStructureChange(firstChange), 0));
    } else {
      addLogTask(
          ScanTask.Kind.INSERTS,
          0,
          new ChangeLog.Position(summary.findStructureChange(firstChange), 0));
    }
    if (summary.getFieldCount() > 0) {
      output.addTask(
          task.continueAs(
              ScanTask.Kind.FIELDS,
              ChangePosition.newBuilder().setSince(since).build().toByteString()));
    }
    return false;
  }

  /** Returns a summary of at least the changes above {@code since} in the task's scope, or null. */
  @Nullable NetChanges loadSummary(long since) {
    return selectScope(loadPartitionSummary(since), since);
  }

  private @Nullable NetChanges loadPartitionSummary(long since) {
    return reader.loadNetChanges(placementKey, since, to, !task.carriesWholePartition(reader));
  }

  private @Nullable NetChanges selectScope(@Nullable NetChanges summary, long since) {
    if (summary == null || task.carriesWholePartition(reader)) {
      return summary;
    }
    return summary.select(reader, task.node(), createKeptNodes(since)::getScope, since, to);
  }

  void addLogTask(ScanTask.Kind kind, long since, ChangeLog.@Nullable Position position) {
    if (position != null && position.timestamp() <= to) {
      ChangePosition.Builder encoded =
          ChangePosition.newBuilder()
              .setSince(since)
              .setTimestamp(position.timestamp())
              .setPartIndex(position.partIndex());
      output.addTask(task.continueAs(kind, encoded.build().toByteString()));
    }
  }

  /** Runs a {@code LOG} task. */
  void readLog() {
    long since = task.getChangePosition().getSince();
    ChangeLog.Page page = readPage(getStart(), to, output.getMaxBytes(), _ -> false);
    if (getStart().equals(new ChangeLog.Position(since + 1, 0)) && page.next() == null) {
      addWholeRange(page, since);
    } else {
      addWrites(page, since, createKeptNodes(since), true, true);
    }
    addLogTask(task.kind(), since, page.next());
  }

  /** Runs a {@code STRUCTURE} task. */
  void readStructure() {
    long since = task.getChangePosition().getSince();
    NetChanges summary = loadSummary(since);
    ChangeLog.Page page =
        summary != null && summary.isSelection()
            ? readSelectedRecords(summary)
            : readPage(skipFieldRecords(getStart(), summary), to, output.getMaxBytes(), _ -> false);
    addWrites(
        page,
        since,
        createKeptNodes(since),
        summary == null || summary.hasHeaderChanges(since, to),
        false);
    addLogTask(task.kind(), since, page.next());
  }

  private ChangeLog.Page readSelectedRecords(NetChanges selection) {
    List<EncodedWrite> writes = new ArrayList<>();
    long byteCount = 0;
    ChangeLog.Position next = skipFieldRecords(getStart(), selection);
    while (next.timestamp() <= to && byteCount < output.getMaxBytes()) {
      ChangeLog.Page commit =
          readPage(next, next.timestamp(), (int) (output.getMaxBytes() - byteCount), _ -> false);
      writes.addAll(commit.writes());
      byteCount += commit.byteCount();
      next =
          commit.next() != null
              ? commit.next()
              : skipFieldRecords(new ChangeLog.Position(next.timestamp() + 1, 0), selection);
    }
    return new ChangeLog.Page(writes, byteCount, next);
  }

  /** Runs an {@code INSERTS} task. Its result is the same for all devices with the scope. */
  void readInserts() {
    ChangeLog.Position start = getStart();
    long since = start.timestamp() - 1;
    ChangeLog.Position first =
        skipFieldRecords(start, reader.loadNetChanges(placementKey, since, to, false));
    if (!first.equals(start)) {
      addLogTask(task.kind(), 0, first);
      return;
    }
    ChangeLog.Page page = readPage(start, to, output.getMaxBytes(), ChangeScanner::isPageBoundary);
    addWrites(page, since, createKeptNodes(since), false, false);
    addLogTask(task.kind(), 0, page.next());
    if (page.next() != null) {
      output.setLowestWatermark(page.next().timestamp());
    }
  }

  private ChangeLog.Position getStart() {
    ChangePosition position = task.getChangePosition();
    return new ChangeLog.Position(position.getTimestamp(), position.getPartIndex());
  }

  /** Returns the first record from {@code start} on in which {@code summary} has structure. */
  private static ChangeLog.Position skipFieldRecords(
      ChangeLog.Position start, @Nullable NetChanges summary) {
    long timestamp =
        summary == null ? start.timestamp() : summary.findStructureChange(start.timestamp());
    return timestamp == start.timestamp() ? start : new ChangeLog.Position(timestamp, 0);
  }

  private ChangeLog.Page readPage(
      ChangeLog.Position start, long last, int maxBytes, LongPredicate isBoundary) {
    return start.timestamp() > last
        ? new ChangeLog.Page(List.of(), 0, null)
        : reader.getChangeLog().read(placementKey, start, last, maxBytes, isBoundary);
  }

  private static boolean isPageBoundary(long timestamp) {
    return Hashes.getSlot(timestamp, PAGE_BOUNDARY_BITS) == 0;
  }

  private void addWrites(
      ChangeLog.Page page,
      long since,
      KeptNodes kept,
      boolean mayHaveMovedInserts,
      boolean includesFields) {
    Map<Cell, EncodedFieldWrite> lastFieldWrites = new LinkedHashMap<>();
    for (EncodedWrite write : page.writes()) {
      output.addWork(StepOutput.OVERHEAD_BYTES);
      for (WireReader item = write.openItems();
          item.findField(PartitionWrite.BLOCKS_FIELD_NUMBER); ) {
        addBlock(write, item, kept, mayHaveMovedInserts);
      }
      for (HeaderWrite header : write.parseHeaders()) {
        addHeaderChange(header, kept, since);
      }
      if (includesFields) {
        write.forEachField(field -> lastFieldWrites.put(field.getCell(), field));
      }
    }
    lastFieldWrites.forEach(
        (cell, write) -> {
          if (kept.carriesFields(cell.node())) {
            // A later value can be far larger than this page's records, and has a record of its
            // own.
            NetChanges.writeUpdate(output.getChanges(), cell, reader.readWrittenValue(write));
          }
        });
  }

  private void addBlock(
      EncodedWrite write, WireReader item, KeptNodes kept, boolean mayHaveMovedInserts) {
    boolean isCarriedWhole = true;
    boolean isOutOfScope = true;
    for (WireReader block = item.openMessage();
        block.findField(BlockWrite.OUTER_PARENTS_FIELD_NUMBER); ) {
      Scope scope = kept.getScope(block.getNodeId());
      isCarriedWhole &= scope != null && scope.carriesWholeSubtree();
      isOutOfScope &= scope == null || !scope.carriesAnyChild();
    }
    if (isCarriedWhole && !mayHaveMovedInserts) {
      EncodedBlockWrite block = new EncodedBlockWrite(write, item);
      block.unpackNodes(output.getChanges());

      kept.addWholeBlock(block.getFirstId());
    } else if (!isOutOfScope) {
      ByteString nodes =
          new EncodedBlockWrite(write, item)
              .unpackNodes(new WireWriter(2 * item.getLength()))
              .buildByteString();
      for (Node node : Messages.parse(Changes.parser(), nodes).getNodesList()) {
        Scope scope = kept.getScope(NodeId.of(node.getId()));
        if (scope != null) {
          output.addNode(scope.carriesFields() ? node : node.toBuilder().clearFields().build());
        }
      }
    }
  }

  private void addHeaderChange(HeaderWrite write, KeptNodes kept, long since) {
    NodeId node = NodeId.of(write.getNode());
    Header before = reader.getHistory(node).getAt(since);
    Header after = Objects.requireNonNull(reader.getHistory(node).getAt(to));
    if (!after.writer().equals(Writer.of(write.getHeader().getWriter()))) {
      return;
    }
    Scope keptScope = kept.getScope(node);
    if (keptScope != null) {
      if (before == null) {
        // An ensured node, or one that a retry inserted. Its fields and children have records of
        // their own.
        output.addNode(TreeReader.createStub(node, after).build());
      } else if (!before.parent().equals(after.parent()) && !node.equals(task.node())) {
        // The move of the top node is sent by a task of its parent's partition.
        output.addTask(ScanTask.createNodeWalk(node, keptScope));
      } else if (!before.name().equals(after.name())) {
        output.addUpdate(NodeUpdate.newBuilder().setId(write.getNode()).setName(after.name()));
      }
      return;
    }
    if (before != null
        && !before.isTombstone()
        && kept.getChildScope(before.parent(), before.name()) != null) {
      output.addRemoval(node);
    }
    Scope scope =
        kept.isAttached(node, after) ? kept.getChildScope(after.parent(), after.name()) : null;
    if (scope != null) {
      output.addTask(ScanTask.createFullWalk(node, scope));
    }
  }
}
