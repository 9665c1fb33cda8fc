package io.nomadtree.client.store;

import org.jspecify.annotations.Nullable;

/**
 * The device store cannot be opened, read or written. A save that throws has no effect, unless this
 * is a {@link SaveOutcomeUnknownException}.
 */
public class StoreException extends RuntimeException {
  /** What the SDK does about the failure depends on it. */
  public enum Kind {
    /** A file could not be created or written, as on a full disk. */
    NO_SPACE,
    /** A file's content is invalid or unreadable. */
    DAMAGED,
    /** As {@link #DAMAGED}, in downloaded data. The next sync downloads it again. */
    REPLICA_DAMAGED,
    OTHER
  }

  private static final long serialVersionUID = 1L;

  private final Kind kind;

  public StoreException(String message, @Nullable Throwable cause) {
    this(Kind.OTHER, message, cause);
  }

  public StoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
