package io.nomadtree.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NodeId;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ImportKnownIssuesTest extends BulkTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rejectsShortSubtotalWithAnUnknownLabel() throws IOException {
    writeInput("'name': '{id}'", "a,10\nb,25\nRazem,35\nc,4\n");

    assertExitCode(runImport(), 1);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void importsPartOnceIfKilledRightAfterItsTargetIsRecreated() throws IOException {
    writeInput("", "a,1\n");
    abortPart(
        4,
        uploadNumber -> {
          if (uploadNumber == 3) {
            commitEdit(tx -> tx.delete(tx.resolve(target)));
            commitEdit(tx -> tx.ensure(NodeId.ROOT, target.substring(1)));
          }
        });

    runImport("--parts");

    assertThat(readSubtree(target)).hasSize(2);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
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
                    "--delete-missing"))
        .hasMessageContaining("incomplete");

    assertThat(readSubtree(target + "/a")).hasSize(1);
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
