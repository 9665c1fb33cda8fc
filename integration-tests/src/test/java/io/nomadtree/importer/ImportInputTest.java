package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file as people save it gives the clean result, or an error that names the setting. */
class ImportInputTest extends BulkTestBase {
  private static final String ITEM_MAPPING =
      """
      {"tables": [{"file": "items.csv",
                   "columns": {"id": "text", "price": "decimal", "since": "date"},
                   "nodes": [{"name": "{id}"}]}]}
      """;
  private static final String WINDOWS_MAPPING =
      ITEM_MAPPING.replaceFirst("\\{", "{\"encoding\": \"windows-1252\",");
  private static final String ITEMS = "id,price,since\nKöln,1219.25,1996-01-02\n";
  private static final String UNIT_MAPPING =
      """
      {"tables": [
        {"file": "staff.csv", "columns": {"name": "text", "unit": "text"},
         "nodes": [{"path": ["people"], "name": "{name}"},
                   {"name": "{name}", "parent": {"type": "unit", "key": "{unit}"}}]},
        {"file": "units.csv", "columns": {"id": "text", "parent": "text"},
         "nodes": [{"type": "unit", "name": "{id}", "placement": "spread",
                    "parent": {"type": "unit", "key": "{parent}"}}]}]}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-8"})
  void decodesByByteOrderMark(String encoding) throws IOException {
    writeFile("mapping.json", WINDOWS_MAPPING);
    Files.writeString(directory.resolve("items.csv"), "\uFEFF" + ITEMS, Charset.forName(encoding));

    assertCleanResult();
  }

  @Test
  void rejectsUtf8FileUnderAnotherEncoding() throws IOException {
    writeFile("mapping.json", WINDOWS_MAPPING);
    writeFile("items.csv", ITEMS);
    assertThat(assertExitCode(runImport("--skip-bad-rows"), 1))
        .contains("items.csv: the text is valid UTF-8", "\"encoding\" is windows-1252");

    writeFile("items.csv", ITEMS.replace("ö", "oe"));
    assertExitCode(runImport(), 0);
  }

  @Test
  void requiresFirstYearForTwoDigitYears() throws IOException {
    writeFile("items.csv", ITEMS.replace("1996-01-02", "02/01/96"));
    writeFile("mapping.json", ITEM_MAPPING.replace("date", "date:dd/MM/yy"));
    assertThat(assertExitCode(runImport(), 1)).contains("two-digit year", "dd/MM/yy from 1950");

    writeFile("mapping.json", ITEM_MAPPING.replace("date", "date:dd/MM/yy from 1950"));
    assertCleanResult();
  }

  @Test
  void readsGroupedDigitsUnlessAmbiguous() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING.replace("decimal", "decimal:,"));
    writeFile("items.csv", "id;price;since\nKöln;1.219;1996-01-02\n");
    assertThat(assertExitCode(runImport(), 1))
        .contains("\"decimal\" reads it as 1.219", "\"decimal:, grouped\" reads it as 1219");

    writeFile("items.csv", "id;price;since\nKöln;1.219,25;1996-01-02\n");
    assertCleanResult();
  }

  @Test
  void readsJsonNumbersRegardlessOfSeparators() throws IOException {
    writeFile(
        "mapping.json",
        ITEM_MAPPING.replace("decimal", "decimal:, grouped").replace("csv", "jsonl"));
    writeFile("items.jsonl", "{\"id\": \"a\", \"price\": 1.219}");

    assertExitCode(runImport(), 0);

    assertThat(describeSubtree(target)).contains("./a {price=1.219}");
  }

  @Test
  void reportsAndSkipsUnlistedColumn() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", "id,note,price,since\nKöln,x,1219.25,1996-01-02\n");

    assertThat(assertCleanResult()).contains("does not list: [\"note\"]");
  }

  @Test
  void rejectsSubtotalsAndTotalInAnyLanguage() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile(
        "items.csv",
        """
        id,price,since
        a,1,2024-01-02
        b,2,2024-01-02
        c,3,2024-01-02
        Razem 1,6,
        d,18.50,2024-01-02
        e,1219.25,2024-01-02
        Razem 2,1237.75,2024-01-02
        合計,1243.75,
        """);

    assertThat(assertExitCode(runImport("--skip-bad-rows"), 3))
        .contains("items.csv:5: the row appears to hold totals", "\"keepTotalRows\"");

    assertThat(readSubtree(target).stream().skip(1).map(node -> node.getName()))
        .containsExactlyInAnyOrder("a", "b", "c", "d", "e");
  }

  @Test
  void buildsHierarchyFromRowsInAnyOrder() throws IOException {
    writeFile("mapping.json", UNIT_MAPPING);
    writeFile("staff.csv", "name,unit\nann,shop\n");
    writeFile("units.csv", "id,parent\nshop,west\nwest,hq\nhq,\nlab,lab\n");

    assertThat(assertExitCode(runImport(), 0)).contains("rows: 5,");

    assertThat(describeSubtree(target))
        .containsExactly(
            ".",
            "./hq",
            "./hq/west",
            "./hq/west/shop",
            "./hq/west/shop/ann",
            "./lab",
            "./people",
            "./people/ann");
  }

  @Test
  void rejectsRowsWithoutParentOrInCycle() throws IOException {
    writeFile("mapping.json", UNIT_MAPPING);
    writeFile("staff.csv", "name,unit\nann,\n");
    writeFile("units.csv", "id,parent\na,b\nb,a\nc,missing\nd,hq\nhq,\n");

    assertThat(assertExitCode(runImport("--skip-bad-rows"), 3))
        .contains(
            "staff.csv:2: column unit is null",
            "units.csv:2: the parent, unit \"b\", is not defined",
            "units.csv:3: the parent, unit \"a\", is not defined",
            "units.csv:4: the parent, unit \"missing\", is not defined");

    assertThat(describeSubtree(target)).containsExactly(".", "./hq", "./hq/d");
  }

  @Test
  void normalizesNamesAndKeys() throws IOException {
    writeFile("mapping.json", UNIT_MAPPING);
    writeFile("staff.csv", "name,unit\nann,K\u00f6ln\n");
    writeFile("units.csv", "id,parent\nKo\u0308ln,\nK\u00f6ln,\n");

    assertThat(assertExitCode(runImport("--skip-bad-rows"), 3))
        .contains("units.csv:3: unit \"K\u00f6ln\" is already defined");

    assertThat(describeSubtree(target))
        .containsExactly(".", "./K\u00f6ln", "./K\u00f6ln/ann", "./people", "./people/ann");
  }

  @Test
  void skipsUnnamedIndexColumn() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", ",id,price,since\n0,Köln,1219.25,1996-01-02\n");

    assertThat(assertCleanResult()).contains("skipped the columns without a name");
  }

  @Test
  void rejectsUnquotedDelimiterBeforeAnUnnamedColumn() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", "id,price,,since\na,1,219.25,,\n");

    assertThat(assertExitCode(runImport(), 1)).contains("cell 3, \"219.25\", has no column");
  }

  @Test
  void rejectsUnquotedDelimiterBeforeAnEmptyLastCell() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING.replace("date", "text"));
    writeFile("items.csv", "id,price,since\na,1,219.25,\nb,7,\n");

    assertThat(assertExitCode(runImport(), 1)).contains("items.csv:2: the row has 4 cells");
  }

  @Test
  void acceptsEmptyColumnsThatTheHeaderHasToo() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", ITEMS.replace("\n", ",,\n"));

    assertCleanResult();
  }

  @ParameterizedTest
  @CsvSource({"'', ',', 4", "',', '', 3"})
  void acceptsAnotherCellCountOnlyIfTheMappingDeclaresIt(
      String headerEnd, String rowEnd, int cellCount) throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", "id,price,since" + headerEnd + "\nKöln,1219.25,1996-01-02" + rowEnd);
    assertThat(assertExitCode(runImport(), 1))
        .contains("items.csv:2: the row has " + cellCount + " cells", "\"cellsPerRow\"");

    writeFile(
        "mapping.json",
        ITEM_MAPPING.replace("\"nodes\"", "\"cellsPerRow\": " + cellCount + ", \"nodes\""));
    assertCleanResult();
  }

  @Test
  void rejectsTotalsLabelInTheIndexColumn() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", ",id,price,since\n0,a,1,\n1,b,4,\nSubtotal,ab,5,\n2,c,7,\n");

    assertThat(assertExitCode(runImport(), 1))
        .contains("items.csv:4: the row appears to hold totals");
  }

  @Test
  void stripsInvisibleCharactersAroundKeysAndHeaders() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING.replace("decimal", "text").replace("date", "text"));
    writeFile(
        "items.csv",
        "id,price,since\na\u00a0,,\n\uFEFFid,price,since\n\uFEFF\"id\",price,since\n\u200bb,,\n");

    assertThat(assertExitCode(runImport("--skip-bad-rows"), 3)).contains("repeats the header");

    assertThat(describeSubtree(target)).containsExactly(".", "./a", "./b");
  }

  @Test
  void rejectsShortSumsInTheLastRow() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", "id,price,since\na,10,\nb,25,\nRazem,35,\n");

    assertThat(assertExitCode(runImport(), 1))
        .contains("items.csv:4: the row appears to hold totals");
    assertThat(readSubtree(target)).isEmpty();
  }

  /** Returns the output of the import. */
  private String assertCleanResult() {
    String output = assertExitCode(runImport(), 0);
    assertThat(describeSubtree(target))
        .containsExactly(".", "./Köln {price=1219.25, since='1996-01-02'}");
    return output;
  }
}
