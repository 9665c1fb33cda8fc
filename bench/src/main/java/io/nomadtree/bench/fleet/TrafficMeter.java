package io.nomadtree.bench.fleet;

import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Counts the calls, messages and packets between the nodes of a local cluster. */
final class TrafficMeter {
  /** Followed by the ID of the node that served them, and a space. */
  static final String CALLS_BY_NODE = "callsByNode ";

  static final String CALLS = "nomadtree_calls_total";
  static final String MESSAGES = "nomadtree_peer_messages_total";
  static final String PACKETS = "packets";
  static final String SECONDS = "seconds";

  private static final Pattern SENT_SEGMENTS = Pattern.compile(" segs_out:(\\d+)");

  private final LocalCluster cluster;
  private final NodeSampler sampler;
  private final String socketFilter;

  TrafficMeter(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    sampler = new NodeSampler(cluster);
    socketFilter =
        cluster.getStatus().checkHasMap().getNodesList().stream()
            .map(ClusterNode::getPeerPort)
            .map(port -> "sport = :%d or dport = :%d".formatted(port, port))
            .collect(Collectors.joining(" or "));
  }

  /** Returns the counters so far. Only the difference of two samples has a meaning. */
  Counters takeSample() throws IOException {
    Counters counters = new Counters();
    counters.addValue(SECONDS, System.nanoTime() / 1e9);
    counters.addValue(PACKETS, (double) countPackets());
    counters.addAll(sampler.sampleProcesses(), 1);
    for (int nodeId : cluster.getNodeIds()) {
      Counters metrics = sampler.sampleMetrics(nodeId);
      counters.addAll(metrics, 1);
      counters.addValue(CALLS_BY_NODE + nodeId + " ", metrics.sumValues(CALLS));
    }
    return counters;
  }

  /** Returns the counters since {@code start}, less {@code idleRates} for each second. */
  Counters measureSince(Counters start, Counters idleRates) throws IOException {
    Counters counters = takeSample().addAll(start, -1);
    double seconds = counters.sumValues(SECONDS);
    counters.addAll(idleRates, -seconds).addValue(SECONDS, idleRates.sumValues(SECONDS) * seconds);
    return counters;
  }

  /** Returns the values of {@code metric}, summed by {@code label}. */
  static Map<String, Double> sumByLabel(Counters counters, String metric, String label) {
    return new TreeMap<>(
        counters.groupValues(
            metric, labels -> labels.replaceFirst(".*\\b" + label + "=\"([^\"]*)\".*", "$1")));
  }

  /** Counts the TCP segments of the open connections, acknowledgements included. */
  private long countPackets() throws IOException {
    Process process =
        new ProcessBuilder(List.of("ss", "-tinH", "state", "established", socketFilter))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return SENT_SEGMENTS
        .matcher(text)
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }
}
