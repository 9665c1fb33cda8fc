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

/**
 * Formats decided transactions as the events of docs/office/back-office.md. Unless {@code subtree}
 * is the root, an event shows only what was inside it at the event's timestamp.
 *
 * @param subtree the names of a path that the caller may read
 * @param expandsMerges whether to list the steps of a mergeWithChildren, which needs its history
 */
record EventFormatter(ClusterAccess cluster, List<String> subtree, boolean expandsMerges) {

  /** A page ends after the event with which its operations pass this length. */
  private static final int MAX_PAGE_CHARS = 32 << 20;

  private static final int MAX_PAGE_EXPANDED_EFFECTS = 100_000;

  /**
   * Passes each record that concerns the subtree, with its event, to {@code consumer}, until the
   * page is full. Returns how many records it has covered.
   */
  int formatEvents(
      List<TransactionRecord> records, BiConsumer<TransactionRecord, ObjectNode> consumer) {
    long encodedBytes = records.stream().mapToLong(TransactionRecord::getSerializedSize).sum();
    cluster.reserveReplyMemory(encodedBytes, 0);
    List<List<Effect>> effects = listEffects(records);
    NodePositions positions = refineEffects(records.subList(0, effects.size()), effects);
    long charCount = 0;
    int index = 0;
    for (; index < effects.size() && charCount < MAX_PAGE_CHARS; index++) {
      TransactionRecord record = records.get(index);
      var operations = new EventOperations(record, effects.get(index), positions, subtree);
      EventOperations.Summary summary = operations.summarize();
      charCount += summary.charCount();
      if (subtree.isEmpty()
          || !summary.visibleIndexes().isEmpty()
          || resolvesVisibleTransaction(record)) {
        consumer.accept(record, formatEvent(operations, summary.visibleIndexes()));
      }
    }
    return index;
  }

  /** Returns the effects of each of the first records, until their merges fill the page. */
  private List<List<Effect>> listEffects(List<TransactionRecord> records) {
    List<List<Effect>> effects = new ArrayList<>();
    long expandedCount = 0;
    for (int i = 0; i < records.size() && expandedCount < MAX_PAGE_EXPANDED_EFFECTS; i++) {
      TransactionRecord record = records.get(i);
      if (!isCommitted(record)) {
        effects.add(List.of());
      } else if (expandsMerges && EffectLister.hasMergeWithChildren(record)) {
        effects.add(EffectLister.listExpandedEffects(cluster, record));
        expandedCount += effects.getLast().size();
      } else {
        effects.add(EffectLister.listEffects(record));
      }
      effects.set(
          i, EffectLister.applyRecomputedValues(cluster, record.getVerdict(), effects.get(i)));
    }
    return effects;
  }

  /** Corrects {@code effects} by what the nodes' headers show, and returns those headers. */
  private NodePositions refineEffects(List<TransactionRecord> records, List<List<Effect>> effects) {
    NodePositions positions = loadPositions(records, effects);
    for (int i = 0; i < records.size(); i++) {
      long timestamp = records.get(i).getVerdict().getTimestamp();
      effects.set(
          i,
          new AncestorEffects(cluster, subtree, positions, timestamp)
              .markEffects(
                  EffectLister.removeRepeatedEndings(effects.get(i), timestamp, positions)));
    }
    return effects.stream().flatMap(List::stream).anyMatch(effect -> effect.affectedTop() != null)
        ? loadPositions(records, effects)
        : positions;
  }

  private NodePositions loadPositions(List<TransactionRecord> records, List<List<Effect>> effects) {
    Set<NodeId> nodes = new HashSet<>();
    long timestamp = 0;
    for (int i = 0; i < records.size(); i++) {
      TransactionRecord record = records.get(i);
      Transaction transaction = record.getTransaction();
      Verdict verdict = record.getVerdict();
      timestamp = Math.max(timestamp, verdict.getTimestamp());
      for (Effect effect : effects.get(i)) {
        OperationLocator.addNodes(transaction.getId(), effect.operation(), nodes);
        for (NodeId node : new NodeId[] {effect.findRestructuredNode(), effect.affectedTop()}) {
          if (node != null) {
            nodes.add(node);
          }
        }
      }
      for (int index = 0;
          !isCommitted(record) && index < transaction.getOperationsCount();
          index++) {
        if (isWellFormed(record, index)) {
          OperationLocator.addNodes(transaction.getId(), transaction.getOperations(index), nodes);
        }
      }
      verdict.getRedirectsList().forEach(redirect -> nodes.add(NodeId.of(redirect.getTo())));
      if (!verdict.getConflict().getNode().isEmpty()) {
        nodes.add(NodeId.of(verdict.getConflict().getNode()));
      }
    }
    return cluster.loadPositions(nodes, timestamp);
  }

  /** A dismissal touches no node, so it belongs to the subtrees of what it dismisses. */
  private boolean resolvesVisibleTransaction(TransactionRecord record) {
    return isCommitted(record)
        && listResolves(record).stream()
            .map(resolve -> cluster.findTransaction(resolve.getTransaction()))
            .filter(Objects::nonNull)
            .map(stored -> TransactionFinder.createRecord(stored).build())
            .anyMatch(
                failed ->
                    !new EventOperations(
                            failed,
                            List.of(),
                            loadPositions(List.of(failed), List.of(List.of())),
                            subtree)
                        .summarize()
                        .visibleIndexes()
                        .isEmpty());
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
