package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Work that no device can resend survives a restore from the archive, although the cluster is
 * killed as soon as it has acknowledged that work.
 */
class OfficeWorkRestoreTest extends RestoreTestBase {
  private static final LocalClusterOptions LAYOUT = createLayout(1, 2);
  private static final String MAPPING =
      """
      {"tables": [{"file": "rows.csv", "columns": {"id": "text", "credit": "decimal"},
                   "nodes": [{"name": "{id}", "placement": "spread", "fields": {"credit": "credit"}}]}]}
      """;

  private JsonDevice rep;

  @BeforeEach
  void importAccounts() throws IOException {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    importRows("acme,50\nbolt,50");
    rep = openDevice("rep");
  }

  @Test
  void keepsAnUpdateBetweenTheWorkOfDevices() throws IOException {
    Principal writer = new Principal("erp", false, List.of("/"), List.of("/"), List.of());
    Path tokenFile =
        Files.writeString(
            directory.resolve("token"),
            cluster.getTokenIssuer().issueToken(writer, Duration.ofHours(1)));
    rep.commit(formatAdd("acme", 1));
    importRows("acme,100\nbolt,50\ncole,0", "--update", "--token-file", tokenFile);
    rep.sync();
    rep.commit(formatAdd("acme", 2), formatAdd("cole", 3));

    restoreFromArchive();

    assertThat(listCredits("acme", "cole")).containsExactly("102", "3");
  }

  @Test
  void keepsARedirectThatLaterWorkHasSeen() throws IOException {
    String order =
        rep.transact(
            "{'op':'insert','parent':'/sales/acme','name':'order'}", formatAdd("acme", -50));
    openDevice("office").commit(formatAdd("acme", -1));
    rep.sync();
    runOnCluster("transactions", "retry", order, "--redirect=/sales/acme=/sales/bolt");

    restoreFromArchive();
    rep.commit(
        "{'op':'set','node':'/sales/bolt/order','field':'note','value':'moved'}",
        formatAdd("acme", 5));

    assertThat(listCredits("acme", "bolt")).containsExactly("54", "0");
    assertThat(runOnCluster("transactions", "inbox")).doesNotContain(order);
  }

  @Test
  void keepsTokenEndingsAndRevocations() throws IOException {
    JsonDevice ended = openDevice("ended");
    JsonDevice revoked = openDevice("revoked");
    runOnCluster("token", "end", "--subject", "ended");
    runOnCluster("devices", "revoke", "revoked");

    restoreFromArchive();

    assertThat(Stream.of(ended, revoked))
        .map(device -> device.send("{'command':'sync'}").at("/error/code").asText())
        .containsExactly("UNAUTHENTICATED", "DEVICE_REVOKED");
  }

  private void restoreFromArchive() throws IOException {
    restoreCluster(clusterDirectory.resolve("archive"), LAYOUT);
    rep.sync();
  }

  private void importRows(String rows, Object... options) throws IOException {
    Path input = Files.createDirectories(directory.resolve("input"));
    Files.writeString(input.resolve("rows.csv"), "id,credit\n" + rows + "\n");
    Path mapping = Files.writeString(directory.resolve("mapping.json"), MAPPING);
    runOnCluster(
        Stream.concat(
                Stream.of("import", input, "--mapping", mapping, "--into", "/sales"),
                Stream.of(options))
            .toArray());
  }

  private String runOnCluster(Object... arguments) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--cluster", clusterDirectory))
                .toArray());
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }

  private List<String> listCredits(String... accounts) {
    return Stream.of(accounts).map(name -> rep.getField("/sales/" + name, "credit")).toList();
  }

  private static String formatAdd(String account, int delta) {
    return "{'op':'add','node':'/sales/%s','field':'credit','delta':%d,'min':0}"
        .formatted(account, delta);
  }
}
