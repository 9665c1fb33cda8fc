package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocking requests of a store on threads of its own, so that a hung mount or server
 * occupies no worker of the node.
 */
abstract class BlockingObjectStore implements ObjectStore {
  private static final int THREAD_COUNT = 32;
  private static final int MAX_WAITING_REQUESTS = 4096;

  private final String location;
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(MAX_WAITING_REQUESTS),
          Thread.ofPlatform().daemon().name("object-store-", 1).factory());

  /** {@code location} names the store in error messages. */
  BlockingObjectStore(String location) {
    this.location = location;
    pool.allowCoreThreadTimeOut(true);
  }

  /** Returns false if {@code onlyIfAbsent} is set and the object exists. */
  abstract boolean write(String name, ByteString content, boolean onlyIfAbsent) throws IOException;

  abstract Optional<ByteString> read(String name) throws IOException;

  abstract boolean exists(String name) throws IOException;

  /** Returns the entries in any order. */
  abstract List<String> list(String directory) throws IOException;

  abstract void delete(String name) throws IOException;

  @Override
  public final CompletableFuture<Void> putObject(String name, ByteString content) {
    ObjectNames.checkName(name);
    return submitRequest("write " + name, () -> write(name, content, false)).thenAccept(_ -> {});
  }

  @Override
  public final CompletableFuture<Boolean> putObjectIfAbsent(String name, ByteString content) {
    ObjectNames.checkName(name);
    return submitRequest("create " + name, () -> write(name, content, true));
  }

  @Override
  public final CompletableFuture<Optional<ByteString>> getObject(String name) {
    ObjectNames.checkName(name);
    return submitRequest("read " + name, () -> read(name));
  }

  @Override
  public final CompletableFuture<Boolean> hasObject(String name) {
    ObjectNames.checkName(name);
    return submitRequest("find " + name, () -> exists(name));
  }

  @Override
  public final CompletableFuture<List<String>> listDirectory(String directory) {
    ObjectNames.checkDirectory(directory);
    return submitRequest(
        "list /" + directory,
        () -> list(directory).stream().filter(ObjectNames::isEntry).sorted().toList());
  }

  @Override
  public final CompletableFuture<Void> deleteObject(String name) {
    ObjectNames.checkName(name);
    return submitRequest(
            "delete " + name,
            () -> {
              delete(name);
              return true;
            })
        .thenAccept(_ -> {});
  }

  /** Requests that have been submitted still run. */
  @Override
  public void close() {
    pool.shutdown();
  }

  interface Request<T> {
    T run() throws IOException;
  }

  final <T> CompletableFuture<T> submitRequest(String description, Request<T> request) {
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            try {
              return request.run();
            } catch (IOException | UncheckedIOException e) {
              throw createError(description, Failures.describe(e), e);
            }
          },
          pool);
    } catch (RejectedExecutionException e) {
      String reason = pool.isShutdown() ? "it is closed" : MAX_WAITING_REQUESTS + " requests wait";
      return CompletableFuture.failedFuture(createError(description, reason, null));
    }
  }

  private NomadtreeException createError(
      String description, String reason, @Nullable Exception cause) {
    return new NomadtreeException(
        ErrorCode.UNAVAILABLE,
        "cannot %s in %s: %s".formatted(description, location, reason),
        cause);
  }
}
