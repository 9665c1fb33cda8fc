package io.nomadtree.simulator.deterministic;

import io.nomadtree.server.download.PageCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the rare events of one run that the checker does not see. */
final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<PageCache> pageCaches = new ArrayList<>();
  private final DecisionTap decisions = new DecisionTap();

  DecisionTap getDecisions() {
    return decisions;
  }

  void count(String event) {
    counts.merge(event, 1L, Long::sum);
  }

  Map<String, Long> getCounts() {
    Map<String, Long> allCounts = new TreeMap<>(counts);
    for (PageCache.Event event : PageCache.Event.values()) {
      allCounts.put("pages" + event, countPageEvents(event));
    }
    return allCounts;
  }

  void addPageCache(PageCache cache) {
    pageCaches.add(cache);
  }

  /** Returns the sum over all nodes, including their earlier processes. */
  long countPageEvents(PageCache.Event event) {
    return pageCaches.stream().mapToLong(cache -> cache.getEventCount(event)).sum();
  }
}
