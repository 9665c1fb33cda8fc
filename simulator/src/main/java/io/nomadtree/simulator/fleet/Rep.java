package io.nomadtree.simulator.fleet;

import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.device.SimulatedDevice;
import io.nomadtree.simulator.device.SimulatedLink;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.report.DeviceOutcome;
import io.nomadtree.simulator.store.CompactStore;
import io.nomadtree.simulator.wholesale.OfflineWork;
import io.nomadtree.simulator.wholesale.SalesModel;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** One rep's device, from its last sync before the storm to its sync in it. Not thread-safe. */
final class Rep implements AutoCloseable {
  private final Workload workload;
  private final DeviceProfile profile;
  private final DeviceFactory devices;
  private final OfflineWork.Series workSeries;
  private Tablet tablet;
  private OfflineWork.Result work = OfflineWork.Result.EMPTY;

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
      SalesModel sales,
      DeviceFactory devices,
      DeviceStore store) {
    this.workload = workload;
    this.profile = profile;
    this.devices = devices;
    workSeries = new OfflineWork.Series(workload, sales, profile);
    tablet = openTablet("", store);
  }

  void goOffline() {
    tablet.device.sync();
    tablet.device.disconnect();
  }

  /**
   * Fills the outbox. Before the storm, a restored device is backed up halfway, syncs, and then
   * continues from the backup, whose transactions already have verdicts.
   */
  void workOffline(boolean precedesStorm) {
    fillOutbox(precedesStorm);
    // The local views are half of the process's heap.
    if (tablet.store instanceof CompactStore) {
      tablet.device.restart();
    }
  }

  private void fillOutbox(boolean precedesStorm) {
    if (!precedesStorm || !profile.isRestored()) {
      work = workSeries.queueTransactions(tablet.device.getSdk(), 1);
      return;
    }
    work = workSeries.queueTransactions(tablet.device.getSdk(), 0.5);
    DeviceStore backup = tablet.copyStore();
    goOffline();
    tablet.device.close();
    tablet = openTablet("-restored", backup);
    work = work.append(workSeries.queueTransactions(tablet.device.getSdk(), 0.5));
  }

  /** Runs the sync that was due at {@code arrivalNanos}, a value of {@link System#nanoTime}. */
  DeviceOutcome reconnect(long arrivalNanos) throws InterruptedException {
    String error =
        profile.hasConcurrentResend() ? syncWithCopy(arrivalNanos) : sync(tablet, arrivalNanos);
    return new DeviceOutcome(
        profile.index(),
        error,
        tablet.link.getTiming(),
        UploadAnalysis.summarize(work, tablet.device.getSdk()::findVerdict));
  }

  @Override
  public void close() {
    tablet.device.close();
  }

  private Tablet openTablet(String nameSuffix, DeviceStore store) {
    TreeLayout layout = new TreeLayout(workload.tree());
    SimulatedLink link =
        new SimulatedLink(
            devices.createConnection(),
            profile.link(),
            RandomStream.LINK.createRandom(workload.seed(), profile.index()));
    SimulatedDevice device =
        devices.openDevice(
            profile.getName() + nameSuffix, layout.getRepPrincipal(profile), store, link);
    device.getSdk().subscribe(layout.getRepSubscriptions(profile));
    return new Tablet(store, link, device);
  }

  /** Sends the same outbox from two devices at once, and returns the errors of both. */
  private String syncWithCopy(long arrivalNanos) throws InterruptedException {
    Tablet copy = openTablet("-copy", tablet.copyStore());
    Queue<String> errors = new ConcurrentLinkedQueue<>();
    try (SimulatedDevice _ = copy.device) {
      Parallel.forEach(List.of(tablet, copy), 2, source -> errors.add(sync(source, arrivalNanos)));
    }
    return errors.stream().filter(error -> !error.isEmpty()).collect(Collectors.joining("; "));
  }

  /** Returns why the sync did not complete, or the empty string. */
  private String sync(Tablet source, long arrivalNanos) {
    Duration timeout = Duration.ofSeconds(workload.storm().syncTimeoutSeconds());
    source.link.startMeasurement(arrivalNanos);
    try {
      SyncResult result = source.device.attemptSync(timeout, source.link::stopMeasurement);
      if (result.isComplete()) {
        return "";
      }
      // Drains the outbox outside the measurement, because the checker needs every verdict.
      source.device.attemptSync(timeout, () -> {});
      return "timed out; last failure: " + result.lastFailure();
    } catch (NomadtreeException e) {
      return e.getCode() + ": " + Failures.describe(e);
    }
  }
}
