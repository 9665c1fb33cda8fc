package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ChildrenFact;
import io.nomadtree.server.proto.DetailFact;
import io.nomadtree.server.proto.FactQuery;
import io.nomadtree.server.proto.FactSet;
import io.nomadtree.server.proto.PositionLease;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.SinceQuery;
import io.nomadtree.server.proto.SubtreeFact;
import io.nomadtree.server.shard.FieldFact;
import io.nomadtree.server.shard.FieldQuery;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.shard.PackedLocks;
import io.nomadtree.server.shard.PackedReader;
import io.nomadtree.server.shard.PackedWriter;
import io.nomadtree.server.shard.QueryKind;
import io.nomadtree.server.shard.WriterSummaryQuery;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.validation.TreeFacts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One shard's part of a round: it encodes the locks and queries, and decodes the answers. */
final class ShardRound {
  private static final int INITIAL_BYTES = 1024;

  /** Of all answers of a round. */
  private static final int UNCOUNTED_ROUND_BYTES = 512 << 10;

  private static final int MIN_UNCOUNTED_ANSWER_BYTES = 16 << 10;

  /** The reservation for the operations covers this. */
  private static final long ANSWER_BYTES_PER_QUERY_BYTE = 8;

  /** Each step costs a call to the shard. */
  private static final int ANSWER_LIMIT_FACTOR = 8;

  /** For the queries that are no {@link Query}. */
  final FactQuery.Builder query = FactQuery.newBuilder();

  private final ReadSet facts;
  private final PackedWriter locks = new PackedWriter(INITIAL_BYTES);
  private final PackedWriter encodedItems = new PackedWriter(INITIAL_BYTES);
  private final List<Query> items = new ArrayList<>(32);
  private long answerLimitBytes;
  private long maxAnswerBytes;

  ShardRound(ReadSet facts) {
    this.facts = facts;
  }

  void addLock(LockKey key, Lock lock) {
    PackedLocks.write(locks, key, lock);
  }

  /** Encodes {@code item}, and removes the marks of {@link ReadRequests} from it. */
  void addItem(Query item) {
    items.add(item);
    switch (item) {
      case NodeState node -> {
        node.isQueried = false;
        writeItem(QueryKind.HISTORY, node.node);
      }
      case FieldState field -> {
        Cell cell = new Cell(field.node, field.name);
        writeField(
            new FieldQuery(
                cell, NodeHistory.LATEST, field.queryLimit, field.queryBase, field.fullValueCount));
        field.queryLimit = 0;
      }
      case ReadSet.BlockState block -> {
        block.isQueried = false;
        writeItem(QueryKind.BLOCK, block.node);
      }
      case Query.Ensure ensure -> {
        ensure.child().isQueried = false;
        writeItem(QueryKind.ENSURE, ensure.child().node);
        encodedItems.writeNode(ensure.slot().node);
        encodedItems.writeText(ensure.slot().name);
      }
      case Query.Slot slot -> {
        writeItem(QueryKind.SLOT, slot.cell().node());
        encodedItems.writeText(slot.cell().name());
      }
      case Query.WriterSummary summary -> {
        QueryKind.WRITER_SUMMARY.writeTo(encodedItems);
        summary.range().writeTo(encodedItems);
      }
      case Query.PastField past -> writeField(new FieldQuery(past.cell(), past.timestamp(), 1));
    }
  }

  private void writeItem(QueryKind kind, NodeId node) {
    kind.writeTo(encodedItems);
    encodedItems.writeNode(node);
  }

  private void writeField(FieldQuery field) {
    QueryKind.FIELD.writeTo(encodedItems);
    field.writeTo(encodedItems);
  }

  /** The result is empty if the round only reads on this shard. */
  ByteString getLocks() {
    return locks.build();
  }

  /**
   * Limits the answer to a size that needs no reservation, and at most to {@code maxBytes}. A
   * larger answer fails with {@code LIMIT_EXCEEDED}.
   *
   * @param shardCount of the round
   */
  void limitAnswer(int shardCount, long maxBytes) {
    maxAnswerBytes = maxBytes;
    long uncountedBytes =
        Math.max(UNCOUNTED_ROUND_BYTES / shardCount, MIN_UNCOUNTED_ANSWER_BYTES)
            + ANSWER_BYTES_PER_QUERY_BYTE * encodedItems.getSize();
    answerLimitBytes = Math.min(uncountedBytes, maxBytes);
  }

  /** Returns by how much it has raised the limit, which is 0 once that is the maximum. */
  long raiseAnswerLimit() {
    long previousBytes = answerLimitBytes;
    answerLimitBytes = Math.min(ANSWER_LIMIT_FACTOR * previousBytes, maxAnswerBytes);
    return answerLimitBytes - previousBytes;
  }

