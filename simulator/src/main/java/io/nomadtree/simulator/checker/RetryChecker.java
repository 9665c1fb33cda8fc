package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that work commits once, and that a retry replays what an earlier attempt had observed. */
final class RetryChecker {
  private final HistoryIndex history;
  private final Findings findings;
  private final Set<TransactionId> committedFirstAttempts = new HashSet<>();

  RetryChecker(HistoryIndex history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  void checkCommit(TransactionEntry entry, Transaction transaction) {
    TransactionEntry first = entry.getFirstAttempt();
    if (!first.equals(entry)
        && (first.isCommitted() || !committedFirstAttempts.add(first.getId()))) {
      findings.report(
          Promise.EXACTLY_ONCE, entry + ": another attempt of " + first + " has committed");
    }
    List<Message> replayed =
        transaction.getOperationsList().stream()
            .filter(operation -> operation.getIsReplayed() && !operation.hasResolve())
            .map(RetryChecker::createPattern)
            .toList();
    if (!replayed.isEmpty()
        && history.listAttempts(transaction.getFirstAttempt()).stream()
            .noneMatch(attempt -> !attempt.equals(entry) && hasInOrder(attempt, entry, replayed))) {
      findings.report(
          Promise.EXACTLY_ONCE,
          entry + " replays operations that no other attempt of its work has");
    }
  }

  /** A retry can be redacted although its attempt was decided before the erasure. */
  private boolean hasInOrder(
      TransactionEntry attempt, TransactionEntry retry, List<Message> patterns) {
    Transaction content = attempt.decodeContent();
    Transaction redacted = history.getErasures().redactAttempt(content, retry);
    int matchCount = 0;
    for (int index = 0;
        index < content.getOperationsCount() && matchCount < patterns.size();
        index++) {
      Message pattern = patterns.get(matchCount);
      if (createPattern(content.getOperations(index)).equals(pattern)
          || createPattern(redacted.getOperations(index)).equals(pattern)) {
        matchCount++;
      }
    }
    return matchCount == patterns.size();
  }

  /**
   * Returns what a replay must keep. A person can redirect it to other nodes, and its prediction is
   * that of the retry's own view.
   */
  private static Message createPattern(Operation operation) {
    Operation.Builder pattern = operation.toBuilder().clearIsReplayed();
    if (pattern.hasAdd()) {
      pattern.getAddBuilder().clearPredictsFallback();
    } else if (pattern.hasExpect()) {
      pattern.getExpectBuilder().clearPredictsFallback();
    }
    return removeNodeIds(pattern.build());
  }

  private static Message removeNodeIds(Message message) {
    Message.Builder result = message.newBuilderForType();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              for (Object item : value instanceof List<?> items ? items : List.of(value)) {
                if (item instanceof ByteString bytes && Identifiers.isNodeId(bytes)) {
                  continue;
                }
                Object kept = item instanceof Message nested ? removeNodeIds(nested) : item;
                if (field.isRepeated()) {
                  result.addRepeatedField(field, kept);
                } else {
                  result.setField(field, kept);
                }
              }
            });
    return result.build();
  }
}
