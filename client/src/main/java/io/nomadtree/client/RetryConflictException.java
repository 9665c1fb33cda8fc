package io.nomadtree.client;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.protocol.ErrorCode;
import java.util.List;
import java.util.stream.Collectors;

/** Operations of a retry would fail on the local view, so nothing was queued. */
public final class RetryConflictException extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  private final transient List<RetryConflict> conflicts;

  RetryConflictException(List<RetryConflict> conflicts) {
    super(
        ErrorCode.GUARD_FALSE_AT_BASE,
        conflicts.stream()
            .map(conflict -> "operation " + conflict.operationIndex() + ": " + conflict.message())
            .collect(Collectors.joining("; ", "the retry would fail at ", "")));
    this.conflicts = List.copyOf(conflicts);
  }

  /** Returns each operation that needs consent or an amendment, in order. */
  public List<RetryConflict> getConflicts() {
    return conflicts;
  }
}
