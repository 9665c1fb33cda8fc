package io.nomadtree.client;

import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.client.connection.WatchCall;
import io.nomadtree.client.state.ChangeCause;
import io.nomadtree.client.state.Listeners;
import io.nomadtree.client.state.LocalState;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.WatchRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a device in sync. One thread holds a live-update stream open, on any node that answers, and
 * another syncs when that reports a change or a transaction is saved. Both retry until this or the
 * device is closed, whatever the failure. The device's listeners report the results. Thread-safe.
 */
public final class LiveSync implements AutoCloseable {
  /** A sync or stream that is still failing after this long starts over. */
  private static final Duration RETRY_PERIOD = Duration.ofHours(1);

  /** The wait after a failure that a quick retry cannot fix. A saved transaction ends it. */
  private static final long FAILURE_DELAY_MILLIS = 30_000;

  /** The stream reports no resolution of a refusal. */
  private static final long REFUSAL_POLL_MILLIS = 15_000;

  /** A watermark that no device has. */
  private static final long UNCONDITIONAL = Long.MAX_VALUE;

  /**
   * A stream keeps the grants of its token, so it is obsolete once the downloaded scope differs.
   */
  private record Target(
      String subject, List<Subscription> subscriptions, List<Subscription> scope) {}

  private final Device device;
  private final LocalState local;
  private final ClientOptions options;
  private final Consumer<RuntimeException> failureListener;
  private final Thread watchThread = createThread("nomadtree-watch", this::runStreams);
  private final Thread syncThread = createThread("nomadtree-live-sync", this::runSyncs);

  /** Starts with the first pending attachment. */
  private final Thread attachmentThread = createThread("nomadtree-attachments", this::runUploads);

  private final Object lock = new Object();
  private Runnable listenerRemover = () -> {};
  private @Nullable Target watchedTarget;
  private @Nullable WatchCall stream;

  /** A sync is due while the device's watermark is below it. */
  private long requiredWatermark = UNCONDITIONAL;

  private volatile @Nullable Exception connectionFailure;
  private boolean hasReportedFailure;
  private boolean isUploadDue;
  private boolean isClosed;

  private LiveSync(
      Device device,
      LocalState local,
      ClientOptions options,
      Consumer<RuntimeException> failureListener) {
    this.device = device;
    this.local = local;
    this.options = options;
    this.failureListener = failureListener;
  }

  static LiveSync start(
      Device device,
      LocalState local,
      ClientOptions options,
      Consumer<RuntimeException> failureListener) {
    LiveSync live = new LiveSync(device, local, options, failureListener);
    live.listenerRemover = device.addChangeListener(live::handleLocalChange);
    live.watchThread.start();
    live.syncThread.start();
    return live;
  }

  /**
   * Returns why the device is offline, such as an unreachable node, an expired certificate or a
   * proxy's status. It is null while a stream is open, and before the first attempt has ended.
   */
  public @Nullable Exception getConnectionFailure() {
    return connectionFailure;
  }

