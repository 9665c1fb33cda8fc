package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Failures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Requests that consist of several of an {@link ObjectStore}. */
public final class ObjectStores {
  private static final String PROBE_NAME = "probe";
  private static final ByteString PROBE_CONTENT = ByteString.copyFromUtf8("nomadtree");

  /** Leaves most of a store's connections to the uploads. */
  private static final int MAX_PARALLEL_DELETIONS = 8;

  private ObjectStores() {}

  /**
   * Fails with {@code MALFORMED} if the store ignores the condition of {@code putObjectIfAbsent},
   * or if an earlier probe had another key. It leaves one small object in the top directory.
   */
  public static CompletableFuture<Void> probeStore(ObjectStore store) {
    return store
        .putObjectIfAbsent(PROBE_NAME, PROBE_CONTENT)
        .thenCompose(_ -> getRequiredObject(store, PROBE_NAME))
        .thenCompose(_ -> store.putObjectIfAbsent(PROBE_NAME, PROBE_CONTENT))
        .thenAccept(
            isReplaced -> {
              if (isReplaced) {
                throw new NomadtreeException(
                    ErrorCode.MALFORMED,
                    "the object store ignores If-None-Match and has replaced an existing object, so"
                        + " a restore could not fence the old cluster");
              }
            });
  }

  /** Deletes all objects below {@code directory}. {@code executor} starts each step. */
  public static CompletableFuture<Void> deleteDirectory(
      ObjectStore store, String directory, Executor executor) {
    return deleteObjectsBefore(store, directory, directory + Character.MAX_VALUE, executor);
  }

  /** As {@link #deleteDirectory}, for the objects whose names sort before {@code endName}. */
  public static CompletableFuture<Void> deleteObjectsBefore(
      ObjectStore store, String directory, String endName, Executor executor) {
    return store
        .listDirectory(directory)
        .thenCompose(
            names -> {
              Queue<String> remaining = new ArrayDeque<>(names);
              remaining.removeIf(name -> name.compareTo(endName) >= 0);
              return Futures.repeat(
                  executor, () -> deleteNextEntries(store, remaining, endName, executor));
            });
  }

  /** Deletes a few objects or one directory, and yields whether any entry remains. */
  private static CompletableFuture<Boolean> deleteNextEntries(
      ObjectStore store, Queue<String> entries, String endName, Executor executor) {
    List<CompletableFuture<Void>> deletions = new ArrayList<>();
    while (!entries.isEmpty() && deletions.size() < MAX_PARALLEL_DELETIONS) {
      String name = entries.remove();
      if (name.endsWith("/")) {
        deletions.add(deleteObjectsBefore(store, name, endName, executor));
        break;
      }
      deletions.add(store.deleteObject(name));
    }
    return Futures.collect(deletions).thenApply(_ -> !entries.isEmpty());
  }

  /** Yields an empty result if {@code read} fails with a {@link DamagedObjectException}. */
  public static <T> CompletableFuture<Optional<T>> ignoreDamage(CompletableFuture<T> read) {
    return read.thenApply(Optional::of)
        .exceptionallyCompose(
            error ->
                Failures.unwrap(error) instanceof DamagedObjectException
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(error));
  }

  /** Fails with a {@link DamagedObjectException} if the object does not exist. */
  public static CompletableFuture<ByteString> getRequiredObject(ObjectStore store, String name) {
    return store
        .getObject(name)
        .thenApply(
            content -> content.orElseThrow(() -> new DamagedObjectException(name, "is missing")));
  }
}
