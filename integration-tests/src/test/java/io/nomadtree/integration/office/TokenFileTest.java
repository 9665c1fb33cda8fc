package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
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
