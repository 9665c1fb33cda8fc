package io.nomadtree.simulator.checker;

import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The erasures of a history. Not thread-safe. */
final class Erasures {
  private final List<ModelErasure> erasures = new ArrayList<>();

  void addEvent(HistoryEvent event) {
    if (event.hasErasure()) {
      erasures.add(ModelErasure.of(event));
    }
  }

  /**
   * Gives {@code entry} the content that the server had to judge, and returns whether that differs
   * from what was sent. Call it once all verdicts are loaded.
   */
  boolean redactLateWork(TransactionEntry entry, HistoryIndex history) {
    boolean isRedacted = false;
    for (ModelErasure erasure : erasures) {
      Transaction sent = entry.decodeContent();
      Transaction redacted = erasure.redactUpload(sent);
      ErasureEvent event = erasure.event();
      if (entry.getTimestamp() > event.getTimestamp()
          && (entry.getTimestamp() > event.getThrough()
              || event.getRedactedOnArrivalList().contains(entry.getId()))
          && isLate(sent, redacted, event.getTimestamp(), history)
          && !redacted.equals(sent)) {
        entry.replaceContent(redacted.toByteString());
        isRedacted = true;
      }
    }
    return isRedacted;
  }

  /** A retry that replays a value which {@code redacted} lacks was made from no redacted copy. */
  private static boolean isLate(
      Transaction sent, Transaction redacted, long erasureTimestamp, HistoryIndex history) {
    if (sent.getBase() < erasureTimestamp) {
      return true;
    }
    TransactionEntry first =
        sent.hasFirstAttempt() ? history.findTransaction(sent.getFirstAttempt()) : null;
    return first != null
        && first.decodeContent().getBase() < erasureTimestamp
        && IntStream.range(0, sent.getOperationsCount())
            .anyMatch(
                index ->
                    sent.getOperations(index).getIsReplayed()
                        && !sent.getOperations(index).equals(redacted.getOperations(index)));
  }

  /** Reports each erased operation of a commit that no erasure explains. */
  void checkErasedOperations(TransactionEntry entry, Transaction transaction, Findings findings) {
    for (Operation operation : transaction.getOperationsList()) {
      if (operation.getIsErased()
          && listApplicable(entry).stream().noneMatch(erasure -> erasure.hasErased(operation))) {
        findings.report(
            Promise.EXACTLY_ONCE, entry + " has an erased operation that no erasure explains");
      }
    }
  }

  /** Returns the content of {@code attempt} as its {@code retry} can have found it. */
  Transaction redactAttempt(Transaction attempt, TransactionEntry retry) {
    return redactContent(attempt, listApplicable(retry));
  }

  /**
   * Returns the erasures that precede the verdict of {@code entry}, and that not all shards knew at
   * the base of its first attempt.
   */
  private List<ModelErasure> listApplicable(TransactionEntry entry) {
    if (erasures.isEmpty()) {
      return List.of();
    }
    long base = entry.getFirstAttempt().decodeContent().getBase();
    return erasures.stream()
        .filter(erasure -> erasure.event().getTimestamp() < entry.getTimestamp())
        .filter(
            erasure ->
                base < Math.max(erasure.event().getTimestamp(), erasure.event().getThrough()))
        .toList();
  }

  /** Returns whether {@code sent} differs from the content of {@code entry} only by erasures. */
  boolean isRedactedCopy(TransactionEntry entry, SentTransaction sent) {
    if (erasures.isEmpty()) {
      return false;
    }
    try {
      Transaction original = entry.decodeContent();
      Transaction copy = Transaction.parseFrom(sent.getContent());
      return (original.getMetadata().getIsRedacted() || copy.getMetadata().getIsRedacted())
          && normalizeContent(original).equals(normalizeContent(copy));
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  /**
   * Returns {@code verdict} without the found value and the error message that an erasure has
   * removed from {@code otherCopy}.
   */
  Verdict alignVerdict(TransactionEntry entry, Verdict verdict, Verdict otherCopy) {
    if (erasures.stream().noneMatch(erasure -> erasure.isNamedBy(entry.decodeContent()))) {
      return verdict;
    }
    Verdict.Builder result = verdict.toBuilder();
    if (!otherCopy.hasFoundValue()) {
      result.clearFoundValue();
    }
    if (verdict.hasError()) {
      result.getErrorBuilder().clearMessage();
    }
    return result.build();
  }

  /** Reports each value that an erasure with {@code timestamp} has left in the current tree. */
  void checkRemoval(ModelTree tree, long timestamp, Findings findings) {
    for (ModelErasure erasure : erasures) {
      if (erasure.event().getTimestamp() == timestamp) {
        erasure.nodes().stream()
            .map(tree::findNode)
            .filter(node -> node != null && node.isLive() && erasure.hasErasedValue(node))
            .forEach(
                node ->
                    findings.reportAt(
                        timestamp,
                        Promise.SERIALIZABLE,
                        "%s still has a value after its erasure at %s"
                            .formatted(node, Identifiers.formatTimestamp(timestamp))));
      }
    }
  }

  boolean hasErasureAbove(long timestamp) {
    return erasures.stream().anyMatch(erasure -> erasure.event().getTimestamp() > timestamp);
  }

  /**
   * Returns {@code nodes}, which are at {@code timestamp}, as the erasures that were rewritten by
   * {@code timeNanos} leave them.
   */
  List<Node> redactNodes(List<Node> nodes, long timestamp, long timeNanos) {
    Predicate<ModelErasure> applies =
        erasure ->
            erasure.event().getTimestamp() > timestamp && erasure.rewrittenTimeNanos() < timeNanos;
    List<Node> result = new ArrayList<>(nodes);
    erasures.stream().filter(applies).forEach(erasure -> result.replaceAll(erasure::redactNode));
    return result;
  }

  private Transaction normalizeContent(Transaction transaction) {
    return redactContent(transaction.toBuilder().clearMetadata().build(), erasures);
  }

  private static Transaction redactContent(Transaction transaction, List<ModelErasure> erasures) {
    Transaction result = transaction;
    for (ModelErasure erasure : erasures) {
      result = erasure.redactTransaction(result);
    }
    return result;
  }
}
