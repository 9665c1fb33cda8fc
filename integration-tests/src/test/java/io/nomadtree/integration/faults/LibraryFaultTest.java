package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.integration.faults.FaultAgent.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Failures that MicroRaft and RocksDB report only in a status; journal/library-assumptions.md. */
final class LibraryFaultTest extends FaultTestBase {
  private static final int FAULTY_NODE_ID = 3;
  private static final int MAX_SORTED_RUN_COUNT = 32;

  /** Beside the runs: the file of the waiting flush, and outputs of unfinished compactions. */
  private static final int MAX_FILE_COUNT = MAX_SORTED_RUN_COUNT + 16;

  private int commitCount;

  @Test
  void nodeStopsAfterStoreExceptionAndRecoversAfterRestart() throws Exception {
    Path trigger = FaultAgent.restartNode(cluster, FAULTY_NODE_ID, Fault.RAFT_STORE_EXCEPTION);
    awaitPreferredLeaders();
    DeviceLoad load = startLoad();

    Files.createFile(trigger);
    waitUntil("the node stops", () -> !cluster.isRunning(FAULTY_NODE_ID));
    assertThat(cluster.getLogFile(FAULTY_NODE_ID)).content().contains("status=TERMINATED");
    load.awaitProgress();

    cluster.startNode(FAULTY_NODE_ID);
    awaitPreferredLeaders();
    // Every shard now needs the restarted node for its majority.
    cluster.killNode(1);
    load.awaitProgress();
    cluster.startNode(1);
  }

  /** It is skipped if strace is missing or may not attach to a process. */
  @Test
  void flushesWaitForCompactionAlsoAfterOneHasFailed() throws Exception {
    Path trigger = FaultAgent.restartNode(cluster, FAULTY_NODE_ID, Fault.FLUSH_BEFORE_WRITE);
    awaitPreferredLeaders();
    RecordedDevice rep = openRep("rep", 1);
    rep.setUrls(List.of(cluster.getUrl(1)));
    Path store = findStoreOfShard1();

    try (SyncTracer tracer = traceCompactions("error=ENOSPC")) {
      Files.createFile(trigger);
      waitUntil(
          "a compaction fails",
          () -> {
            tracer.assumeAttached();
            commitEdit(rep);
            return Files.readString(store.resolve("LOG")).contains("No space left on device");
          });
      Files.delete(trigger);
    }
    waitUntil("a compaction succeeds", () -> countFiles(store) < 10);

    try (var _ = traceCompactions("delay_enter=600s")) {
      Files.createFile(trigger);
      waitUntil(
          "the runs reach their limit",
          () -> {
            commitEdit(rep);
            return countFiles(store) > MAX_SORTED_RUN_COUNT;
          });
      for (int i = 0; i < 2 * MAX_FILE_COUNT; i++) {
        commitEdit(rep);
      }
      assertThat(countFiles(store)).isLessThanOrEqualTo(MAX_FILE_COUNT);
      Files.delete(trigger);
    }

    cluster.killNode(2);
    commitEdit(rep);
    cluster.startNode(2);
  }

  private Path findStoreOfShard1() throws IOException {
    Path stores = cluster.getDataDirectory(FAULTY_NODE_ID).resolve("stores");
    try (var matches = Files.newDirectoryStream(stores, "group-1-*")) {
      return matches.iterator().next();
    }
  }

  private SyncTracer traceCompactions(String injection) throws IOException {
    long pid = cluster.getPid(FAULTY_NODE_ID).orElseThrow();
    return SyncTracer.attach(pid, "rocksdb:low", injection, directory.resolve("strace.log"));
  }

  private void commitEdit(RecordedDevice rep) {
    rep.commit(SalesTree.createEdit(SalesTree.formatAccountPath(1, 0), "credit", ++commitCount));
  }

  private static long countFiles(Path store) throws IOException {
    try (Stream<Path> files = Files.list(store)) {
      return files.filter(file -> file.toString().endsWith(".sst")).count();
    }
  }
}
