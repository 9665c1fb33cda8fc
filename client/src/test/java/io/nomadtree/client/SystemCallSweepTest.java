package io.nomadtree.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.client.store.StoreException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Fails each system call on a store's files in turn, once, in another process that has loaded
 * {@code fault-injector.c}. Afterwards every saved order and attachment must reach the server.
 */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class SystemCallSweepTest {
  private static final int PAGE_BYTES = 4096;
  private static final int CONTROL_BYTES = 256;

  enum Phase {
    OPEN,
    FIRST_PAGE_REPAIR,
    TABLE_REPAIR,
    SAVE,
    UPLOAD,
    RESET
  }

  enum Fault {
    ENOENT(2),
    EIO(5),
    ENOSPC(28);

    final int errorNumber;

    Fault(int errorNumber) {
      this.errorNumber = errorNumber;
    }
  }

  @ParameterizedTest
  @EnumSource(Phase.class)
  void losesNothingIfOneCallFails(Phase phase, @TempDir Path parent) throws Exception {
    Path library = parent.resolve("fault-injector.so");
    try {
      String source = Path.of(getClass().getResource("/fault-injector.c").toURI()).toString();
      runProcess(new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), source));
    } catch (IOException commandNotFound) {
      abort("install a C compiler");
    }
    Path controlFile = Files.write(parent.resolve("control"), new byte[CONTROL_BYTES]);
    ProcessBuilder sweep =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx128m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            Sweep.class.getName(),
            phase.name());
    sweep.environment().put("LD_PRELOAD", library.toString());
    sweep.environment().put("FAULT_CONTROL_FILE", controlFile.toString());
    sweep.environment().put("FAULT_DIRECTORY", parent.toRealPath().resolve("stores").toString());

    runProcess(sweep);
  }

  private static void runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Sweeps the phase that its argument names. */
  static final class Sweep {
    private final ByteBuffer control;
    private final Phase phase;

    private Sweep(ByteBuffer control, Phase phase) {
      this.control = control;
      this.phase = phase;
    }

    public static void main(String[] arguments) throws IOException {
      try (RandomAccessFile file =
          new RandomAccessFile(System.getenv("FAULT_CONTROL_FILE"), "rw")) {
        ByteBuffer control =
            file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, CONTROL_BYTES);
        new Sweep(control.order(ByteOrder.nativeOrder()), Phase.valueOf(arguments[0]))
            .failEachCall();
      }
    }

    private void failEachCall() throws IOException {
      List<String> failures = new ArrayList<>();
      for (Fault fault : Fault.values()) {
        int callNumber = 0;
        for (boolean hasFailedCall = true; hasFailedCall; ) {
          Path directory = Path.of(System.getenv("FAULT_DIRECTORY"), fault + "-" + ++callNumber);
          SweepWorkload workload = new SweepWorkload();
          control.put(2 * Integer.BYTES, new byte[CONTROL_BYTES - 2 * Integer.BYTES]);
          try {
            runPhase(workload, directory, fault, callNumber);
            workload.checkArrival(directory);
          } catch (RuntimeException | AssertionError e) {
            failures.add(readFailedCall() + ": " + e);
          }
          hasFailedCall = !readFailedCall().isEmpty();
        }
        assertThat(callNumber).as("the calls that have failed with %s", fault).isGreaterThan(5);
      }
      assertThat(String.join("\n", failures)).isEmpty();
    }

    private void runPhase(SweepWorkload workload, Path directory, Fault fault, int callNumber)
        throws IOException {
      createStore(workload, directory);
      Device device = null;
      try {
        if (phase == Phase.SAVE || phase == Phase.UPLOAD || phase == Phase.RESET) {
          device = workload.openDevice(SqliteStore.open(directory));
        }
        control.putInt(Integer.BYTES, fault.errorNumber).putInt(0, callNumber);
        if (device == null) {
          device = workload.openDevice(SqliteStore.open(directory));
        } else if (phase == Phase.SAVE) {
          workload.saveOrder(device);
        } else if (phase == Phase.RESET) {
          device.resetCache();
        } else {
          workload.uploadAll(device);
        }
      } catch (StoreException e) {
        assertThat(readFailedCall()).as("the cause of %s", e).isNotEmpty();
      } finally {
        control.putInt(0, 0);
      }
      // What the fault has left in memory must not harm later work either.
      if (device != null) {
        try (Device continued = device) {
          workload.saveOrder(continued);
        }
      }
    }

    /** It has a replica, an uploaded order and a pending one. */
    private void createStore(SweepWorkload workload, Path directory) throws IOException {
      Files.createDirectories(directory);
      // Writing a real reserve would take most of the time.
      try (RandomAccessFile reserve = new RandomAccessFile(directory + "/reserve", "rw")) {
        reserve.setLength(5 << 20);
      }
      try (Device device = workload.openDevice(SqliteStore.open(directory))) {
        workload.saveOrder(device);
        workload.uploadAll(device);
        workload.saveOrder(device);
      }
      if (phase == Phase.FIRST_PAGE_REPAIR || phase == Phase.TABLE_REPAIR) {
        try (RandomAccessFile file = new RandomAccessFile(directory + "/device.sqlite", "rw")) {
          // The fourth page has the outbox. Without its type, only a scan finds its rows.
          file.seek(phase == Phase.TABLE_REPAIR ? 3 * PAGE_BYTES : 0);
          file.write(new byte[phase == Phase.TABLE_REPAIR ? 1 : PAGE_BYTES]);
        }
      }
    }

    private String readFailedCall() {
      byte[] text = new byte[CONTROL_BYTES - 2 * Integer.BYTES];
      control.get(2 * Integer.BYTES, text);
      return new String(text, StandardCharsets.UTF_8).trim();
    }
  }
}
