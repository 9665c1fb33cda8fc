package io.nomadtree.server.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A cursor that another thread opens later. Its first use waits for that. */
record DeferredCursor(CompletableFuture<KeyValueStore.Cursor> opened)
    implements KeyValueStore.Cursor {
  @Override
  public void seek(byte[] key) {
    awaitCursor().seek(key);
  }

  @Override
  public void next() {
    awaitCursor().next();
  }

  @Override
  public byte @Nullable [] getKey() {
    return awaitCursor().getKey();
  }

  @Override
  public byte[] getValue() {
    return awaitCursor().getValue();
  }

  @Override
  public void close() {
    var _ = opened.thenAccept(KeyValueStore.Cursor::close);
  }

  private KeyValueStore.Cursor awaitCursor() {
    try {
      return opened.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StorageException failure ? failure : e;
    }
  }
}