  FactQuery buildQuery() {
    PackedWriter sizeLimitItem = new PackedWriter(8);
    QueryKind.SIZE_LIMIT.writeTo(sizeLimitItem);
    sizeLimitItem.writeInt(Math.toIntExact(answerLimitBytes));
    return query.setItems(sizeLimitItem.build().concat(encodedItems.build())).build();
  }

  /** Adds the shard's answers to the attempt's facts. */
  void addAnswers(PrepareResponse response) {
    facts.ancestors.putAll(AncestorCache.decodeEntries(response.getParents()));
    facts.inheritedLease = Math.max(facts.inheritedLease, response.getInheritedLease());
    for (PositionLease lease : response.getLeasesList()) {
      facts.leasesByNode.merge(NodeId.of(lease.getNode()), lease.getThrough(), Math::max);
    }
    FactSet answers = response.getFacts();
    facts.horizon = Math.max(facts.horizon, answers.getHorizon());
    PackedReader input = new PackedReader(answers.getItems());
    for (int i = 0; i < items.size(); i++) {
      readAnswer(items.get(i), input);
    }
    PackedHistories.decode(
        answers.getHistories(), (node, history) -> facts.getNode(node).addHistory(history));
    if (!answers.getFields().isEmpty()) {
      readOtherFields(new PackedReader(answers.getFields()));
    }
    for (int i = 0; i < answers.getSubtreesCount(); i++) {
      SubtreeFact subtree = answers.getSubtrees(i);
      addSelected(
          facts.subtrees, query.getSubtrees(i), subtree, subtree.hasNewestOmittedReference());
    }
    for (int i = 0; i < answers.getChildrenCount(); i++) {
      addSelected(
          facts.children,
          query.getChildren(i),
          answers.getChildren(i),
          /* omitsReferences= */ true);
    }
    for (int i = 0; i < answers.getDetailsCount(); i++) {
      DetailFact details = answers.getDetails(i);
      addSelected(facts.details, query.getDetails(i), details, details.hasNewestOmittedReference());
    }
    for (int i = 0; i < answers.getTransactionsCount(); i++) {
      facts.transactions.put(query.getTransactions(i), answers.getTransactions(i));
    }
  }

  private void readAnswer(Query item, PackedReader input) {
    switch (item) {
      case NodeState node -> node.addHistory(PackedHistories.read(input, node.node));
      case FieldState field -> field.addFact(FieldFact.read(input));
      case ReadSet.BlockState block -> block.isTaken = input.readBoolean();
      case Query.Ensure(LockState slot, NodeState child) -> {
        NodeHistory history = PackedHistories.read(input, child.node);
        child.addHistory(history);
        if (history.isEmpty()) {
          readSlot(new Cell(slot.node, slot.name), input);
          // For such a child, an ENSURE lock is exclusive.
          facts.reservedNodes.add(child.node);
          slot.held = Lock.EXCLUSIVE;
        }
      }
      case Query.Slot slot -> readSlot(slot.cell(), input);
      case Query.WriterSummary summary ->
          facts.writerSummaries.put(summary, WriterSummaryQuery.readAnswer(input));
      case Query.PastField past -> facts.pastFields.put(past, FieldFact.read(input));
    }
  }

  private void readSlot(Cell slot, PackedReader input) {
    NameHolders holders = NameHolders.NONE;
    for (NodeId child; (child = input.readOptionalNode()) != null; ) {
      TreeFacts.Slot holder = new TreeFacts.Slot(child, input.readBoolean());
      String spelling = input.readText();
      holders = holders.withHolder(spelling.isEmpty() ? slot.name() : spelling, holder);
    }
    facts.slots.put(slot, holders);
  }

  private void readOtherFields(PackedReader input) {
    while (input.hasNext()) {
      facts
          .getField(facts.getNode(input.readNode()), input.readText())
          .addFact(FieldFact.read(input));
    }
  }

  /** Returns the size of the children and references in {@code answers}. */
  static long countListBytes(FactSet answers) {
    long byteCount = 0;
    for (ChildrenFact children : answers.getChildrenList()) {
      byteCount += children.getSerializedSize();
    }
    for (SubtreeFact subtree : answers.getSubtreesList()) {
      byteCount += countReferenceBytes(subtree.getReferencesList());
    }
    for (DetailFact details : answers.getDetailsList()) {
      byteCount += countReferenceBytes(details.getReferencesList());
    }
    return byteCount;
  }

  private static long countReferenceBytes(List<ReferenceWrite> references) {
    return references.stream().mapToLong(ReferenceWrite::getSerializedSize).sum();
  }

  private static <T> void addSelected(
      Map<ReadRequests.Since, ReadSet.Selected<T>> known,
      SinceQuery query,
      T fact,
      boolean omitsReferences) {
    ListSelection selection = ListSelection.decode(query);
    boolean isComplete = selection.referenceCount() > 0 && !omitsReferences;
    known.put(
        new ReadRequests.Since(NodeId.of(query.getNode()), query.getSince()),
        new ReadSet.Selected<>(fact, isComplete ? ListSelection.ALL : selection));
  }
}
