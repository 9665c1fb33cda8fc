package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.simulator.checker.HistoryEvent;
import io.nomadtree.simulator.checker.SentTransaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Formats the uploads, verdicts and watermarks of a history, with short names for IDs. */
final class HistoryPrinter {
  private final Map<NodeId, String> nodeNames = new HashMap<>(Map.of(NodeId.ROOT, "root"));
  private final Map<TransactionId, String> transactionNames = new HashMap<>();
  private final Set<Message> printedMessages = new HashSet<>();
  private final StringBuilder text = new StringBuilder();

  private HistoryPrinter() {}

  static String formatHistory(List<HistoryEvent> events) {
    HistoryPrinter printer = new HistoryPrinter();
    events.forEach(printer::appendEvent);
    return printer.text.toString();
  }

  /** Appends to the history the nodes that only one of two trees has. */
  static String formatDifference(
      List<HistoryEvent> events, List<Node> expected, List<Node> actual) {
    HistoryPrinter printer = new HistoryPrinter();
    events.forEach(printer::appendEvent);
    printer.appendMissingNodes("expected", expected, actual);
    printer.appendMissingNodes("actual", actual, expected);
    return printer.text.toString();
  }

  private void appendMissingNodes(String label, List<Node> nodes, List<Node> otherNodes) {
    nodes.stream()
        .filter(node -> !otherNodes.contains(node))
        .forEach(node -> text.append("%s %s%n".formatted(label, formatValue(node))));
  }

  private void appendEvent(HistoryEvent event) {
    for (SentTransaction sent : event.getUpload().getTransactionsList()) {
      if (printedMessages.add(sent)) {
        appendTransaction(
            event.getDevice(),
            Messages.parse(Transaction.parser(), sent.getContent().toByteArray()));
      }
    }
    for (Verdict verdict : event.getVerdicts().getVerdictsList()) {
      if (printedMessages.add(verdict)) {
        text.append("  verdict %s%n".formatted(formatValue(verdict)));
      }
    }
    TransactionRecord retry = event.getStoredRetry();
    if (event.hasStoredRetry() && printedMessages.add(retry.getVerdict())) {
      appendTransaction("the server", retry.getTransaction());
      text.append("  verdict %s%n".formatted(formatValue(retry.getVerdict())));
    }
    if (event.hasReplica()) {
      text.append(
          "%s is at %x with scope %s%n"
              .formatted(
                  event.getDevice(),
                  event.getReplica().getWatermark(),
                  formatValue(event.getReplica().getScopeList())));
    }
  }

  private void appendTransaction(String device, Transaction transaction) {
    text.append(
        "%s sends %s (%s) base=%x epoch=%d pending=%d%n"
            .formatted(
                device,
                formatValue(transaction.getId()),
                TransactionIds.format(transaction.getId()),
                transaction.getBase(),
                transaction.getEpoch(),
                transaction.getPendingPredecessorCount()));
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      NodeId created = Operations.findCreatedNode(transaction.getId(), index, operation);
      text.append("    %d %s".formatted(index, formatValue(operation)))
          .append(created == null ? "" : " -> " + formatValue(created.toBytes()) + " " + created)
          .append('\n');
    }
  }

  private String formatValue(Object value) {
    return switch (value) {
      case TransactionId id ->
          transactionNames.computeIfAbsent(id, _ -> "T" + transactionNames.size());
      case ByteString bytes when bytes.size() == NodeId.BYTE_COUNT ->
          nodeNames.computeIfAbsent(
              NodeId.of(bytes), id -> (id.isEnsured() ? "e" : "n") + nodeNames.size());
      case ByteString _ -> "#";
      case Long number -> Long.toHexString(number);
      case List<?> list ->
          list.stream().map(this::formatValue).collect(Collectors.joining(" ", "[", "]"));
      case Message message ->
          message.getAllFields().entrySet().stream()
              .map(this::formatField)
              .collect(Collectors.joining(" ", "{", "}"));
      default -> value.toString();
    };
  }

  private String formatField(Map.Entry<FieldDescriptor, Object> field) {
    return field.getKey().getName() + "=" + formatValue(field.getValue());
  }
}
