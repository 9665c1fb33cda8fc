package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nomadtree.core.NodeId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import exits with 0 only if every row is in the tree once, and it overwrites no edit. */
class ImportCompletenessTest extends BulkTestBase {
  private static final String MAPPING =
      """
      {"tables": [{"file": "items.csv", "columns": {"id": "text", "next": "text"},
        "nodes": [{"type": "item", "path": ["items"], "name": "{id}",
                   "references": {"next": {"type": "item", "key": "{next}"}}}]}]}
      """;

  private final String items = target + "/items";

  @BeforeEach
  void writeInput() throws IOException {
    writeFile("mapping.json", MAPPING);
    writeFile("items.csv", "id,next\na,\nb,a\n");
  }

  @Test
  void keepsUnlistedNodesThatAPathSelects() throws IOException {
    writeFile("items.csv", "id,next\na,\nb,\nc,\nd,\n");
    assertExitCode(runImport(), 0);
    writeFile(
        "mapping.json",
        """
        {"tables": [
          {"file": "notes.csv", "columns": {"item": "text", "see": "text"},
           "nodes": [{"name": "note", "parent": {"path": ["TARGET", "items", "{item}"]},
                      "references": {"see": {"path": ["TARGET", "items", "{see}"]}}}]},
          {"file": "items.csv", "columns": {"id": "text"}, "nodes": [{"path": ["items"], "name": "{id}"}]}]}
        """
            .replace("TARGET", target.substring(1)));
    writeFile("items.csv", "id\na\n");
    writeFile("notes.csv", "item,see\nb,c\n");

    assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=1"), 0);

    assertThat(describeSubtree(items))
        .containsExactly(".", "./a", "./b", "./b/note {see=live ./c}", "./c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overwritesNoEditOfANodeThatItInserted(boolean isUpdate) throws IOException {
    if (isUpdate) {
      assertExitCode(runImport(), 0);
    }
    writeFile("items.csv", "id,next\nfirst,last\n" + createLines(2500, "item#,") + "last,first\n");
    String[] options = isUpdate ? new String[] {"--update"} : new String[0];

    assertThatThrownBy(
            () ->
                runImportWithEdit(
                    3, tx -> tx.set(tx.resolve(items + "/first"), "next", "edited"), options))
        .hasMessageContaining("is incomplete");

    assertThat(describeSubtree(items)).contains("./first {next='edited'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--parts", "--jobs=1"})
  void failsIfTheRowsOfAnEarlierRunHaveChanged(String option) throws IOException {
    writeFile("items.csv", "id,next\n" + createLines(20, "item#,item0"));
    assertExitCode(runImport(option), 0);
    assertExitCode(runImport(option), 0);

    commitEdit(tx -> tx.set(tx.resolve(items + "/item7"), "next", "edited"));
    assertThat(assertExitCode(runImport(option), 1)).contains("\"item7\"", "was edited");

    commitEdit(tx -> tx.delete(tx.resolve(items + "/item9")));
    assertThat(assertExitCode(runImport(option), 1)).contains("\"item9\"", "was deleted");
  }

  @Test
  void resumesAfterTheCauseOfARefusalIsRemoved() throws IOException {
    writeFile("items.csv", "id,next\n" + createLines(2500, "item#,item0") + "last,item2400\n");
    assertThatThrownBy(
            () -> runImportWithEdit(3, tx -> tx.insert(tx.resolve(items), "item2400", Map.of())))
        .hasMessageContaining("NAME_TAKEN");
    assertThat(assertExitCode(runImport(), 1)).contains("NAME_TAKEN");
    commitEdit(
        tx -> {
          tx.rename(tx.resolve(items + "/item2400"), "other");
          tx.set(tx.resolve(items + "/item1"), "next", "edited");
        });

    assertExitCode(runImport(), 0);

    assertThat(describeSubtree(items))
        .hasSize(2503)
        .contains("./last {next=live ./item2400}", "./item1 {next='edited'}");
  }

  @Test
  void resumesAfterARefusedTransactionIsDismissed() throws IOException {
    writeFile("items.csv", "id,next\n" + createLines(2500, "item#,") + "last,item2400\n");
    Throwable refusal =
        catchThrowable(
            () -> runImportWithEdit(3, tx -> tx.insert(tx.resolve(items), "item2400", Map.of())));
    String transactionId =
        Pattern.compile("(\\w{32}) was refused with NAME_TAKEN")
            .matcher(refusal.toString())
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
    assertExitCode(runOnCluster("transactions", "dismiss", transactionId), 0);
    commitEdit(tx -> tx.delete(tx.resolve(items + "/item2400")));

    assertExitCode(runImport(), 0);
    assertExitCode(runImport(), 0);

    assertThat(describeSubtree(items)).hasSize(2502).contains("./last {next=live ./item2400}");
  }

  /** Upload 2 claims the name of the part, and upload 3 has its rows. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void importsNoPartTwiceIntoARecreatedTarget(int uploadNumber) throws IOException {
    writeFile("mapping.json", MAPPING.replace("\"name\"", "\"key\""));

    assertThatThrownBy(
            () ->
                InterceptedImport.runImport(
                    createClientOptions(),
                    Stream.concat(getImportArguments(), Stream.of("--parts")),
                    number -> {
                      if (number == uploadNumber) {
                        commitEdit(tx -> tx.delete(tx.resolve(target)));
                        commitEdit(tx -> tx.ensure(NodeId.ROOT, target.substring(1)));
                      }
                    }))
        .hasMessageContaining("imported 0 of 1 parts");

    assertExitCode(runImport("--parts"), 0);
    assertThat(readSubtree(items)).hasSize(3);
  }

  @Test
  void importsAPartOnceUnderEachSpellingOfItsName() throws IOException {
    Path mapping = writeFile("mapping.json", MAPPING.replace("\"name\"", "\"key\""));
    Path link = Files.createSymbolicLink(directory.resolve("link"), directory);

    for (Path part : List.of(directory, link)) {
      assertExitCode(
          runOnCluster("import", "--parts", "--mapping", mapping, "--into", target, part), 0);
    }

    assertThat(readSubtree(items)).hasSize(3);
    // The names in an archive do not depend on the locale.
    try (FileSystem archive =
        FileSystems.newFileSystem(directory.resolve("parts.zip"), Map.of("create", true))) {
      assertThat(PartScheduler.getPartName(archive.getPath("/Ko\u0308ln"))).isEqualTo("K\u00f6ln");
    }
  }

  @Test
  void addsPartUnderAnInsertedNodeOfItsPath() throws IOException {
    commitEdit(
        tx -> tx.insert(tx.insert(NodeId.ROOT, target.substring(1), Map.of()), "items", Map.of()));

    assertExitCode(runImport("--parts"), 0);
    assertExitCode(runImport("--parts"), 0);

    assertThat(describeSubtree(items)).containsExactly(".", "./a", "./b {next=live ./a}");
  }

  @Test
  void keepsTheSurvivorOfAMergeThatFollowsTheSnapshot() throws IOException {
    assertExitCode(runImport(), 0);
    writeFile("items.csv", "id,next\nb,\n");
    commitEdit(tx -> tx.set(tx.resolve(items + "/b"), "next", null));
    Path mapping = directory.resolve("mapping.json");
    Uploader.Settings settings =
        new Uploader.Settings(createClientOptions(), Duration.ofMinutes(1), 1);
    InputImporter importer =
        new InputImporter(
            server, settings, mapping, Mapping.load(mapping), InputImporter.Options.DEFAULT, 100);
    UpdateTarget snapshot =
        new UpdateTarget(
            server,
            target,
            /* fingerprint= */ 0,
            new Updater.Options(true, new DeletionLimit(1, false), false),
            ResendOrder.UNKNOWN);
    commitEdit(tx -> tx.merge(tx.resolve(items + "/b"), tx.resolve(items + "/a")));

