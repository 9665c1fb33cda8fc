package io.nomadtree.server.runtime;

import java.util.concurrent.Executor;

/**
 * The only source of time, randomness and threads for protocol classes, so that production and
 * deterministic simulation run the same code. All methods are thread-safe.
 */
public interface Environment {
  /**
   * Returns the Unix time. It can be wrong and can jump, so it serves only as one clock reading.
   */
  long getWallClockMillis();

  /** Returns a time that never decreases and has an arbitrary origin. */
  long getMonotonicMillis();

  /**
   * Returns the busy share of the machine's or container's CPU since the last call, from 0 to 1.
   */
  double measureCpuLoad();

  /** Returns how long a thread that is woken has recently waited for a core. */
  long getWakeUpMicros();

  /**
   * Returns the lasting part of that wait which other processes cause. Each call takes a sample, so
   * one scheduler calls it, about ten times a second.
   */
  long measureStarvationMicros();

  /** Returns how long a task has hung in a system call, or 0 if none has for 20 s. */
  int getHungTaskMillis();

  long nextRandomLong();

  /** Returns whether the node's code is still being compiled, which makes it a slow leader. */
  boolean isWarmingUp();

  /** Creates a scheduler. Its tasks need not all run on one thread. */
  Scheduler createScheduler(String name);

  /** Returns the pool for storage reads on the commit path. Its tasks can run concurrently. */
  Executor getCommitPool();

  /** Returns the pool for downloads, snapshot reads and other bulk work. */
  Executor getBulkPool();

  /** Returns how many tasks of that pool run at a time, which is at least 2. */
  int getBulkThreadCount();
}
