package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.ChildrenFact;
import io.nomadtree.server.proto.DetailFact;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.SubtreeFact;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.shard.CommitLimit;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import io.nomadtree.server.shard.WriterSummaryQuery;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.MissingFact;
import io.nomadtree.server.validation.TreeFacts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tree during one evaluation of a chunk: the facts, overlaid with what {@link TreeOverlay} has
 * written so far. Every access records the lock that it needs. An access that lacks a fact records
 * that too, and throws {@link MissingFact}.
 */
final class WorkingTree implements TreeFacts {

  /** So many headers of a node do not count toward {@link CommitLimit#HEADER_READS}. */
  private static final int UNCOUNTED_HEADER_COUNT = 256;

  /** An estimate. An operation asks for a history dozens of times, but seldom scans it. */
  private static final long SCANS_PER_OPERATION = 2;

  private static final int HEADERS_PER_STEP = 64;

  /** So many listings of a node's children do not count toward {@link CommitLimit#CHILD_READS}. */
  private static final int UNCOUNTED_LISTING_COUNT = 4;

  /** Ends a reader of {@link #readOptionalFacts} that needs a blocked shard. */
  private static final class BlockedOptionalFact extends RuntimeException {
    private static final long serialVersionUID = 1L;

    BlockedOptionalFact() {
      super(null, null, false, false);
    }
  }

  private final ReadSet facts;
  private final ReadRequests needs;
  private final LongPredicate isChunkNonce;

  private final NameSlots slots;

  private final FieldVersions versions;
  private final OverlayIndex overlay = new OverlayIndex(this);

  /** Changes whenever a node that has a header gets or loses one. */
  private int headerVersion = 1;

  private long headerReadCount;
  private long stepCount;
  private int operationCount;
  private final Map<NodeId, Integer> listingCountsByParent = new HashMap<>();
  private long childReadCount;

  /** The results of {@link #hashChildren} since the last change of any header. */
  private @Nullable Map<NodeId, ByteString> childrenHashesByParent;

  private long firstTimestamp = NodeHistory.LATEST;
  private boolean isReadingOptionalFacts;

  /** An operation asks about its field several times in a row. */
  private @Nullable FieldState lastField;

  /** How many of the entries of {@link ReadSet#nodes} hold the state of this evaluation. */
  private int initializedNodeCount;

  /** Discards the overlay of an earlier evaluation, which the entries of {@code facts} hold. */
  WorkingTree(ReadSet facts, ReadRequests needs, LongPredicate isChunkNonce) {
    this.facts = facts;
    this.needs = needs;
    this.isChunkNonce = isChunkNonce;
    versions = new FieldVersions(this, facts, needs);
    slots = new NameSlots(this, facts, needs);
    initializeNodes();
    for (int i = 0; i < facts.fields.size(); i++) {
      facts.fields.get(i).written = null;
    }
  }

  /** Counts the writes from {@code timestamp} on as those of the overlay. */
  void extendOverlay(long timestamp) {
    firstTimestamp = Math.min(firstTimestamp, timestamp);
  }

  void beginOperation() {
    operationCount++;
  }

  OverlayIndex getOverlayIndex() {
    return overlay;
  }

  NameSlots getSlots() {
    return slots;
  }

  /** Records that {@code state} was just created under a live parent. */
  void markLive(NodeState state) {
    state.liveVersion = headerVersion;
  }

  @Override
  public @Nullable Header findEnd(NodeId node, long timestamp) {
    NodeState state = getNode(node);
    if (timestamp == NodeHistory.LATEST && state.liveVersion == headerVersion) {
      return null;
    }
    Header end = TreeFacts.super.findEnd(node, timestamp);
    if (timestamp == NodeHistory.LATEST && end == null) {
      markLive(state);
    }
    return end;
  }

  void replaceHistory(NodeState state, @Nullable NodeHistory history) {
    headerVersion += state.history == null || state.history.isEmpty() ? 0 : 1;
    state.liveVersion = 0;
    state.history = history;
    childrenHashesByParent = null;
  }

