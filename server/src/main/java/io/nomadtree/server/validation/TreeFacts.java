package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.view.ObservedHash;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.shard.WriterSummaryQuery;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tree at one position in commit order: the committed state, with the effects of the operations
 * that were evaluated so far. Every answer stays true until the commit ends. A method that lacks
 * its answer records what it needs, and throws {@link MissingFact}.
 */
public interface TreeFacts extends Ancestry {

  /**
   * The child that has a name, or lost it last.
   *
   * @param child null if none has had it in the parent's current validity interval
   */
  record Slot(@Nullable NodeId child, boolean isPresent) {
    public static final Slot UNUSED = new Slot(null, false);
  }

  /**
   * The children of a live node.
   *
   * @param changed at least those, present or former, whose edge was written after a timestamp
   */
  record Children(Collection<NodeId> live, Collection<NodeId> changed) {}

  /**
   * An operation wrote a live reference into {@code source}, which may no longer hold it.
   *
   * @param isNameLookup whether it is from {@link TreeEffects#addNameLookup}
   */
  record Reference(NodeId target, NodeId source, Writer writer, boolean isNameLookup) {
    public Reference(NodeId target, NodeId source, Writer writer) {
      this(target, source, writer, /* isNameLookup= */ false);
    }

    /** Its source is its target, so that the guard of references passes it. */
    public static Reference ofNameLookup(NodeId node, Writer writer) {
      return new Reference(node, node, writer, /* isNameLookup= */ true);
    }

    /** Returns whether it is from {@link TreeEffects#addPresenceMark}. */
    boolean isPresenceMark() {
      return !isNameLookup
          && source.equals(target)
          && (writer.kind() == OperationKind.MERGE || writer.kind() == OperationKind.ENSURE);
    }
  }

  /**
   * At least the references of a {@link ListSelection}.
   *
   * @param newestOmitted null if none is missing, or the selection asks for none
   */
  record References(List<Reference> selected, @Nullable Writer newestOmitted) {
    static References combine(List<References> parts) {
      List<Reference> selected = new ArrayList<>();
      Writer newestOmitted = null;
      for (References part : parts) {
        selected.addAll(part.selected);
        newestOmitted = getLater(newestOmitted, part.newestOmitted);
      }
      return new References(selected, newestOmitted);
    }

    public static @Nullable Writer getLater(@Nullable Writer first, @Nullable Writer second) {
      return first == null || (second != null && second.isAfter(first)) ? second : first;
    }

    /** Returns those that are newer than every omitted one. */
    List<Reference> listNewest() {
      return selected.stream()
          .filter(reference -> newestOmitted == null || reference.writer.isAfter(newestOmitted))
          .toList();
    }
  }

  /**
   * The part of a live subtree that changed after a timestamp.
   *
   * @param fieldsByNode at least the nodes and fields that were written since, and their ancestors
   * @param partitionTops the root, and each node whose parent is in another partition
   * @param references of those to a node of the subtree that were written since
   * @param mayHaveChanged false only if it has the same nodes and fields as at the timestamp
   */
  record Subtree(
      Map<NodeId, Set<String>> fieldsByNode,
      List<NodeId> partitionTops,
      References references,
      boolean mayHaveChanged) {}

  /**
   * Returns the latest header of a node that another node or a slot refers to.
   *
   * @throws Failure with {@code PARTLY_LOST} if it has none
   */
  Header getHeader(NodeId node);

  /** As {@link #getHeader}, but returns null if the node is lost. */
  default @Nullable Header findHeader(NodeId node) {
    return getHeader(node);
  }

  /** Asks for all missing histories of {@code nodes} at once. An empty one is then final. */
  void requireHistories(Collection<NodeId> nodes);

  /** Returns only once it is final that {@code node}, whose history is empty, has never existed. */
  void confirmAbsent(NodeId node);

  /** Returns the history of the ID that an ensure under the live {@code parent} derives. */
  NodeHistory getEnsuredHistory(NodeId parent, NodeId node);

  /** Returns whether the ID of a node that is to be inserted belongs to another node. */
  boolean isIdTaken(NodeId node);

  /** {@code isTaking} is true if the caller takes the name when it is free. */
  Slot getSlot(NodeId parent, String name, boolean isTaking);

  /**
   * Returns, in ascending order, at least the children's names that have the NFC form of {@code
   * name}. Call {@link #getSlot} before, whose lock covers all of them.
   */
  Collection<String> listSpellings(NodeId parent, String name);

  /**
   * Returns the result of {@code reader}, which reads facts that no guard needs. Returns null if
   * they are too large or their shard is blocked, so that they never cost a transaction its commit.
   */
  default <T> @Nullable T readOptionalFacts(Supplier<@Nullable T> reader) {
    return reader.get();
  }

  /** Returns the value of a field of a live node. */
  Value getValue(Cell cell);

  /**
   * As {@link #getValue}, but a long text can be replaced; see {@link TextDigests}. So can the
   * value of a version, unless an operation orders the field's values.
   */
  default Value getValueOrDigest(Cell cell) {
    return getValue(cell);
  }

  /**
   * Returns the version that is {@code age} writes before the newest one, over all validity
   * intervals of the node, or null if there is none. The value that the insert gave is the oldest.
   */
  @Nullable FieldVersion findVersion(Cell cell, int age);

  /** Returns the newest version at or below {@code timestamp}, which precedes this commit. */
  @Nullable FieldVersion findVersionAt(Cell cell, long timestamp);

  /** Returns the answer for a {@code range} of stored versions. It can have further writers. */
  default List<Writer> summarizeWriters(WriterSummaryQuery range) {
    throw new UnsupportedOperationException("this tree holds no recovered work");
  }

  /** The result has no verdict if the transaction has none. */
  default TransactionFact getDecidedTransaction(TransactionId id) {
    return TransactionFact.getDefaultInstance();
  }

  /** Returns the names of all fields that the node has ever had. */
  Set<String> listFieldNames(NodeId node);

  /** Selects from the references to {@code target} that were written after {@code since}. */
  References listReferences(NodeId target, long since, ListSelection selection);

  /**
   * Returns whether only the edge of {@code node} was read, because its shard is down, and that
   * edge was written at or below {@code timestamp}.
   */
  default boolean isKnownOnlyByUnchangedEdge(NodeId node, long timestamp) {
    return false;
  }

  Children getChildren(NodeId parent, long since);

  /** Returns {@link Children#changed}, without reading the other children into memory. */
  default Collection<NodeId> listChangedChildren(NodeId parent, long since) {
    return getChildren(parent, since).changed();
  }

  /** Returns the hash of the live children, as an expectChildren observes it. */
  default ByteString hashChildren(NodeId parent) {
    return ObservedHash.ofChildren(getChildren(parent, NodeHistory.LATEST).live());
  }

  /** Throws {@code LIMIT_EXCEEDED} if the result is too large for one commit. */
  Subtree getSubtree(NodeId root, long since, ListSelection selection);

  /** Returns the subtree without its references. */
  default Subtree getSubtree(NodeId root, long since) {
    return getSubtree(root, since, ListSelection.NONE);
  }

  /** A version at or below this timestamp can lack the one before it. */
  long getHorizon();

  /**
   * If the history of {@code node} needs another round, asks for it and goes on as if it were
   * empty. The evaluation is then discarded, but learns what the later operations need.
   */
  default void assumeAbsent(NodeId node) {}

  /** As {@link #getSlot} for taking the name, with an assumption as in {@link #assumeAbsent}. */
  default Slot getSlotOrAssumeUnused(NodeId parent, String name) {
    return getSlot(parent, name, /* isTaking= */ true);
  }
}
