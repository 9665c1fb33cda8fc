package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Erasures through the commands, with a search of every file of the nodes, archive and devices. */
class ErasureFilesTest extends RestoreTestBase {
  private static final String SECRET = "zq7secret";
  private static final String PHONE = SECRET + "-phone";

  @Test
  void leavesNoCopyInAnyFile() throws IOException, InterruptedException {
    startCluster(createLayout(3, 3), new ClusterOrigin(false, null));
    JsonDevice office = openDevice("office");
    createAccounts(office);
    runCommand("index", "create", "phone", "--path", "/accounts/*", "--on", "phone");
    JsonDevice rep = openDevice("rep");
    NodeId accounts = NodeId.parse(rep.getId("/accounts"));
    rep.device().read(view -> view.queryChildren(accounts, ChildQuery.orderBy("phone")));
    office.commit(
        "{'op':'set','node':'/accounts/ann','field':'phone','value':'%s-2'}".formatted(PHONE));
    rep.transact(
        "{'op':'insert','parent':'/accounts/ann','name':'order','fields':{'total':5}}",
        "{'op':'set','node':'/accounts/ann','field':'phone','value':'%s-late'}".formatted(PHONE));
    String phoneQuery = "{'command':'queryTotals','pattern':'/accounts/*','groupBy':['phone','']}";
    assertThat(rep.execute(phoneQuery).toString()).contains(PHONE + "-late", SECRET + "-bob");
    // A restart writes the store's tables.
    cluster.stopNode(3);
    assertThat(FileScanner.listFilesWithText(directory, PHONE))
        .anyMatch(file -> file.endsWith(".sst"))
        .anyMatch(file -> file.contains("stores/log/"))
        .anyMatch(file -> file.startsWith("rep/replica-"))
        .anyMatch(file -> file.startsWith("office/device.sqlite"));

    String fieldsId = erase("/accounts/ann", "--fields", "phone");
    String subtreeId = erase("/accounts/" + SECRET + "-bob");

    String report = awaitReport(fieldsId, text -> text.contains("node 3: it does not answer"));
    assertThat(report).contains(": pending.", "of \"rep\"", "archive");
    assertThat(FileScanner.listObjectsWithText(clusterDirectory, PHONE)).isNotEmpty();
    cluster.startNode(3);
    for (String id : List.of(fieldsId, subtreeId)) {
      awaitReport(id, text -> !text.contains("history") && !text.contains("attachments"));
    }
    // A node that is killed while it archives a page leaves such a file.
    Files.writeString(
        clusterDirectory.resolve("archive/." + UUID.randomUUID() + ".partial"), PHONE);
    for (String id : List.of(fieldsId, subtreeId)) {
      runCommand("erasures", "expire-archive", id);
    }
    assertThat(rep.syncCommit().get("status").asText()).isEqualTo("committed");
    office.sync();
    for (String id : List.of(fieldsId, subtreeId)) {
      assertThat(runCommand("erasures", "show", id, "--wait")).contains(": erased at ");
    }

    assertThat(FileScanner.listFilesWithText(directory, SECRET)).isEmpty();
    assertThat(FileScanner.listObjectsWithText(clusterDirectory, SECRET)).isEmpty();
    assertThat(FileScanner.listObjectsWithText(clusterDirectory, "public-299")).isNotEmpty();
    assertThat(rep.execute(phoneQuery).toString()).contains("ann").doesNotContain(SECRET);
    assertThat(office.getField("/accounts/ann/order", "total")).isEqualTo("5");
    assertThat(
            rep.device()
                .read(view -> view.queryChildren(accounts, ChildQuery.orderBy("phone")))
                .nodes())
        .isNotEmpty();
  }

  @Test
  void repeatsAnExportedErasureInTheRestoreOfAnEarlierBackup()
      throws IOException, InterruptedException {
    hasArchive = false;
    startCluster(createLayout(1, 1), new ClusterOrigin(false, null));
    JsonDevice office = openDevice("office");
    createAccounts(office);
    Path backup = createBackup("backup");
    String id = erase("/accounts/ann", "--fields", "phone");
    Path export =
        Files.writeString(directory.resolve("erasures.json"), runCommand("erasures", "export"));
    replaceCluster(createLayout(1, 2));
    CommandResult.runCommand(
            "restore",
            backup,
            "--erasures",
            backup.resolve("manifest.json"),
            "--cluster",
            clusterDirectory)
        .assertFailure(1, "is not the output of 'nomadtree erasures export'");

    runCommand("restore", backup, "--erasures", export);

    assertThat(runCommand("tree", "/accounts/ann")).contains("gold").doesNotContain(PHONE);
    office.sync();
    runCommand("erasures", "show", id, "--wait");
    assertThat(FileScanner.listFilesWithText(clusterDirectory, PHONE)).isEmpty();
    assertThat(FileScanner.listFilesWithText(directory.resolve("office"), PHONE)).isEmpty();
  }

  /** There are enough accounts for compressed blocks, and for a stored index on a device. */
  private static void createAccounts(JsonDevice office) {
    office
        .device()
        .transact(
            tx -> {
              NodeId accounts = tx.insert(NodeId.ROOT, "accounts", Map.of(), Placement.SPREAD);
              tx.insert(accounts, "ann", Map.of("phone", PHONE, "tier", "gold"));
              tx.insert(
                  accounts, SECRET + "-bob", Map.of("email", SECRET + "-email"), Placement.SPREAD);
              for (int index = 0; index < 300; index++) {
                tx.insert(
                    accounts,
                    "n" + index,
                    Map.of("phone", "public-" + index, "note", "x".repeat(200)));
              }
            });
    office.syncCommit();
  }

  private String erase(String... arguments) throws IOException {
    Object[] command =
        Stream.of(List.of("erase", "--reason", "GDPR-1", "--json"), List.of(arguments))
            .flatMap(List::stream)
            .toArray();
    return Json.parse(runCommand(command).getBytes(StandardCharsets.UTF_8)).get("id").textValue();
  }

  private String awaitReport(String id, Predicate<String> condition) throws InterruptedException {
    for (int pollCount = 0; ; pollCount++) {
      String report = runCommand("erasures", "show", id);
      if (condition.test(report)) {
        return report;
      }
      assertThat(pollCount).as(report).isLessThan(600);
      Thread.sleep(100);
    }
  }

  private String runCommand(Object... arguments) {
    return CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--cluster", clusterDirectory)).toArray())
        .assertSuccess();
  }
}
