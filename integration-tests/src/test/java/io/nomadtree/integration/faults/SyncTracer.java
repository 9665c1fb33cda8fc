package io.nomadtree.integration.faults;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Delays or fails the {@code fdatasync} or other system calls of some threads of a process, with
 * strace.
 */
record SyncTracer(Process process) implements AutoCloseable {
  /**
   * Aborts the test if strace is missing.
   *
   * @param threadName a part of the threads' names, or empty for all threads, also later ones
   * @param injection strace's options, such as {@code error=ENOSPC}
   */
  static SyncTracer attach(long pid, String threadName, String injection, Path logFile)
      throws IOException {
    return attach(pid, threadName, "fdatasync", injection, logFile);
  }

  static SyncTracer attach(
      long pid, String threadName, String systemCall, String injection, Path logFile)
      throws IOException {
    boolean isWholeProcess = threadName.isEmpty();
    String threadIds = isWholeProcess ? "" + pid : String.join(",", listThreadIds(pid, threadName));
    try {
      return new SyncTracer(
          new ProcessBuilder(
                  "strace",
                  isWholeProcess ? "--follow-forks" : "--quiet=attach",
                  "--attach=" + threadIds,
                  "--trace=" + systemCall,
                  "--inject=" + systemCall + ":" + injection)
              .redirectError(logFile.toFile())
              .start());
    } catch (IOException commandNotFound) {
      return abort("install the package strace");
    }
  }

  /** Aborts the test if strace has exited, which means that it may not attach. */
  void assumeAttached() {
    if (!process.isAlive()) {
      abort("strace may not attach to the node");
    }
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }

  private static List<String> listThreadIds(long pid, String threadName) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      List<String> threadIds =
          threads
              .filter(thread -> readThreadName(thread).contains(threadName))
              .map(thread -> thread.getFileName().toString())
              .toList();
      if (threadIds.isEmpty()) {
        throw new IOException("pid=" + pid + " has no thread named " + threadName);
      }
      return threadIds;
    }
  }

  private static String readThreadName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException threadHasEnded) {
      return "";
    }
  }
}
