package io.nomadtree.simulator.fleet;

import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.simulator.control.ControlChannel;
import io.nomadtree.simulator.control.Message;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.wholesale.SalesModel;
import io.nomadtree.simulator.wholesale.Templates;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** The devices of one process, through the phases of a run. One thread calls the methods. */
final class RepGroup implements AutoCloseable {
  private static final int CONCURRENT_PROVISION_COUNT = 12;
  private static final int CONCURRENT_MORNING_SYNC_COUNT = 48;

  private final Workload workload;
  private final DeviceFactory devices;
  private final Path storeDirectory;
  private final List<DeviceProfile> profiles;
  private final SalesModel sales;
  private final Templates templates;
  private final Semaphore syncPermits;

  /**
   * By device index. A rep leaves once it has applied its reply in the storm, which frees its
   * replica.
   */
  private final Map<Integer, Rep> reps = new ConcurrentHashMap<>();

  RepGroup(
      Workload workload,
      int processIndex,
      DeviceFactory devices,
      Templates templates,
      Path storeDirectory) {
    this.workload = workload;
    this.devices = devices;
    this.storeDirectory = storeDirectory;
    profiles = new FleetPlan(workload).getProfiles(processIndex);
    sales = new SalesModel(workload);
    this.templates = templates;
    int maxSyncCount = workload.storm().maxConcurrentSyncCount();
    syncPermits =
        new Semaphore(
            maxSyncCount == 0
                ? Integer.MAX_VALUE
                : Math.ceilDiv(maxSyncCount, workload.fleet().processCount()),
            true);
  }

  /** Creates and syncs the devices whose last sync follows {@code step} steps of the history. */
  void goOffline(int step) throws InterruptedException {
    Parallel.forEach(
        profiles.stream()
            .filter(profile -> !isNew(profile) && profile.lastSyncStep() == step)
            .toList(),
        CONCURRENT_PROVISION_COUNT,
        profile -> addRep(profile).goOffline());
  }

  /** Fills every outbox. Before the storm, it also creates the devices that have never synced. */
  void workOffline(boolean precedesStorm) throws InterruptedException {
    Parallel.forEach(
        List.copyOf(reps.values()),
        Runtime.getRuntime().availableProcessors(),
        rep -> rep.workOffline(precedesStorm));
    if (precedesStorm) {
      profiles.stream().filter(RepGroup::isNew).forEach(this::addRep);
      // Otherwise the collector would promote the outboxes during the storm.
      System.gc();
    }
  }

  /** Syncs every device that has worked offline, unmeasured. */
  void syncAll() throws InterruptedException {
    Parallel.forEach(List.copyOf(reps.values()), CONCURRENT_MORNING_SYNC_COUNT, Rep::goOffline);
  }

  /**
   * Starts each sync at its time, unless {@code maxConcurrentSyncCount} delays it, and reports it
   * to {@code coordinator}.
   */
  void runStorm(long startNanos, ControlChannel coordinator) throws InterruptedException {
    Parallel.runAll(
        profiles.stream()
            .<Parallel.Task>map(profile -> () -> reconnect(profile, startNanos, coordinator))
            .toList());
  }

  /** Applies the replies that the storm has deferred, and reports those syncs. */
  void applyReplies(ControlChannel coordinator) throws InterruptedException {
    Parallel.forEach(
        List.copyOf(reps.keySet()),
        Runtime.getRuntime().availableProcessors(),
        index -> finishStorm(index, coordinator));
  }

  @Override
  public void close() {
    reps.values().forEach(Rep::close);
  }

  private void reconnect(DeviceProfile profile, long startNanos, ControlChannel coordinator)
      throws IOException, InterruptedException {
    long arrivalNanos = startNanos + profile.arrivalMicros() * 1000;
    Thread.sleep(Duration.ofNanos(arrivalNanos - System.nanoTime()));
    syncPermits.acquire();
    try {
      Rep rep = Objects.requireNonNull(reps.get(profile.index()));
      coordinator.send(new Message.Replied(rep.reconnect(arrivalNanos)));
      if (!rep.hasDeferredReply()) {
        finishStorm(profile.index(), coordinator);
      }
    } finally {
      syncPermits.release();
    }
  }

  private void finishStorm(int deviceIndex, ControlChannel coordinator)
      throws IOException, InterruptedException {
    try (Rep rep = Objects.requireNonNull(reps.remove(deviceIndex))) {
      coordinator.send(new Message.Synced(rep.finishStorm()));
    }
  }

  private Rep addRep(DeviceProfile profile) {
    DeviceStore store =
        switch (profile.kind()) {
          case COMPACT -> templates.createStore(profile.warehouse(), profile.lastSyncStep());
          case SQLITE -> SqliteStore.open(storeDirectory.resolve(profile.getName()));
          case FIRST_SYNC -> devices.createCompactStore();
        };
    Rep rep = new Rep(workload, profile, sales, devices, store);
    reps.put(profile.index(), rep);
    return rep;
  }

  private static boolean isNew(DeviceProfile profile) {
    return profile.kind() == DeviceProfile.Kind.FIRST_SYNC;
  }
}
