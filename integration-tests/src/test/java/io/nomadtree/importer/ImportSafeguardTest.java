package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.FindTransactionsRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A truncated file, or one with an exporter's artifacts, does not destroy the imported nodes. */
class ImportSafeguardTest extends BulkTestBase {
  private static final String TABLE =
      """
      {"file": "prices.csv", "columns": {"sku": "text", "price": "text"}, "nodes": [{"name": "{sku}"}]}""";

  @BeforeEach
  void writeMapping() throws IOException {
    writeFile("mapping.json", "{\"tables\": [" + TABLE + "]}");
  }

  @Test
  void deletesATenthOfTheNodesAndNoMore() throws IOException {
    importPrices(createLines(100, "S#,249.90"));
    int transactionCount = countTransactions();

    writePrices(createLines(88, "S#,249.90") + "S88,249.90");
    assertThat(assertExitCode(runImport("--update", "--delete-missing"), 1))
        .contains("prices.csv would delete 11 of 100 nodes", "--max-deletes 11", "no line break");
    assertThat(countTransactions()).isEqualTo(transactionCount);

    writePrices(createLines(90, "S#,249.90"));
    assertThat(assertExitCode(runImport("--update", "--delete-missing"), 0))
        .doesNotContain("no line break");
    assertThat(readSubtree(target)).hasSize(1 + 90);
  }

  @ParameterizedTest
  @CsvSource({
    "decimal, 9.50, 1249.00, 24",
    "decimal, 9.50, 1249.00, 249.9",
    "decimal, 9, 12.5, ''",
    "text, 97201, 10115, 972"
  })
  void rejectsALastCellThatIsShorterThanItsColumnUnlessItsLineEnds(
      String type, String first, String second, String last) throws IOException {
    writeFile("mapping.json", "{\"tables\": [" + setPriceType(TABLE, type) + "]}");
    String rows = "a,%s\nb,%s\nc,%s".formatted(first, second, last);

    writePrices(rows);
    assertThat(assertExitCode(runImport("--skip-bad-rows"), 1))
        .contains("prices.csv:4: the file can be truncated");

    importPrices(rows + "\n");
  }

  @Test
  void rejectsAnUpdateWhoseLastCellIsAPrefixOfTheCurrentValue() throws IOException {
    importPrices("a,9\nb,12.5\nc,249.9");

    writePrices("a,9\nb,12.5\nc,24");
    assertThat(assertExitCode(runImport("--update"), 1))
        .contains("prices.csv:4: the file can be truncated", "\"249.9\"");

    writePrices("a,9\nb,1\nc,25");
    assertExitCode(runImport("--update"), 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"decimal | 9.50 | 1,250.00", "decimal:, | \"9,50\" | 12,75"})
  void rejectsANumberThatAnUnquotedCommaHasSplit(String type, String price, String splitPrice)
      throws IOException {
    String table = setPriceType(TABLE, type).replace("\"sku\":", "\"note\": \"text\", \"sku\":");
    writeFile("mapping.json", "{\"tables\": [" + table + "]}");
    String rows = "sku,price,note\na,%s\nb,%s,\nc,%2$s,12\n";

    writeFile("prices.csv", rows.formatted(splitPrice, price));
    assertThat(assertExitCode(runImport(), 1)).contains("prices.csv:2: column price", splitPrice);

    writeFile("prices.csv", rows.formatted("1,12 boxes", price));
    assertExitCode(runImport(), 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"24", ""})
  void importsAQuotedLastCellWithoutALineBreak(String last) throws IOException {
    writeFile("mapping.json", "{\"tables\": [" + setPriceType(TABLE, "decimal") + "]}");

    importPrices("a,9.50\nb,12.00\nc,\"%s\"".formatted(last));

    assertThat(readSubtree(target)).hasSize(1 + 3);
  }

