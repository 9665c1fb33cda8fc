package io.nomadtree.server.tree;

import java.util.concurrent.CompletableFuture;

/**
 * Another thread is reading the earlier changes of a partition into its {@link NetChanges}. That
 * can wait for the disk, so the caller frees its thread and repeats its step afterwards.
 */
public final class PendingSummaryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient CompletableFuture<Void> extension;

  PendingSummaryException(CompletableFuture<Void> extension) {
    super("the summary is being extended", null, false, /* writableStackTrace= */ false);
    this.extension = extension;
  }

  /** It completes normally, whatever the outcome of that read. */
  public CompletableFuture<Void> getExtension() {
    return extension;
  }
}
