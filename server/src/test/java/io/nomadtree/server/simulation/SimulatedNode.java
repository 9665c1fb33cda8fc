package io.nomadtree.server.simulation;

import io.nomadtree.server.storage.SyncMarker;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A machine, with a disk and a clock that outlast its processes. */
public final class SimulatedNode {
  private final Simulation simulation;
  private final int nodeId;
  private final Consumer<SimulatedProcess> program;
  private final Map<String, Long> delayMillisBySchedulerName = new HashMap<>();
  private MemoryStorageEngine disk = new MemoryStorageEngine();
  private SyncMarker marker = new MemoryMarker();
  private SimulatedProcess process;
  private boolean hasPower = true;
  private long clockOffsetMillis;
  private double cpuLoad;

  SimulatedNode(Simulation simulation, int nodeId, Consumer<SimulatedProcess> program) {
    this.simulation = simulation;
    this.nodeId = nodeId;
    this.program = program;
  }

  public int getNodeId() {
    return nodeId;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Starts a process and runs the program in it, unless one is running. */
  public void start() {
    if (process == null) {
      hasPower = true;
      SimulatedProcess started = new SimulatedProcess(simulation, this);
      process = started;
      started.runTask(() -> program.accept(started));
    }
  }

  /** Ends the process. Unflushed writes can be lost, and peers see their connections close. */
  public void kill() {
    if (process != null) {
      endProcess();
      simulation.getNetwork().closeConnections(nodeId);
    }
  }

  /** Like {@link #kill}, but peers get no hint, and the sync marker is cleared. */
  public void cutPower() {
    endProcess();
    hasPower = false;
    marker = new MemoryMarker();
  }

  /**
   * Runs the process's shutdown hook, and kills the process once that has completed. Then it runs
   * {@code onStopped}, unless the process has ended otherwise.
   */
  public void stopCleanly(Runnable onStopped) {
    SimulatedProcess stopping = process;
    if (stopping != null) {
      stopping.shutDown(
          () ->
              simulation.schedule(
                  () -> {
                    if (stopping.isAlive()) {
                      kill();
                      onStopped.run();
                    }
                  },
                  0));
    }
  }

  /** Kills the process inside a task, just before or after one of its next disk writes. */
  public void killDuringDiskWrite() {
    if (process != null) {
      disk.interruptAfter(simulation.getRandom().nextInt(8), this::kill);
    }
  }

  /** Holds back all tasks, timers and messages of the process. Its clocks keep running. */
  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Sets what the node measures, from 0 to 1. It slows nothing down. */
  public void setCpuLoad(double load) {
    cpuLoad = load;
  }

  /** Sets the error of the wall clock. Changing it makes the clock jump. */
  public void setClockOffset(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
  }

  /** Delays every task of one scheduler. For {@code raft-log}, this is the fsync latency. */
  public void setSchedulerDelay(String schedulerName, long delayMillis) {
    delayMillisBySchedulerName.put(schedulerName, delayMillis);
  }

  public MemoryStorageEngine getDisk() {
    return disk;
  }

  /** Returns a backup: the disk as a crash at this moment would leave it. */
  public MemoryStorageEngine copyDisk() {
    return disk.copyAfterCrash(simulation.getRandom());
  }

  /** Kills the process, and swaps in a backup or a new, empty engine. */
  public void replaceDisk(MemoryStorageEngine replacement) {
    kill();
    disk = replacement.copyAfterCrash(simulation.getRandom());
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  SyncMarker getMarker() {
    return marker;
  }

  boolean hasPower() {
    return hasPower;
  }

  double getCpuLoad() {
    return cpuLoad;
  }

  long getClockOffsetMillis() {
    return clockOffsetMillis;
  }

  long getSchedulerDelayMillis(String schedulerName) {
    return delayMillisBySchedulerName.getOrDefault(schedulerName, 0L);
  }

  private void endProcess() {
    process = null;
    disk = copyDisk();
  }

  private static final class MemoryMarker implements SyncMarker {
    private final LongBuffer extension = LongBuffer.allocate(EXTENSION_WORD_COUNT);
    private long value;

    @Override
    public long read() {
      return value;
    }

    @Override
    public void write(long newValue) {
      value = newValue;
    }

    @Override
    public LongBuffer getExtension() {
      return extension;
    }
  }
}
