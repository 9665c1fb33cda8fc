package io.nomadtree.simulator.control;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.nomadtree.simulator.report.DeviceOutcome;
import io.nomadtree.simulator.report.SyncTiming;
import io.nomadtree.simulator.wholesale.OfficeRound;
import io.nomadtree.simulator.workload.Workload;
import java.util.List;
import java.util.Map;

/**
 * What the coordinator and a device process tell each other. The process sends {@link Join}, and
 * then answers each of the coordinator's messages with any number of {@link Replied}, {@link
 * Audited}, {@link Synced} and {@link HistoryPart}, followed by {@link PhaseEnd} or {@link
 * Failure}. Until then, the coordinator answers each {@link ReadClock}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Message {
  /** Proves that the process belongs to the run. */
  record Join(String joinKey) implements Message {}

  /**
   * Gives the process its region, which it loads.
   *
   * @param caCertificate the PEM certificates to trust, or empty
   * @param tokens by subject
   * @param isRemote whether the process can be on another machine, and so needs {@link ReadClock}
   */
  record Assignment(
      Workload workload,
      int processIndex,
      List<String> urls,
      String caCertificate,
      Map<String, String> tokens,
      boolean isRemote)
      implements Message {}

  /** Runs the region's share of a round of the back office. */
  record RunRound(OfficeRound round) implements Message {}

  /** Reads the region back, in part also at {@code pastTimestamps}. */
  record Audit(List<Long> pastTimestamps) implements Message {}

  /** The region's lowest stock, and what its back office has done, by period and kind. */
  record Audited(long lowestStock, Map<String, Map<String, Long>> officeCounts)
      implements Message {}

  /** Syncs the devices that go offline after {@code step} steps of the history. */
  record GoOffline(int step) implements Message {}

  /** Fills the outboxes of the devices in a storm. */
  record PrepareStorm(int stormIndex) implements Message {}

  /** Fills every outbox and syncs every device, on a morning before the storms. */
  record RunMorning() implements Message {}

  /** Starts the arrivals {@code delayMillis} after the message, so that clocks need not agree. */
  record StartStorm(int stormIndex, int delayMillis) implements Message {}

  /** Makes the devices apply the replies that the storm has deferred. */
  record ApplyReplies() implements Message {}

  /** The servers have done their part of a sync in the storm. */
  record Replied(SyncTiming timing) implements Message {}

  /** Asks for the process's history, and ends the process. */
  record SendHistory() implements Message {}

  /** A device has ended its sync in the storm. */
  record Synced(DeviceOutcome outcome) implements Message {}

  /** The next bytes of the history file. */
  @SuppressWarnings("ArrayRecordComponent") // It is only serialized, and never compared.
  record HistoryPart(byte[] bytes) implements Message {}

  /** Asks for the coordinator's clock, by which the events of all processes are ordered. */
  record ReadClock() implements Message {}

  /** The coordinator's {@link System#nanoTime} after it received a {@link ReadClock}. */
  record ClockReading(long nanos) implements Message {}

  /** The phase is complete, and took {@code cpuSeconds} of the process. */
  record PhaseEnd(double cpuSeconds) implements Message {}

  /** The process cannot continue. */
  record Failure(String description) implements Message {}
}
