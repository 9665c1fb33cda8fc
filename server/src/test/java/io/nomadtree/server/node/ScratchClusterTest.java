package io.nomadtree.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchClusterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(180)
  void servesIfAnotherSocketHasTakenASelectedPort(boolean isApiPort, @TempDir Path directory)
      throws Exception {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (ScratchCluster cluster = new ScratchCluster(directory.resolve("scratch"), false)) {
      ClusterLayout.Member member = cluster.getLayout().findMember(2);
      int port = isApiPort ? member.apiPort() : member.peerPort();
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.ofLiteral(member.host()))) {
        cluster.startNodes(failures::add);
      }
      while (!cluster.isServing()) {
        Thread.sleep(50);
      }

      assertThat(failures).isEmpty();
    }
  }
}
