package io.nomadtree.integration.office;

import static io.nomadtree.integration.office.OfficeTestBase.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The back office while one of three shards, which has a single replica, is down. */
@Timeout(120)
class MissingShardTest {
  private static final String ADDITION = "{'op':'add','node':'~','field':'visits','delta':1}";

  @Test
  void worksWithoutTheShardAndNamesItInListings(@TempDir Path directory) throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withShardCount(3).withReplicaCount(1);
    try (LocalCluster cluster = LocalCluster.start(directory, options)) {
      ApiCaller setupCaller =
          new ApiCaller(cluster.getUrls().getFirst(), cluster.getAdministratorToken(), "/shop");
      setupCaller.commit("{'op':'insert','parent':'/','name':'shop'}");
      ApiCaller admin = setupCaller.withoutResends();
      cluster.killNode(cluster.findLeader(3));

      JsonNode verdict = commitOnAnotherShard(admin);

      assertThat(verdict.get("status").textValue()).isEqualTo("committed");
      assertThat(admin.get("/v1/tree?node=~").at("/node/fields/visits").intValue()).isOne();
      assertThat(admin.get("/v1/nodes?node=~").get("nodes")).hasSize(1);
      assertFails(() -> admin.get("/v1/tree?node=~&at=latest"), "UNAVAILABLE", "shard 3");
      assertFails(() -> admin.get("/v1/inbox"), "UNAVAILABLE", "shard 3");
      assertThat(admin.get("/v1/inbox?partial=true").get("missingShards")).hasToString("[3]");
      JsonNode page = admin.get("/v1/transactions?order=newest&partial=true");
      assertThat(page.get("missingShards")).hasToString("[3]");
      assertThat(page.at("/transactions/0/effects/0/path").textValue()).isEqualTo("/shop");
      CommandResult.runCommand("devices", "list", "--cluster", directory)
          .assertFailure(1, "these shards are unavailable: 3");
      CommandResult found =
          CommandResult.runCommand("transactions", "find", "--cluster", directory);
      assertThat(found.exitCode()).isOne();
      assertThat(found.output()).contains(verdict.get("transaction").textValue());
      assertThat(found.errorOutput()).contains("these shards are unavailable: 3");
    }
  }

  /** A third of the keys select the missing shard for their verdict. */
  private static JsonNode commitOnAnotherShard(ApiCaller admin) {
    for (int key = 0; ; key++) {
      try {
        return admin.transact("key" + key, ADDITION);
      } catch (NomadtreeException e) {
        assertThat(e).hasMessageContaining("shard 3");
      }
    }
  }
}
