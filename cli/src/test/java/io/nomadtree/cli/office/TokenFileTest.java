package io.nomadtree.cli.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.cli.CommandResult;
import io.nomadtree.cli.device.ClusterTestBase;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import org.junit.jupiter.api.Test;

class TokenFileTest extends OfficeTestBase {
  @Test
  void sdkAcceptsOutputOfTokenIssue() {
    String output =
        CommandResult.runCommand(
                "token",
                "issue",
                "--cluster",
                ClusterTestBase.getSharedDirectory(),
                "--subject",
                testName,
                "--read",
                topPath)
            .output();
    assertThat(output).endsWith("\n");

    try (ServerClient server = new ServerClient(ClientOptions.of(cluster.getUrls(), output))) {
      assertThat(server.resolvePath(topPath).toString()).isEqualTo(admin.getId("~"));
    }
  }
}
