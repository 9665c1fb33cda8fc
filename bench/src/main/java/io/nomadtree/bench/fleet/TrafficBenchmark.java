package io.nomadtree.bench.fleet;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code bench/count-traffic}. */
@Command(
    name = "count-traffic",
    description = "Count the calls, messages and packets of a cluster of local processes.",
    showDefaultValues = true,
    sortOptions = false,
    mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init")
public final class TrafficBenchmark implements Callable<Integer> {
  /** Many nodes fit on one machine with these. They change the speed, but not the counts. */
  private static final List<String> SMALL_NODE_OPTIONS =
      List.of(
          "-Xms64m",
          "-XX:-AlwaysPreTouch",
          "-XX:G1HeapRegionSize=1m",
          "-XX:-UseTransparentHugePages",
          "-XX:ActiveProcessorCount=4",
          "-XX:TieredStopAtLevel=1");

  @Option(names = "--nodes", description = "At most 50.")
  private int nodeCount = 12;

  @Option(names = "--shards")
  private int shardCount = 48;

  @Option(names = "--heap", description = "The heap of each node.")
  private String heapSize = "512m";

  @Mixin private BenchmarkOptions common;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new TrafficBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode settings = new JsonMapper().createObjectNode();
    ArrayNode options =
        settings
            .putObject("cluster")
            .put("nodeCount", nodeCount)
            .put("shardCount", shardCount)
            .putArray("jvmOptions")
            .add("-Xmx" + heapSize);
    SMALL_NODE_OPTIONS.forEach(options::add);
    common.jvmOptions.forEach(options::add);
    Workload workload = common.readWorkload(List.of("traffic"), settings);
    TrafficCounts counts = new TrafficCounts(workload);
    if (!common.runSimulation(workload, counts).hasPassed()) {
      return 1;
    }
    System.out.println(counts.formatTable());
    return 0;
  }
}
