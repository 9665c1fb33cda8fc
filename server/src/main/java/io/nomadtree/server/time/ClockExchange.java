package io.nomadtree.server.time;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Timeline;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.proto.ClockMessage;
import io.nomadtree.server.proto.ClockReply;
import io.nomadtree.server.proto.ClockRequest;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the wall clocks of the cluster's nodes in turn, and updates this node's {@link
 * ClusterTime}. The replies also spread the timeline and the highest timestamp. While no clock
 * changes, a reading stays true, so it reads only two clocks a second. Its state is confined to its
 * own scheduler.
 */
public final class ClockExchange implements Transport.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockExchange.class);
  private static final long TICK_MILLIS = 250;

  /** Applies until the time is known, which should be before the node can win an election. */
  private static final long INITIAL_TICK_MILLIS = 50;

  private static final int MAX_REQUESTS_PER_TICK = 8;

  /** Between two requests while the time is confirmed and nothing changes. */
  private static final int STEADY_TICK_COUNT = 2;

  /** Exceeds the drift of a clock between two readings. */
  private static final long MIN_CHANGE_MILLIS = 50;

  /** How long the full rate lasts after a change. It covers a step and its correction. */
  private static final long ALERT_MILLIS = 10_000;

  /** A reading counts for this long plus two rounds through all nodes. */
  private static final long READING_LIFETIME_MILLIS = 3000;

  /** An earlier reading is from a clock that was never set. */
  private static final long MIN_WALL_CLOCK_MILLIS = Timestamps.toUnixMillis(0);

  private static final long MAX_CLOCK_ERROR_MILLIS = 1000;

  private final int nodeId;
  private final Environment environment;
  private final Transport transport;
  private final Supplier<List<Integer>> memberSource;
  private final ClusterTime time;
  private final Scheduler scheduler;
  private final long processId;
  private final ClockEstimator estimator = new ClockEstimator();
  private final Map<Integer, ClockEstimator.Reading> readingsByNodeId = new TreeMap<>();
  private int nextMemberIndex;
  private boolean isClockWrong;
  private long tickCount;
  private long timelineVersion;
  private long alertStartMillis;
  private long alertEndMillis = Long.MIN_VALUE;

  /** Until then, this node's requests report a change that it has seen itself. */
  private long reportEndMillis = Long.MIN_VALUE;

  /** {@code memberSource} returns the IDs of the nodes whose clocks count, on any thread. */
  public ClockExchange(
      int nodeId,
      Environment environment,
      Transport transport,
      Supplier<List<Integer>> memberSource,
      ClusterTime time) {
    this.nodeId = nodeId;
    this.environment = environment;
    this.transport = transport;
    this.memberSource = memberSource;
    this.time = time;
    scheduler = environment.createScheduler("clock");
    processId = environment.nextRandomLong();
    nextMemberIndex = nodeId;
  }

  public void start() {
    transport.setReceiver(Transport.Channel.CLOCK, this);
    scheduler.execute(this::tick);
  }

  @Override
  public void onMessage(int senderNodeId, ByteString bytes) {
    ClockMessage message = Messages.parse(ClockMessage.parser(), bytes);
    if (message.hasRequest()) {
      send(senderNodeId, ClockMessage.newBuilder().setReply(createReply(message.getRequest())));
      if (message.getRequest().getReportsChange()) {
        scheduler.execute(this::raiseRate);
      }
    } else if (message.getReply().getRequest().getProcessId() == processId) {
      long replyMillis = environment.getMonotonicMillis();
      scheduler.execute(() -> handleReply(senderNodeId, message.getReply(), replyMillis));
    }
  }

  @Override
  public void onDisconnect(int peerNodeId) {}

  private void tick() {
    updateEstimate();
    logClockError();
    List<Integer> members = memberSource.get();
    ClockRequest request =
        ClockRequest.newBuilder()
            .setProcessId(processId)
            .setMonotonicMillis(environment.getMonotonicMillis())
            .setCorrectionsVersion(time.getTimeline().getVersion())
            .setReportsChange(environment.getMonotonicMillis() < reportEndMillis)
            .build();
    int requestCount = Math.min(members.size(), selectRequestCount());
    for (int i = 0; i < requestCount; i++) {
      nextMemberIndex = (nextMemberIndex + 1) % members.size();
      if (members.get(nextMemberIndex) != nodeId) {
        send(members.get(nextMemberIndex), ClockMessage.newBuilder().setRequest(request));
      }
    }
    scheduler.schedule(this::tick, time.isKnown() ? TICK_MILLIS : INITIAL_TICK_MILLIS);
  }

  private int selectRequestCount() {
    if (timelineVersion != time.getTimeline().getVersion() || time.needsCorrection()) {
      timelineVersion = time.getTimeline().getVersion();
      reportChange();
    }
    ClockEstimator.Estimate estimate = time.getEstimate();
    if (!estimate.isConfirmed() || !estimate.hasMajority()) {
      raiseRate();
    }
    if (isAlerted()) {
      return MAX_REQUESTS_PER_TICK;
    }
    return tickCount++ % STEADY_TICK_COUNT == 0 ? 1 : 0;
  }

  private boolean isAlerted() {
    return environment.getMonotonicMillis() < alertEndMillis;
  }

  private void raiseRate() {
    if (!isAlerted()) {
      alertStartMillis = environment.getMonotonicMillis();
    }
    alertEndMillis = environment.getMonotonicMillis() + ALERT_MILLIS;
  }

  private void reportChange() {
    raiseRate();
    reportEndMillis = environment.getMonotonicMillis() + ClockEstimator.STEP_DELAY_MILLIS;
  }

  private ClockReply.Builder createReply(ClockRequest request) {
    ClockReply.Builder reply =
        ClockReply.newBuilder()
            .setRequest(request)
            .setWallClockMillis(environment.getWallClockMillis())
            .setHighestTimestamp(time.getHighestTimestamp())
            .setTimeTrackedSinceMillis(time.getTrackedSinceMillis());
    time.findConfirmedMillis().ifPresent(reply::setClusterTimeMillis);
    Timeline timeline = time.getTimeline();
    return timeline.getVersion() > request.getCorrectionsVersion()
        ? reply.setCorrections(timeline.toMessage())
        : reply;
  }

  private void handleReply(int senderNodeId, ClockReply reply, long replyMillis) {
    addReading(
        senderNodeId,
        reply.getWallClockMillis(),
        reply.getRequest().getMonotonicMillis(),
        replyMillis);
    if (reply.hasClusterTimeMillis()) {
      estimator.adoptOffset(reply.getClusterTimeMillis() - replyMillis);
      if (time.getTrackedSinceMillis() == 0) {
        time.setTrackedSinceMillis(reply.getTimeTrackedSinceMillis());
      }
    }
    if (reply.hasCorrections() || !time.getEstimate().isConfirmed()) {
      updateEstimate();
    }
    time.updateTimeline(new Timeline(reply.getCorrections()));
    time.observeTimestamp(reply.getHighestTimestamp());
  }

  /** The clock was read between the two monotonic times. Both clocks round down to 1 ms. */
  private void addReading(
      int clockNodeId, long wallClockMillis, long requestMillis, long replyMillis) {
    ClockEstimator.Reading known = readingsByNodeId.get(clockNodeId);
    if (wallClockMillis < MIN_WALL_CLOCK_MILLIS
        || (known != null && known.requestMillis() > requestMillis)) {
      return;
    }
    ClockEstimator.Reading added =
        new ClockEstimator.Reading(
            requestMillis, wallClockMillis - replyMillis - 1, wallClockMillis - requestMillis + 1);
    readingsByNodeId.put(clockNodeId, added);
    if (known != null && known.measureDistanceMillis(added) > MIN_CHANGE_MILLIS) {
      reportChange();
    }
  }

  private void updateEstimate() {
    List<Integer> members = memberSource.get();
    long startMillis = environment.getMonotonicMillis();
    long wallClockMillis = environment.getWallClockMillis();
    long nowMillis = environment.getMonotonicMillis();
    addReading(nodeId, wallClockMillis, startMillis, nowMillis);
    long lifetimeMillis = getLifetimeMillis(members.size(), nowMillis);
    readingsByNodeId.keySet().retainAll(members);
    readingsByNodeId
        .values()
        .removeIf(reading -> nowMillis - reading.requestMillis() > lifetimeMillis);
    time.setEstimate(
        estimator.update(
            readingsByNodeId.values(), members.size(), wallClockMillis - nowMillis, nowMillis));
    if (time.getTrackedSinceMillis() == 0 && time.getEstimate().isConfirmed()) {
      time.setTrackedSinceMillis(time.estimateUnixMillis());
      LOGGER.info(
          "No running node knew the time, which continues at {}; a step of the clocks while all nodes were stopped is not detected",
          Instant.ofEpochMilli(time.getTrackedSinceMillis()));
    }
  }

  private long getLifetimeMillis(int memberCount, long nowMillis) {
    long fullRateMillis =
        READING_LIFETIME_MILLIS + 2 * TICK_MILLIS * memberCount / MAX_REQUESTS_PER_TICK;
    return isAlerted() && nowMillis - alertStartMillis > fullRateMillis
        ? fullRateMillis
        : READING_LIFETIME_MILLIS + 2 * STEADY_TICK_COUNT * TICK_MILLIS * memberCount;
  }

  private void logClockError() {
    long errorMillis = time.getClockErrorMillis();
    if (time.getEstimate().isConfirmed()
        && isClockWrong != (Math.abs(errorMillis) > MAX_CLOCK_ERROR_MILLIS)) {
      isClockWrong = !isClockWrong;
      if (isClockWrong) {
        LOGGER.warn("The wall clock differs from the cluster's time by {} ms", errorMillis);
      } else {
        LOGGER.info("The wall clock agrees with the cluster's time again");
      }
    }
  }

  private void send(int targetNodeId, ClockMessage.Builder message) {
    transport.send(targetNodeId, Transport.Channel.CLOCK, message.build().toByteString());
  }
}
