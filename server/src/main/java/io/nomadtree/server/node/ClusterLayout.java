package io.nomadtree.server.node;

import io.netty.util.NetUtil;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.topology.ClusterMaps;
import io.nomadtree.server.topology.Copysets;
import io.nomadtree.server.topology.MapEdits;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the configuration that is the same on all nodes: the cluster as it was founded. Only
 * hosts, ports and zones can change after the first start. Later nodes and shards are in the
 * cluster map.
 *
 * @param id distinguishes this cluster's data directories from those of others
 * @param replicaCount the replicas of each shard; at most the number of nodes
 * @param nodes with the IDs 1, 2, and so on, in this order
 * @param copysets a partition of the node IDs, within which the first replicas are placed; null for
 *     one set of all nodes
 */
public record ClusterLayout(
    String id,
    int shardCount,
    int replicaCount,
    List<Member> nodes,
    @Nullable List<List<Integer>> copysets) {
  private static final int MAX_PORT = 65_535;

  /** One node. Devices use {@code apiPort}, and other nodes {@code peerPort}. */
  public record Member(int id, String host, int apiPort, int peerPort, @Nullable String zone) {
    private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]*");

    public Member {
      if (host == null
          || !(HOST_NAME.matcher(host).matches() || NetUtil.isValidIpV6Address(host))) {
        throw new IllegalArgumentException("host \"" + host + "\" is no host name or IP address");
      }
      checkRange("apiPort", apiPort, MAX_PORT);
      checkRange("peerPort", peerPort, MAX_PORT);
      MapEdits.checkZone(Objects.requireNonNullElse(zone, ""));
    }

    public static Member of(ClusterNode node) {
      return new Member(
          node.getId(),
          node.getHost(),
          node.getApiPort(),
          node.getPeerPort(),
          node.getZone().isEmpty() ? null : node.getZone());
    }

    ClusterNode toNode() {
      return ClusterNode.newBuilder()
          .setId(id)
          .setHost(host)
          .setApiPort(apiPort)
          .setPeerPort(peerPort)
          .setZone(Objects.requireNonNullElse(zone, ""))
          .build();
    }

    InetSocketAddress getPeerAddress() {
      return InetSocketAddress.createUnresolved(host, peerPort);
    }

    public String formatUrl(boolean usesTls) {
      return (usesTls ? "https://" : "http://") + NetUtil.toSocketAddressString(host, apiPort);
    }
  }

  public ClusterLayout {
    if (id == null || !id.matches("[\\w-]+") || nodes == null || nodes.isEmpty()) {
      throw new IllegalArgumentException("cluster needs an alphanumeric id and at least one node");
    }
    checkRange("shardCount", shardCount, ShardMap.MAX_SHARD_COUNT);
    checkRange("replicaCount", replicaCount, nodes.size());
    if (replicaCount > 2 && replicaCount % 2 == 0) {
      throw new IllegalArgumentException("replicaCount=" + replicaCount + " must be 2 or odd");
    }
    for (int i = 0; i < nodes.size(); i++) {
      if (nodes.get(i).id != i + 1) {
        throw new IllegalArgumentException(
            "cluster.nodes[%d] has id %d, expected %d".formatted(i, nodes.get(i).id, i + 1));
      }
    }
    nodes = List.copyOf(nodes);
    if (copysets != null) {
      checkCopysets(copysets, nodes.size(), replicaCount);
    }
  }

  public ClusterLayout(String id, int shardCount, int replicaCount, List<Member> nodes) {
    this(id, shardCount, replicaCount, nodes, null);
  }

  /** Chooses the copysets from the nodes and their zones. It is only for a cluster without data. */
  public ClusterLayout withNewCopysets() {
    List<List<Integer>> divided =
        Copysets.divideNodes(nodes.stream().map(Member::toNode).toList(), replicaCount);
    return new ClusterLayout(
        id, shardCount, replicaCount, nodes, divided.size() == 1 ? null : divided);
  }

  public Member findMember(int nodeId) {
    checkRange("nodeId", nodeId, nodes.size());
    return nodes.get(nodeId - 1);
  }

  /** {@code zones} has one entry for each node. It is only for a cluster without data. */
  public ClusterLayout withZones(List<String> zones) {
    if (zones.size() != nodes.size()) {
      throw new IllegalArgumentException(
          "%d zones are given for %d nodes".formatted(zones.size(), nodes.size()));
    }
    return new ClusterLayout(
            id,
            shardCount,
            replicaCount,
            nodes.stream()
                .map(
                    node ->
                        new Member(
                            node.id,
                            node.host,
                            node.apiPort,
                            node.peerPort,
                            zones.get(node.id - 1)))
                .toList())
        .withNewCopysets();
  }

  public List<Integer> listNodeIds() {
    return nodes.stream().map(Member::id).toList();
  }

  public ClusterMap createFoundingMap() {
    return ClusterMaps.createFoundingMap(
        nodes.stream().map(Member::toNode).toList(),
        Objects.requireNonNullElse(copysets, List.of(listNodeIds())),
        shardCount,
        replicaCount);
  }

  /** Returns the name of a node's sync marker, which stays the same when its disk is replaced. */
  public String formatMarkerName(int nodeId) {
    return id + "/" + nodeId;
  }

  /** Returns unresolved addresses by node ID. */
  Map<Integer, InetSocketAddress> listPeerAddresses() {
    return nodes.stream().collect(Collectors.toMap(Member::id, Member::getPeerAddress));
  }

  /** Returns the values that determine the founding map, and that all nodes must agree on. */
  String formatIdentity() {
    return "cluster %s with %d nodes, %d shards and %d replicas"
            .formatted(id, nodes.size(), shardCount, replicaCount)
        + (copysets == null ? "" : " in the copysets " + copysets);
  }

  private static void checkCopysets(List<List<Integer>> copysets, int nodeCount, int replicaCount) {
    if (copysets.stream().anyMatch(copyset -> copyset == null || copyset.size() < replicaCount)
        || copysets.stream().mapToInt(List::size).sum() != nodeCount
        || !IntStream.rangeClosed(1, nodeCount)
            .allMatch(nodeId -> copysets.stream().anyMatch(copyset -> copyset.contains(nodeId)))) {
      throw new IllegalArgumentException(
          "copysets=%s must have each node ID from 1 to %d once, and at least replicaCount=%d in a set"
              .formatted(copysets, nodeCount, replicaCount));
    }
  }

  private static void checkRange(String name, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(name + "=" + value + " must be from 1 to " + maximum);
    }
  }
}
