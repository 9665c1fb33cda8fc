package io.nomadtree.core;

import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation that would fail in a retry, and what it would now overwrite or discard.
 *
 * @param operationIndex in the attempt that is retried
 * @param operation as the retry would replay it, with what its author observed
 * @param consentToken identifies the operation and {@code current}. It is null if consent does not
 *     help, so that the operation must be redirected, replaced or skipped
 */
public record RetryConflict(
    int operationIndex,
    Operation operation,
    GuardFailure failure,
    String message,
    Current current,
    @Nullable String consentToken) {

  /**
   * What the view displays of the facts that the operation depends on. A component is null if it
   * belongs to another kind of operation, or if the view does not carry the fact.
   *
   * @param value what a set or repoint overwrites
   * @param parent what a move overwrites
   * @param name what a rename overwrites
   * @param children what an expectChildren validates, sorted
   * @param discarded what a delete or merge discards
   */
  public record Current(
      @Nullable Value value,
      @Nullable NodeId parent,
      @Nullable String name,
      @Nullable List<NodeId> children,
      @Nullable List<DiscardedFacts.Loss> discarded) {

    public static final Current NONE = new Current(null, null, null, null, null);

    /** Returns what an edit overwrites, in the form of {@code Verdict.found_value}, or null. */
    public @Nullable Value findOverwrittenValue() {
      if (parent != null) {
        return Values.ofLiveReference(parent);
      }
      return name != null ? Values.ofText(name) : value;
    }
  }
}
