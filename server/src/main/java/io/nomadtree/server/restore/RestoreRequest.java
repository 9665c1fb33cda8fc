package io.nomadtree.server.restore;

/**
 * What an operator asks of an archive.
 *
 * @param replaysTail whether the result needs the transactions above the cut too
 * @param acceptsLoss whether the restore goes on without the {@link RestorePlan#losses}
 */
public record RestoreRequest(Cut.Target target, boolean replaysTail, boolean acceptsLoss) {
  /** Returns the request for all up to {@code target}, and for nothing later. */
  public static RestoreRequest ofCut(Cut.Target target) {
    return new RestoreRequest(target, /* replaysTail= */ false, /* acceptsLoss= */ false);
  }
}
