package io.nomadtree.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.proto.LeaderReport;
import io.nomadtree.server.proto.NodeReport;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
  private ClusterMap.Builder map;
  private final Set<Integer> silentNodeIds = new HashSet<>();
  private final Set<Integer> warmingNodeIds = new HashSet<>();
  private int moveCount;

  @ParameterizedTest
  @CsvSource({"3, 6, 6", "3, 4, 12", "12, 24, 48", "48, 100, 600"})
  void growsWithTheFewestMovesToEvenReplicasAndLeaders(int oldCount, int newCount, int shardCount) {
    found(oldCount, shardCount, _ -> "");
    addNodes(newCount - oldCount, _ -> "");

    runToRest();

    assertThat(getSpread(countByNode(ClusterShard::getVoterNodeIdsList))).isLessThanOrEqualTo(1);
    assertThat(getSpread(countByNode(shard -> List.of(shard.getTargetNodeIds(0)))))
        .isLessThanOrEqualTo(1);
    assertThat(moveCount).isLessThanOrEqualTo((newCount - oldCount) * 3 * shardCount / newCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 6, 12", "3, 48, 192", "12, 24, 96", "48, 99, 600"})
  void growsIntoCopysetsThatSpanTheZones(int oldCount, int newCount, int shardCount) {
    foundInCopysets(oldCount, shardCount, nodeId -> "zone-" + 3 * (nodeId - 1) / oldCount);
    runToRest();
    assertThat(moveCount).isZero();

    addNodes(newCount - oldCount, id -> "zone-" + 3 * (id - oldCount - 1) / (newCount - oldCount));
    runToRest();

    assertThat(listVoterSets()).hasSize(newCount / 3);
    assertThat(listVoterSets())
        .allSatisfy(
            voters ->
                assertThat(voters)
                    .map(nodeId -> ClusterMaps.getNode(map, nodeId).getZone())
                    .doesNotHaveDuplicates());
    assertThat(getSpread(countByNode(ClusterShard::getVoterNodeIdsList))).isLessThanOrEqualTo(1);
    assertThat(moveCount).isLessThanOrEqualTo((newCount - oldCount) * 3 * shardCount / newCount);
  }

  @ParameterizedTest
  @CsvSource({"6, 2", "7, 28", "8, 8", "11, 44", "100, 400"})
  void foundsCopysetsThatNeedNoMove(int nodeCount, int shardCount) {
    foundInCopysets(nodeCount, shardCount, _ -> "");

    runToRest();

    assertThat(moveCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"7, 14", "8, 16", "8, 64", "11, 44", "50, 200"})
  void keepsEachShardInItsFoundingCopysetWhileItSpreadsThemOverZones(
      int nodeCount, int shardCount) {
    foundInCopysets(nodeCount, shardCount, nodeId -> "zone-" + nodeId % 3);
    List<List<Integer>> copysets = Copysets.divideNodes(map.getNodesList(), 3);

    runToRest();

    assertThat(listVoterSets())
        .allSatisfy(
            voters -> {
              assertThat(copysets).anyMatch(copyset -> copyset.containsAll(voters));
              assertThat(voters).map(nodeId -> nodeId % 3).doesNotHaveDuplicates();
            });
  }

  @Test
  void refillsACopysetWithTheNodeThatReplacesADeadOne() {
    foundInCopysets(12, 48, _ -> "");
    silentNodeIds.add(5);
    MapEdits.markDead(map.getNodesBuilder(4));
    runToRest();
    int repairMoveCount = moveCount;

    addNodes(1, _ -> "");
    runToRest();

    assertThat(moveCount).isLessThanOrEqualTo(2 * repairMoveCount);
    // The balancing during the repair leaves a few shards between the sets.
    assertThat(ClusterMaps.listDataShards(map))
        .filteredOn(shard -> Set.of(4, 6, 13).containsAll(shard.getVoterNodeIdsList()))
        .hasSizeGreaterThanOrEqualTo(10);
  }

  @Test
  void movesFollowersFirstToNodesThatAreNoCopyset() {
    found(3, 6, _ -> "");
    addNodes(2, _ -> "");

    new PlacementPlanner(map, Set.of(1, 2, 3, 4, 5), _ -> false).plan(true);

    assertThat(map.getShardsList())
        .anyMatch(ClusterMaps::isMoving)
        .allMatch(shard -> shard.getTargetNodeIds(0) == shard.getVoterNodeIds(0));
  }

  @Test
  void putsEachReplicaOfAShardInItsOwnZone() {
    found(6, 12, nodeId -> "zone-" + (nodeId - 1) / 2);
    addNodes(3, _ -> "zone-0");

    runToRest();

    assertThat(map.getShardsList())
        .allSatisfy(
            shard ->
                assertThat(shard.getVoterNodeIdsList())
                    .map(nodeId -> ClusterMaps.getNode(map, nodeId).getZone())
                    .doesNotHaveDuplicates());
  }

  @Test
  void replacesADeadNodeWithinItsZoneAlsoWithoutBalancing() {
    found(3, 6, nodeId -> "zone-" + nodeId);
    map.getSettingsBuilder().setBalances(false);
    addNodes(2, nodeId -> "zone-" + (nodeId - 3));
    silentNodeIds.add(2);
    MapEdits.markDead(map.getNodesBuilder(1));

    runToRest();

    assertThat(map.getShardsList())
        .allSatisfy(
            shard -> assertThat(shard.getVoterNodeIdsList()).containsExactlyInAnyOrder(1, 5, 3));
  }

  @Test
  void givesAWarmingNodeReplicasOnlyAsARepair() {
    found(3, 6, _ -> "zone-0");
    addNodes(1, _ -> "zone-1");
    warmingNodeIds.add(4);

    runToRest();
    assertThat(moveCount).isZero();

    silentNodeIds.add(2);
    MapEdits.markDead(map.getNodesBuilder(1));
    runToRest();
    assertThat(map.getShardsList()).allMatch(shard -> shard.getVoterNodeIdsList().contains(4));
  }

  @Test
  void movesNothingWhileANodeIsBrieflySilent() {
    found(3, 6, _ -> "");
    addNodes(1, _ -> "");
    silentNodeIds.add(2);

    runToRest();

    assertThat(moveCount).isZero();
  }

  @Test
  void movesNothingWhileAFoundingNodeCanRunAnEarlierRelease() {
    found(6, 2, _ -> "");
    map.getNodesBuilder(3).setState(ClusterNode.State.JOINING);
    silentNodeIds.add(4);

    runToRest();

    assertThat(moveCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"9, 36, 0", "9, 36, 3", "12, 48, 0", "12, 48, 3", "48, 192, 3"})
  void spreadsSharedShardsOverCopysetsAndKeepsTheOthersInTheirs(
      int nodeCount, int shardCount, int zoneCount) {
    foundInCopysets(nodeCount, shardCount, id -> zoneCount == 0 ? "" : "zone-" + id % zoneCount);
    List<List<Integer>> copysets = Copysets.divideNodes(map.getNodesList(), 3);

    markShared(1, 5, 6);
    runToRest();

    assertThat(map.getShardsList())
        .filteredOn(ClusterShard::getIsShared)
        .extracting(ClusterShard::getId)
        .containsExactly(0, 1, 5, 6);
    for (ClusterShard shard : map.getShardsList()) {
      List<Integer> voters = shard.getVoterNodeIdsList();
      if (shard.getIsShared()) {
        assertThat(voters).hasSize(5);
        assertThat(copysets).allMatch(set -> set.stream().filter(voters::contains).count() <= 2);
        for (int voter : voters) {
          assertThat(voters.stream().filter(id -> zoneCount > 0 && id % 3 == voter % 3))
              .hasSizeLessThanOrEqualTo(2);
        }
      } else {
        assertThat(copysets).anyMatch(set -> Set.copyOf(set).equals(Set.copyOf(voters)));
      }
    }
  }

  @Test
  void keepsFiveReplicasAfterAFailureAndReturnsToThreeAfterADrain() {
    foundInCopysets(9, 18, _ -> "");
    markShared(1);
    runToRest();
    int nodeId = map.getShards(1).getVoterNodeIds(1);

    silentNodeIds.add(nodeId);
    MapEdits.markDead(map.getNodesBuilder(nodeId - 1));
    markShared(1);
    runToRest();
    assertThat(map.getShards(1).getVoterNodeIdsList()).hasSize(5).doesNotContain(nodeId);

    map.getNodesBuilder(nodeId - 1).setState(ClusterNode.State.DRAINING);
    markShared(1);
    runToRest();
    assertThat(map.getShardsList()).allMatch(shard -> shard.getVoterNodeIdsCount() == 3);
  }

  private void markShared(int... shardIds) {
    NodeReport.Builder report = NodeReport.newBuilder();
    ReplicaStatus.Builder status = report.addLeadersBuilder().getStatusBuilder();
    IntStream.of(shardIds).forEach(id -> status.addTopLevelKeys(map.getShards(id).getFirstKey()));
    SharedShards.markShards(map, List.of(report.build()));
  }

  private void found(int nodeCount, int shardCount, IntFunction<String> getZone) {
    List<ClusterNode> nodes =
        IntStream.rangeClosed(1, nodeCount).mapToObj(id -> createNode(id, getZone)).toList();
    map =
        ClusterMaps.createFoundingMap(nodes, shardCount, 3).toBuilder()
            .clearNodes()
            .addAllNodes(nodes);
  }

  private void foundInCopysets(int nodeCount, int shardCount, IntFunction<String> getZone) {
    found(nodeCount, shardCount, getZone);
    List<ClusterNode> nodes = List.copyOf(map.getNodesList());
    map.clearShards()
        .addAllShards(
            ClusterMaps.createFoundingMap(nodes, Copysets.divideNodes(nodes, 3), shardCount, 3)
                .getShardsList());
  }

  private Set<Set<Integer>> listVoterSets() {
    return ClusterMaps.listDataShards(map).stream()
        .map(shard -> Set.copyOf(shard.getVoterNodeIdsList()))
        .collect(Collectors.toSet());
  }

  private void addNodes(int count, IntFunction<String> getZone) {
    IntStream.range(0, count)
        .forEach(_ -> map.addNodes(createNode(map.getNodesCount() + 1, getZone)));
  }

  private static ClusterNode createNode(int id, IntFunction<String> getZone) {
    return ClusterNode.newBuilder()
        .setId(id)
        .setZone(getZone.apply(id))
        .setState(ClusterNode.State.ACTIVE)
        .build();
  }

  /** Plans and completes all planned moves, until a plan changes nothing. */
  private void runToRest() {
    Set<Integer> responsiveNodeIds =
        map.getNodesList().stream()
            .map(ClusterNode::getId)
            .filter(id -> !silentNodeIds.contains(id))
            .collect(Collectors.toSet());
    ClusterMap previous = null;
    for (int round = 0; !map.build().equals(previous); round++) {
      assertThat(round).isLessThan(100);
      previous = map.build();
      new PlacementPlanner(map, responsiveNodeIds, warmingNodeIds::contains).plan(true);
      Map<Integer, Long> incomingCounts = countByNode(PlacementPlannerTest::listLearners);
      assertThat(incomingCounts.values())
          .allMatch(count -> count <= PlacementPlanner.MAX_INCOMING_MOVE_COUNT);
      moveCount += (int) incomingCounts.values().stream().mapToLong(Long::longValue).sum();
      map.getShardsList().stream()
          .filter(ClusterMaps::isMoving)
          .toList()
          .forEach(this::completeMove);
    }
  }

  private void completeMove(ClusterShard shard) {
    LeaderReport.Builder leader =
        LeaderReport.newBuilder()
            .setStatus(ReplicaStatus.newBuilder().setShardId(shard.getId()))
            .setConfiguration(
                GroupConfiguration.newBuilder()
                    .setVersion(shard.getConfigurationVersion() + 2)
                    .addAllVoterNodeIds(shard.getTargetNodeIdsList())
                    .setTargetVersion(shard.getTargetVersion()));
    MapEdits.applyReport(
        map,
        NodeReport.newBuilder()
            .setNode(ClusterMaps.getNode(map, shard.getTargetNodeIds(0)))
            .addLeaders(leader)
            .build());
  }

  private static List<Integer> listLearners(ClusterShard shard) {
    return shard.getTargetNodeIdsList().stream()
        .filter(id -> !shard.getVoterNodeIdsList().contains(id))
        .toList();
  }

  private Map<Integer, Long> countByNode(Function<ClusterShard, List<Integer>> listNodeIds) {
    Map<Integer, Long> counts = new TreeMap<>();
    map.getNodesList().forEach(node -> counts.put(node.getId(), 0L));
    ClusterMaps.listDataShards(map)
        .forEach(shard -> listNodeIds.apply(shard).forEach(id -> counts.merge(id, 1L, Long::sum)));
    return counts;
  }

  private static long getSpread(Map<Integer, Long> counts) {
    return Collections.max(counts.values()) - Collections.min(counts.values());
  }
}
