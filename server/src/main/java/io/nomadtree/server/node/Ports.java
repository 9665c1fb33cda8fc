package io.nomadtree.server.node;

import io.nomadtree.protocol.AddNodeRequest;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.network.ListenException;
import io.nomadtree.server.node.ClusterLayout.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The assignment of ports to nodes. The nodes of one host share the 100 ports from a base port: the
 * first 50 for the API, and the rest for peers.
 */
public final class Ports {
  public static final int DEFAULT_BASE_PORT = 7400;
  public static final int MAX_NODES_PER_HOST = 50;

  public static final String LOOPBACK_HOST = "127.0.0.1";

  /**
   * Any outgoing connection can take an ephemeral port. On some machines they start at 16384. Tests
   * also take ports that they do not reserve, so those that run side by side get separate ranges.
   */
  private static final List<Integer> RANDOM_PORT_BOUNDS =
      Stream.of(System.getProperty("nomadtree.randomPorts", "2000-16000").split("-", 2))
          .map(Integer::valueOf)
          .toList();

  private static final int MAX_PORT = 65_535;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private Ports() {}

  /** Returns the layout of a new cluster with one node for each entry of {@code hosts}. */
  public static ClusterLayout createLayout(
      List<String> hosts, int basePort, int shardCount, int replicaCount) {
    List<Member> members = assignPorts(hosts, basePort);
    return new ClusterLayout(
            UUID.randomUUID().toString(), shardCount, Math.min(replicaCount, hosts.size()), members)
        .withNewCopysets();
  }

  /**
   * Returns a random base port at which {@code nodeCount} nodes can listen on loopback now, on
   * ports that no cluster has reserved.
   */
  public static int findFreeBasePort(int nodeCount) throws IOException {
    return findBasePort(nodeCount, ports -> ports.stream().noneMatch(PortReservations::isReserved));
  }

  /** As {@link #findFreeBasePort}, and reserves the ports while {@code clusterDirectory} exists. */
  public static int reserveBasePort(int nodeCount, Path clusterDirectory) throws IOException {
    return findBasePort(
        nodeCount,
        ports -> {
          PortReservations.releasePorts(clusterDirectory);
          return PortReservations.reservePorts(ports, clusterDirectory);
        });
  }

  private static int findBasePort(int nodeCount, Predicate<List<Integer>> acceptsPorts)
      throws IOException {
    List<String> hosts = Collections.nCopies(nodeCount, LOOPBACK_HOST);
    IOException failure =
        new IOException("other clusters have reserved the ports in " + RANDOM_PORT_BOUNDS);
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      int basePort =
          ThreadLocalRandom.current()
              .nextInt(
                  RANDOM_PORT_BOUNDS.getFirst(),
                  RANDOM_PORT_BOUNDS.getLast() - 2 * MAX_NODES_PER_HOST);
      List<Member> members = assignPorts(hosts, basePort);
      try {
        // The check binds each port, which would fail a node that starts on a reserved one.
        if (acceptsPorts.test(listPorts(members))) {
          checkFree(members);
          return basePort;
        }
      } catch (ListenException e) {
        failure = e;
      }
    }
    throw failure;
  }

  /**
   * Returns the first ports from {@code basePort} on that no node of {@code map} has on the host.
   * On loopback, they must also be free. If {@code clusterDirectory} has reserved {@code basePort},
   * it reserves them too.
   */
  public static AddNodeRequest.Builder assignNextPorts(
      ClusterMap map, String host, int basePort, Path clusterDirectory) {
    boolean reservesPorts = PortReservations.isReservedFor(basePort, clusterDirectory);
    Set<Integer> usedPorts =
        map.getNodesList().stream()
            .filter(
                node ->
                    node.getHost().equalsIgnoreCase(host)
                        && node.getState() != ClusterNode.State.REMOVED)
            .flatMap(node -> Stream.of(node.getApiPort(), node.getPeerPort()))
            .collect(Collectors.toSet());
    return assignPorts(Collections.nCopies(MAX_NODES_PER_HOST, host), basePort).stream()
        .filter(
            member ->
                !usedPorts.contains(member.apiPort()) && !usedPorts.contains(member.peerPort()))
        .filter(
            member ->
                !reservesPorts
                    || PortReservations.reservePorts(listPorts(List.of(member)), clusterDirectory))
        .filter(member -> !host.equals(LOOPBACK_HOST) || isFree(member))
        .map(
            member ->
                AddNodeRequest.newBuilder()
                    .setHost(host)
                    .setApiPort(member.apiPort())
                    .setPeerPort(member.peerPort()))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "host " + host + " has no unused ports from basePort=" + basePort));
  }

  private static List<Integer> listPorts(List<Member> members) {
    return members.stream()
        .flatMap(member -> Stream.of(member.apiPort(), member.peerPort()))
        .toList();
  }

  private static boolean isFree(Member member) {
    try {
      checkFree(List.of(member));
      return true;
    } catch (ListenException e) {
      return false;
    }
  }

  /** Throws if a port of {@code members} is in use. */
  public static void checkFree(List<Member> members) throws ListenException {
    for (Member member : members) {
      for (int port : List.of(member.apiPort(), member.peerPort())) {
        InetSocketAddress address = new InetSocketAddress(member.host(), port);
        try (ServerSocket socket = new ServerSocket()) {
          socket.setReuseAddress(true);
          socket.bind(address);
        } catch (IOException e) {
          throw new ListenException(address, e);
        }
      }
    }
  }

  private static List<Member> assignPorts(List<String> hosts, int basePort) {
    int maxBasePort = MAX_PORT + 1 - 2 * MAX_NODES_PER_HOST;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new IllegalArgumentException(
          "basePort=" + basePort + " must be from 1 to " + maxBasePort);
    }
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < hosts.size(); i++) {
      String host = hosts.get(i);
      int offset = Collections.frequency(hosts.subList(0, i), host);
      if (offset == MAX_NODES_PER_HOST) {
        throw new IllegalArgumentException(
            "host " + host + " has more than " + MAX_NODES_PER_HOST + " nodes");
      }
      members.add(
          new Member(i + 1, host, basePort + offset, basePort + MAX_NODES_PER_HOST + offset, null));
    }
    return members;
  }
}
