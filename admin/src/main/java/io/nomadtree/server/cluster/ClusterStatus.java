package io.nomadtree.server.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.google.protobuf.util.JsonFormat;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.topology.ClusterMaps;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The merged answers of all nodes at about one moment. Its JSON form is the output of {@code
 * cluster status --json}.
 *
 * @param shards ordered by ID; empty if no node answered
 * @param metadata the metadata group, or null without a map
 * @param timeTrackedSince the end of the last stop of all nodes in ISO 8601, or null if unknown
 * @param clusterMap the latest that a node has, or null if no node of this release answered
 */
public record ClusterStatus(
    List<Node> nodes,
    List<Shard> shards,
    @Nullable Shard metadata,
    ArchiveSummary archive,
    @Nullable String timeTrackedSince,
    @JsonIgnore @Nullable ClusterMap clusterMap) {
  /**
   * One URL.
   *
   * @param id null if the node did not answer
   * @param error why it did not, or null
   */
  public record Node(
      String url,
      @Nullable Integer id,
      @Nullable String error,
      @JsonProperty("warmingUp") boolean isWarmingUp,
      @JsonProperty("hungTask") boolean hasHungTask) {
    Node(String url, String error) {
      this(url, null, error, false, false);
    }
  }

  /**
   * One Raft group.
   *
   * @param leaderNodeId the node that serves it in the highest known term, or null
   * @param failingTasks a sentence for each background task of the leader that keeps failing
   * @param replicas those on nodes that answered
   */
  public record Shard(
      int id,
      @Nullable Integer leaderNodeId,
      long storedBytes,
      int uploadsPerSecond,
      boolean awaitsRestore,
      List<String> failingTasks,
      List<Replica> replicas) {}

  /**
   * One replica.
   *
   * @param lag the entries that some replica knows as committed and this one has not applied
   * @param waitingFor why it neither votes nor serves, or null
   */
  public record Replica(
      int nodeId,
      long term,
      long commitIndex,
      long appliedIndex,
      long lag,
      int preparedAttemptCount,
      @Nullable String waitingFor) {}

  private record Report(int nodeId, ReplicaStatus replica) {}

  static ClusterStatus merge(List<Node> nodes, List<StatusResponse> responses) {
    Map<Integer, List<Report>> reportsByShard = new HashMap<>();
    for (StatusResponse response : responses) {
      List<ReplicaStatus> replicas = new ArrayList<>(response.getReplicasList());
      if (response.hasMetadataReplica()) {
        replicas.add(response.getMetadataReplica());
      }
      replicas.forEach(
          replica ->
              reportsByShard
                  .computeIfAbsent(replica.getShardId(), _ -> new ArrayList<>())
                  .add(new Report(response.getNodeId(), replica)));
    }
    IntFunction<Shard> merge = id -> mergeShard(id, reportsByShard.getOrDefault(id, List.of()));
    int shardCount = responses.stream().mapToInt(StatusResponse::getShardCount).max().orElse(0);
    ClusterMap map =
        responses.stream()
            .filter(StatusResponse::hasMap)
            .map(StatusResponse::getMap)
            .max(Comparator.comparingLong(ClusterMap::getVersion))
            .orElse(null);
    return new ClusterStatus(
        nodes,
        IntStream.rangeClosed(1, shardCount).mapToObj(merge).toList(),
        map == null ? null : merge.apply(ClusterMaps.METADATA_GROUP_ID),
        ArchiveSummary.merge(responses, shardCount),
        responses.stream()
            .map(StatusResponse::getTimeTrackedSinceMillis)
            .filter(millis -> millis != 0)
            .min(Long::compare)
            .map(millis -> Instant.ofEpochMilli(millis).toString())
            .orElse(null),
        map);
  }

  /** Returns the map, or throws if no node has one. */
  public ClusterMap checkHasMap() throws IOException {
    checkHasAnswer();
    if (clusterMap == null) {
      throw new IOException("the nodes that answer run a release without a cluster map");
    }
    return clusterMap;
  }

  /**
   * Returns whether nothing warms up, moves or splits, and every shard has its preferred leader.
   */
  @JsonProperty("settled")
  public boolean isSettled() {
    ClusterMap known = clusterMap;
    return known != null
        && !isWarmingUp()
        && ClusterMaps.isSettled(known)
        && ClusterMaps.listDataShards(known).stream()
            .allMatch(shard -> findLeader(shard.getId()).orElse(0) == shard.getTargetNodeIds(0));
  }

  /** Returns -1 without a map. */
  @JsonIgnore
  public long getMapVersion() {
    return clusterMap == null ? -1 : clusterMap.getVersion();
  }

  public boolean hasNodeIn(int nodeId, ClusterNode.State state) {
    return streamMembers()
        .anyMatch(member -> member.getId() == nodeId && member.getState() == state);
  }

  /** Returns the map in the JSON form of the HTTP API. */
  @JsonProperty("map")
  @JsonRawValue
  @Nullable String formatMap() throws IOException {
    return clusterMap == null
        ? null
        : JsonFormat.printer().omittingInsignificantWhitespace().print(clusterMap);
  }

  /** Returns the map's entry for {@code node}, which is found by its URL if it did not answer. */
  public Optional<ClusterNode> findMember(Node node) {
    return streamMembers()
        .filter(
            member ->
                node.id != null ? node.id == member.getId() : node.url.equals(formatUrl(member)))
        .max(Comparator.comparingInt(ClusterNode::getId));
  }

  /** Returns the URLs of the map's nodes that are neither removed nor among {@link #nodes}. */
  List<String> listUnaskedUrls() {
    Set<ClusterNode> asked =
        nodes.stream().flatMap(node -> findMember(node).stream()).collect(Collectors.toSet());
    return streamMembers()
        .filter(member -> member.getState() != ClusterNode.State.REMOVED && !asked.contains(member))
        .map(this::formatUrl)
        .toList();
  }

  /** Returns the URL of the first node that answered. There must be one. */
  String findAnsweringUrl() {
    return nodes.stream().filter(node -> node.id != null).findFirst().orElseThrow().url;
  }

  Map<Integer, String> mapActiveNodeUrls() {
    return streamMembers()
        .filter(member -> member.getState() == ClusterNode.State.ACTIVE)
        .collect(Collectors.toMap(ClusterNode::getId, this::formatUrl));
  }

  private Stream<ClusterNode> streamMembers() {
    return clusterMap == null ? Stream.empty() : clusterMap.getNodesList().stream();
  }

  private String formatUrl(ClusterNode member) {
    return ClusterLayout.Member.of(member).formatUrl(nodes.getFirst().url.startsWith("https:"));
  }

  public boolean hasAllLeaders() {
    return hasAnswer() && shards.stream().allMatch(shard -> shard.leaderNodeId != null);
  }

  /** Returns whether nodes answer, but none has a replica or has heard of a running cluster. */
  public boolean awaitsFounding() {
    return getMapVersion() == 0
        && listGroups().stream().allMatch(shard -> shard.replicas.isEmpty());
  }

  public boolean awaitsRestore() {
    return shards.stream().anyMatch(Shard::awaitsRestore);
  }

  /** Returns whether every shard has a leader that serves. */
  @JsonProperty("serving")
  public boolean isServing() {
    return hasAllLeaders() && !awaitsRestore() && archive.stopReason() == null;
  }

  /** Returns whether every shard has a leader, every node answers and every replica votes. */
  @JsonProperty("healthy")
  public boolean isHealthy() {
    return hasAllLeaders() && listProblems().isEmpty();
  }

  /** Returns whether a node that answered is still warming up. */
  @JsonProperty("warmingUp")
  public boolean isWarmingUp() {
    return nodes.stream().anyMatch(Node::isWarmingUp);
  }

  public boolean hasAnswer() {
    return !shards.isEmpty();
  }

  /** Returns this status, or throws with the first node's error if no node answered. */
  public ClusterStatus checkHasAnswer() throws IOException {
    if (!hasAnswer()) {
      throw new IOException("no node reports its status; " + listProblems().getFirst());
    }
    return this;
  }

  public OptionalInt findLeader(int shardId) {
    return listGroups().stream()
        .filter(shard -> shard.id == shardId)
        .map(Shard::leaderNodeId)
        .filter(Objects::nonNull)
        .mapToInt(Integer::intValue)
        .findFirst();
  }

  /** Returns the metadata group and the shards. */
  public List<Shard> listGroups() {
    return Stream.concat(Stream.ofNullable(metadata), shards.stream()).toList();
  }

  /** Returns one sentence for each reason why the cluster is not healthy. */
  public List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    if (archive.stopReason() != null) {
      problems.add("the cluster has stopped: " + archive.stopReason());
    }
    for (Node node : nodes) {
      if (node.error != null) {
        problems.add(node.url + ": " + node.error);
      }
      if (node.hasHungTask) {
        problems.add("node " + node.id + " has a hung task; check its disk");
      }
    }
    for (Shard shard : listGroups()) {
      String name =
          shard.id == ClusterMaps.METADATA_GROUP_ID ? "the metadata group" : "shard " + shard.id;
      if (shard.leaderNodeId == null) {
        problems.add(name + " has no leader");
      }
      for (Replica replica : shard.replicas) {
        if (replica.waitingFor != null) {
          problems.add(
              "%s on node %d waits for %s".formatted(name, replica.nodeId, replica.waitingFor));
        }
      }
    }
    return problems;
  }

  private static Shard mergeShard(int shardId, List<Report> reports) {
    long highestTerm = reports.stream().mapToLong(r -> r.replica.getTerm()).max().orElse(0);
    long highestCommitIndex =
        reports.stream().mapToLong(r -> r.replica.getCommitIndex()).max().orElse(0);
    Optional<Report> leader =
        reports.stream()
            .filter(report -> report.replica.getServing())
            .filter(report -> report.replica.getTerm() == highestTerm)
            .findFirst();
    List<Replica> replicas =
        reports.stream()
            .sorted(Comparator.comparingInt(Report::nodeId))
            .map(report -> createReplica(report.nodeId, report.replica, highestCommitIndex))
            .toList();
    ReplicaStatus figures = leader.map(Report::replica).orElse(ReplicaStatus.getDefaultInstance());
    return new Shard(
        shardId,
        leader.map(Report::nodeId).orElse(null),
        figures.getStoredBytes(),
        figures.getUploadsPerSecond(),
        figures.getAwaitsRestore(),
        figures.getFailingTasksList().stream()
            .map(
                task ->
                    "%s has failed for %d s: %s"
                        .formatted(task.getName(), task.getFailingMillis() / 1000, task.getError()))
            .toList(),
        replicas);
  }

  private static Replica createReplica(int nodeId, ReplicaStatus status, long highestCommitIndex) {
    return new Replica(
        nodeId,
        status.getTerm(),
        status.getCommitIndex(),
        status.getAppliedIndex(),
        Math.max(0, highestCommitIndex - status.getAppliedIndex()),
        status.getPreparedAttemptCount(),
        status.getWaitingFor().isEmpty() ? null : status.getWaitingFor());
  }
}
