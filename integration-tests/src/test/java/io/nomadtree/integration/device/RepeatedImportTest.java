package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.faults.Conditions;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node IDs of an import that is repeated after a restore or a delete. */
class RepeatedImportTest extends RestoreTestBase {
  private static final LocalClusterOptions LAYOUT = createLayout(1, 2).withReplicaCount(1);
  private static final String ORDER = "{'op':'insert','parent':'/sales/bolt','name':'order'}";

  private Path mapping;

  @BeforeEach
  void createCluster() throws IOException {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    mapping =
        Files.writeString(
            directory.resolve("mapping.json"),
            """
            {"tables": [{"file": "rows.csv", "columns": {"id": "text", "city": "text"},
                         "nodes": [{"name": "{id}", "placement": "spread", "fields": {"city": "city"}}]}]}
            """);
  }

  @Test
  void commitsOrderAfterTheLostImportIsRepeated() throws IOException {
    Path backup = createBackup("backup");
    importRows("bolt,B");
    JsonDevice rep = commitOrder();
    restoreCluster(backup, LAYOUT);

    importRows("bolt,B");
    rep.sync();

    assertThat(listNodeIds("/sales/bolt/order")).hasSize(1);
  }

  @Test
  void commitsOrderAfterALostPartHasCreatedItsTargetAgain() throws IOException {
    Path backup = createBackup("backup");
    importRows("bolt,B", "--parts");
    JsonDevice rep = commitOrder();
    restoreCluster(backup, LAYOUT);

    importRows("bolt,B", "--parts");
    rep.sync();

    assertThat(listNodeIds("/sales/bolt/order")).hasSize(1);
  }

  @Test
  void commitsOrderAfterTheLostUpdateIsRepeatedWithOtherChangedFields() throws Exception {
    importRows("acme,A");
    Path backup = createBackup("backup");
    openDevice("office").commit("{'op':'set','node':'/sales/acme','field':'city','value':'C'}");
    importRows("acme,A\nbolt,B", "--update");
    JsonDevice rep = commitOrder();
    restoreCluster(backup, LAYOUT);
    rep.sync();

    importRows("acme,A\nbolt,B", "--update");

    Conditions.waitUntil(
        "the server has retried the order", () -> listNodeIds("/sales/bolt/order").size() == 1);
  }

  @Test
  void updatesNoExistingNodeUntilTheDevicesHaveResent() throws IOException {
    importRows("acme,A\nbolt,B");
    JsonDevice rep = openDevice("rep");
    openDevice("lost");
    Path backup = createBackup("backup");
    rep.commit(ORDER);
    restoreCluster(backup, LAYOUT);

    assertThatThrownBy(
            () -> importRows("acme,A", "--update", "--delete-missing", "--max-deletes=1"))
        .hasMessageContaining("have not resent their work");
    rep.sync();
    assertThatThrownBy(() -> importRows("acme,C", "--update", "--after-resends", getEpoch()))
        .hasMessageContaining("have not resent their work");
    runOnCluster(List.of("devices", "retire", "lost"));
    importRows(
        "acme,A", "--update", "--delete-missing", "--max-deletes=1", "--after-resends", getEpoch());

    assertThat(listNodeIds("/sales/bolt/order")).hasSize(1);
  }

  @Test
  void waitsForAStoreThatIsNewerThanTheBackup() throws IOException {
    importRows("acme,A\nbolt,B");
    JsonDevice knownRep = openDevice("known");
    Path backup = createBackup("backup");
    JsonDevice newRep = commitOrder();
    restoreCluster(backup, LAYOUT);
    knownRep.sync();

    assertThatThrownBy(
            () -> importRows("acme,A", "--update", "--delete-missing", "--max-deletes=1"))
        .hasMessageContaining("--after-resends " + getEpoch());
    assertThatThrownBy(() -> importRows("acme,C", "--update", "--after-resends=1"))
        .hasMessageContaining("--after-resends " + getEpoch());
    newRep.sync();
    importRows(
        "acme,C", "--update", "--delete-missing", "--max-deletes=1", "--after-resends", getEpoch());

    assertThat(listNodeIds("/sales/bolt/order")).hasSize(1);
    assertThat(openDevice("office").getField("/sales/acme", "city")).isEqualTo("\"C\"");
  }

  @Test
  void updatesAtOnceAfterARestoreToTheLatestCut() throws IOException {
    openDevice("absent");
    importRows("acme,A");
    restoreCluster(clusterDirectory.resolve("archive"), LAYOUT);

    importRows("acme,C", "--update");

    assertThat(openDevice("office").getField("/sales/acme", "city")).isEqualTo("\"C\"");
  }

  @Test
  void updatesWithoutAnAbsentDeviceOnRequest() throws IOException {
    openDevice("absent");
    importRows("acme,A");
    restoreCluster(createBackup("backup"), LAYOUT);

    assertThatThrownBy(() -> importRows("acme,C", "--update"))
        .hasMessageContaining("--before-resends");
    importRows("acme,C", "--update", "--before-resends");

    assertThat(openDevice("office").getField("/sales/acme", "city")).isEqualTo("\"C\"");
  }

