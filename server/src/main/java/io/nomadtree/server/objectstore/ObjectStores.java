package io.nomadtree.server.objectstore;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;

/** Requests that consist of several of an {@link ObjectStore}. */
public final class ObjectStores {
  private static final String PROBE_NAME = "probe";
  private static final ByteString PROBE_CONTENT = ByteString.copyFromUtf8("nomadtree");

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

  /** Fails with a {@link DamagedObjectException} if the object does not exist. */
  public static CompletableFuture<ByteString> getRequiredObject(ObjectStore store, String name) {
    return store
        .getObject(name)
        .thenApply(
            content -> content.orElseThrow(() -> new DamagedObjectException(name, "is missing")));
  }
}
