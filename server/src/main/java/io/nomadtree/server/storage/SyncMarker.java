package io.nomadtree.server.storage;

/**
 * One number that survives a process restart, but neither a reboot nor the move to another machine,
 * and that is not restored together with the data directory. One thread at a time uses it.
 */
public interface SyncMarker {
  /** Returns the last value written, or 0 if there is none. */
  long read();

  void write(long value);

  /** Returns whether any write is known, even one whose value a reboot has erased. */
  default boolean hasBeenWritten() {
    return read() != 0;
  }
}