  /** Returns a measure of the work so far: the guards' reads of nodes and of listed children. */
  long getStepCount() {
    return stepCount + headerReadCount / HEADERS_PER_STEP;
  }

  void lockPartition(NodeId member, Lock lock) {
    needs.addLock(facts.getPartition(member), lock);
  }

  void lockStructure(NodeId node) {
    lockPartition(node, Lock.EXCLUSIVE);
  }

  /** Returns whether {@code writer} is an operation of the chunk. */
  boolean isInOverlay(Writer writer) {
    return writer.timestamp() >= firstTimestamp;
  }

  /** Returns whether the store holds nothing about {@code node}, and nobody else can reach it. */
  boolean isNew(NodeId node) {
    return isNew(getNode(node));
  }

  static boolean isNew(NodeState state) {
    return state.node.isEnsured() ? state.initialFields != null : state.hasChunkNonce;
  }

  /** Returns the history if that needs no further round, or else null. */
  @Nullable NodeHistory peekHistory(NodeId node) {
    return getNode(node).history;
  }

  NodeState getNode(NodeId id) {
    NodeState node = facts.getNode(id);
    if (initializedNodeCount < facts.nodes.size()) {
      initializeNodes();
    }
    return node;
  }

  private void initializeNodes() {
    for (; initializedNodeCount < facts.nodes.size(); initializedNodeCount++) {
      NodeState state = facts.nodes.get(initializedNodeCount);
      NodeHistory history = state.node.isRoot() ? NodeHistory.ROOT : state.stored;
      // The evaluator excludes the nonces that stored nodes have.
      state.hasChunkNonce =
          (history == null || history.isEmpty())
              && !state.node.isEnsured()
              && isChunkNonce.test(state.node.group());
      state.history = state.hasChunkNonce ? NodeHistory.EMPTY : history;
      state.initialFields = null;
      state.isAssumedAbsent = false;
      state.liveVersion = 0;
      state.lastCountedOperation = -1;
    }
  }

  FieldState getField(Cell cell) {
    if (lastField == null
        || !lastField.node.equals(cell.node())
        || !lastField.name.equals(cell.name())) {
      lastField = facts.getField(getNode(cell.node()), cell.name());
    }
    return lastField;
  }

  @Override
  public NodeHistory getHistory(NodeId node) {
    stepCount++;
    NodeState state = getNode(node);
    NodeHistory history = state.history;
    if (history == null) {
      requestHistory(node, Lock.READ);
      throw new MissingFact();
    }
    if (history.headers().size() > UNCOUNTED_HEADER_COUNT
        && state.lastCountedOperation != operationCount) {
      state.lastCountedOperation = operationCount;
      headerReadCount += SCANS_PER_OPERATION * (history.headers().size() - UNCOUNTED_HEADER_COUNT);
      CommitLimit.HEADER_READS.checkSize(headerReadCount);
    }
    return history;
  }

  private void requestHistory(NodeId node, Lock partitionLock) {
    if (isReadingOptionalFacts) {
      if (facts.isShardBlocked.test(node)) {
        throw new BlockedOptionalFact();
      }
      facts.hasAvoidableLock = true;
    }
    needs.addNode(getNode(node), partitionLock);
  }

  @Override
  public NodeHistory getEnsuredHistory(NodeId parent, NodeId node) {
    NodeState working = getNode(node);
    if (working.history == null && isNew(parent) && getHistory(parent).forwardings().isEmpty()) {
      working.history = NodeHistory.EMPTY;
    }
    return getHistory(node);
  }