  @Test
  void takesNoZeroForAGroupOfThousands() throws IOException {
    assertImportsWithNotes("a,0.05,120.00\nb,0.15,130.00\nc,0,159.99\n");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void takesNoQuotedNumberForASplitOne() throws IOException {
    assertImportsWithNotes("a,9.99,x\nb,12.49,y\nc,\"20\",\"199.99\"\n");
  }

  private void assertImportsWithNotes(String rows) throws IOException {
    String table =
        setPriceType(TABLE, "decimal").replace("\"sku\":", "\"note\": \"text\", \"sku\":");
    writeFile("mapping.json", "{\"tables\": [" + table + "]}");
    writeFile("prices.csv", "sku,price,note\n" + rows);

    assertExitCode(runImport(), 0);
    assertThat(readSubtree(target)).hasSize(1 + 3);
  }

  private static String setPriceType(String table, String type) {
    return table.replace("\"price\": \"text\"", "\"price\": \"" + type + '"');
  }

  @Test
  void deletesUpToAnExplicitCountOrPercentage() throws IOException {
    importPrices(createLines(10, "S#,1"));

    writePrices(createLines(4, "S#,1"));
    assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=5"), 1);
    assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=6"), 0);
    writePrices(createLines(2, "S#,1"));
    assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=49%"), 1);
    assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=50%"), 0);

    assertThat(readSubtree(target)).hasSize(1 + 2);
    assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=101%"), 2);
    assertExitCode(runImport("--update", "--max-deletes=1"), 2);
  }

  @Test
  void limitsTheDeletionsOfASmallFileBesideALargeOne() throws IOException {
    String largeTable =
        TABLE.replace("prices", "parts").replace("\"name\"", "\"path\": [\"parts\"], \"name\"");
    writeFile("mapping.json", "{\"tables\": [" + largeTable + ", " + TABLE + "]}");
    writeFile("parts.csv", "sku,price\n" + createLines(500, "P#,1"));
    importPrices(createLines(20, "S#,1"));

    writePrices(createLines(2, "S#,1"));

    assertThat(assertExitCode(runImport("--update", "--delete-missing"), 1))
        .contains("prices.csv would delete 18 of");
  }

  @Test
  void dryRunReportsTheChangesAndWritesNothing() throws IOException {
    writePrices("a,1\nb,2\n");
    assertThat(assertExitCode(runImport("--dry-run"), 0)).contains("Would import", "nodes: 3");
    assertThat(readSubtree(target)).isEmpty();
    assertExitCode(runImport(), 0);
    int transactionCount = countTransactions();

    writePrices("a,5\nc,3\n");
    assertThat(assertExitCode(runImport("--update", "--delete-missing", "--dry-run"), 1))
        .contains("\"b\" would be deleted", "would delete 1 of 2 nodes");
    assertThat(
            assertExitCode(
                runImport("--update", "--delete-missing", "--max-deletes=1", "--dry-run"), 0))
        .contains("Would update", "new nodes: 1, changed fields: 1, deleted nodes: 1");
    assertExitCode(runImport("--parts", "--dry-run"), 2);

    assertThat(countTransactions()).isEqualTo(transactionCount);
  }

  @Test
  void importsOnlyTheExpectedNumberOfRows() throws IOException {
    writePrices("a,1\n\nb,2\n");

    assertThat(assertExitCode(runImport("--expect-rows=3"), 1)).contains("the input has 2 rows");
    assertExitCode(runImport("--expect-rows=1"), 1);
    assertThat(readSubtree(target)).isEmpty();
    assertExitCode(runImport("--expect-rows=2"), 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "=\"0012\",=\"04\"\n",
        "\"=\"\"0012\"\"\",04\n",
        "\u200e0012\u200f,04\n",
        "\u202a0012\u202c,04\n",
        "---,-----\n0012,04\n",
        "0012,04\n\u001a"
      })
  void ignoresAnArtifactThatHasOneMeaning(String rows) throws IOException {
    importPrices("0012,04\n");
    writePrices(rows);

    assertExitCode(runImport("--update"), 0);

    assertThat(describeSubtree(target)).containsExactly(".", "./0012 {price='04'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'0012", "'-5", "#REF!", "#####", "1.23457E+12", "=T(12)"})
  void rejectsAKeyThatCanBeAnArtifactUnlessItIsMarkedAsText(String key) throws IOException {
    writePrices(key + ",1\n");
    assertThat(assertExitCode(runImport(), 1)).contains("prices.csv:2: column sku: the key");

    importPrices("=\"" + key + "\",1\n");

    assertThat(readSubtree(target).getLast().getName()).isEqualTo(key);
  }

  @Test
  void keepsTextThatOnlyResemblesAnArtifact() throws IOException {
    List<String> keys = List.of("'s-Hertogenbosch", "'49ers", "#12", "1E5", "--", "ന്\u200d");

    importPrices(String.join(",=1+1\n", keys) + ",=1+1\n");

    assertThat(describeSubtree(target))
        .containsAll(keys.stream().map(key -> "./" + key + " {price='=1+1'}").toList());
  }

  private void writePrices(String rows) throws IOException {
    writeFile("prices.csv", "sku,price\n" + rows);
  }

  private void importPrices(String rows) throws IOException {
    writePrices(rows);
    assertExitCode(runImport(), 0);
  }

  private static int countTransactions() {
    return server.findTransactions(FindTransactionsRequest.getDefaultInstance()).size();
  }
}
