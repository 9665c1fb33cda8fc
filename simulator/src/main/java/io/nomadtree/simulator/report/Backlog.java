package io.nomadtree.simulator.report;

import java.util.Arrays;
import java.util.List;

/**
 * The number of devices that have arrived and still wait for the server.
 *
 * @param isGrowing whether the mean backlog of the storm's last quarter exceeds that of its first
 *     quarter by more than one second of arrivals
 * @param drainMillis from the last arrival to the end of the last wait
 * @param meanBySecond the time-weighted mean of each second, until the last wait has ended
 * @param endedBySecond the number of waits that ended in each of those seconds
 */
public record Backlog(
    boolean isGrowing,
    double firstQuarterMean,
    double lastQuarterMean,
    double max,
    long drainMillis,
    List<Double> meanBySecond,
    List<Integer> endedBySecond) {
  private static final long MICROS_PER_SECOND = 1_000_000;

  static Backlog measure(List<Interval> waits, int stormSeconds) {
    long lastArrivalMicros = waits.stream().mapToLong(Interval::startMicros).max().orElse(0);
    long lastEndMicros = waits.stream().mapToLong(Interval::endMicros).max().orElse(0);
    long[] micros = new long[Math.max(stormSeconds, (int) (lastEndMicros / MICROS_PER_SECOND) + 1)];
    int[] endedCounts = new int[micros.length];
    for (Interval wait : waits) {
      endedCounts[(int) (wait.endMicros() / MICROS_PER_SECOND)]++;
      for (long time = wait.startMicros(); time < wait.endMicros(); ) {
        int second = (int) (time / MICROS_PER_SECOND);
        long end = Math.min(wait.endMicros(), (second + 1) * MICROS_PER_SECOND);
        micros[second] += end - time;
        time = end;
      }
    }
    double[] means =
        Arrays.stream(micros).mapToDouble(sum -> Math.round(sum / 1e4) / 1e2).toArray();
    int quarter = Math.max(1, stormSeconds / 4);
    double first = Arrays.stream(means, 0, quarter).sum() / quarter;
    double last = Arrays.stream(means, stormSeconds - quarter, stormSeconds).sum() / quarter;
    return new Backlog(
        last - first > (double) waits.size() / stormSeconds,
        first,
        last,
        Arrays.stream(means).max().orElseThrow(),
        (lastEndMicros - lastArrivalMicros) / 1000,
        Arrays.stream(means).boxed().toList(),
        Arrays.stream(endedCounts).boxed().toList());
  }
}
