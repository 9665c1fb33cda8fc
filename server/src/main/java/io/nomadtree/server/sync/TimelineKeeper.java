package io.nomadtree.server.sync;

import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.TimeCorrections;
import io.nomadtree.server.proto.ClockSteps;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.time.CorrectionPlanner;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the versions of the cluster's {@link Timeline} on the root's shard, whose leader runs it. A
 * version is used only once it is durable. Confined to the shard's scheduler.
 */
final class TimelineKeeper {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimelineKeeper.class);
  private static final long INTERVAL_MILLIS = 100;

  private final Leadership leadership;
  private final BooleanSupplier awaitsRestore;
  private final CorrectionPlanner planner;
  private ClockSteps steps;

  TimelineKeeper(Leadership leadership, BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.awaitsRestore = awaitsRestore;
    planner = new CorrectionPlanner(leadership.getTime());
    steps =
        Objects.requireNonNullElse(
            Messages.load(
                ClockSteps.parser(),
                leadership.getState().getStore(),
                ShardKeys.getClockStepsKey()),
            ClockSteps.getDefaultInstance());
  }

  static Timeline loadTimeline(KeyValueStore store) {
    TimeCorrections stored =
        Messages.load(TimeCorrections.parser(), store, ShardKeys.getTimelineKey());
    return stored == null ? Timeline.UNCORRECTED : new Timeline(stored);
  }

  /** Begins once a restore, which can bring a timeline, has finished. */
  void start() {
    if (awaitsRestore.getAsBoolean()) {
      leadership.schedule(this::start, INTERVAL_MILLIS);
      return;
    }
    leadership.getTime().updateTimeline(loadTimeline(leadership.getState().getStore()));
    leadership.getTime().observeTimestamp(leadership.getState().getCounters().getClock());
    checkTimeline();
  }

  private void checkTimeline() {
    planner
        .planTimeline(steps)
        .ifPresentOrElse(
            this::saveTimeline, () -> leadership.schedule(this::checkTimeline, INTERVAL_MILLIS));
  }

  private void saveTimeline(CorrectionPlanner.Plan plan) {
    Timeline timeline = plan.timeline();
    steps = plan.steps();
    LOGGER.warn(
        "Saving version {} of the timeline; timestamps are {} ms ahead of the clocks",
        timeline.getVersion(),
        leadership.getTime().getLeadMillis());
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    ShardState.addPut(writes, ShardKeys.getTimelineKey(), timeline.toMessage());
    ShardState.addPut(writes, ShardKeys.getClockStepsKey(), steps);
    leadership.whenDone(
        leadership.append(ShardEntry.newBuilder().setWrites(writes)),
        () -> {
          leadership.getTime().updateTimeline(timeline);
          leadership.schedule(this::checkTimeline, INTERVAL_MILLIS);
        });
  }
}
