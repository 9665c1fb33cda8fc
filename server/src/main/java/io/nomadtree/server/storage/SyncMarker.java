package io.nomadtree.server.storage;

import java.nio.LongBuffer;

/**
 * One number that survives a process restart, but neither a reboot nor the move to another machine,
 * and that is not restored together with the data directory. One thread at a time uses it.
 */
public interface SyncMarker {
  int EXTENSION_WORD_COUNT = 511;

  /** Returns the last value written, or 0 if there is none. */
  long read();

  void write(long value);

  /** Returns further memory with the lifetime of the value. It is initially zero. */
  LongBuffer getExtension();

  /** Returns whether any write is known, even one whose value a reboot has erased. */
  default boolean hasBeenWritten() {
    return read() != 0;
  }
}
