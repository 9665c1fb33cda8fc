package io.nomadtree.importer;

import io.nomadtree.core.Limits;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the cells of a {@code decimal} or {@code integer} column.
 *
 * @param hasDecimalComma whether a comma precedes the fraction, so that a point groups digits
 * @param isGrouped whether the mapping confirms that a lone separator, as in 1,234, groups digits
 */
record NumberParser(boolean isInteger, boolean hasDecimalComma, boolean isGrouped) {
  private static final Pattern SPECIFICATION =
      Pattern.compile("(?:decimal|(integer))(:,)?( grouped)?");

  private static final Pattern ACCOUNTING_NEGATIVE = Pattern.compile("^\\((.*)\\)$|^(.*)-$");

  // These patterns match text with a decimal point.
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?([0-9]+(\\.[0-9]*)?|\\.[0-9]+)([eE][+-]?[0-9]{1,3})?");
  private static final Pattern GROUPED_DECIMAL =
      Pattern.compile("[+-]?[1-9][0-9]{0,2}([,'\u2019\\h])([0-9]{2,3}\\1)*[0-9]{3}(\\.[0-9]*)?");
  private static final Pattern AMBIGUOUS_GROUP = Pattern.compile("[+-]?[1-9][0-9]{0,2},[0-9]{3}");

  /** Spreadsheets write integers with an exponent from 12 digits on. */
  private static final BigDecimal MIN_ROUNDED_INTEGER = new BigDecimal("1E+11");

  /** Returns null if {@code specification} is not a numeric column type. */
  static @Nullable NumberParser create(String specification) {
    Matcher match = SPECIFICATION.matcher(specification);
    return match.matches()
        ? new NumberParser(match.group(1) != null, match.group(2) != null, match.group(3) != null)
        : null;
  }

  /** Returns null if {@code cell} is not a number of this type, or is ambiguous. */
  @Nullable Value parse(String cell) {
    if (cell.length() > Limits.MAX_DECIMAL_LENGTH) {
      return null;
    }
    String text = convertSeparators(cell);
    if (!DECIMAL.matcher(text).matches()) {
      text = removeFormatting(text);
    }
    // In the integer 1.000, the separator can group digits as well.
    if (text == null || (isInteger && !isGrouped && text.endsWith(".000"))) {
      return null;
    }
    BigDecimal number = new BigDecimal(text);
    if (!isInteger) {
      return Values.ofDecimal(number);
    }
    BigDecimal stripped = number.stripTrailingZeros();
    return stripped.scale() > 0 || mayBeRounded(number) ? null : Values.ofDecimal(stripped);
  }

  /** With a negative scale, the exponent stands for digits that the cell omits. */
  private static boolean mayBeRounded(BigDecimal number) {
    return number.scale() < 0 && number.abs().compareTo(MIN_ROUNDED_INTEGER) >= 0;
  }

  private boolean omitsDigits(String cell) {
    String text =
        cell.length() > Limits.MAX_DECIMAL_LENGTH
            ? null
            : removeFormatting(convertSeparators(cell));
    return text != null && mayBeRounded(new BigDecimal(text));
  }

  /** Returns {@code text} with a leading minus and no groups, or null if it is not a number. */
  private @Nullable String removeFormatting(String text) {
    String signed = ACCOUNTING_NEGATIVE.matcher(text.replace('\u2212', '-')).replaceFirst("-$1$2");
    Matcher grouped = GROUPED_DECIMAL.matcher(signed);
    if (grouped.matches() && (isGrouped || !AMBIGUOUS_GROUP.matcher(signed).matches())) {
      return signed.replace(grouped.group(1), "");
    }
    return DECIMAL.matcher(signed).matches() ? signed : null;
  }

  /** Converts between this column's notation and that with a decimal point, in both directions. */
  String convertSeparators(String text) {
    if (!hasDecimalComma) {
      return text;
    }
    char[] characters = text.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      characters[i] = characters[i] == ',' ? '.' : characters[i] == '.' ? ',' : characters[i];
    }
    return new String(characters);
  }

  /** Returns the settings under which {@code cell} is valid, as the end of an error message. */
  String describeAlternatives(String cell) {
    if (isInteger && omitsDigits(cell)) {
      return "; its exponent replaces digits that a spreadsheet may have rounded, so save the column with all digits, or use the type \"decimal%s\""
          .formatted(hasDecimalComma ? ":," : "");
    }
    StringBuilder alternatives = new StringBuilder();
    for (String separator : new String[] {"", ":,"}) {
      boolean hasComma = !separator.isEmpty();
      boolean needsGrouped = new NumberParser(isInteger, hasComma, false).parse(cell) == null;
      Value value = new NumberParser(isInteger, hasComma, needsGrouped).parse(cell);
      if (value != null) {
        alternatives.append(
            "; the type \"%s%s%s\" reads it as %s"
                .formatted(
                    isInteger ? "integer" : "decimal",
                    separator,
                    needsGrouped ? " grouped" : "",
                    value.getDecimal()));
      }
    }
    return alternatives.toString();
  }
}
