package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Durable storage of whole objects outside the cluster. A read or a listing sees every write that
 * has completed, and never a part of an object. Thread-safe, and no method blocks.
 *
 * <p>A name has segments of letters, digits, {@code .}, {@code _} and {@code -}, separated by
 * {@code /}. No segment begins with a dot, and no name is a directory of another one.
 *
 * <p>A future completes on any thread. It fails with {@code UNAVAILABLE} if the store does not
 * answer or refuses the request. A write that has failed can still take effect, also later.
 */
public interface ObjectStore extends AutoCloseable {
  /** Creates or replaces an object. */
  CompletableFuture<Void> putObject(String name, ByteString content);

  /**
   * Creates an object, or yields false if the name exists. The existing object can come from an
   * earlier attempt of this very request, so a caller that needs to know compares its content.
   */
  CompletableFuture<Boolean> putObjectIfAbsent(String name, ByteString content);

  /** Yields an empty result if the object does not exist. */
  CompletableFuture<Optional<ByteString>> getObject(String name);

  /** Yields whether the object exists. It need not transfer or check the content. */
  default CompletableFuture<Boolean> hasObject(String name) {
    return getObject(name).thenApply(Optional::isPresent);
  }

  /**
   * Yields the full names of the objects directly in {@code directory}, and of its subdirectories,
   * in ascending order. The name of a directory ends with {@code /}, and that of the top one is
   * empty. A directory exists as long as an object is below it.
   */
  CompletableFuture<List<String>> listDirectory(String directory);

  /**
   * Makes an object durable that a read or a listing has found. Its writer can have been killed
   * before its write completed.
   */
  default CompletableFuture<Void> syncObject(String name) {
    return CompletableFuture.completedFuture(null);
  }

  /** Succeeds also if the object does not exist. Its absence is then durable. */
  CompletableFuture<Void> deleteObject(String name);

  /**
   * Deletes the content of writes whose process was killed, which no listing shows. A write that is
   * still running starts again.
   */
  default CompletableFuture<Void> deleteUnfinishedWrites() {
    return CompletableFuture.completedFuture(null);
  }

  /** Yields whether a deleted or replaced object can still be read as an earlier version. */
  default CompletableFuture<Boolean> keepsVersions() {
    return CompletableFuture.completedFuture(false);
  }

  @Override
  default void close() {}
}
