package io.nomadtree.simulator.fleet;

import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.simulator.control.ControlChannel;
import io.nomadtree.simulator.control.Message;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.plan.StormPlan;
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
  private final int processIndex;
  private final DeviceFactory devices;
  private final Path storeDirectory;
  private final List<DeviceProfile> profiles;
  private final SalesModel sales;
  private final Templates templates;
  private final Semaphore syncPermits;

  /**
   * By device index. A rep leaves once it has applied its reply in its last storm, which frees its
   * replica.
   */
  private final Map<Integer, Rep> reps = new ConcurrentHashMap<>();

  /** The storm that was prepared last, and its devices. */
  private StormPlan storm;

  private List<DeviceProfile> stormProfiles = List.of();

  RepGroup(
      Workload workload,
      int processIndex,
      DeviceFactory devices,
      Templates templates,
      Path storeDirectory) {
    this.workload = workload;
    this.processIndex = processIndex;
    storm = StormPlan.listStorms(workload).getFirst();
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
        profile -> addRep(profile, profile.getName()).goOffline());
  }

  /** Fills every outbox, and then syncs every device, unmeasured. */
  void runMorning() throws InterruptedException {
    List<Rep> allReps = List.copyOf(reps.values());
    Parallel.forEach(allReps, Runtime.getRuntime().availableProcessors(), Rep::workOffline);
    Parallel.forEach(allReps, CONCURRENT_MORNING_SYNC_COUNT, Rep::goOffline);
  }

  /**
   * Fills the outboxes of the devices in {@code next}, and creates those that have never synced.
   */
  void prepareStorm(StormPlan next) throws InterruptedException {
    storm = next;
    stormProfiles = next.listProfiles(processIndex);
    Parallel.forEach(
        stormProfiles,
        Runtime.getRuntime().availableProcessors(),
        profile -> {
          if (isNew(profile)) {
            addRep(profile, next.qualifyName(profile.getName()));
          } else {
            getRep(profile.index()).prepareStorm(next);
          }
        });
    // Otherwise the collector would promote the outboxes during the storm.
    System.gc();
  }

  /**
   * Starts each sync at its time, unless {@code maxConcurrentSyncCount} delays it, and reports it
   * to {@code coordinator}.
   */
  void runStorm(long startNanos, ControlChannel coordinator) throws InterruptedException {
    Parallel.runAll(
        stormProfiles.stream()
            .<Parallel.Task>map(profile -> () -> reconnect(profile, startNanos, coordinator))
            .toList());
  }

  /** Applies the replies that the storm has deferred, and reports those syncs. */
  void applyReplies(ControlChannel coordinator) throws InterruptedException {
    Parallel.forEach(
        stormProfiles.stream()
            .filter(
                profile -> {
                  Rep rep = reps.get(profile.index());
                  return rep != null && rep.hasDeferredReply();
                })
            .toList(),
        Runtime.getRuntime().availableProcessors(),
        profile -> finishStorm(profile, coordinator));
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
      Rep rep = getRep(profile.index());
      coordinator.send(new Message.Replied(rep.reconnect(arrivalNanos)));
      if (!rep.hasDeferredReply()) {
        finishStorm(profile, coordinator);
      }
    } finally {
      syncPermits.release();
    }
  }

  private void finishStorm(DeviceProfile profile, ControlChannel coordinator)
      throws IOException, InterruptedException {
    Rep rep = getRep(profile.index());
    coordinator.send(new Message.Synced(rep.finishStorm()));
    if (storm.isLast() || isNew(profile)) {
      reps.remove(profile.index());
      rep.close();
    } else {
      rep.suspendDevice();
    }
  }

  private Rep getRep(int deviceIndex) {
    return Objects.requireNonNull(reps.get(deviceIndex));
  }

  private Rep addRep(DeviceProfile profile, String deviceName) {
    DeviceStore store =
        switch (profile.kind()) {
          case COMPACT -> templates.createStore(profile.warehouse(), profile.lastSyncStep());
          case SQLITE -> SqliteStore.open(storeDirectory.resolve(profile.getName()));
          case FIRST_SYNC -> devices.createCompactStore();
        };
    Rep rep = new Rep(workload, profile, deviceName, sales, devices, store);
    reps.put(profile.index(), rep);
    return rep;
  }

  private static boolean isNew(DeviceProfile profile) {
    return profile.kind() == DeviceProfile.Kind.FIRST_SYNC;
  }
}