    assertThatThrownBy(
            () ->
                importer.importInput(
                    directory, _ -> snapshot, new Report(new PrintWriter(Writer.nullWriter()))))
        .hasMessageContaining("was merged or deleted");

    assertThat(describeSubtree(items)).containsExactly(".", "./a");
  }

  @Test
  void failsIfAListedNodeIsMergedDuringTheUpload() throws IOException {
    writeFile("items.csv", "id,next\na,\nb,\n");
    assertExitCode(runImport(), 0);
    writeFile("items.csv", "id,next\nb,\n");

    assertThatThrownBy(
            () ->
                runImportWithEdit(
                    1,
                    tx -> tx.merge(tx.resolve(items + "/b"), tx.resolve(items + "/a")),
                    "--update",
                    "--delete-missing",
                    "--max-deletes=1"))
        .hasMessageContaining("was merged or deleted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b,a\nid,next\na,\n", "b,\nid,next\na,\n"})
  void deletesNoNodeWhoseRowIsAboveTheHeader(String text) throws IOException {
    assertExitCode(runImport(), 0);
    writeFile("items.csv", text);

    assertThat(assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=1"), 1))
        .contains("items.csv:1:", "move it below the header");
    assertThat(readSubtree(items)).hasSize(3);

    writeFile("items.csv", "List of items,\nid,next\na,\n");
    assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=1"), 0);
    assertThat(describeSubtree(items)).containsExactly(".", "./a");
  }

  @Test
  void removesAFieldOnlyIfSomeJsonLineHasItsProperty() throws IOException {
    assertExitCode(runImport(), 0);
    writeFile("mapping.json", MAPPING.replace("csv", "jsonl"));
    writeFile("items.jsonl", "{\"id\":\"a\"}\n{\"id\":\"b\"}\n");
    assertThat(assertExitCode(runImport("--update"), 1))
        .contains("no line has the property \"next\"");
    assertThat(describeSubtree(items)).contains("./b {next=live ./a}");

    writeFile("items.jsonl", "{\"id\":\"a\",\"next\":null}\n{\"id\":\"b\"}\n");
    assertExitCode(runImport("--update"), 0);
    assertThat(describeSubtree(items)).contains("./b");
  }

  @Test
  void rejectsGzipFileThatEndsInTheHeaderOfALaterMember() throws IOException {
    writeFile("mapping.json", MAPPING.replace("csv", "csv.gz"));
    byte[] secondMember = compressText("b,\n");
    Path file = Files.write(directory.resolve("items.csv.gz"), compressText("id,next\na,\n"));
    Files.write(file, Arrays.copyOf(secondMember, 8), StandardOpenOption.APPEND);
    assertThat(assertExitCode(runImport(), 1)).contains("cannot read past line");
    assertThat(readSubtree(target)).isEmpty();

    Files.write(
        file, Arrays.copyOfRange(secondMember, 8, secondMember.length), StandardOpenOption.APPEND);
    assertExitCode(runImport(), 0);
    assertThat(describeSubtree(items)).containsExactly(".", "./a", "./b");
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }
}
