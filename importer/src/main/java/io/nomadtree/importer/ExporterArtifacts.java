package io.nomadtree.importer;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What spreadsheets and database clients add to the data of a CSV file. An artifact with one
 * meaning is removed. One that can also be data, or that has replaced the data, makes a key bad.
 * {@link Cells} removes the invisible ones.
 */
final class ExporterArtifacts {
  private static final Pattern TEXT_FORMULA = Pattern.compile("=\"([^\"]*)\"");
  private static final Pattern HEADER_UNDERLINE = Pattern.compile("[-+: ]*+");

  private record SuspectKey(Pattern pattern, String description) {}

  private static final List<SuspectKey> SUSPECT_KEYS =
      List.of(
          new SuspectKey(
              Pattern.compile("'(0[0-9]|[0-9]{3}|[-+=@]).*"),
              "begins with a spreadsheet's apostrophe"),
          new SuspectKey(Pattern.compile("=([\"0-9]|[A-Za-z]+\\().*"), "is a formula"),
          new SuspectKey(
              Pattern.compile("#(N/A|NV|NAME\\?|DIV/0!|[A-Z]{3,6}!|##+)"),
              "is a spreadsheet's error value"),
          new SuspectKey(
              Pattern.compile("[0-9]([.,][0-9]+)?[Ee]\\+[0-9]{2}"),
              "is a number in exponent notation, which a spreadsheet may have rounded"));

  private ExporterArtifacts() {}

  /** Returns the text of a cell such as {@code ="0012"}, and any other {@code cell} unchanged. */
  static String unwrapTextFormula(String cell) {
    if (!cell.startsWith("=")) {
      return cell;
    }
    Matcher formula = TEXT_FORMULA.matcher(Cells.stripWhitespace(cell));
    return formula.matches() ? formula.group(1) : cell;
  }

  /** Returns whether {@code cells} are the dashes that a database client prints below a header. */
  static boolean isHeaderUnderline(List<String> cells) {
    return cells.stream().allMatch(cell -> HEADER_UNDERLINE.matcher(cell).matches())
        && cells.stream().anyMatch(cell -> cell.contains("--"));
  }

  /** Throws {@link BadRowException} if {@code cell}, which identifies a node, is an artifact. */
  static void checkKey(String column, String cell) {
    String key = Cells.stripWhitespace(cell);
    for (SuspectKey suspect : SUSPECT_KEYS) {
      if (suspect.pattern().matcher(key).matches() && unwrapTextFormula(cell).equals(cell)) {
        throw new BadRowException(
            "column %s: the key %s %s; correct it, or write it as =\"KEY\" if it is exact"
                .formatted(column, BadRowException.quote(key), suspect.description()));
      }
    }
  }
}
