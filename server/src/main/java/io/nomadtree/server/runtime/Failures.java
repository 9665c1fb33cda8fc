package io.nomadtree.server.runtime;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Classifies exceptions, and turns them into messages for users. */
public final class Failures {
  private Failures() {}

  /** Returns the cause behind the wrappers that futures and streams add. */
  public static Throwable unwrap(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    Throwable cause = failure.getCause();
    return isWrapper && cause != null ? unwrap(cause) : failure;
  }

  /**
   * Passes {@code failure} to the thread's handler of uncaught exceptions if it wraps a {@link
   * LinkageError}. Such an error recurs until the process ends, so a node's handler halts.
   */
  public static void escalateLinkageError(Throwable failure) {
    if (unwrap(failure) instanceof LinkageError error) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    }
  }

  /** Returns one line that names the cause of {@code failure}. */
  public static String describe(Throwable failure) {
    Throwable cause = unwrap(failure);
    String message = cause.getMessage();
    String description =
        switch (cause) {
          case NoSuchFileException _ -> message + ": no such file or directory";
          case AccessDeniedException _ -> message + ": permission denied";
          case FileAlreadyExistsException _ -> message + ": already exists";
          case NotDirectoryException _ -> message + ": not a directory";
          case InterruptedException _ -> "interrupted";
          default -> message == null || message.isBlank() ? cause.toString() : message;
        };
    return description.strip().replaceAll("\\s*\\R\\s*", " ");
  }
}
