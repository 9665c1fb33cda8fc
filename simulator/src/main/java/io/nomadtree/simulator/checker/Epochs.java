package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.EpochOrigin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The restores of a history, which form a tree of epochs. Not thread-safe. */
final class Epochs {
  private static final int FIRST_EPOCH = 1;

  private final Map<Integer, EpochOrigin> origins = new HashMap<>();

  /** The time at which a device first received something of each epoch. */
  private final Map<Integer, Long> firstTimesNanos =
      new HashMap<>(Map.of(FIRST_EPOCH, Long.MIN_VALUE));

  /** Returns the first epoch in place of 0. */
  static int normalize(int epoch) {
    return epoch == 0 ? FIRST_EPOCH : epoch;
  }

  void addEvent(HistoryEvent event) {
    Stream.concat(
            event.getEpoch().getOriginsList().stream(),
            event.getUpload().getEpochOriginsList().stream())
        .forEach(origin -> origins.put(origin.getEpoch(), origin));
    addEpoch(event.getEpoch().getEpoch(), event.getTimeNanos());
    event
        .getVerdicts()
        .getVerdictsList()
        .forEach(verdict -> addEpoch(verdict.getEpoch(), event.getTimeNanos()));
  }

  boolean hasRestore() {
    return !origins.isEmpty();
  }

  /** Returns the cut of the restore that began {@code epoch}, or 0. */
  long getLastCut(int epoch) {
    return origins.getOrDefault(epoch, EpochOrigin.getDefaultInstance()).getTimestamp();
  }

  /** Returns the epochs in the order of their use. */
  List<Integer> listEpochs() {
    for (int epoch : firstTimesNanos.keySet()) {
      if (epoch != FIRST_EPOCH && !origins.containsKey(epoch)) {
        throw new IllegalArgumentException("no device recorded the origin of epoch " + epoch);
      }
    }
    return firstTimesNanos.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the timestamp up to which two epochs have the same history. */
  long getSharedTimestamp(int left, int right) {
    Map<Integer, Long> rightLimits = getAncestorLimits(right);
    long shared = 0;
    for (Map.Entry<Integer, Long> limit : getAncestorLimits(left).entrySet()) {
      shared =
          Math.max(
              shared, Math.min(limit.getValue(), rightLimits.getOrDefault(limit.getKey(), 0L)));
    }
    return shared;
  }

  /** Returns {@code epoch} and its ancestors, each with the last timestamp that it inherits. */
  Map<Integer, Long> getAncestorLimits(int epoch) {
    Map<Integer, Long> limits = new HashMap<>(Map.of(normalize(epoch), Long.MAX_VALUE));
    long limit = Long.MAX_VALUE;
    for (EpochOrigin origin = origins.get(epoch);
        origin != null;
        origin = origins.get(origin.getParentEpoch())) {
      limit = Math.min(limit, origin.getTimestamp());
      limits.put(origin.getParentEpoch(), limit);
    }
    return limits;
  }

  private void addEpoch(int epoch, long timeNanos) {
    firstTimesNanos.merge(normalize(epoch), timeNanos, Math::min);
  }
}
