package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ChangedNode;
import io.nomadtree.server.proto.ChildrenFact;
import io.nomadtree.server.proto.DetailFact;
import io.nomadtree.server.proto.FactQuery;
import io.nomadtree.server.proto.FactSet;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.SinceQuery;
import io.nomadtree.server.proto.SubtreeFact;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.ChangeFilter;
import io.nomadtree.server.tree.Edge;
import io.nomadtree.server.tree.EdgeReader;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link FactQuery} from the latest state. The attempt's locks keep the answers true. It
 * counts each entry of a list toward the {@link CommitLimit}s before it reads the next.
 */
final class FactReader {
  private static final int RECENT_NODE_COUNT = 64;

  /** Usually enough to tell whether a contested field has changed, and to name who changed it. */
  private static final int CONTESTED_VERSION_COUNT = 4;

  /** Bounds what the subtrees of one query add to the answer, which has to fit in one message. */
  private static final int MAX_SUBTREE_BYTES = 32 << 20;

  private static final int ANSWER_BYTES_PER_QUERY_BYTE = 5;
  private static final int CHILD_BYTES = WireWriter.computeSize(NodeId.BYTE_COUNT);

  /** No lock protects {@code parents}, which are in other partitions than their children. */
  record Result(FactSet facts, Map<NodeId, NodeHistory> parents) {}

  private final TreeReader reader;
  private final ChangeFilter changes;
  private final FactSet.Builder facts = FactSet.newBuilder();
  private final PackedWriter answers;

  /** The fields and nodes that no item asks for. */
  private final PackedWriter fields = new PackedWriter(0);

  private final Map<NodeId, NodeHistory> histories = new LinkedHashMap<>();
  private final Map<NodeId, NodeHistory> parents = new LinkedHashMap<>();
  private final @Nullable KeyRange parentRange;
  private long maxAnswerBytes = Long.MAX_VALUE;

  /** A direct-mapped cache of answered nodes. A parent that has left it is answered again. */
  private final @Nullable NodeId[] recentNodes = new NodeId[RECENT_NODE_COUNT];

  /** The size of the long values that are answered in full. */
  private long textBytes;

  /** The size of the children and references in {@link #facts}. */
  private long listBytes;

  /** The size of the references among them, which do not truncate a subtree. */
  private long referenceBytes;

  private FactReader(
      TreeReader reader, ChangeFilter changes, FactQuery query, @Nullable KeyRange parentRange) {
    answers = new PackedWriter(ANSWER_BYTES_PER_QUERY_BYTE * query.getItems().size());
    this.reader = reader;
    this.changes = changes;
    this.parentRange = parentRange;
  }

  /** {@code parentRange} is the shard's, or null to answer without parents in other partitions. */
  static Result read(ShardState state, FactQuery query, @Nullable KeyRange parentRange) {
    try (TreeReader reader = state.getTree().openReader()) {
      var factReader =
          new FactReader(reader, state.getTree().getChangeFilter(), query, parentRange);
      FactSet.Builder facts = factReader.readTreeFacts(query);
      TransactionFactReader transactions = new TransactionFactReader(state);
      for (TransactionId id : query.getTransactionsList()) {
        facts.addTransactions(transactions.readTransaction(id));
      }
      return new Result(
          facts.setHorizon(state.getCounters().getHorizon()).build(), factReader.parents);
    }
  }

  private FactSet.Builder readTreeFacts(FactQuery query) {
    for (PackedReader input = new PackedReader(query.getItems()); input.hasNext(); ) {
      readItem(input);
      checkSize();
    }
    histories.forEach(this::collectOuterParents);
    query.getSubtreesList().forEach(this::readSubtree);
    query.getChildrenList().forEach(this::readChildren);
    query.getDetailsList().forEach(this::readDetails);
    return facts
        .setItems(answers.build())
        .setHistories(PackedHistories.encode(histories))
        .setFields(fields.build());
  }

  private long estimateAnswerBytes() {
    return answers.getSize()
        + fields.getSize()
        + listBytes
        + (long) histories.size() * PackedHistories.ESTIMATED_BYTES;
  }

  private void checkSize() {
    CommitLimit.FACTS.checkSize(estimateAnswerBytes());
    CommitLimit.FACTS.checkSize(estimateAnswerBytes(), maxAnswerBytes);
  }

  private void countListBytes(int byteCount) {
    listBytes += byteCount;
    CommitLimit.LISTS.checkSize(listBytes);
    checkSize();
  }

  private void countReferenceBytes(int byteCount) {
    referenceBytes += byteCount;
    countListBytes(byteCount);
  }

  private void readItem(PackedReader input) {
    switch (QueryKind.read(input)) {
      case SIZE_LIMIT -> maxAnswerBytes = input.readInt();
      case HISTORY -> readHistory(input.readNode());
      case FIELD -> readField(FieldQuery.read(input), answers);
      case WRITER_SUMMARY -> WriterSummaryQuery.read(input).writeAnswer(reader, answers);
      case BLOCK -> answers.writeBoolean(reader.hasBlock(input.readNode()));
      case SLOT -> readSlot(input.readNode(), input.readText());
      case ENSURE -> {
        boolean isAbsent = readHistory(input.readNode()).isEmpty();
        NodeId parent = input.readNode();
        String name = input.readText();
        if (isAbsent) {
          readSlot(parent, name);
        }
      }
    }
  }

