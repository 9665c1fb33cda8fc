package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Cells that become names, as spreadsheets save them and people type them. */
class ImportCellTest extends BulkTestBase {
  private static final String MAPPING =
      """
      {"tables": [{"file": "items.csv", "columns": {"id": "integer", "region": "text"},
                   "nodes": [{"name": "{id}", "pathColumn": "region"}]}]}
      """;

  @Test
  void rejectsAnIntegerWhoseExponentReplacesDigits() throws IOException {
    writeFile("mapping.json", MAPPING);
    writeFile("items.csv", "id,region\n1.23457E+12,north\n");
    assertThat(assertExitCode(runImport(), 1))
        .contains("items.csv:2", "1.23457E+12", "a spreadsheet may have rounded");

    writeFile("items.csv", "id,region\n1.234567890123E+12,north\n");
    assertExitCode(runImport(), 0);
    assertThat(describeSubtree(target)).containsExactly(".", "./north", "./north/1234567890123");
  }

  @Test
  void acceptsAnExponentInAJsonNumber() throws IOException {
    writeFile("mapping.json", MAPPING.replace(".csv", ".jsonl"));
    writeFile("items.jsonl", "{\"id\":1e5,\"region\":null}\n");

    assertExitCode(runImport(), 0);
    assertThat(describeSubtree(target)).containsExactly(".", "./100000");
  }

  @Test
  void stripsWhitespaceAroundEachNameOfAPathColumn() throws IOException {
    writeFile("mapping.json", MAPPING);
    writeFile(
        "items.csv",
        "id,region\n1,north/paris\n2,north / paris\n3,/ north\u00a0/paris /\n4,north/ /paris\n");

    assertThat(assertExitCode(runImport("--skip-bad-rows"), 3))
        .contains("items.csv:5", "empty name");
    assertThat(describeSubtree(target))
        .containsExactly(
            ".",
            "./north",
            "./north/paris",
            "./north/paris/1",
            "./north/paris/2",
            "./north/paris/3");
  }
}
