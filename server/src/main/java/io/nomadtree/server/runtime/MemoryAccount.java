package io.nomadtree.server.runtime;

import java.util.function.LongConsumer;

/**
 * Sums the estimated heap of one read. A method that raises the sum throws if the heap cannot be
 * reserved, so the read calls it before it allocates. Thread-safe.
 */
public final class MemoryAccount {
  private final LongConsumer reserver;
  private long heldBytes;
  private long largestTemporaryBytes;

  /** {@code reserver} gets each new sum. */
  public MemoryAccount(LongConsumer reserver) {
    this.reserver = reserver;
  }

  public synchronized void addBytes(long byteCount) {
    heldBytes += byteCount;
    reserver.accept(heldBytes + largestTemporaryBytes);
  }

  /** The read keeps the reservation, for what it adds later. */
  public synchronized void subtractBytes(long byteCount) {
    heldBytes -= byteCount;
  }

  /** For one of a series of objects, each of which is garbage once the next one exists. */
  public synchronized void reserveTemporary(long byteCount) {
    if (2 * byteCount > largestTemporaryBytes) {
      largestTemporaryBytes = 2 * byteCount;
      reserver.accept(heldBytes + largestTemporaryBytes);
    }
  }
}
