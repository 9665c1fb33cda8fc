package io.nomadtree.server.validation;

import java.util.function.Consumer;

/**
 * Ends the evaluation of one operation, because {@link TreeFacts} lacks something. The next round
 * of the commit gets all that was asked for.
 */
public final class MissingFact extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MissingFact() {
    super(null, null, false, false);
  }

  /** Runs {@code action} for all items before it throws, so that one round gets what they lack. */
  public static <T> void forEach(Iterable<T> items, Consumer<T> action) {
    MissingFact missing = null;
    for (T item : items) {
      try {
        action.accept(item);
      } catch (MissingFact e) {
        missing = e;
      }
    }
    if (missing != null) {
      throw missing;
    }
  }
}
