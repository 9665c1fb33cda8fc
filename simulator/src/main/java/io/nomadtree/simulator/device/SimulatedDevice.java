package io.nomadtree.simulator.device;

import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.simulator.checker.DeviceRecorder;
import io.nomadtree.simulator.store.CompactStore;
import io.nomadtree.simulator.store.StoreDigests;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A device of the real SDK whose syncs are recorded for the checker. Not thread-safe. */
public final class SimulatedDevice implements AutoCloseable {
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(5);

  private final String name;
  private final ClientOptions options;
  private final DeviceStore store;
  private final DeviceRecorder recorder;
  private @Nullable Device device;

  SimulatedDevice(String name, DeviceStore store, ClientOptions options, DeviceRecorder recorder) {
    this.name = name;
    this.options = options;
    this.store = store;
    this.recorder = recorder;
    device = Device.open(store, options);
  }

  /** Returns the SDK's device, for everything but syncs. */
  public Device getSdk() {
    if (device == null) {
      device = Device.open(store, options);
    }
    return device;
  }

  /** Replaces the subscriptions and syncs. */
  public SyncResult sync(List<Subscription> subscriptions) {
    getSdk().subscribe(subscriptions);
    return sync();
  }

  /** Syncs, or throws {@link IllegalStateException} if the sync does not complete. */
  public SyncResult sync() {
    SyncResult result = attemptSync(SYNC_TIMEOUT);
    if (!result.isComplete()) {
      throw new IllegalStateException(
          "sync of " + name + " did not complete: " + result.lastFailure());
    }
    return result;
  }

  /** Syncs until {@code timeout}. */
  public SyncResult attemptSync(Duration timeout) {
    recorder.recordSyncStart(store.readState().getSubscriptionsList());
    return recordResult(getSdk().sync(timeout));
  }

  /** Starts a sync, and returns when its first reply is buffered. */
  public BufferedSync startSync(Duration timeout) {
    recorder.recordSyncStart(store.readState().getSubscriptionsList());
    return new BufferedSync(getSdk().startSync(timeout), options);
  }

  /**
   * Runs the rest of {@code sync}.
   *
   * @param onReturn runs as soon as the SDK returns, before the replica is hashed
   */
  public SyncResult finishSync(BufferedSync sync, Runnable onReturn) throws InterruptedException {
    SyncResult result;
    try {
      result = sync.finishSession();
    } finally {
      onReturn.run();
    }
    return recordResult(result);
  }

  private SyncResult recordResult(SyncResult result) {
    if (result.isComplete()) {
      DeviceState state = store.readState();
      recorder.recordSyncEnd(
          state.getWatermark(), state.getScopeList(), StoreDigests.computeDigest(store));
    }
    return result;
  }

  /** Closes the device's socket, so that its next sync has to connect. */
  public void disconnect() {
    options.connection().close();
  }

  /** Closes the app until its next use, and packs its store, if that is a compact one. */
  public void suspendApp() {
    if (store instanceof CompactStore compact) {
      close();
      compact.packContent();
    }
  }

  @Override
  public void close() {
    if (device != null) {
      device.close();
      device = null;
    }
  }
}