  @Test
  void importsDeletedRowsAgainUnderNewIds() throws IOException {
    JsonDevice office = openDevice("office");
    List<NodeId> ids = new ArrayList<>();
    for (int importIndex = 0; importIndex < 3; importIndex++) {
      importRows("acme,A");
      ids.addAll(listNodeIds("/sales"));
      for (int updateIndex = 0; updateIndex < 3; updateIndex++) {
        importRows("bolt,B", "--update");
        ids.addAll(listNodeIds("/sales/bolt"));
        importRows("acme,A", "--update", "--delete-missing", "--max-deletes=1");
      }
      office.sync();
      office.commit("{'op':'delete','node':'/sales'}");
    }

    assertThat(ids).hasSize(3 * (2 + 3)).doesNotHaveDuplicates();
  }

  @Test
  void reusesNoIdIfTheRepeatedUpdateInsertsOtherRows() throws IOException {
    importRows("acme,A");
    Path backup = createBackup("backup");
    importRows("cole,C", "--update");
    importRows("cole,C\nbolt,B", "--update");
    NodeId lostId = listNodeIds("/sales/bolt").getFirst();
    JsonDevice rep = commitOrder();
    restoreCluster(backup, LAYOUT);

    // The backup has no store, and the update still waits.
    assertThatThrownBy(() -> importRows("acme,Z", "--update"))
        .hasMessageContaining("--after-resends");
    importRows("cole,C\nbolt,B", "--update");
    rep.sync();

    assertThat(listNodeIds("/sales")).hasSize(4).doesNotContain(lostId);
    try (ServerClient server = createServerClient()) {
      assertThat(
              server.findTransactions(
                  FindTransactionsRequest.newBuilder().setUnresolvedOnly(true).build()))
          .extracting(record -> record.getVerdict().getError().getCode())
          .containsOnly(ErrorCode.BASE_LOST);
    }
  }

  /** Each plan depends on a node that the restore loses: that of a path, or of a reference. */
  @Test
  void givesNoRowTheIdOfAnotherIfTheRepeatedPlanDiffers() throws IOException {
    JsonDevice office = openDevice("office");
    office.commit("{'op':'insert','parent':'/','name':'sales'}");
    Path backup = createBackup("backup");
    office.commit("{'op':'insert','parent':'/sales','name':'north'}");
    Files.writeString(
        mapping,
        Files.readString(mapping)
            .replace("\"name\"", "\"path\": [\"north\"], \"name\"")
            .replace("spread", "inherit"));
    importRows("acme,A\nbolt,B", "--parts");
    office.commit("{'op':'insert','parent':'/','name':'source'}");
    office.commit("{'op':'ensure','parent':'/source','name':'group'}");
    office.commit(
        "{'op':'set','node':'/source/group','field':'owner','value':{'ref':'/sales/north'}}");
    office.commit("{'op':'insert','parent':'/source/group','name':'acme'}");
    office.commit("{'op':'insert','parent':'/source/group','name':'bolt'}");
    Path export = directory.resolve("source.jsonl");
    runOnCluster(List.of("export", "/source", export));
    runOnCluster(List.of("import", export, "--into=/copy"));
    List<NodeId> lostPartIds = listNodeIds("/sales/north/bolt");
    List<NodeId> lostCopyIds = listNodeIds("/copy");
    restoreCluster(backup, LAYOUT);

    importRows("acme,A\nbolt,B", "--parts");
    CommandResult result =
        CommandResult.runCommand(
            "import", export, "--into=/copy", "--skip-bad-rows", "--cluster", clusterDirectory);

    assertAll(
        () -> assertThat(listNodeIds("/sales/north/acme")).isNotEmpty().isNotEqualTo(lostPartIds),
        () -> assertThat(result.exitCode()).isEqualTo(3),
        () -> assertThat(listNodeIds("/copy")).isEqualTo(lostCopyIds));
  }

  private int getEpoch() {
    try (ServerClient server = createServerClient()) {
      return server.readPage(ReadRequest.newBuilder().setPath("/").setDepth(0).build()).getEpoch();
    }
  }

  private JsonDevice commitOrder() {
    JsonDevice rep = openDevice("rep");
    rep.commit(ORDER);
    return rep;
  }

  private void importRows(String rows, Object... options) throws IOException {
    Files.writeString(directory.resolve("rows.csv"), "id,city\n" + rows + "\n");
    runOnCluster(List.of("import", directory, "--mapping", mapping, "--into", "/sales"), options);
  }

  private void runOnCluster(List<Object> command, Object... options) {
    List<Object> arguments = new ArrayList<>(command);
    arguments.addAll(List.of(options));
    arguments.addAll(List.of("--cluster", clusterDirectory));
    CommandResult result = CommandResult.runCommand(arguments.toArray());
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  private List<NodeId> listNodeIds(String path) {
    try (ServerClient server = createServerClient()) {
      return server.readSubtree(ReadRequest.newBuilder().setPath(path).build()).stream()
          .map(node -> NodeId.of(node.getId()))
          .toList();
    }
  }
}