  /** Stops the threads without waiting for them. A running sync stops after its current request. */
  @Override
  public void close() {
    synchronized (lock) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      if (stream != null) {
        stream.cancel();
      }
    }
    listenerRemover.run();
    for (Thread thread : List.of(watchThread, syncThread, attachmentThread)) {
      if (!thread.equals(Thread.currentThread())) {
        thread.interrupt();
      }
    }
  }

  private void handleLocalChange(ChangeCause cause) {
    switch (cause) {
      case SUBJECT_CHANGED,
          SUBSCRIPTIONS_CHANGED,
          CACHE_RESET,
          TRANSACTION_SAVED,
          REPLICA_DAMAGED ->
          requireWatermark(UNCONDITIONAL);
      case VERDICTS_RECEIVED, DOWNLOAD_APPLIED, RETRY_QUEUED -> {}
    }
    cancelObsoleteStream();
  }

  private void cancelObsoleteStream() {
    Target target = getTarget();
    synchronized (lock) {
      if (stream != null && !target.equals(watchedTarget)) {
        stream.cancel();
      }
    }
  }

  private Target getTarget() {
    DeviceState state = local.getState();
    return new Target(state.getSubject(), state.getSubscriptionsList(), state.getScopeList());
  }

  private void requireWatermark(long timestamp) {
    synchronized (lock) {
      requiredWatermark = Math.max(requiredWatermark, timestamp);
      lock.notifyAll();
    }
  }

  private void runSyncs() throws InterruptedException {
    while (true) {
      long timestamp;
      boolean hasRefusals = !device.getRefusals().isEmpty();
      synchronized (lock) {
        while (requiredWatermark == 0 && !isClosed) {
          if (hasRefusals) {
            lock.wait(REFUSAL_POLL_MILLIS);
            requiredWatermark = UNCONDITIONAL;
          } else {
            lock.wait();
          }
        }
        if (isClosed) {
          return;
        }
        timestamp = requiredWatermark;
        requiredWatermark = 0;
      }
      if (device.getWatermark() < timestamp) {
        if (syncAndRequestUpload()) {
          synchronized (lock) {
            hasReportedFailure = false;
          }
        } else if (Thread.interrupted()) {
          throw new InterruptedException("the sync was interrupted");
        } else {
          requireWatermark(timestamp);
        }
      }
    }
  }

  /** Returns whether the sync is complete. One whose download fails has stored its verdicts. */
  private boolean syncAndRequestUpload() {
    try {
      return device.sync(RETRY_PERIOD).isComplete();
    } finally {
      requestUpload();
    }
  }

  private void requestUpload() {
    if (device.getPendingAttachments().isEmpty()) {
      return;
    }
    synchronized (lock) {
      isUploadDue = true;
      if (attachmentThread.getState() == Thread.State.NEW && !isClosed) {
        attachmentThread.start();
      }
      lock.notifyAll();
    }
  }

  private void runUploads() throws InterruptedException {
    while (true) {
      long startMillis = options.clock().getMonotonicMillis();
      device.uploadAttachments(RETRY_PERIOD);
      boolean hasTimedOut =
          options.clock().getMonotonicMillis() - startMillis >= RETRY_PERIOD.toMillis();
      synchronized (lock) {
        isUploadDue |= hasTimedOut;
        while (!isUploadDue && !isClosed) {
          lock.wait();
        }
        if (isClosed) {
          return;
        }
        if (Thread.interrupted()) {
          throw new InterruptedException("the upload was interrupted");
        }
        isUploadDue = false;
      }
    }
  }

  private void runStreams() throws InterruptedException {
    while (true) {
      Failover failover = device.getServer().createFailover(RETRY_PERIOD);
      for (Call call = failover.createCall(); call != null; call = failover.createCall()) {
        Target target = getTarget();
        WatchCall opened =
            options
                .connection()
                .watch(
                    call,
                    WatchRequest.newBuilder().addAllSubscriptions(target.subscriptions).build());
        synchronized (lock) {
          if (isClosed) {
            return;
          }
          stream = opened;
          watchedTarget = target;
        }
        cancelObsoleteStream();
        Exception failure = readStream(opened, failover);
        if (target.equals(getTarget())) {
          connectionFailure = failure;
          options.clock().sleep(failover.recordFailure(failure));
        }
      }
    }
  }

  /** Returns the failure that ended the stream. */
  private Exception readStream(WatchCall opened, Failover failover) {
    try {
      opened.readFrames(
          frame -> {
            if (frame.hasError()) {
              throw new NomadtreeException(frame.getError());
            }
            connectionFailure = null;
            // The next stream again gets the shortest timeout for its first frame.
            failover.setTimeoutCount(0);
            failover.recordProgress();
            if (frame.hasChanged()) {
              long timestamp = frame.getChanged().getTimestamp();
              requireWatermark(timestamp == 0 ? UNCONDITIONAL : timestamp);
            }
          });
      return new IOException("the live-update stream was cut off");
    } catch (IOException | NomadtreeException e) {
      if (e instanceof NomadtreeException error && error.getCode() == ErrorCode.DEVICE_REVOKED) {
        // A sync uploads the outbox for review, and erases the replica.
        requireWatermark(UNCONDITIONAL);
      }
      return e;
    }
  }

  private interface Loop {
    void run() throws InterruptedException;
  }

  /**
   * Restarts {@code loop} after each failure, such as a rejected token or a full disk. An interrupt
   * is a failure too, because the app's supplier or listener can be its source.
   */
  private void runUntilClosed(Loop loop) {
    do {
      try {
        loop.run();
        return;
      } catch (Exception e) {
        var unused = Thread.interrupted();
        // A supplier in Kotlin throws checked exceptions without declaring them.
        reportFailure(e instanceof RuntimeException failure ? failure : new RuntimeException(e));
      }
    } while (waitAfterFailure());
  }

  private void reportFailure(RuntimeException failure) {
    boolean isNew;
    synchronized (lock) {
      isNew = !hasReportedFailure && !isClosed;
      hasReportedFailure = true;
    }
    if (isDeviceClosed()) {
      close();
    }
    if (isNew) {
      Listeners.callListener(failureListener, failure);
    }
  }

  /** Returns whether to continue. */
  @SuppressWarnings("WaitNotInLoop") // Waking early only retries early.
  private boolean waitAfterFailure() {
    synchronized (lock) {
      try {
        if (!isClosed) {
          lock.wait(FAILURE_DELAY_MILLIS);
        }
      } catch (InterruptedException e) {
        // close() sets isClosed before it interrupts.
      }
      requiredWatermark = UNCONDITIONAL;
      return !isClosed;
    }
  }

  private boolean isDeviceClosed() {
    try {
      var unused = device.getWatermark();
      return false;
    } catch (IllegalStateException e) {
      return true;
    }
  }

  private Thread createThread(String name, Loop loop) {
    Thread thread = new Thread(() -> runUntilClosed(loop), name);
    thread.setDaemon(true);
    return thread;
  }
}