  @Override
  public void requireHistories(Collection<NodeId> nodes) {
    MissingFact.forEach(
        nodes,
        node -> {
          NodeHistory history = peekHistory(node);
          if (history == null) {
            if (!getNode(node).isQueried) {
              CommitLimit.LISTED_NODES.checkSize(++facts.listedNodeCount);
            }
            requestHistory(node, Lock.EXCLUSIVE);
            throw new MissingFact();
          }
          // Another operation can have read it under a shared lock, before its shard created it.
          if (history.isEmpty()) {
            confirmAbsent(node);
          }
        });
  }

  @Override
  public void assumeAbsent(NodeId node) {
    NodeState state = getNode(node);
    if (state.history == null) {
      requestHistory(node, Lock.EXCLUSIVE);
      needs.hasAssumptions = true;
      state.history = NodeHistory.EMPTY;
      state.isAssumedAbsent = true;
    }
  }

  @Override
  public Slot getSlotOrAssumeUnused(NodeId parent, String name) {
    try {
      return getSlot(parent, name, /* isTaking= */ true);
    } catch (MissingFact _) {
      needs.hasAssumptions = true;
      return Slot.UNUSED;
    }
  }

  @Override
  public Header getHeader(NodeId node) {
    Header header = findHeader(node);
    if (header == null) {
      throw Failure.createPartlyLost("the tree refers to node " + node + ", which has no header");
    }
    return header;
  }

  @Override
  public @Nullable Header findHeader(NodeId node) {
    NodeHistory history = getHistory(node);
    if (!history.isEmpty()) {
      return history.getLatest();
    }
    confirmAbsent(node);
    if (!needs.hasFactQueries() && getNode(node).stored == null) {
      // It only looks new: a transaction of the chunk has reused the nonce in its ID.
      requestHistory(node, Lock.READ);
    }
    // An operation that lacked a fact stopped halfway, which the later ones can notice.
    if (needs.hasFactQueries()) {
      throw new MissingFact();
    }
    return null;
  }

  /**
   * Under a shared partition lock, an attempt that is already visible on another shard can still be
   * about to create the node.
   */
  @Override
  public void confirmAbsent(NodeId node) {
    if (!isNew(node)
        && !getNode(node).isAssumedAbsent
        && !Lock.EXCLUSIVE.equals(getNode(node).partition.held)) {
      requestHistory(node, Lock.EXCLUSIVE);
      throw new MissingFact();
    }
  }

  @Override
  public Slot getSlot(NodeId parent, String name, boolean isTaking) {
    return slots.getSlot(parent, name, isTaking);
  }

  @Override
  public boolean isKnownOnlyByUnchangedEdge(NodeId node, long timestamp) {
    return peekHistory(node) == null
        && facts
            .recentAncestors
            .getOrDefault(node, Optional.empty())
            .map(AncestorCache.Entry::history)
            .filter(history -> !history.isEmpty())
            .filter(history -> history.getLatest().writer().timestamp() <= timestamp)
            .isPresent();
  }

  @Override
  public Collection<String> listSpellings(NodeId parent, String name) {
    return slots.listSpellings(parent, name);
  }

  @Override
  public boolean isIdTaken(NodeId insertedNode) {
    ReadSet.BlockState block = facts.getBlock(insertedNode);
    needs.addLock(block, Lock.EXCLUSIVE);
    if (block.isTaken == null) {
      needs.addBlock(block);
      throw new MissingFact();
    }
    return block.isTaken || !getHistory(insertedNode).isEmpty();
  }

  @Override
  public Subtree getSubtree(NodeId root, long since, ListSelection selection) {
    return new SubtreeCollector(this, overlay, since, selection).collect(root);
  }

  /** Returns what the store holds of the subtree of {@code top}, within its partition. */
  SubtreeFact getStoredSubtree(NodeId top, long since, ListSelection selection) {
    return requireStored(
        top, since, selection, facts.subtrees, needs.subtrees, SubtreeFact.getDefaultInstance());
  }

  @Override
  public Children getChildren(NodeId parent, long since) {
    return listChildren(parent, since, ListSelection.LIVE_CHILDREN);
  }

