package io.nomadtree.simulator.device;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.simulator.report.SyncTiming;
import io.nomadtree.simulator.workload.FleetSettings.Link;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Slows and cuts the syncs of one device, and measures its wait. It passes everything through until
 * {@link #startMeasurement}. One thread uses it at a time.
 *
 * <p>The transfer time elapses before a request is sent and after its reply has been buffered. It
 * thus never overlaps the server's work, and subtracting it hides none of the server's time.
 */
public final class SimulatedLink implements Connection {
  private final Connection network;
  private final Link link;
  private final RandomGenerator random;

  private boolean isMeasuring;
  private long arrivalNanos;
  private long transferNanos;
  private long deliveryNanos;
  private long startDelayNanos;
  private long waitNanos;
  private long verdictWaitNanos;
  private long verdictDelayNanos;
  private long applyNanos;
  private int requestCount;
  private int failedConnectCount;
  private int dropCount;
  private long uploadByteCount;
  private long downloadByteCount;

  public SimulatedLink(Connection network, Link link, RandomGenerator random) {
    this.network = network;
    this.link = link;
    this.random = random;
  }

  /** Starts the wait at {@code scheduledArrivalNanos}, a past value of {@link System#nanoTime}. */
  public void startMeasurement(long scheduledArrivalNanos) {
    isMeasuring = true;
    arrivalNanos = scheduledArrivalNanos;
    deliveryNanos = scheduledArrivalNanos;
    transferNanos = 0;
    verdictWaitNanos = 0;
    verdictDelayNanos = 0;
    requestCount = 0;
    failedConnectCount = 0;
    dropCount = 0;
    uploadByteCount = 0;
    downloadByteCount = 0;
    startDelayNanos = measureWaitNanos();
  }

  /** Starts the apply time now, because the reply has waited in a {@link BufferedSync}. */
  public void restartApplyTime() {
    deliveryNanos = System.nanoTime();
  }

  /** Ends the apply time. Call it when the SDK has applied the download. */
  public void stopMeasurement() {
    isMeasuring = false;
    applyNanos = System.nanoTime() - deliveryNanos;
  }

  public SyncTiming getTiming() {
    return new SyncTiming(
        startDelayNanos / 1000,
        waitNanos / 1000,
        verdictWaitNanos / 1000,
        verdictDelayNanos / 1000,
        applyNanos / 1000,
        requestCount,
        failedConnectCount,
        dropCount,
        uploadByteCount,
        downloadByteCount);
  }

  @Override
  public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
      throws IOException {
    if (!isMeasuring) {
      network.sync(call, request, frameConsumer);
      return;
    }
    requestCount++;
    uploadByteCount += request.getSerializedSize();
    transfer(request.getSerializedSize(), link.uploadKilobitsPerSecond());
    List<SyncFrame> frames = new ArrayList<>();
    boolean willDrop = random.nextDouble() < link.dropProbability();
    try {
      network.sync(call, request, frame -> receiveFrame(frame, frames, willDrop));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (ConnectException e) {
      // The request was not sent.
      requestCount--;
      failedConnectCount++;
      throw e;
    } finally {
      waitNanos = measureWaitNanos();
      deliverFrames(frames, frameConsumer);
    }
  }

  @Override
  public <T extends Message> T send(Call call, String path, Message request, Parser<T> replyParser)
      throws IOException {
    try {
      return network.send(call, path, request, replyParser);
    } finally {
      waitNanos = measureWaitNanos();
    }
  }

  @Override
  public void close() {
    network.close();
  }

  /** A reply that will drop loses each frame with probability 1/2, and the last one for certain. */
  private void receiveFrame(SyncFrame frame, List<SyncFrame> frames, boolean willDrop) {
    if (willDrop && (frame.hasEnd() || random.nextBoolean())) {
      dropCount++;
      throw new UncheckedIOException(new IOException("the simulated link dropped"));
    }
    frames.add(frame);
    if (frame.getVerdicts().getVerdictsCount() > 0) {
      verdictWaitNanos = measureWaitNanos();
      verdictDelayNanos = verdictWaitNanos + transferNanos;
    }
  }

  private void deliverFrames(List<SyncFrame> frames, Consumer<SyncFrame> frameConsumer)
      throws InterruptedIOException {
    long byteCount = frames.stream().mapToLong(SyncFrame::getSerializedSize).sum();
    downloadByteCount += byteCount;
    transfer(byteCount, link.downloadKilobitsPerSecond());
    deliveryNanos = System.nanoTime();
    frames.forEach(frameConsumer);
  }

  private void transfer(long byteCount, int kilobitsPerSecond) throws InterruptedIOException {
    long startNanos = System.nanoTime();
    try {
      Thread.sleep(Duration.ofNanos(byteCount * 8_000_000 / kilobitsPerSecond));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during a simulated transfer");
    }
    transferNanos += System.nanoTime() - startNanos;
  }

  private long measureWaitNanos() {
    return System.nanoTime() - arrivalNanos - transferNanos;
  }
}
