package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.office.EffectLister.Effect;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Formats decided transactions as the events of docs/office/back-office.md. Unless {@code subtree}
 * is the root, an event shows only what was inside it at the event's timestamp.
 *
 * @param subtree the names of a path that the caller may read
 * @param expandsMerges whether to list the steps of a mergeWithChildren, which needs its history
 * @param sliceCount how many formatters share the limits of one page
 */
record EventFormatter(
    ClusterAccess cluster, List<String> subtree, boolean expandsMerges, int sliceCount) {

  private static final int MAX_PAGE_EXPANDED_EFFECTS = 100_000;

  /** {@code effects} is empty for a failure, and if the source has plain operations. */
  private record Entry(EventSource source, List<Effect> effects) {}

  /**
   * Formats the event of each source that concerns the subtree, until the page is full.
   *
   * @param sources are read after the heap for {@code encodedBytes}, their size, is reserved
   */
  EventPage formatEvents(
      Iterator<EventSource> sources, long encodedBytes, EventWriter.Completer completer) {
    cluster.reserveReplyMemory(encodedBytes, 0);
    Set<NodeId> nodes = new HashSet<>();
    List<Entry> entries = listEntries(sources, nodes);
    StableLocations locations = refineEffects(entries, nodes);
    TransactionReader reader = new TransactionReader();
    EventBuffer buffer = new EventBuffer(cluster, completer, encodedBytes, sliceCount);
    int count = 0;
    while (count < entries.size() && !buffer.isFull()) {
      Entry entry = entries.get(count++);
      TransactionRecord record = entry.source.record();
      var operations = new EventOperations(entry.source, entry.effects, locations, reader);
      if (subtree.isEmpty()) {
        buffer.addEvent(new EventWriter.Event(operations, record.getVerdict()));
      } else if (operations.hasVisibleOperation() || resolvesVisibleTransaction(record)) {
        buffer.addEvent(new EventWriter.Event(operations, redactVerdict(operations)));
      }
    }
    return new EventPage(
        buffer.finishTexts(), buffer.getEventCount(), count, buffer.isFull() || sources.hasNext());
  }

  /** Returns the first sources, until their merges fill the page, and adds their {@code nodes}. */
  private List<Entry> listEntries(Iterator<EventSource> sources, Set<NodeId> nodes) {
    List<Entry> entries = new ArrayList<>();
    long expandedCount = 0;
    while (sources.hasNext() && expandedCount < MAX_PAGE_EXPANDED_EFFECTS / sliceCount) {
      EventSource source = sources.next();
      TransactionRecord record = source.record();
      List<Effect> effects = List.of();
      if (source.plainOperations() != null) {
        OperationLocator.addNodes(record.getTransaction().getId(), source.plainOperations(), nodes);
      } else if (source.isCommitted()) {
        boolean isExpanded = expandsMerges && EffectLister.hasMergeWithChildren(record);
        effects =
            isExpanded
                ? EffectLister.listExpandedEffects(cluster, record)
                : EffectLister.listEffects(record);
        expandedCount += isExpanded ? effects.size() : 0;
        effects = EffectLister.applyRecomputedValues(cluster, record.getVerdict(), effects);
      }
      addNodes(record, effects, nodes);
      entries.add(new Entry(source, effects));
    }
    return entries;
  }

  /** Corrects the effects by what the headers of {@code nodes} show, and returns those headers. */
  private StableLocations refineEffects(List<Entry> entries, Set<NodeId> nodes) {
    long lastTimestamp =
        entries.stream().mapToLong(entry -> entry.source.getTimestamp()).max().orElse(0);
    NodePositions positions = cluster.getPaths().loadPositions(nodes, lastTimestamp);
    int nodeCount = nodes.size();
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (!entry.effects.isEmpty()) {
        long timestamp = entry.source.getTimestamp();
        List<Effect> refined =
            new AncestorEffects(cluster, subtree, positions, timestamp)
                .markEffects(
                    EffectLister.removeRepeatedEndings(entry.effects, timestamp, positions));
        refined.stream().map(Effect::affectedTop).filter(Objects::nonNull).forEach(nodes::add);
        entries.set(i, new Entry(entry.source, refined));
      }
    }
    if (nodes.size() > nodeCount) {
      positions = cluster.getPaths().loadPositions(nodes, lastTimestamp);
    }
    return new StableLocations(positions, lastTimestamp, subtree);
  }

  /** Adds the nodes whose positions the event of {@code record} needs. */
  private static void addNodes(TransactionRecord record, List<Effect> effects, Set<NodeId> nodes) {
    Transaction transaction = record.getTransaction();
    Verdict verdict = record.getVerdict();
    for (Effect effect : effects) {
      OperationLocator.addNodes(transaction.getId(), effect.operation(), nodes);
      NodeId restructured = effect.findRestructuredNode();
      if (restructured != null) {
        nodes.add(restructured);
      }
    }
    for (int index = 0; !isCommitted(record) && index < transaction.getOperationsCount(); index++) {
      if (isWellFormed(record, index)) {
        OperationLocator.addNodes(transaction.getId(), transaction.getOperations(index), nodes);
      }
    }
    verdict.getRedirectsList().forEach(redirect -> nodes.add(NodeId.of(redirect.getTo())));
    if (!verdict.getConflict().getNode().isEmpty()) {
      nodes.add(NodeId.of(verdict.getConflict().getNode()));
    }
  }

  /** A dismissal touches no node, so it belongs to the subtrees of what it dismisses. */
  private boolean resolvesVisibleTransaction(TransactionRecord record) {
    return isCommitted(record)
        && listResolves(record).stream()
            .map(resolve -> cluster.findTransaction(resolve.getTransaction()))
            .filter(Objects::nonNull)
            .map(stored -> TransactionFinder.createRecord(stored).build())
            .anyMatch(this::isFailureVisible);
  }

  private boolean isFailureVisible(TransactionRecord failed) {
    Set<NodeId> nodes = new HashSet<>();
    addNodes(failed, List.of(), nodes);
    EventSource source = EventSource.of(failed);
    StableLocations locations = refineEffects(List.of(new Entry(source, List.of())), nodes);
    return new EventOperations(source, List.of(), locations, new TransactionReader())
        .hasVisibleOperation();
  }

  /** Removes what can name nodes outside the subtree. */
  private Verdict redactVerdict(EventOperations operations) {
    Verdict verdict = operations.source().record().getVerdict();
    if (verdict.getStatus() == VerdictStatus.COMMITTED && verdict.getRedirectsCount() == 0) {
      return verdict;
    }
    BitSet visibleIndexes = operations.listVisibleIndexes();
    NodePositions positions = operations.locations().getPositions();
    Verdict.Builder redacted = verdict.toBuilder().clearRedirects();
    verdict.getRedirectsList().stream()
        .filter(redirect -> visibleIndexes.get(redirect.getOperationIndex()))
        .forEach(redacted::addRedirects);
    if (verdict.hasError()) {
      redacted.getErrorBuilder().clearMessage();
    }
    CommittedOperation conflict = verdict.getConflict();
    NodePath conflictPath =
        conflict.getNode().isEmpty()
            ? null
            : positions.findPath(NodeId.of(conflict.getNode()), conflict.getCommitTimestamp());
    boolean isVisible = conflictPath != null && conflictPath.isWithin(subtree);
    // The field can be outside the subtree, although the conflict's node is inside.
    redacted.clearFoundValue();
    return TransactionFinder.hideConflict(redacted.build(), verdict.hasConflict() && !isVisible);
  }

  private static List<Resolve> listResolves(TransactionRecord record) {
    return record.getTransaction().getOperationsList().stream()
        .filter(Operation::hasResolve)
        .map(Operation::getResolve)
        .toList();
  }

  private static boolean isCommitted(TransactionRecord record) {
    return record.getVerdict().getStatus() == VerdictStatus.COMMITTED;
  }

  private static boolean isWellFormed(TransactionRecord record, int index) {
    return TransactionJson.findDefect(record.getTransaction(), index) == null;
  }
}