  private NodeHistory readHistory(NodeId node) {
    NodeHistory history = reader.getHistory(node);
    PackedHistories.write(answers, history);
    recentNodes[node.hashCode() & (RECENT_NODE_COUNT - 1)] = node;
    for (int i = 0; i < history.headers().size(); i++) {
      collectAncestry(Ancestry.getLocalParent(node, history.headers().get(i)));
    }
    if (!history.forwardings().isEmpty()) {
      collectAncestry(history.forwardings().getFirst().parent());
    }
    collectOuterParents(node, history);
    return history;
  }

  private void collectAncestry(@Nullable NodeId node) {
    if (node != null
        && !node.equals(recentNodes[node.hashCode() & (RECENT_NODE_COUNT - 1)])
        && !histories.containsKey(node)) {
      reader.collectAncestry(node, histories);
    }
  }

  /** Spares the authorizer a round for the parent of a {@code near} partition. */
  private void collectOuterParents(NodeId node, NodeHistory history) {
    for (int i = 0; parentRange != null && i < history.headers().size(); i++) {
      NodeId parent = history.headers().get(i).parent();
      if (parent.placementKey() != node.placementKey()
          && parentRange.contains(parent.placementKey())
          && !parent.isRoot()
          && !parents.containsKey(parent)) {
        reader.collectAncestry(parent, parents);
      }
    }
  }

  private void readField(FieldQuery query, PackedWriter output) {
    int limit = query.limit();
    List<ByteString> versions = readVersions(query, limit, 0);
    if (query.base() != NodeHistory.LATEST
        && !versions.isEmpty()
        && FieldVersion.readTimestamp(versions.getFirst()) > query.base()) {
      versions = readVersions(query, CONTESTED_VERSION_COUNT, query.base());
      boolean reachesBase = FieldVersion.readTimestamp(versions.getLast()) <= query.base();
      limit = reachesBase ? versions.size() : CONTESTED_VERSION_COUNT;
    }
    ByteString initialValue = null;
    if (versions.size() < limit) {
      ByteString stored = reader.getSerializedInitialValue(query.cell());
      initialValue =
          versions.size() < query.fullValueCount()
              ? countText(stored)
              : TextDigests.abbreviateValue(stored);
    }
    FieldFact.write(output, versions, initialValue);
    checkSize();
  }

  private List<ByteString> readVersions(FieldQuery query, int limit, long base) {
    List<ByteString> versions = new ArrayList<>(1);
    reader.forEachVersion(
        query.cell(),
        query.timestamp(),
        limit,
        base,
        version ->
            versions.add(
                versions.size() < query.fullValueCount()
                    ? countText(version)
                    : TextDigests.abbreviateVersion(version)));
    return versions;
  }

  /** Returns {@code serialized}, a version or value that is answered in full. */
  private ByteString countText(ByteString serialized) {
    if (serialized.size() > TextDigests.MAX_PLAIN_BYTES) {
      textBytes += serialized.size();
      CommitLimit.TEXTS.checkSize(textBytes);
    }
    return serialized;
  }

  /** Writes the last holder of each spelling of {@code name}, and then an absent node. */
  private void readSlot(NodeId parent, String name) {
    EdgeReader edges = reader.getEdges();
    for (String spelling :
        NodeNames.canHaveOtherSpellings(name) ? edges.listSpellings(parent, name) : List.of(name)) {
      Edge holder = edges.findLastHolder(parent, spelling);
      if (holder != null) {
        answers.writeOptionalNode(holder.child());
        answers.writeBoolean(holder.isPresent());
        answers.writeText(spelling.equals(name) ? "" : spelling);
      }
    }
    answers.writeOptionalNode(null);
  }

  private void readSubtree(SinceQuery query) {
    NodeId root = NodeId.of(query.getNode());
    SubtreeFact.Builder subtree = SubtreeFact.newBuilder().setHasAllChildren(true);
    Deque<Visit> stack = new ArrayDeque<>();
    var references = new ReferenceSelector(reader, query, this::countReferenceBytes);
    boolean isLive = reader.getLiveHeader(root, NodeHistory.LATEST) != null;
    if (!isLive) {
      // The chunk can reopen it before it deletes it.
      references.addTarget(root);
    } else if (changes.getWriteBound(root.placementKey()) > query.getSince()
        || changes.mayHaveLinks(root.placementKey())) {
      stack.push(visitSubtreeNode(root, query.getSince(), subtree, references));
    }
    while (!stack.isEmpty()) {
      if (estimateAnswerBytes() - answers.getSize() - referenceBytes > MAX_SUBTREE_BYTES) {
        facts.addSubtrees(SubtreeFact.newBuilder().setIsTruncated(true));
        return;
      }
      if (!stack.element().children.hasNext()) {
        stack.pop();
        continue;
      }
      Edge edge = stack.element().children.next();
      NodeId child = edge.child();
      if (!edge.isPresent()) {
        subtree.setHasAllChildren(false);
      } else if (child.placementKey() == root.placementKey()) {
        stack.push(visitSubtreeNode(child, query.getSince(), subtree, references));
      } else {
        subtree.addLinkedChildren(child.toBytes());
        countListBytes(CHILD_BYTES);
        reader.collectAncestry(stack.element().node, histories);
      }
    }
    subtree.addAllReferences(references.getReferences());
    references.getNewestOmitted().ifPresent(subtree::setNewestOmittedReference);
    if (isLive && subtree.getReferencesCount() > 0) {
      addTargets(subtree);
    }
    facts.addSubtrees(subtree);
  }

