package io.nomadtree.simulator.fleet;

import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.simulator.device.BufferedSync;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.device.SimulatedDevice;
import io.nomadtree.simulator.device.SimulatedLink;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.plan.StormPlan;
import io.nomadtree.simulator.report.DeviceOutcome;
import io.nomadtree.simulator.report.SyncTiming;
import io.nomadtree.simulator.store.CompactStore;
import io.nomadtree.simulator.store.PackedTransactions;
import io.nomadtree.simulator.wholesale.OfflineWork;
import io.nomadtree.simulator.wholesale.SalesModel;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One rep's device, from its last sync before the storms to its syncs in them. Not thread-safe. */
final class Rep implements AutoCloseable {
  private final Workload workload;
  private final DeviceProfile profile;
  private final DeviceFactory devices;
  private final OfflineWork.Series workSeries;
  private Tablet tablet;
  private PackedTransactions transactions = new PackedTransactions(List.of());
  private int rejectedOrderCount;
  private @Nullable BufferedSync deferredSync;
  private String error = "";
  private String copyName = "";

  /** A store, with the device that has opened it. */
  private record Tablet(DeviceStore store, SimulatedLink link, SimulatedDevice device) {
    /** The plan selects only devices with a compact store for copies. */
    DeviceStore copyStore() {
      return ((CompactStore) store).createCopy();
    }
  }

  Rep(
      Workload workload,
      DeviceProfile profile,
      String deviceName,
      SalesModel sales,
      DeviceFactory devices,
      DeviceStore store) {
    this.workload = workload;
    this.profile = profile;
    this.devices = devices;
    workSeries = new OfflineWork.Series(workload, sales, profile);
    tablet = openTablet(deviceName, store);
  }

  void goOffline() {
    tablet.device.sync();
    suspendDevice();
  }

  void suspendDevice() {
    tablet.device.disconnect();
    tablet.device.suspendApp();
  }

  /** Fills the outbox. */
  void workOffline() {
    keepWork(queueTransactions(1));
  }

  /**
   * Fills the outbox for {@code storm}. A restored device is backed up halfway, syncs, and then
   * continues from the backup, whose transactions already have verdicts.
   */
  void prepareStorm(StormPlan storm) {
    copyName = storm.qualifyName(profile.getName() + "-copy");
    if (!profile.isRestored()) {
      workOffline();
      return;
    }
    OfflineWork.Result work = queueTransactions(0.5);
    DeviceStore backup = tablet.copyStore();
    goOffline();
    tablet.device.close();
    tablet = openTablet(storm.qualifyName(profile.getName() + "-restored"), backup);
    keepWork(work.append(queueTransactions(0.5)));
  }

  private OfflineWork.Result queueTransactions(double share) {
    return workSeries.queueTransactions(tablet.device.getSdk(), share);
  }

  private void keepWork(OfflineWork.Result work) {
    transactions = new PackedTransactions(work.transactions());
    rejectedOrderCount = work.rejectedOrderCount();
    tablet.device.suspendApp();
  }

  /**
   * Runs the sync that was due at {@code arrivalNanos}, a value of {@link System#nanoTime}, until
   * the servers have done their part.
   */
  SyncTiming reconnect(long arrivalNanos) throws InterruptedException {
    if (profile.hasConcurrentResend()) {
      error = syncWithCopy(arrivalNanos);
    } else {
      BufferedSync sync = startSync(tablet, arrivalNanos);
      if (workload.storm().defersReplies() && sync.hasCompleteReply()) {
        deferredSync = sync;
        tablet.device.disconnect();
      } else {
        error = finishSync(tablet, sync);
      }
    }
    return tablet.link.getTiming();
  }

  boolean hasDeferredReply() {
    return deferredSync != null;
  }

  /** Applies a deferred reply, and returns the result of {@link #reconnect}. */
  DeviceOutcome finishStorm() throws InterruptedException {
    if (deferredSync != null) {
      tablet.link.restartApplyTime();
      error = finishSync(tablet, deferredSync);
      deferredSync = null;
    }
    return new DeviceOutcome(
        profile.index(),
        error,
        tablet.link.getTiming(),
        UploadAnalysis.summarize(
            new OfflineWork.Result(transactions.unpackTransactions(), rejectedOrderCount),
            tablet.device.getSdk()::findVerdict));
  }

  @Override
  public void close() {
    tablet.device.close();
  }

  private Tablet openTablet(String name, DeviceStore store) {
    TreeLayout layout = new TreeLayout(workload.tree());
    SimulatedLink link =
        new SimulatedLink(
            devices.createConnection(),
            profile.link(),
            RandomStream.LINK.createRandom(workload.seed(), profile.index()));
    SimulatedDevice device = devices.openDevice(name, layout.getRepPrincipal(profile), store, link);
    device.getSdk().subscribe(layout.getRepSubscriptions(profile));
    return new Tablet(store, link, device);
  }

  /** Sends the same outbox from two devices at once, and returns the errors of both. */
  private String syncWithCopy(long arrivalNanos) throws InterruptedException {
    Tablet copy = openTablet(copyName, tablet.copyStore());
    Queue<String> errors = new ConcurrentLinkedQueue<>();
    try (SimulatedDevice _ = copy.device) {
      Parallel.runAll(
          Stream.of(tablet, copy)
              .<Parallel.Task>map(
                  source -> () -> errors.add(finishSync(source, startSync(source, arrivalNanos))))
              .toList());
    }
    return errors.stream().filter(text -> !text.isEmpty()).collect(Collectors.joining("; "));
  }

  private BufferedSync startSync(Tablet source, long arrivalNanos) {
    source.link.startMeasurement(arrivalNanos);
    return source.device.startSync(getSyncTimeout());
  }

  private Duration getSyncTimeout() {
    return Duration.ofSeconds(workload.storm().syncTimeoutSeconds());
  }

  /** Returns why the sync did not complete, or the empty string. */
  private String finishSync(Tablet source, BufferedSync sync) throws InterruptedException {
    try {
      SyncResult result = source.device.finishSync(sync, source.link::stopMeasurement);
      if (result.isComplete()) {
        return "";
      }
      // Drains the outbox outside the measurement, because the checker needs every verdict.
      source.device.attemptSync(getSyncTimeout());
      return "timed out; last failure: " + result.lastFailure();
    } catch (NomadtreeException e) {
      return e.getCode() + ": " + Failures.describe(e);
    }
  }
}
