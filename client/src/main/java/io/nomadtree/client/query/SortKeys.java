package io.nomadtree.client.query;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The order and the text matching of queries. conformance/queries.json holds both SDKs to it. */
public final class SortKeys {
  private static final int EXPONENT_BIAS = 500_000_000;

  private static final Pattern QUOTATION_MARKS = Pattern.compile("['\"`´ʻʼ‘’‚“”„«»‹›＇＂]");

  private SortKeys() {}

  /**
   * Returns {@code text} in lower case and without accents, as a query sorts it. A control
   * character becomes a space.
   */
  public static String foldText(String text) {
    String lowerCase = Normalizer.normalize(text, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT);
    StringBuilder folded = new StringBuilder(lowerCase.length());
    for (int i = 0; i < lowerCase.length(); i++) {
      char character = lowerCase.charAt(i);
      switch (character) {
        // The Latin and Greek letters that have variants which NFKD does not separate.
        case 'ß' -> folded.append("ss");
        case 'æ' -> folded.append("ae");
        case 'œ' -> folded.append("oe");
        case 'þ' -> folded.append("th");
        case 'ø' -> folded.append('o');
        case 'ð', 'đ' -> folded.append('d');
        case 'ħ' -> folded.append('h');
        case 'ł' -> folded.append('l');
        case 'ı' -> folded.append('i');
        case 'ς' -> folded.append('σ');
        default -> {
          if (!isOptionalMark(character)) {
            folded.append(character < ' ' ? ' ' : character);
          }
        }
      }
    }
    return folded.toString();
  }

  /**
   * Accents, Hebrew points, and the Arabic vowel marks, hamza and tatweel. The marks of other
   * scripts, such as Thai vowels, distinguish words.
   */
  private static boolean isOptionalMark(char character) {
    return (character >= 0x300 && character <= 0x36f)
        || character == 0x640
        || (character >= 0x590
            && character <= 0x6ff
            && Character.getType(character) == Character.NON_SPACING_MARK);
  }

  /** As {@link #foldText}, and without apostrophes and quotation marks, as a query searches it. */
  public static String foldSearchText(String text) {
    return foldText(QUOTATION_MARKS.matcher(text).replaceAll(""));
  }

  /** Returns a string that sorts as {@code value} does. Its first character stands for the type. */
  static String toSortKey(Value value) {
    return switch (value.getKindCase()) {
      case KIND_NOT_SET -> "0";
      case BOOLEAN -> value.getBoolean() ? "11" : "10";
      case DECIMAL -> "2" + encodeNumber(Values.toNumber(value));
      case TEXT -> "3" + foldText(value.getText());
      case REFERENCE -> "4" + NodeId.of(value.getReference().getNode());
    };
  }

  /** Returns the folded words of a search. */
  static List<String> listSearchWords(String search) {
    List<String> words = new ArrayList<>(Arrays.asList(foldSearchText(search).split(" ")));
    words.removeIf(String::isEmpty);
    return words;
  }

  /** Returns the text that a search reads. A space follows each value, so no word spans two. */
  static String joinSearchTexts(List<Value> values) {
    StringBuilder text = new StringBuilder();
    values.forEach(value -> text.append(toSearchText(value)).append(' '));
    return text.toString();
  }

  /** Returns the folded text of a string or a decimal, and otherwise the empty string. */
  private static String toSearchText(Value value) {
    return value.hasDecimal()
        ? Values.toNumber(value).toPlainString()
        : foldSearchText(value.getText());
  }

  /** Encodes the sign, the exponent and the significant digits. A negative number inverts them. */
  private static String encodeNumber(BigDecimal number) {
    if (number.signum() == 0) {
      return "1";
    }
    String magnitude =
        (EXPONENT_BIAS + number.precision() - number.scale())
            + number.stripTrailingZeros().unscaledValue().abs().toString();
    if (number.signum() > 0) {
      return "2" + magnitude;
    }
    StringBuilder inverted = new StringBuilder("0");
    magnitude.chars().forEach(digit -> inverted.append('9' - digit));
    return inverted.append('~').toString();
  }
}
