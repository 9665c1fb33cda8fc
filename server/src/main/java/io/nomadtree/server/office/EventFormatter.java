package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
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
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.office.EffectLister.Effect;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Formats decided transactions as the events of docs/office/back-office.md. Unless {@code subtree}
 * is the root, an event shows only what was inside it at the event's timestamp.
 *
 * @param subtree the names of a path that the caller may read
 * @param expandsMerges whether to list the steps of a mergeWithChildren, which needs its history
 */
record EventFormatter(ClusterAccess cluster, List<String> subtree, boolean expandsMerges) {

  private static final int MAX_PAGE_EXPANDED_EFFECTS = 100_000;

  /**
   * A transaction of the page. A usual one is parsed again to be formatted, which takes less time
   * than the cache misses of a page of parsed ones.
   *
   * @param effects null if the record alone determines them
   */
  private record Entry(
      Supplier<TransactionRecord> loader, long timestamp, @Nullable List<Effect> effects) {}

  /**
   * Adds the event of each record that concerns the subtree to {@code events}, until the page is
   * full. Returns how many records it has covered.
   *
   * @param encodedBytes the size of {@code records}
   * @param completer adds the caller's keys to an event
   */
  int formatEvents(
      List<Supplier<TransactionRecord>> records,
      long encodedBytes,
      BiConsumer<TransactionRecord, ObjectNode> completer,
      ArrayNode events) {
    cluster.reserveReplyMemory(encodedBytes, 0);
    Set<NodeId> nodes = new HashSet<>();
    List<Entry> entries = listEntries(records, nodes);
    NodePositions positions = refineEffects(entries, nodes);
    EventBuffer buffer = new EventBuffer(cluster, encodedBytes);
    int count = 0;
    while (count < entries.size() && !buffer.isFull()) {
      Entry entry = entries.get(count++);
      TransactionRecord record = entry.loader.get();
      var operations =
          new EventOperations(
              record,
              entry.effects != null ? entry.effects : listPlainEffects(record),
              positions,
              subtree);
      BitSet visibleIndexes = subtree.isEmpty() ? new BitSet() : operations.listVisibleIndexes();
      if (subtree.isEmpty() || !visibleIndexes.isEmpty() || resolvesVisibleTransaction(record)) {
        ObjectNode event = formatEvent(operations, visibleIndexes);
        completer.accept(record, event);
        events.add(buffer.encodeEvent(event));
      }
    }
    return count;
  }

  /** Returns the first records, until their merges fill the page, and adds their {@code nodes}. */
  private List<Entry> listEntries(List<Supplier<TransactionRecord>> records, Set<NodeId> nodes) {
    List<Entry> entries = new ArrayList<>();
    long expandedCount = 0;
    for (int i = 0; i < records.size() && expandedCount < MAX_PAGE_EXPANDED_EFFECTS; i++) {
      TransactionRecord record = records.get(i).get();
      Verdict verdict = record.getVerdict();
      List<Effect> effects = listPlainEffects(record);
      boolean isPlain =
          verdict.getRecomputedIndexesCount() == 0
              && effects.stream().allMatch(effect -> effect.findRestructuredNode() == null);
      if (!isPlain
          && expandsMerges
          && isCommitted(record)
          && EffectLister.hasMergeWithChildren(record)) {
        effects = EffectLister.listExpandedEffects(cluster, record);
        expandedCount += effects.size();
      }
      effects = EffectLister.applyRecomputedValues(cluster, verdict, effects);
      addNodes(record, effects, nodes);
      entries.add(
          isPlain
              ? new Entry(records.get(i), verdict.getTimestamp(), null)
              : new Entry(() -> record, verdict.getTimestamp(), effects));
    }
    return entries;
  }

  private static List<Effect> listPlainEffects(TransactionRecord record) {
    return isCommitted(record) ? EffectLister.listEffects(record) : List.of();
  }

  /** Corrects the effects by what the headers of {@code nodes} show, and returns those headers. */
  private NodePositions refineEffects(List<Entry> entries, Set<NodeId> nodes) {
    long lastTimestamp = entries.stream().mapToLong(Entry::timestamp).max().orElse(0);
    NodePositions positions = cluster.getPaths().loadPositions(nodes, lastTimestamp);
    int nodeCount = nodes.size();
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.effects != null) {
        List<Effect> refined =
            new AncestorEffects(cluster, subtree, positions, entry.timestamp)
                .markEffects(
                    EffectLister.removeRepeatedEndings(entry.effects, entry.timestamp, positions));
        refined.stream().map(Effect::affectedTop).filter(Objects::nonNull).forEach(nodes::add);
        entries.set(i, new Entry(entry.loader, entry.timestamp, refined));
      }
    }
    return nodes.size() > nodeCount
        ? cluster.getPaths().loadPositions(nodes, lastTimestamp)
        : positions;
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
    NodePositions positions =
        cluster.getPaths().loadPositions(nodes, failed.getVerdict().getTimestamp());
    return !new EventOperations(failed, List.of(), positions, subtree)
        .listVisibleIndexes()
        .isEmpty();
  }

  private ObjectNode formatEvent(EventOperations operations, BitSet visibleIndexes) {
    TransactionRecord record = operations.record();
    Verdict verdict = record.getVerdict();
    ObjectNode verdictJson =
        TransactionJson.formatVerdict(
            subtree.isEmpty()
                ? verdict
                : redactVerdict(verdict, visibleIndexes, operations.positions()));
    ObjectNode event =
        Json.createObject()
            .put("transaction", TransactionIds.format(verdict.getTransaction()))
            .put(
                "firstAttempt",
                TransactionIds.format(Resolutions.getOldestAttempt(record.getTransaction())))
            .put("status", verdictJson.get("status").textValue())
            .put("timestamp", Timestamps.format(verdict.getTimestamp()))
            .put("time", cluster.formatTime(verdict.getTimestamp()))
            .put(
                "author",
                record.getFirstAuthor().isEmpty() ? record.getAuthor() : record.getFirstAuthor())
            .put("uploader", record.getAuthor());
    event.set("metadata", TransactionJson.formatMetadata(record.getTransaction().getMetadata()));
    event.set("verdict", verdictJson);
    JsonNode array = Json.createLazyValue(operations::writeArray);
    event.set("effects", isCommitted(record) ? array : event.arrayNode());
    event.set("operations", isCommitted(record) ? event.arrayNode() : array);
    ArrayNode resolves = event.putArray("resolves");
    for (Resolve resolve : isCommitted(record) ? listResolves(record) : List.<Resolve>of()) {
      resolves
          .addObject()
          .put("transaction", TransactionIds.format(resolve.getTransaction()))
          .put("dismissed", resolve.getDismissed());
    }
    return event;
  }

  /** Removes what can name nodes outside the subtree. */
  private Verdict redactVerdict(Verdict verdict, BitSet visibleIndexes, NodePositions positions) {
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
