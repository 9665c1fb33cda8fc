package io.nomadtree.server.topology;

import io.nomadtree.server.runtime.Environment;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;

/**
 * Moving averages of one node's CPU use and of the requests that each of its replicas serves.
 * Confined to the topology's scheduler, which calls {@link #update} once a second.
 */
final class LoadMeter {
  private static final double NEW_SAMPLE_WEIGHT = 0.4;

  /** Longer than the bursts of garbage collection, flushes and most compactions. */
  private static final int CPU_WINDOW_SECONDS = 10;

  private record Requests(long totalCount, double perSecond) {}

  private final Environment environment;
  private Map<Integer, Requests> requestsByGroupId = Map.of();
  private final int[] recentCpuPercents = new int[CPU_WINDOW_SECONDS];
  private int sampleIndex;
  private double cpuLoad;

  LoadMeter(Environment environment) {
    this.environment = environment;
  }

  void update(Collection<GroupReplica> replicas) {
    cpuLoad = addSample(cpuLoad, environment.measureCpuLoad());
    recentCpuPercents[sampleIndex] = (int) Math.round(100 * cpuLoad);
    sampleIndex = (sampleIndex + 1) % CPU_WINDOW_SECONDS;
    Map<Integer, Requests> updated = new HashMap<>();
    for (GroupReplica replica : replicas) {
      int groupId = replica.getContext().groupId();
      long totalCount = replica.getRequestCount();
      Requests previous = requestsByGroupId.getOrDefault(groupId, new Requests(totalCount, 0));
      double newCount = (double) Math.max(0, totalCount - previous.totalCount);
      updated.put(groupId, new Requests(totalCount, addSample(previous.perSecond, newCount)));
    }
    requestsByGroupId = updated;
  }

  IntSummaryStatistics getRecentCpuPercents() {
    return Arrays.stream(recentCpuPercents).summaryStatistics();
  }

  int getRequestsPerSecond(int groupId) {
    Requests requests = requestsByGroupId.get(groupId);
    return requests == null ? 0 : (int) requests.perSecond;
  }

  private static double addSample(double average, double sample) {
    return average + NEW_SAMPLE_WEIGHT * (sample - average);
  }
}
