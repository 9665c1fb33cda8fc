package io.nomadtree.client.state;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query after each change, and reports a result that differs from the last. One thread at a
 * time runs it, and takes over the changes that arrive meanwhile. So results arrive in order, and a
 * listener can transact without waiting for another thread. Internal to the SDK; thread-safe.
 */
public final class LiveQuery<T extends @Nullable Object> {
  private final Supplier<T> query;
  private final Consumer<T> resultListener;
  private final Consumer<RuntimeException> errorListener;
  private final Runnable removeListener;

  /** The changes that no finished run covers. It also orders the accesses to the last result. */
  private final AtomicInteger changeCount = new AtomicInteger();

  private @Nullable T lastResult;
  private boolean hasResult;
  private volatile boolean isClosed;

  /** Reports the first result. */
  public LiveQuery(
      Listeners<ChangeCause> changes,
      Supplier<T> query,
      Consumer<T> resultListener,
      Consumer<RuntimeException> errorListener) {
    this.query = query;
    this.resultListener = resultListener;
    this.errorListener = errorListener;
    removeListener = changes.add(cause -> processChange());
    processChange();
  }

  /** Ends the query. A run that another thread has begun can still report its result. */
  public void close() {
    isClosed = true;
    removeListener.run();
  }

  private void processChange() {
    if (changeCount.getAndIncrement() > 0) {
      return;
    }
    for (int count = 1; count > 0 && !isClosed; count = changeCount.addAndGet(-count)) {
      runQuery();
    }
  }

  private void runQuery() {
    T result;
    try {
      result = query.get();
    } catch (RuntimeException e) {
      hasResult = false;
      Listeners.callListener(errorListener, e);
      return;
    }
    if (!hasResult || !Objects.equals(result, lastResult)) {
      hasResult = true;
      lastResult = result;
      Listeners.callListener(resultListener, result);
    }
  }
}
