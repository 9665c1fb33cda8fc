package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.NodeId;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportKnownIssuesTest extends BulkTestBase {
  @Test
  void rejectsShortSubtotalWithAnUnknownLabel() throws IOException {
    writeInput("'name': '{id}'", "a,10\nb,25\nRazem,35\nc,4\n");

    assertExitCode(runImport(), 1);
  }

  @Test
  void rejectsUnquotedDelimiterInEveryRow() throws IOException {
    writeInput("'name': '{id}'", "");
    writeFile("rows.csv", "id,price,note\na,1,250.00,\n");

    assertExitCode(runImport(), 1);
  }

  @Test
  void rejectsUnquotedDelimiterIfTheHeaderEndsWithOne() throws IOException {
    writeInput("'name': '{id}'", "");
    writeFile("rows.csv", "id,price,note,\na,1,250.00,\nb,7,\n");

    assertExitCode(runImport(), 1);
  }

  @Test
  void resumesPartWhosePathSelectsAnotherNode() throws IOException {
    commitEdit(tx -> tx.insert(tx.ensure(NodeId.ROOT, target.substring(1)), "a", Map.of()));
    writeInput("'parent': {'path': ['" + target.substring(1) + "', '{id}']}", "a,1\n");
    abortPart(2, _ -> {});
    commitEdit(
        tx -> {
          tx.rename(tx.resolve(target + "/a"), "old");
          tx.insert(tx.resolve(target), "a", Map.of());
        });

    assertExitCode(runImport("--parts"), 0);
  }

  @Test
  void keepsTheSurvivorOfAMergeDuringTheUpload() throws IOException {
    writeInput("'name': '{id}'", "a,1\nb,1\n");
    runImport();
    writeInput("'name': '{id}'", "b,1\n");

    assertThatThrownBy(
            () ->
                runImportWithEdit(
                    1,
                    tx -> tx.merge(tx.resolve(target + "/b"), tx.resolve(target + "/a")),
                    "--update",
                    "--delete-missing",
                    "--max-deletes=1"))
        .hasMessageContaining("incomplete");

    assertThat(readSubtree(target + "/a")).hasSize(1);
  }

  /** No row lists the merged nodes, so the guard cannot depend on the number of rows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSurvivorOfAMergeOfAnyNode(boolean isNamesake) throws IOException {
    writeInput("'name': '{id}', 'placement': 'spread'", "a,1\nb,1\n");
    runImport();
    writeInput("'name': '{id}'", "b,1\n");
    String outside = target + "-outside";
    commitEdit(
        tx -> tx.insert(tx.insert(NodeId.ROOT, outside.substring(1), Map.of()), "a", Map.of()));
    Consumer<TransactionBuilder> merge =
        isNamesake
            ? tx -> tx.mergeWithChildren(tx.resolve(outside), tx.resolve(target))
            : tx -> tx.merge(tx.resolve(outside + "/a"), tx.resolve(target + "/a"));

    assertThatThrownBy(
            () -> runImportWithEdit(1, merge, "--update", "--delete-missing", "--max-deletes=1"))
        .hasMessageContaining("UNSEEN_CHANGE");

    assertThat(readSubtree(target + "/a")).hasSize(1);
    assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=1"), 0);
    assertThat(readSubtree(target + "/a")).isEmpty();
  }

  /** A rerun detects used transaction IDs only by the verdict of the first transaction. */
  @Test
  void uploadsNoFurtherTransactionOfAnUpdateUntilItsFirstInsertsHaveAVerdict() throws Exception {
    writeInput("'name': '{id}'", createLines(2500, "item#,"));
    assertExitCode(runImport(), 0);
    writeInput("'name': '{id}'", createLines(2501, "item#,1"));
    CompletableFuture<Boolean> laterUpload = new CompletableFuture<>();

    assertThatThrownBy(
            () ->
                InterceptedImport.runImport(
                    createClientOptions(),
                    Stream.concat(getImportArguments(), Stream.of("--update")),
                    /* parallelism= */ 2,
                    uploadNumber -> {
                      if (uploadNumber == 1) {
                        laterUpload.completeOnTimeout(false, 2, TimeUnit.SECONDS).join();
                        throw new IllegalStateException("the first upload fails");
                      }
                      laterUpload.complete(true);
                    }))
        .hasMessageContaining("the first upload fails");

    assertThat(laterUpload).isCompletedWithValue(false);
    assertExitCode(runImport("--update"), 0);
    assertThat(readSubtree(target)).hasSize(2502);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,1\nb,2\nRazem 1,3\nc,4\nd,5\nRazem 2,9\n",
        "a,1\nb,2\nRazem 1,3\nc,4\nRazem 2,4\nd,120\ne,5\nRazem 3,125\n",
        "a,1\nb,2\nRazem,3\nc,4\nd,5\nTotal,12\n"
      })
  void rejectsShortSubtotalThatLaterSumsConfirm(String rows) throws IOException {
    writeInput("'name': '{id}'", rows);

    assertThat(assertExitCode(runImport("--skip-bad-rows"), 1))
        .contains("rows.csv:4: the row appears to hold totals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,5\nb,-2\nRazem 1,3\nc,4\nd,1\nRazem 2,5\n",
        "a,5\nb,-2\nNorth,3\nc,4\nd,1\nSouth,5\nAll,8\n"
      })
  void rejectsShortSubtotalsOfSignedAmounts(String rows) throws IOException {
    writeInput("'name': '{id}'", rows);

    assertThat(assertExitCode(runImport(), 1))
        .contains("rows.csv:4: the row appears to hold totals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s1,1\ns2,-1\ns3,1\ns4,1\ns5,1\ns6,1\ns7,-1\ns8,-1\n",
        "s1,1\ns2,-1\ns3,1\ns4,1\ns5,1\ns6,1\ns7,1\ns8,2\ns9,-1\ns10,-1\ns11,1\ns12,1\n"
      })
  void importsSignedAmountsThatEqualSumsByCoincidence(String rows) throws IOException {
    writeInput("'name': '{id}'", rows);

    assertExitCode(runImport(), 0);

    assertThat(readSubtree(target)).hasSize(1 + (int) rows.lines().count());
  }

  @Test
  void importsSignedAmountsBesideAnOptionalPositiveColumn() throws IOException {
    writeFile(
        "mapping.json",
        """
        {"tables": [{"file": "rows.csv", "nodes": [{}],
                     "columns": {"id": "text", "quantity": "integer", "fee": "decimal"}}]}
        """);
    writeFile(
        "rows.csv",
        "id,quantity,fee\ns1,1,5\ns2,-1,\ns3,1,\ns4,1,\ns5,1,\ns6,1,\ns7,-1,\ns8,-1,\n");

    assertExitCode(runImport(), 0);

    assertThat(readSubtree(target)).hasSize(9);
  }

  @Test
  void importsRanksThatEqualASumByCoincidence() throws IOException {
    writeInput("'name': '{id}'", "a,1\nb,2\nc,3\nd,4\ne,5\n");

    assertExitCode(runImport(), 0);
  }

  @Test
  void rejectsTheOnlySubtotalOfAFileWithoutATotal() throws IOException {
    writeInput("'name': '{id}'", "a,1\nb,2\nRazem,3\nd,4\ne,5\n");

    assertExitCode(runImport(), 1);
  }

  @Test
  void rejectsSubtotalsOfSignedAmountsWithUnrelatedLabels() throws IOException {
    writeInput("'name': '{id}'", "a,5\nb,-2\nNorth,3\nc,4\nd,1\nSouth,5\n");

    assertExitCode(runImport(), 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A-1,10\nA-2,25\nFruit,35\nB-1,4\nB-2,5\n",
        "Äpfel,10\nBirnen,25\nObstsumme Mai,35\nNägel,4\nSchrauben,5\n",
        "Apples,10\nPears,25\nFruit subtotals,35\nNails,4\nScrews,5\n",
        "Apples,10\nPears,25\nFruit:,35\nNails,4\nScrews,5\n",
        "Яблоки,10\nГруши,25\nИТОГО за май,35\nГвозди,4\nВинты,5\n"
      })
  void rejectsTheOnlySubtotalIfItsLabelDiffersInKind(String rows) throws IOException {
    writeInput("'name': '{id}'", rows);

    assertThat(assertExitCode(runImport(), 1))
        .contains("rows.csv:4: the row appears to hold totals");
  }

  @Test
  void importsRankWhoseNameOnlyBeginsLikeAWordForTotals() throws IOException {
    assertImportsThirdRank("Summer hat");
  }

  @Test
  void importsRankWhoseNameBeginsWithSummary() throws IOException {
    assertImportsThirdRank("Summary pad");
  }

  @Test
  void importsRankWhoseNameBeginsWithTotally() throws IOException {
    assertImportsThirdRank("Totally nuts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Summer hat", "Totally nuts"})
  void importsAChanceSumWhoseNameIsAnOrdinaryWord(String name) throws IOException {
    writeInput("'name': '{id}'", "Cap,10\nScarf,25\n" + name + ",35\nBelt,4\nTie,5\n");

    assertExitCode(runImport(), 0);
  }

  @Test
  void rejectsAWordForTotalsAmongRanks() throws IOException {
    writeInput("'name': '{id}'", "Cap,1\nScarf,2\nRazem,3\nBelt,4\nTie,5\n");

    assertExitCode(runImport(), 1);
  }

  private void assertImportsThirdRank(String name) throws IOException {
    writeInput("'name': '{id}'", "Cap,1\nScarf,2\n" + name + ",3\nBelt,4\nTie,5\n");

    assertExitCode(runImport(), 0);
  }

  @Test
  void importsRanksWhoseNamesShareATrait() throws IOException {
    writeInput("'name': '{id}'", "Shell,1\nBP,2\nTotal Gas,3\nEni,4\nTotal Oil,5\n");

    assertExitCode(runImport(), 0);
  }

  @Test
  void reportsASubtotalWhoseLabelResemblesTheNames() throws IOException {
    writeInput("'name': '{id}'", "Apples,1\nPears,2\nFruit,3\nNails,4\nScrews,5\n");

    assertExitCode(runImport("--expect-rows=4"), 1);
    assertThat(assertExitCode(runImport(), 0))
        .containsOnlyOnce("has the sums of rows above")
        .contains("rows.csv:4: the row counts as data");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Summary", "Summenzeile", "Totallohn", "Delsumman"})
  void rejectsTheOnlySubtotalWhoseLabelExtendsAWordForTotals(String label) throws IOException {
    writeInput("'name': '{id}'", "Apples,10\nPears,25\n" + label + ",35\nNails,4\nScrews,5\n");

    assertExitCode(runImport(), 1);
  }

  /** The path changes before the snapshot's record, the claim, the first rows or the last ones. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void resumesPartUnderTheNodeThatItsPathSelectedAtFirst(int uploadNumber) throws IOException {
    abortPartWithRenamedParent(uploadNumber);

    assertExitCode(runImport("--parts"), 0);

    assertThat(readSubtree(target + "/old")).hasSize(2501);
  }

  @Test
  void resumesPartWhosePathHasChangedWithoutTheAdministratorRole() throws IOException {
    abortPartWithRenamedParent(4);

    assertExitCode(importPartAsWriter(), 0);
  }

  @Test
  void givesAWriterOnlyTheBaseOfItsOwnTransaction() throws IOException {
    commitEdit(tx -> tx.ensure(NodeId.ROOT, target.substring(1)));
    TransactionRecord record =
        server
            .findTransactionPage(FindTransactionsRequest.newBuilder().setNewestFirst(true).build())
            .getRecords(0);
    Transaction.Builder head = Transaction.newBuilder().setId(record.getTransaction().getId());
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setTransaction(head.getId()).setBaseOnly(true).build();

    try (ServerClient author = createWriterClient(record.getAuthor());
        ServerClient other = createWriterClient("other")) {
      assertThat(author.findTransactionPage(request).getRecordsList())
          .containsExactly(
              TransactionRecord.newBuilder()
                  .setTransaction(head.setBase(record.getTransaction().getBase()))
                  .build());
      assertThat(other.findTransactionPage(request).getRecordsList()).isEmpty();
      assertThatThrownBy(
              () -> author.findTransactionPage(request.toBuilder().clearTransaction().build()))
          .hasMessageContaining("administrator role");
    }
  }

  @Test
  void importsPartAgainIfKilledBeforeItsTargetIsRecreated() throws IOException {
    writeInput("", createLines(2500, "item#,"));
    abortPart(4, _ -> {});
    commitEdit(tx -> tx.delete(tx.resolve(target)));

    assertExitCode(runImport("--parts"), 0);
    assertExitCode(runImport("--parts"), 0);

    assertThat(readSubtree(target)).hasSize(2501);
  }

  @Test
  void importsPartWithoutTheAdministratorRole() throws IOException {
    commitEdit(tx -> tx.insert(tx.ensure(NodeId.ROOT, target.substring(1)), "a", Map.of()));
    writeInput("'parent': {'path': ['" + target.substring(1) + "', '{id}']}", "a,1\n");

    assertExitCode(importPartAsWriter(), 0);
    assertExitCode(importPartAsWriter(), 0);

    assertThat(readSubtree(target + "/a")).hasSize(2);
  }

  @Test
  void importsPartOnceIntoARecreatedTargetWithoutTheAdministratorRole() throws IOException {
    abortPartWithRecreatedTarget();

    assertExitCode(importPartAsWriter(), 0);

    assertThat(readSubtree(target)).hasSize(2);
  }

  @Test
  void reportsARecreatedTargetInTheTrialOfARetry() throws Exception {
    JsonClient api = new JsonClient(cluster.getEndpoint());
    abortPartWithRecreatedTarget();
    JsonNode failure = api.get("/v1/transactions", Map.of("order", "newest", "limit", "1"));

    JsonNode trial =
        api.post(
            "/v1/inbox/retry",
            Json.createObject()
                .put("transaction", failure.findValue("transaction").asText())
                .put("dryRun", true));

    assertThat(trial.get("conflicts").findValuesAsText("guardFailure"))
        .containsExactly("NODE_ENDED");
  }

  private void abortPartWithRecreatedTarget() throws IOException {
    writeInput("", "a,1\n");
    abortPart(
        4,
        uploadNumber -> {
          if (uploadNumber == 3) {
            commitEdit(tx -> tx.delete(tx.resolve(target)));
            commitEdit(tx -> tx.ensure(NodeId.ROOT, target.substring(1)));
          }
        });
  }

  @Test
  void keepsTheSurvivorOfAMergeBeyondTheGuardLimit() throws IOException {
    String listedRows = createLines(100_000, "item#,") + "z,\n";
    writeInput("'name': '{id}'", listedRows + "a,\n");
    runImport();
    writeInput("'name': '{id}'", listedRows);

    assertThatThrownBy(
            () ->
                runImportWithEdit(
                    1,
                    tx -> tx.merge(tx.resolve(target + "/z"), tx.resolve(target + "/a")),
                    "--update",
                    "--delete-missing",
                    "--max-deletes=1"))
        .hasMessageContaining("incomplete");

    assertThat(readSubtree(target + "/a")).hasSize(1);
  }

  /** The part has two transactions with rows, and ends before the second. */
  private void abortPartWithRenamedParent(int renameUploadNumber) throws IOException {
    commitEdit(tx -> tx.insert(tx.ensure(NodeId.ROOT, target.substring(1)), "a", Map.of()));
    writeInput(
        "'parent': {'path': ['" + target.substring(1) + "', '{id}']}", createLines(2500, "a,"));
    Consumer<TransactionBuilder> rename = tx -> tx.rename(tx.resolve(target + "/a"), "old");
    abortPart(
        4,
        uploadNumber -> {
          if (uploadNumber == renameUploadNumber) {
            commitEdit(rename);
          }
        });
    if (renameUploadNumber == 4) {
      commitEdit(rename);
    }
  }

  private static String issueWriterToken(String subject) {
    List<String> paths = List.of("/");
    Principal writer = new Principal(subject, false, paths, paths, List.of());
    return cluster.getTokenIssuer().issueToken(writer, Duration.ofHours(1));
  }

  private ServerClient createWriterClient(String subject) {
    return new ServerClient(ClientOptions.of(cluster.getUrls(), issueWriterToken(subject)));
  }

  private CommandResult importPartAsWriter() throws IOException {
    Path tokenFile = writeFile("token", issueWriterToken("admin"));
    return runImport("--parts", "--token-file", tokenFile.toString());
  }

  private void writeInput(String nodeProperties, String rows) throws IOException {
    String mapping =
        "{'tables': [{'file': 'rows.csv', 'columns': {'id': 'text', 'price': 'decimal'}, 'nodes': [{%s}]}]}"
            .formatted(nodeProperties);
    writeFile("mapping.json", mapping.replace('\'', '"'));
    writeFile("rows.csv", "id,price\n" + rows);
  }

  /** Ends the command before its upload number {@code abortedUploadNumber}, as a kill would. */
  private void abortPart(int abortedUploadNumber, InterceptedImport.UploadCallback callback) {
    assertThatThrownBy(
            () ->
                InterceptedImport.runImport(
                    createClientOptions(),
                    Stream.concat(getImportArguments(), Stream.of("--parts")),
                    uploadNumber -> {
                      if (uploadNumber == abortedUploadNumber) {
                        throw new IllegalStateException("aborted");
                      }
                      callback.handleUpload(uploadNumber);
                    }))
        .hasMessageContaining("imported 0 of 1 parts");
  }
}