  @Override
  public Collection<NodeId> listChangedChildren(NodeId parent, long since) {
    Children children = listChildren(parent, since, ListSelection.NONE);
    return (hasStoredChildren(parent) ? children : getChildren(parent, since)).changed();
  }

  /** If the overlay has ended or reopened the parent, it has ended the stored children too. */
  private boolean hasStoredChildren(NodeId parent) {
    return !isInOverlay(getHeader(parent).creator()) && findEnd(parent, NodeHistory.LATEST) == null;
  }

  private Children listChildren(NodeId parent, long since, ListSelection selection) {
    ChildrenFact stored =
        requireStored(
            parent,
            since,
            selection,
            facts.children,
            needs.children,
            ChildrenFact.getDefaultInstance());
    Set<NodeId> live = new LinkedHashSet<>();
    Set<NodeId> changed = new LinkedHashSet<>();
    stored.getChangedChildrenList().forEach(child -> changed.add(NodeId.of(child)));
    boolean hasStoredChildren = hasStoredChildren(parent);
    stored
        .getChildrenList()
        .forEach(child -> (hasStoredChildren ? live : changed).add(NodeId.of(child)));
    for (NodeId child : overlay.listChildren(parent)) {
      changed.add(child);
      live.remove(child);
      if (isLiveChild(child, parent)) {
        live.add(child);
      }
    }
    if (listingCountsByParent.merge(parent, 1, Integer::sum) > UNCOUNTED_LISTING_COUNT) {
      childReadCount += Math.max(live.size(), changed.size());
      CommitLimit.CHILD_READS.checkSize(childReadCount);
    }
    stepCount += live.size() + changed.size();
    return new Children(live, changed);
  }

  @Override
  public ByteString hashChildren(NodeId parent) {
    if (childrenHashesByParent == null) {
      childrenHashesByParent = new HashMap<>();
    }
    return childrenHashesByParent.computeIfAbsent(parent, TreeFacts.super::hashChildren);
  }

  /** Returns whether {@code child}, whose history is known, is now under {@code parent}. */
  boolean isLiveChild(NodeId child, NodeId parent) {
    Header header = getLiveHeader(child, NodeHistory.LATEST);
    return header != null && header.parent().equals(parent);
  }

  @Override
  public Set<String> listFieldNames(NodeId node) {
    Set<String> names =
        new LinkedHashSet<>(
            getDetails(node, NodeHistory.LATEST, ListSelection.NONE).getFieldsList());
    names.addAll(listOverlayFieldNames(node));
    return names;
  }

  /** Returns at least the fields of {@code node} that the overlay has written. */
  List<String> listOverlayFieldNames(NodeId node) {
    List<String> names = new ArrayList<>(overlay.listFieldNames(node));
    InsertedFields initialFields =
        Objects.requireNonNullElse(getNode(node).initialFields, InsertedFields.NONE);
    for (InsertedFields.Cursor field = initialFields.openCursor(); field.nextField(); ) {
      names.add(field.decodeName());
    }
    return names;
  }

  @Override
  public References listReferences(NodeId target, long since, ListSelection selection) {
    DetailFact details = getDetails(target, since, selection);
    List<Reference> references = new ArrayList<>(overlay.listReferences(target));
    references.addAll(toReferences(details.getReferencesList()));
    return new References(
        references,
        details.hasNewestOmittedReference()
            ? Writer.of(details.getNewestOmittedReference())
            : null);
  }

  static List<Reference> toReferences(List<ReferenceWrite> writes) {
    List<Reference> references = new ArrayList<>();
    for (ReferenceWrite write : writes) {
      if (write.getIsNameLookup()) {
        references.add(
            Reference.ofNameLookup(NodeId.of(write.getTarget()), Writer.of(write.getWriter())));
      }
      for (ByteString source : write.getSourcesList()) {
        references.add(
            new Reference(
                NodeId.of(write.getTarget()), NodeId.of(source), Writer.of(write.getWriter())));
      }
    }
    return references;
  }

