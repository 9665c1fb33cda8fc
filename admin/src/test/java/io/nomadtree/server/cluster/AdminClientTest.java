package io.nomadtree.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.OverviewResponse;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.StatusResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminClientTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void reportsALeaderThatOnlyTheClusterReaches(@TempDir Path directory) throws IOException {
    HttpServer balancer =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
    int port = balancer.getAddress().getPort();
    // The balancer answers only below its prefix, so the addresses in the map fail.
    ClusterMap.Builder map = ClusterMap.newBuilder().setVersion(1);
    for (int nodeId : List.of(1, 2)) {
      map.addNodes(
          ClusterNode.newBuilder().setId(nodeId).setHost(HOST).setApiPort(port).setPeerPort(1));
    }
    StatusResponse follower =
        StatusResponse.newBuilder().setNodeId(1).setShardCount(1).setMap(map).build();
    StatusResponse.Builder leader =
        StatusResponse.newBuilder()
            .setNodeId(2)
            .addReplicas(ReplicaStatus.newBuilder().setShardId(1).setServing(true));
    serveReply(balancer, "/prefix/v1/status", follower);
    serveReply(
        balancer,
        "/prefix/v1/cluster/overview",
        OverviewResponse.newBuilder().addStatuses(follower).addStatuses(leader).build());
    balancer.start();
    try {
      List<String> urls = List.of("http://" + HOST + ":" + port + "/prefix");
      Path tokenFile = Files.writeString(directory.resolve("token"), "token");

      ClusterStatus status =
          new AdminClient(new ClusterEndpoint(urls, tokenFile, null)).getRelayedStatus();

      assertThat(status.findLeader(1)).hasValue(2);
      assertThat(status.nodes()).map(ClusterStatus.Node::id).containsExactly(1, 2);
    } finally {
      balancer.stop(0);
    }
  }

  private static void serveReply(HttpServer server, String path, Message reply) {
    server.createContext(
        path,
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/x-protobuf");
          exchange.sendResponseHeaders(200, 0);
          reply.writeTo(exchange.getResponseBody());
          exchange.close();
        });
  }
}
