package io.nomadtree.core.retry;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a person changes in, and consents to for, the retry of one transaction. Operation indexes
 * refer to the attempt that is retried. Not thread-safe.
 */
public final class Amendments {
  /** Adds an ordinary operation to a retry, and returns the node of an insert or ensure. */
  public interface Appender {
    @Nullable NodeId append(Operation operation);
  }

  final Map<Integer, Consumer<Appender>> replacements = new HashMap<>();
  final List<Consumer<Appender>> additions = new ArrayList<>();
  final Set<String> consentTokens = new HashSet<>();
  private final Transaction original;

  public Amendments(Transaction original) {
    this.original = original;
  }

  /** Replaces an operation with those that {@code operations} appends, which can be none. */
  public void replaceOperation(int index, Consumer<Appender> operations) {
    checkIndex(original, index);
    replacements.put(index, operations);
  }

  public void appendOperations(Consumer<Appender> operations) {
    additions.add(operations);
  }

  /** Makes the operation of a {@link RetryConflict} again, if the view still displays the same. */
  public void addConsent(String consentToken) {
    consentTokens.add(consentToken);
  }

  /** Throws {@code MALFORMED} unless a retry may change the operation at {@code index}. */
  public static void checkIndex(Transaction original, int index) {
    if (index < 0 || index >= original.getOperationsCount()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "operation index " + index + " is outside 0.." + (original.getOperationsCount() - 1));
    }
    if (original.getOperations(index).hasResolve()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "operation " + index + " is a resolve, which keeps the original from committing twice");
    }
  }
}
