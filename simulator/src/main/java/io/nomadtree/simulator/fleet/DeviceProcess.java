package io.nomadtree.simulator.fleet;

import io.nomadtree.server.runtime.Failures;
import io.nomadtree.simulator.checker.HistoryFile;
import io.nomadtree.simulator.control.ControlChannel;
import io.nomadtree.simulator.control.Message;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * A process that runs a share of the fleet for a coordinator. It stops, and deletes its files, when
 * the run ends or the coordinator's connection closes.
 */
public final class DeviceProcess {
  static final String JOIN_KEY_VARIABLE = "NOMADTREE_JOIN_KEY";

  private static final int HISTORY_PART_BYTES = 1 << 20;
  private static final Duration CLOCK_READING_DELAY = Duration.ofMillis(2);

  private final ControlChannel coordinator;
  private final Workspace workspace;
  private final BlockingQueue<Message> phases = new LinkedBlockingQueue<>();
  private final BlockingQueue<Message.ClockReading> clockReadings = new LinkedBlockingQueue<>();

  private interface Phase<T> {
    T run() throws IOException, InterruptedException;
  }

  private DeviceProcess(ControlChannel coordinator, Workspace workspace) {
    this.coordinator = coordinator;
    this.workspace = workspace;
  }

  /** Runs as a child of the coordinator. The arguments are its host, its port and a directory. */
  public static void main(String[] arguments) {
    try {
      joinRun(
          new InetSocketAddress(
              InetAddress.getByName(arguments[0]), Integer.parseInt(arguments[1])),
          Objects.requireNonNull(System.getenv(JOIN_KEY_VARIABLE)),
          Path.of(arguments[2]));
      System.exit(0);
    } catch (IOException | InterruptedException | RuntimeException e) {
      e.printStackTrace(System.err);
      System.exit(1);
    }
  }

  /** Returns when the run has ended. It keeps {@code workDirectory} if that is not null. */
  public static void joinRun(
      InetSocketAddress address, String joinKey, @Nullable Path workDirectory)
      throws IOException, InterruptedException {
    try (Workspace workspace = Workspace.create(workDirectory);
        ControlChannel coordinator =
            new ControlChannel(new Socket(address.getAddress(), address.getPort()))) {
      coordinator.send(new Message.Join(joinKey));
      DeviceProcess process = new DeviceProcess(coordinator, workspace);
      Parallel.runAll(List.of(process::receivePhases, process::runPhases));
    }
  }

  /** Runs beside the phases, so that a closed connection interrupts them. */
  private void receivePhases() throws IOException {
    Message message;
    do {
      try {
        message = coordinator.receive();
      } catch (EOFException e) {
        throw new IOException("the coordinator ended the run or rejected the join key", e);
      }
      if (message instanceof Message.ClockReading reading) {
        clockReadings.add(reading);
      } else {
        phases.add(message);
      }
    } while (!(message instanceof Message.SendHistory));
  }

  private void runPhases() throws IOException, InterruptedException {
    try {
      runAssignment((Message.Assignment) phases.take());
    } catch (IOException | RuntimeException e) {
      coordinator.send(new Message.Failure(Failures.describe(e)));
      throw e;
    }
  }

  private void runAssignment(Message.Assignment assignment)
      throws IOException, InterruptedException {
    Path historyFile = workspace.resolve("history");
    boolean isRemote = assignment.isRemote();
    try (HistoryFile history =
            isRemote
                ? HistoryFile.create(historyFile, this::readCoordinatorClock)
                : HistoryFile.create(historyFile);
        RegionDriver region = runPhase(history, isRemote, () -> loadRegion(assignment, history))) {
      while (true) {
        Message phase = phases.take();
        if (phase instanceof Message.SendHistory) {
          break;
        }
        var _ =
            runPhase(
                history,
                isRemote,
                () -> {
                  region.runPhase(phase);
                  return phase;
                });
      }
    }
    sendHistory(historyFile);
    coordinator.send(new Message.PhaseEnd(0));
  }

  /** Runs {@code phase}, reports its end, and returns its result. */
  private <T> T runPhase(HistoryFile history, boolean isRemote, Phase<T> phase)
      throws IOException, InterruptedException {
    double startCpuSeconds = getCpuSeconds();
    T result = isRemote ? runWithClockReadings(history, phase) : phase.run();
    coordinator.send(new Message.PhaseEnd(getCpuSeconds() - startCpuSeconds));
    return result;
  }

  /** The readings before and after {@code phase} order its events with those of other phases. */
  private static <T> T runWithClockReadings(HistoryFile history, Phase<T> phase)
      throws IOException, InterruptedException {
    history.measureTime();
    CompletableFuture<T> result = new CompletableFuture<>();
    Parallel.runAll(
        List.of(
            () -> result.complete(phase.run()),
            () -> {
              while (!result.isDone()) {
                Thread.sleep(CLOCK_READING_DELAY);
                history.measureTime();
              }
            }));
    history.measureTime();
    return result.join();
  }

  private long readCoordinatorClock() throws IOException, InterruptedException {
    coordinator.send(new Message.ReadClock());
    return clockReadings.take().nanos();
  }

  private RegionDriver loadRegion(Message.Assignment assignment, HistoryFile history)
      throws IOException, InterruptedException {
    Path caFile =
        assignment.caCertificate().isEmpty()
            ? null
            : Files.writeString(workspace.resolve("ca.pem"), assignment.caCertificate());
    DeviceFactory devices =
        new DeviceFactory(
            history,
            assignment.urls(),
            caFile,
            principal -> Objects.requireNonNull(assignment.tokens().get(principal.subject())),
            assignment.workload().computeIdentitySeed());
    return new RegionDriver(
        assignment.workload(),
        assignment.processIndex(),
        devices,
        coordinator,
        workspace.resolve("stores"));
  }

  private void sendHistory(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] part;
      do {
        part = input.readNBytes(HISTORY_PART_BYTES);
        coordinator.send(new Message.HistoryPart(part));
      } while (part.length == HISTORY_PART_BYTES);
    }
    Files.delete(file);
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }
}