  /** The coordinator finds the members of a subtree along the paths to the changed nodes. */
  private void addTargets(SubtreeFact.Builder subtree) {
    Set<ByteString> changed = new HashSet<>();
    subtree.getChangedNodesList().forEach(node -> changed.add(node.getNode()));
    for (ReferenceWrite reference : subtree.getReferencesList()) {
      if (changed.add(reference.getTarget())) {
        subtree.addChangedNodes(ChangedNode.newBuilder().setNode(reference.getTarget()));
        reader.collectAncestry(NodeId.of(reference.getTarget()), histories);
        checkSize();
      }
    }
  }

  private record Visit(NodeId node, Iterator<Edge> children) {}

  private Visit visitSubtreeNode(
      NodeId node, long since, SubtreeFact.Builder subtree, ReferenceSelector references) {
    Header header = reader.getHistory(node).getLatest();
    Set<String> changedFields = readFields(node, header, since);
    long from = since == 0 ? NodeHistory.LATEST : since;
    Iterator<Edge> children =
        reader.getEdges().iterate(node, from, NodeHistory.LATEST, EdgeReader.START);
    references.addTarget(node);
    if (header.writer().timestamp() > since || !changedFields.isEmpty()) {
      subtree.addChangedNodes(
          ChangedNode.newBuilder().setNode(node.toBytes()).addAllFields(changedFields));
      reader.collectAncestry(node, histories);
    }
    return new Visit(node, children);
  }

  /** Adds the fields that were written after {@code since}, and returns their names. */
  private Set<String> readFields(NodeId node, Header header, long since) {
    Set<String> names = new LinkedHashSet<>(0);
    if (header.creator().timestamp() > since) {
      names.addAll(reader.listInitialFieldNames(node));
    }
    int[] nameBytes = {0};
    reader
        .getNodes()
        .forEachLastWrite(
            node,
            header,
            NodeHistory.LATEST,
            (name, timestamp) -> {
              if (timestamp > since) {
                nameBytes[0] += CHILD_BYTES + name.length();
                CommitLimit.LISTS.checkSize(listBytes + nameBytes[0]);
                names.add(name);
              }
            });
    long base = since == 0 ? NodeHistory.LATEST : since;
    for (String name : names) {
      fields.writeNode(node);
      fields.writeText(name);
      readField(new FieldQuery(new Cell(node, name), NodeHistory.LATEST, 1, base, 0), fields);
    }
    return names;
  }

  private void readDetails(SinceQuery query) {
    NodeId node = NodeId.of(query.getNode());
    reader.collectAncestry(node, histories);
    List<Header> headers = reader.getHistory(node).headers();
    var references = new ReferenceSelector(reader, query, this::countReferenceBytes);
    references.addTarget(node);
    DetailFact.Builder details =
        DetailFact.newBuilder()
            .addAllFields(headers.isEmpty() ? Set.of() : readFields(node, headers.getFirst(), 0))
            .addAllReferences(references.getReferences());
    references.getNewestOmitted().ifPresent(details::setNewestOmittedReference);
    facts.addDetails(details);
  }

  private void readChildren(SinceQuery query) {
    NodeId parent = NodeId.of(query.getNode());
    ChildrenFact.Builder fact = ChildrenFact.newBuilder();
    boolean includesLiveChildren = ListSelection.decode(query).includesLiveChildren();
    long historyBytes = 0;
    Iterator<Edge> edges = reader.getEdges().iterateWithFormer(parent, query.getSince());
    while (edges.hasNext()) {
      Edge edge = edges.next();
      if (edge.isPresent() && includesLiveChildren) {
        fact.addChildren(edge.child().toBytes());
        countListBytes(CHILD_BYTES);
      }
      if (edge.wasPresent() != edge.isPresent() || edge.timestamp() > query.getSince()) {
        fact.addChangedChildren(edge.child().toBytes());
        countListBytes(CHILD_BYTES);
        if (edge.child().placementKey() == parent.placementKey()) {
          reader.collectAncestry(edge.child(), histories);
          historyBytes += PackedHistories.ESTIMATED_BYTES;
          CommitLimit.LISTS.checkSize(listBytes + historyBytes);
        }
      }
    }
    facts.addChildren(fact);
  }
}
