package io.nomadtree.bench.failover;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.simulator.device.Auditor;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.DeviceProfile;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Two of twelve nodes get SIGKILL: those that hold most replicas of the root's copyset. */
final class FailedCopyset extends Drill {
  private static final int OUTAGE_SECONDS = 10;

  /** A sync that takes longer counts as stalled. */
  private static final long MAX_WAIT_MICROS = 3_000_000;

  private final Map<String, Integer> shardIdsByPath = new HashMap<>();

  FailedCopyset() {
    super(Deployment.TEN_OF_TWELVE_NODES, EVENT_START_SECONDS + OUTAGE_SECONDS);
  }

  @Override
  void prepareEvents(DrillRun run) throws IOException {
    // The shared shards get their five replicas once the tree is loaded.
    run.nodes
        .getClient()
        .awaitStatus(
            status -> status.isSettled() && !status.isWarmingUp() && hasSharedShard(status));
    ShardMap map = run.nodes.getShardMap();
    try (Auditor reader = run.getDevices().openAuditor("locator")) {
      for (String parent :
          List.of(
              run.layout.getTerritoriesPath(0),
              run.layout.getStockPath(0),
              run.layout.getKeyAccountsPath())) {
        for (var child : reader.listChildren(parent)) {
          shardIdsByPath.put(
              parent + "/" + child.getName(),
              map.getShardId(NodeId.of(child.getId()).placementKey()));
        }
      }
    }
  }

  @Override
  void runEvents(DrillRun run) throws Exception {
    List<Integer> nodeIds = selectNodes(run);
    Set<Integer> stoppedShardIds = run.cluster.listStoppedShards(nodeIds);
    JsonClient client = new JsonClient(run.nodes.getEndpoint());
    ReadRequest read =
        ReadRequest.newBuilder()
            .setPath(run.layout.getProductPath(0))
            .setDepth(0)
            .setCoversOnlyResult(true)
            .build();
    run.sleepUntil(EVENT_START_SECONDS);
    Parallel.forEach(nodeIds, nodeIds.size(), run.nodes::killNode);
    long probeMillis;
    try (Auditor reader = run.getDevices().openAuditor("outage-reader")) {
      probeMillis =
          Probe.measureMaxMillis(
              () -> {
                reader.readDigest(read);
                client.get("/v1/inbox", Map.of("partial", true));
              },
              () -> run.sleepUntil(stormSeconds));
    }
    run.sleepUntil(stormSeconds + MAX_WAIT_MICROS / 1e6);
    run.nodes.startMissingNodes();
    run.addRow(
        "failed-copyset",
        waits ->
            formatFigures(
                    run,
                    waits.filterOverlapping(EVENT_START_SECONDS, stormSeconds),
                    stoppedShardIds)
                + " read_and_inbox_max="
                + probeMillis);
  }

  private static boolean hasSharedShard(ClusterStatus status) {
    return status.clusterMap() != null
        && status.clusterMap().getShardsList().stream().anyMatch(ClusterShard::getIsShared);
  }

  /** Returns two voters of an ordinary shard, one of which leads the shard of the root. */
  private static List<Integer> selectNodes(DrillRun run) throws IOException {
    int leaderId = run.nodes.findLeader(1);
    return run.nodes.getStatus().checkHasMap().getShardsList().stream()
        .filter(shard -> !shard.getIsShared() && shard.getVoterNodeIdsList().contains(leaderId))
        .flatMap(shard -> shard.getVoterNodeIdsList().stream())
        .filter(nodeId -> nodeId != leaderId)
        .findFirst()
        .map(nodeId -> List.of(leaderId, nodeId))
        .orElseThrow(() -> new IOException("node " + leaderId + " has only shared shards"));
  }

  private String formatFigures(DrillRun run, Waits waits, Set<Integer> stoppedShardIds) {
    Waits withoutAccounts =
        waits.filterDevices(
            device ->
                listAccountPaths(run, device)
                    .map(shardIdsByPath::get)
                    .noneMatch(stoppedShardIds::contains));
    Waits unrelated =
        withoutAccounts.filterDevices(
            device ->
                !stoppedShardIds.contains(
                    shardIdsByPath.get(run.layout.getWarehousePath(device.warehouse()))));
    int count = waits.syncs().size();
    return String.format(
        Locale.ROOT,
        "shards=%d stalled=%d%% accounts_there=%d%% only_warehouse_there=%d%% others: %s",
        stoppedShardIds.size(),
        100 * waits.filterSyncs(sync -> sync.waitMicros() > MAX_WAIT_MICROS).syncs().size() / count,
        100 * (count - withoutAccounts.syncs().size()) / count,
        100 * (withoutAccounts.syncs().size() - unrelated.syncs().size()) / count,
        unrelated.formatPercentiles());
  }

  /** A rep's home is at its first territory. */
  private static Stream<String> listAccountPaths(DrillRun run, DeviceProfile device) {
    return Stream.concat(
        device.territories().stream().map(run.layout::getTerritoryPath),
        device.keyAccounts().stream().map(run.layout::getKeyAccountPath));
  }
}
