package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An import that is repeated after {@code force-rejoin} has lost it on one of two shards. */
@Timeout(180)
class ImportAfterForceRejoinTest extends ForceRejoinTestBase {
  private static final int ROW_COUNT = 20;

  /** The path determines the home shard of an import, which holds its verdicts. */
  private static final List<String> TARGET_PATHS =
      IntStream.range(0, 8).mapToObj(index -> "/sales" + index).toList();

  private Path mapping;

  /** The pinned references need a second wave, and the cycle a {@code set}. */
  @BeforeEach
  void createCluster() throws IOException {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    mapping =
        Files.writeString(
            directory.resolve("mapping.json"),
            """
            {"tables": [{"file": "rows.csv", "columns": {"id": "text", "parent": "text", "next": "text", "pin": "text"},
              "nodes": [{"type": "row", "name": "{id}", "placement": "spread",
                         "parent": {"type": "row", "key": "{parent}"},
                         "references": {"next": {"type": "row", "key": "{next}"},
                                        "pin": {"type": "row", "key": "{pin}", "pinned": true}}}]}]}
            """);
    Files.writeString(
        directory.resolve("rows.csv"),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                index ->
                    "%d,%d,%d,%s"
                        .formatted(
                            index, index % 8, (index + 1) % ROW_COUNT, index % 8 < 4 ? "" : "0"))
            .collect(Collectors.joining("\n", "id,parent,next,pin\n", "\n")));
  }

  /** The placement keys derive from the input, so each run loses the same nodes. */
  @Test
  void completesPartlyLostImport() throws Throwable {
    runAndForceRejoin(() -> TARGET_PATHS.forEach(path -> checkSuccess(runImport(path))));

    try (ServerClient server = createServerClient()) {
      assertThat(TARGET_PATHS)
          .allSatisfy(
              path -> {
                checkSuccess(runImport(path));
                assertThat(server.readSubtree(ReadRequest.newBuilder().setPath(path).build()))
                    .hasSize(1 + ROW_COUNT)
                    .filteredOn(
                        node -> Values.findField(node.getFieldsList(), "next").hasReference())
                    .hasSize(ROW_COUNT);
                checkSuccess(runImport(path));
              });
    }
  }

  @Test
  void importsPartOnceIfTheCreationOfItsTargetIsLost() throws Throwable {
    preparePart();
    List<ByteString> firstIds = new ArrayList<>();
    runAndForceRejoin(() -> firstIds.addAll(importPart()));

    // The surviving rows return to the tree seconds later, so any other ID is a duplicate.
    assertThat(importPart()).hasSize(1 + ROW_COUNT).isEqualTo(firstIds);
  }

  @Test
  void importsPartOnceIfTheDeleteOfItsFormerTargetIsLost() throws Throwable {
    loseDeleteAndPart();

    assertThat(importPart()).hasSize(1 + ROW_COUNT).isEqualTo(importPart());

    // The creation count now reaches the generation whose rows this delete ends.
    deleteTarget();
    assertThat(importPart()).hasSize(1 + ROW_COUNT).isEqualTo(importPart());
  }

  @Test
  void importsPartIfTheLostDeleteOfItsFormerTargetIsRepeated() throws Throwable {
    loseDeleteAndPart();
    deleteTarget();

    assertThat(importPart()).hasSize(1 + ROW_COUNT).isEqualTo(importPart());
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void importsPartOnceWithAWritersTokenIfTheDeleteOfItsFormerTargetIsLost() throws Throwable {
    loseDeleteAndPart();
    Principal writer = new Principal("erp", false, List.of("/"), List.of("/"), List.of());
    Path tokenFile =
        Files.writeString(
            directory.resolve("token"),
            cluster.getTokenIssuer().issueToken(writer, Duration.ofHours(1)));

    checkSuccess(runImport("/lost/sales", "--parts", "--token-file=" + tokenFile));

    assertThat(listNodeIds("/lost/sales")).hasSize(1 + ROW_COUNT);
  }

  private void deleteTarget() throws IOException {
    JsonDevice clerk = openDevice("clerk");
    clerk.sync();
    clerk.commit("{'op':'delete','node':'/lost/sales'}");
  }

  private void loseDeleteAndPart() throws Throwable {
    JsonDevice office = preparePart();
    office.commit("{'op':'ensure','parent':'/lost','name':'sales'}");
    runAndForceRejoin(
        () -> {
          office.commit("{'op':'delete','node':'/lost/sales'}");
          importPart();
        });
  }

  @Test
  void importsPartIfTheCreationAndTheDeleteOfItsTargetAreLost() throws Throwable {
    JsonDevice office = preparePart();
    runAndForceRejoin(
        () -> {
          importPart();
          office.sync();
          office.commit("{'op':'delete','node':'/lost/sales'}");
        });

    assertThat(importPart()).hasSize(1 + ROW_COUNT).isEqualTo(importPart());
  }

  /** Makes the rows unnamed, and inserts /lost on the shard that the forced rejoin overrides. */
  private JsonDevice preparePart() throws IOException {
    Files.writeString(
        mapping,
        """
        {"tables": [{"file": "rows.csv", "columns": {"id": "text"}, "nodes": [{"placement": "spread"}]}]}
        """);
    JsonDevice office = openDevice("office");
    while (true) {
      office.commit("{'op':'insert','parent':'/','name':'lost','placement':'spread'}");
      long placementKey = NodeId.of(listNodeIds("/lost").getFirst()).placementKey();
      if (cluster.getShardMap().getShard(LOST_SHARD_ID).range().contains(placementKey)) {
        return office;
      }
      office.commit("{'op':'delete','node':'/lost'}");
    }
  }

  /** Returns the IDs of the target and its rows. */
  private List<ByteString> importPart() {
    checkSuccess(runImport("/lost/sales", "--parts"));
    return listNodeIds("/lost/sales");
  }

  private List<ByteString> listNodeIds(String path) {
    try (ServerClient server = createServerClient()) {
      return server.readSubtree(ReadRequest.newBuilder().setPath(path).build()).stream()
          .map(Node::getId)
          .toList();
    }
  }

  private CommandResult runImport(String path, String... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "import",
                directory,
                "--mapping",
                mapping,
                "--into",
                path,
                "--cluster",
                clusterDirectory));
    arguments.addAll(List.of(options));
    return CommandResult.runCommand(arguments.toArray());
  }
}
