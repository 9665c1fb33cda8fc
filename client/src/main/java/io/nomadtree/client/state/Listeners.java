package io.nomadtree.client.state;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The listeners of one kind of event. Thread-safe. */
public final class Listeners<T> {
  private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();

  /** Returns an action that removes {@code listener}. */
  public Runnable add(Consumer<T> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  void publish(T event) {
    listeners.forEach(listener -> callListener(listener, event));
  }

  /**
   * A listener's exception goes to the thread's uncaught exception handler. If it propagated, a
   * saved order would look unsaved to the caller, who would place it again.
   */
  public static <E extends @Nullable Object> void callListener(Consumer<E> listener, E event) {
    try {
      listener.accept(event);
    } catch (Throwable e) {
      // Kotlin code throws checked exceptions without declaring them.
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
