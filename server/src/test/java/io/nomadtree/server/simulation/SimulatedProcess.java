package io.nomadtree.server.simulation;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.StorageEngine;
import io.nomadtree.server.storage.SyncMarker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * One run of a node's program, and all that it sees of the world. Tasks start after random delays,
 * so schedulers and pools interleave differently for each seed. A task that throws fails the test.
 * Once the process has ended, none of its tasks run and none of its messages are sent.
 */
public final class SimulatedProcess implements Environment, Transport {
  private static final long START_WALL_CLOCK_MILLIS = 1_800_000_000_000L;

  private final Simulation simulation;
  private final SimulatedNode node;
  private final StorageEngine storage;
  private final SyncMarker marker;
  private final long monotonicOriginMillis;
  private final Map<Channel, Receiver> receivers = new EnumMap<>(Channel.class);
  private long bulkDelayMillis;
  private long commitDelayMillis;
  private boolean isWarmingUp;
  private final List<Runnable> heldTasks = new ArrayList<>();
  private boolean isPaused;
  private int hungTaskMillis;
  private long wakeUpMicros;

  private Supplier<CompletableFuture<?>> shutdownHook =
      () -> CompletableFuture.completedFuture(null);

  SimulatedProcess(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    storage = node.getDisk();
    marker = node.getMarker();
    monotonicOriginMillis = simulation.getRandom().nextInt();
  }

  @Override
  public boolean isWarmingUp() {
    return isWarmingUp;
  }

  public void setWarmingUp(boolean value) {
    isWarmingUp = value;
  }

  public int getNodeId() {
    return node.getNodeId();
  }

  public StorageEngine getStorage() {
    return storage;
  }

  public SyncMarker getMarker() {
    return marker;
  }

  public boolean isAlive() {
    return equals(node.getProcess());
  }

  @Override
  public double measureCpuLoad() {
    return node.getCpuLoad();
  }

  @Override
  public long getWallClockMillis() {
    return START_WALL_CLOCK_MILLIS + simulation.getNowMillis() + node.getClockOffsetMillis();
  }

  @Override
  public long getMonotonicMillis() {
    return monotonicOriginMillis + simulation.getNowMillis();
  }

  @Override
  public int getHungTaskMillis() {
    return hungTaskMillis;
  }

  /** Sets what the process measures. It blocks no task. */
  public void setHungTaskMillis(int value) {
    hungTaskMillis = value;
  }

  @Override
  public long getWakeUpMicros() {
    return wakeUpMicros;
  }

  @Override
  public long measureStarvationMicros() {
    return wakeUpMicros;
  }

  /** Sets what the process measures. It slows nothing down. */
  public void setWakeUpMicros(long value) {
    wakeUpMicros = value;
  }

  @Override
  public long nextRandomLong() {
    return simulation.getRandom().nextLong();
  }

  @Override
  public Scheduler createScheduler(String name) {
    return new SimulatedScheduler(name);
  }

  @Override
  public Executor getCommitPool() {
    return task -> scheduleTask(task, 1000 * commitDelayMillis + drawDelayMicros(200));
  }

  @Override
  public Executor getBulkPool() {
    return task -> scheduleTask(task, 1000 * bulkDelayMillis + drawDelayMicros(2000));
  }

  /** Adds to the time for which later tasks of the bulk pool wait, as on a saturated node. */
  public void setBulkDelay(long delayMillis) {
    bulkDelayMillis = delayMillis;
  }

  /** As {@link #setBulkDelay}, for the commit pool. */
  public void setCommitDelay(long delayMillis) {
    commitDelayMillis = delayMillis;
  }

  @Override
  public int getBulkThreadCount() {
    return 2;
  }

  @Override
  public void send(int targetNodeId, Channel channel, ByteString message) {
    if (isAlive()) {
      simulation.getNetwork().send(getNodeId(), targetNodeId, channel, message);
    }
  }

  @Override
  public void setReceiver(Channel channel, Receiver receiver) {
    receivers.put(channel, receiver);
  }

  void receive(int senderNodeId, Channel channel, ByteString message) {
    Receiver receiver = receivers.get(channel);
    if (receiver != null) {
      runTask(() -> receiver.onMessage(senderNodeId, message));
    }
  }

  void receiveDisconnect(int peerNodeId) {
    runTask(() -> receivers.values().forEach(receiver -> receiver.onDisconnect(peerNodeId)));
  }

  void pause() {
    isPaused = true;
  }

  void resume() {
    isPaused = false;
    heldTasks.forEach(task -> scheduleTask(task, 0));
    heldTasks.clear();
  }

  void runTask(Runnable task) {
    if (!isAlive()) {
      return;
    }
    if (isPaused) {
      heldTasks.add(task);
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      // The disk throws to unwind a task whose process was killed during a write.
      if (isAlive()) {
        throw e;
      }
    }
  }

  private void scheduleTask(Runnable task, long delayMicros) {
    simulation.scheduleMicros(() -> runTask(task), delayMicros);
  }

  /** One task in a hundred waits up to 50 times longer, as on a busy machine. */
  private long drawDelayMicros(int usualMaxMicros) {
    Random random = simulation.getRandom();
    return random.nextInt(random.nextInt(100) == 0 ? usualMaxMicros * 50 : usualMaxMicros);
  }

  private final class SimulatedScheduler implements Scheduler {
    private final String name;

    /** The first task is running or about to run. */
    private final Deque<Runnable> tasks = new ArrayDeque<>();

    SimulatedScheduler(String name) {
      this.name = name;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        scheduleFirstTask();
      }
    }

    @Override
    public Timer schedule(Runnable task, long delayMillis) {
      AtomicBoolean isCancelled = new AtomicBoolean();
      Runnable cancellableTask =
          () -> {
            if (!isCancelled.get()) {
              task.run();
            }
          };
      scheduleTask(() -> execute(cancellableTask), Math.max(delayMillis, 0) * 1000);
      return () -> isCancelled.set(true);
    }

    private void scheduleFirstTask() {
      long delayMicros = drawDelayMicros(100) + node.getSchedulerDelayMillis(name) * 1000;
      scheduleTask(this::runFirstTask, delayMicros);
    }

    private void runFirstTask() {
      tasks.element().run();
      tasks.remove();
      if (!tasks.isEmpty()) {
        scheduleFirstTask();
      }
    }
  }

  /** Sets what a clean stop runs and waits for. */
  public void setShutdownHook(Supplier<CompletableFuture<?>> hook) {
    shutdownHook = hook;
  }

  /** Has no effect after the first call. */
  void shutDown(Runnable onDone) {
    Supplier<CompletableFuture<?>> hook = shutdownHook;
    shutdownHook = CompletableFuture::new;
    createScheduler("shutdown")
        .execute(
            () -> {
              var _ = hook.get().thenRun(onDone);
            });
  }
}