  private DetailFact getDetails(NodeId node, long since, ListSelection selection) {
    return requireStored(
        node, since, selection, facts.details, needs.details, DetailFact.getDefaultInstance());
  }

  /** Returns a fact that only an exclusive lock on the node's partition keeps true. */
  private <V> V requireStored(
      NodeId node,
      long since,
      ListSelection selection,
      Map<ReadRequests.Since, ReadSet.Selected<V>> known,
      Map<ReadRequests.Since, ListSelection> missing,
      V ofNewNode) {
    lockStructure(node);
    if (isNew(node)) {
      return ofNewNode;
    }
    ReadRequests.Since key = new ReadRequests.Since(node, since);
    ReadSet.Selected<V> answer = known.get(key);
    if (answer != null && answer.selection().covers(selection)) {
      return answer.fact();
    }
    missing.merge(
        key,
        answer == null ? selection : selection.widen(answer.selection()),
        ListSelection::widen);
    throw new MissingFact();
  }

  TransactionFact getTransaction(TransactionId id) {
    return getTransaction(id, Lock.EXCLUSIVE);
  }

  private TransactionFact getTransaction(TransactionId id, Lock lock) {
    needs.addLock(LockKey.ofResolution(id), lock);
    TransactionFact fact = require(facts.transactions, id, () -> needs.transactions.add(id));
    if (!fact.hasVerdict()) {
      needs.addLock(LockKey.ofUndecidedIds(id.getHomeKey()), Lock.READ);
    }
    return fact;
  }

  @Override
  public TransactionFact getDecidedTransaction(TransactionId id) {
    return getTransaction(id, Lock.READ);
  }

  /** Returns the value of a field that no operation names, under a lock that keeps it unchanged. */
  Value readLocked(Cell cell) {
    FieldState field = getField(cell);
    needs.addLock(field.owner.partition, Lock.READ);
    if (!isNew(field.owner)) {
      needs.addLock(field, Lock.READ);
    }
    return getValue(cell);
  }

  @Override
  public <T> @Nullable T readOptionalFacts(Supplier<@Nullable T> reader) {
    if (facts.omitsOptionalFacts) {
      return null;
    }
    facts.usesOptionalFacts = true;
    boolean isNested = isReadingOptionalFacts;
    isReadingOptionalFacts = true;
    try {
      return reader.get();
    } catch (BlockedOptionalFact _) {
      // The reader can have requested facts of other shards before.
      needs.hasOptionalFacts = true;
      return null;
    } catch (MissingFact e) {
      needs.hasOptionalFacts = true;
      throw e;
    } finally {
      isReadingOptionalFacts = isNested;
    }
  }

  @Override
  public Value getValue(Cell cell) {
    FieldState field = getField(cell);
    field.fullValueCount = Math.max(1, field.fullValueCount);
    return getValueOrDigest(cell);
  }

  @Override
  public Value getValueOrDigest(Cell cell) {
    FieldVersion version = findVersion(cell, 0);
    return version == null || getHeader(cell.node()).creator().isAfter(version.writer())
        ? Values.ABSENT
        : version.value();
  }

  @Override
  public @Nullable FieldVersion findVersion(Cell cell, int age) {
    return versions.findVersion(getField(cell), age);
  }

  @Override
  public @Nullable FieldVersion findVersionAt(Cell cell, long timestamp) {
    return versions.findStoredVersion(getField(cell), timestamp, 0);
  }

  @Override
  public List<Writer> summarizeWriters(WriterSummaryQuery range) {
    Query.WriterSummary query = new Query.WriterSummary(range);
    return require(facts.writerSummaries, query, () -> needs.addQuery(query));
  }

  @Override
  public long getHorizon() {
    return facts.horizon;
  }

  static <K, V> V require(Map<K, V> known, K key, Runnable request) {
    V fact = known.get(key);
    if (fact == null) {
      request.run();
      throw new MissingFact();
    }
    return fact;
  }
}
