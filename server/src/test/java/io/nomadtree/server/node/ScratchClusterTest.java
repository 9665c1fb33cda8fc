package io.nomadtree.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.warmup.SampleFleet;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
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

  /** A sample that breaks a rule would warm up the code of failures instead of that of orders. */
  @Test
  @Timeout(180)
  void commitsTheSamplesUnderTheirRulesAndArchivesThem(@TempDir Path directory) throws Exception {
    Path scratchDirectory = directory.resolve("scratch");
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    List<Verdict> verdicts = new ArrayList<>();
    try (ScratchCluster cluster = new ScratchCluster(scratchDirectory, false)) {
      cluster.startNodes(failures::add);
      while (!cluster.isServing()) {
        Thread.sleep(50);
      }
      SampleFleet fleet = new SampleFleet(cluster.openConnection(), cluster.createTokenIssuer());
      callUntilAvailable(
          () -> {
            fleet.loadTree();
            return List.of();
          });
      while (verdicts.size() < 1000) {
        verdicts.addAll(callUntilAvailable(fleet::syncNextDevice));
      }
      while (!Files.exists(scratchDirectory.resolve("archive/epoch-1/header"))) {
        Thread.sleep(50);
      }
    }

    assertThat(failures).isEmpty();
    assertThat(verdicts)
        .filteredOn(verdict -> verdict.getStatus() != VerdictStatus.COMMITTED)
        .hasSizeLessThan(verdicts.size() / 20);
  }

  /** A busy machine can cause an election. */
  private static List<Verdict> callUntilAvailable(Callable<List<Verdict>> call) throws Exception {
    while (true) {
      try {
        return call.call();
      } catch (NomadtreeException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
      }
    }
  }
}
