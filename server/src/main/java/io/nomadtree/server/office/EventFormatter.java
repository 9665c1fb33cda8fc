package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.office.EffectLister.Effect;
import io.nomadtree.server.proto.StoredTransaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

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
  private static final int FAILURE_BATCH_SIZE = 256;

  /**
   * Three stages can call the shards for single events. One that takes longer ends the page early,
   * so a consumer advances with each request, however slow the calls are.
   */
  private static final long MAX_STAGE_NANOS = OfficeRuntime.getPageTimeoutNanos(5000);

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
    int listedCount = entries.size();
    StableLocations locations = refineEffects(entries, nodes);
    TransactionReader reader = new TransactionReader();
    EventBuffer buffer = new EventBuffer(cluster, completer, encodedBytes, sliceCount);
    Map<TransactionId, Boolean> isVisibleByFailure = new HashMap<>();
    BooleanSupplier isLate = startStage();
    int count = 0;
    while (count < entries.size() && !buffer.isFull()) {
      Entry entry = entries.get(count);
      TransactionRecord record = entry.source.record();
      var operations = new EventOperations(entry.source, entry.effects, locations, reader);
      if (subtree.isEmpty()) {
        buffer.addEvent(new EventWriter.Event(operations, record.getVerdict()));
      } else if (operations.hasVisibleOperation()
          // A dismissal touches no node, so it belongs to the subtrees of what it dismisses.
          || streamResolvedIds(record).anyMatch(id -> isVisibleByFailure.getOrDefault(id, false))) {
        buffer.addEvent(new EventWriter.Event(operations, redactVerdict(operations)));
      } else if (!streamResolvedIds(record).allMatch(isVisibleByFailure::containsKey)) {
        if (count > 0 && isLate.getAsBoolean()) {
          break;
        }
        List<Entry> remaining = entries.subList(count, entries.size());
        isVisibleByFailure.putAll(
            locateFailures(
                listNextFailures(remaining, locations, isVisibleByFailure.keySet()), encodedBytes));
        continue;
      }
      count++;
    }
    return new EventPage(
        buffer.finishTexts(),
        buffer.getEventCount(),
        count,
        buffer.isFull() || count < listedCount || sources.hasNext());
  }

  /** Returns whether the stage that begins now has used its time. */
  private BooleanSupplier startStage() {
    LongSupplier clock = cluster.runtime().nanoClock();
    long startNanos = clock.getAsLong();
    return () -> clock.getAsLong() - startNanos > MAX_STAGE_NANOS;
  }

  /** Returns the first sources, until their merges fill the page, and adds their {@code nodes}. */
  private List<Entry> listEntries(Iterator<EventSource> sources, Set<NodeId> nodes) {
    List<Entry> entries = new ArrayList<>();
    BooleanSupplier isLate = startStage();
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
      if (!effects.isEmpty() && isLate.getAsBoolean()) {
        break;
      }
    }
    return entries;
  }

  /**
   * Corrects the effects by what the headers of {@code nodes} show, and returns those headers. It
   * removes the entries for which it has no time.
   */
  private StableLocations refineEffects(List<Entry> entries, Set<NodeId> nodes) {
    long lastTimestamp =
        entries.stream().mapToLong(entry -> entry.source.getTimestamp()).max().orElse(0);
    NodePositions positions = cluster.getPaths().loadPositions(nodes, lastTimestamp);
    int nodeCount = nodes.size();
    BooleanSupplier isLate = startStage();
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
        if (isLate.getAsBoolean()) {
          entries.subList(i + 1, entries.size()).clear();
        }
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

  /** Returns the next failures, besides {@code known}, on which an entry's visibility depends. */
  private static List<TransactionId> listNextFailures(
      List<Entry> entries, StableLocations locations, Set<TransactionId> known) {
    TransactionReader reader = new TransactionReader();
    return entries.stream()
        .filter(
            entry ->
                !new EventOperations(entry.source, entry.effects, locations, reader)
                    .hasVisibleOperation())
        .flatMap(entry -> streamResolvedIds(entry.source.record()))
        .filter(id -> !known.contains(id))
        .distinct()
        .limit(FAILURE_BATCH_SIZE)
        .toList();
  }

  /** Returns whether each of the first {@code ids} has an operation inside the subtree. */
  private Map<TransactionId, Boolean> locateFailures(List<TransactionId> ids, long pageBytes) {
    Map<TransactionId, Optional<StoredTransaction>> storedById =
        cluster.getCalls().readTransactions(ids);
    long batchBytes =
        storedById.values().stream()
            .flatMap(Optional::stream)
            .mapToLong(StoredTransaction::getSerializedSize)
            .sum();
    cluster.reserveReplyMemory(pageBytes + batchBytes, 0);
    Map<TransactionId, Boolean> isVisibleById = new HashMap<>();
    Map<TransactionId, Entry> entriesById = new HashMap<>();
    Set<NodeId> nodes = new HashSet<>();
    storedById.forEach(
        (id, stored) -> {
          isVisibleById.put(id, false);
          if (stored.isPresent()) {
            TransactionRecord failed = TransactionFinder.createRecord(stored.get()).build();
            addNodes(failed, List.of(), nodes);
            entriesById.put(id, new Entry(EventSource.of(failed), List.of()));
          }
        });
    StableLocations locations = refineEffects(new ArrayList<>(entriesById.values()), nodes);
    TransactionReader reader = new TransactionReader();
    entriesById.forEach(
        (id, entry) ->
            isVisibleById.put(
                id,
                new EventOperations(entry.source, List.of(), locations, reader)
                    .hasVisibleOperation()));
    return isVisibleById;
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

  private static Stream<TransactionId> streamResolvedIds(TransactionRecord record) {
    return isCommitted(record)
        ? record.getTransaction().getOperationsList().stream()
            .filter(Operation::hasResolve)
            .map(operation -> operation.getResolve().getTransaction())
        : Stream.empty();
  }

  private static boolean isCommitted(TransactionRecord record) {
    return record.getVerdict().getStatus() == VerdictStatus.COMMITTED;
  }

  private static boolean isWellFormed(TransactionRecord record, int index) {
    return TransactionJson.findDefect(record.getTransaction(), index) == null;
  }
}
