package io.nomadtree.client.connection;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** The daemon threads that probe a second node for the slow calls of all clients. */
final class ProbeThreads {
  static final Executor POOL = Executors.newCachedThreadPool(ProbeThreads::createThread);
  static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(ProbeThreads::createThread);

  private ProbeThreads() {}

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "nomadtree-connect");
    thread.setDaemon(true);
    return thread;
  }
}
