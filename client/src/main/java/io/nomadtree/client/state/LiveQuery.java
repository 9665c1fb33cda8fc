package io.nomadtree.client.state;

import io.nomadtree.client.query.QueryCache;
import io.nomadtree.client.view.TreeReader;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query after each change, and reports a result that differs from the last. One thread at a
 * time runs it, and takes over the changes that arrive meanwhile. So results arrive in order, and a
 * listener can transact without waiting for another thread. Internal to the SDK; thread-safe.
 */
public final class LiveQuery<T extends @Nullable Object> {
  private final LocalState local;
  private final Function<TreeReader, T> query;
  private final Consumer<T> resultListener;
  private final Consumer<RuntimeException> errorListener;
  private final Runnable removeListener;
  private final QueryCache.Lease lease;

  /** The changes that no finished run covers. It also orders the accesses to the last result. */
  private final AtomicInteger changeCount = new AtomicInteger();

  private @Nullable T lastResult;
  private boolean hasResult;
  private volatile boolean isClosed;

  /** Reports the first result. */
  public LiveQuery(
      LocalState local,
      Function<TreeReader, T> query,
      Consumer<T> resultListener,
      Consumer<RuntimeException> errorListener) {
    this.local = local;
    this.query = query;
    this.resultListener = resultListener;
    this.errorListener = errorListener;
    lease = local.queries.createLease();
    removeListener = local.changeListeners.add(cause -> processChange());
    processChange();
  }

  /** Ends the query. A run that another thread has begun can still report its result. */
  public void close() {
    isClosed = true;
    removeListener.run();
    lease.close();
  }

  private void processChange() {
    if (changeCount.getAndIncrement() > 0) {
      return;
    }
    for (int count = 1; count > 0 && !isClosed; count = changeCount.addAndGet(-count)) {
      Listeners.callListener(LiveQuery::runQuery, this);
    }
  }

  private void runQuery() {
    List<T> results;
    try {
      results = local.read(reader -> lease.runQuery(() -> listChangedResult(reader)));
    } catch (Exception e) {
      hasResult = false;
      errorListener.accept(
          e instanceof RuntimeException unchecked
              ? unchecked
              : new UndeclaredThrowableException(e));
      return;
    }
    results.forEach(resultListener);
  }

  /** Returns nothing if the result is unchanged. The listener may modify the instance it gets. */
  private List<T> listChangedResult(TreeReader reader) {
    T result = query.apply(reader);
    if (hasResult && Objects.equals(result, lastResult)) {
      return Collections.emptyList();
    }
    hasResult = true;
    lastResult = result;
    return Collections.singletonList(query.apply(reader));
  }
}
