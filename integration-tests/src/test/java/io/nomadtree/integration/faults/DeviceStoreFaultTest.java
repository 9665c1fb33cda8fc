package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.storage.DiskFaults;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Kills a device's process, and restores and clones its SQLite store. */
final class DeviceStoreFaultTest extends FaultTestBase {
  private static final Principal REP = SyncingProcess.PRINCIPAL;

  @Test
  void deviceKilledAtAnyPointOfSyncLosesAndRepeatsNothing() throws Exception {
    closeDevice(openRep("rep", 1, SqliteStore.open(directory.resolve("rep"))));
    startLoad();
    int savedCount = 0;
    List<SyncFrame.KindCase> stopFrames =
        List.of(
            SyncFrame.KindCase.VERDICTS,
            SyncFrame.KindCase.CHUNK,
            SyncFrame.KindCase.RESUME_TOKEN,
            SyncFrame.KindCase.END);
    for (SyncFrame.KindCase frameKind : stopFrames) {
      for (boolean waitsForKill : List.of(true, false)) {
        office.commit(SalesTree.createCatalogUpdate(60));
        killDeviceAt(frameKind, waitsForKill, "device-" + savedCount++);
      }
    }

    RecordedDevice rep = openStore("rep");
    rep.recordReplica();
    assertThat(rep.readDecimal("/key-account", "orderCount").intValue()).isEqualTo(savedCount);
    rep.sync();
    assertThat(rep.readDecimal("/key-account", "orderCount").intValue()).isEqualTo(savedCount);
  }

  @Test
  void restoredDeviceRepeatsNoOldOrderAndLosesNoNewOne() throws Exception {
    RecordedDevice rep = copyStoreWithPendingOrder("restored");
    rep.commit(SalesTree.createThreeShardOrder(1));
    Verdict lostEdit = rep.commit(SalesTree.createEdit("/territory-1/account-0", "credit", 1));
    closeDevice(rep);

    RecordedDevice restored = openStore("restored");
    restored.transact(SalesTree.createThreeShardOrder(1));
    restored.transact(SalesTree.createEdit("/territory-1/account-0", "credit", 2));
    List<Verdict> verdicts = restored.sync();

    assertAllCommitted(verdicts.subList(0, 2), 2);
    assertThat(verdicts.get(2).getConflict().getTransaction()).isEqualTo(lostEdit.getTransaction());
    assertThat(restored.readDecimal("/key-account", "orderCount")).isEqualByComparingTo("3");
  }

  @Test
  void clonesThatSyncAtOnceShareOldOrdersAndKeepNewOnes() throws Exception {
    RecordedDevice original = copyStoreWithPendingOrder("clone");
    List<Future<?>> tasks = new ArrayList<>();
    for (RecordedDevice device : List.of(original, openStore("clone"))) {
      tasks.add(
          startTask(
              () -> {
                for (int i = 0; i < 20; i++) {
                  device.commit(SalesTree.createThreeShardOrder(1));
                }
                return null;
              }));
    }
    for (Future<?> task : tasks) {
      task.get();
    }

    office.sync();
    assertThat(office.readDecimal("/key-account", "orderCount")).isEqualByComparingTo("41");
  }

  /** Returns the original device. */
  private RecordedDevice copyStoreWithPendingOrder(String copyName) throws IOException {
    RecordedDevice rep = openRep("rep", 1, SqliteStore.open(directory.resolve("rep")));
    rep.transact(SalesTree.createThreeShardOrder(1));
    closeDevice(rep);
    DiskFaults.copyDirectory(directory.resolve("rep"), directory.resolve(copyName));
    return openStore("rep");
  }

  private RecordedDevice openStore(String name) {
    return openDevice(name, REP, SqliteStore.open(directory.resolve(name)));
  }

  /** Unless the process {@code waitsForKill}, SIGKILL races with its processing of the frame. */
  private void killDeviceAt(SyncFrame.KindCase frameKind, boolean waitsForKill, String processName)
      throws Exception {
    Path errorFile = directory.resolve(processName + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                // A killed process leaves its extracted native libraries there.
                "-Djava.io.tmpdir=" + directory,
                SyncingProcess.class.getName(),
                directory.resolve("rep").toString(),
                createHistoryPath(processName).toString(),
                cluster.getUrl(1),
                issueToken(REP),
                frameKind.name(),
                Boolean.toString(waitsForKill))
            .redirectError(errorFile.toFile());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    try (BufferedReader output = process.inputReader()) {
      assertThat(output.readLine()).as("see %s", errorFile).isEqualTo(frameKind.name());
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
