package io.nomadtree.importer;

/**
 * The whitespace of cells. Unlike {@link String#strip}, it includes no-break spaces and the
 * invisible characters that programs put around text.
 */
final class Cells {
  /** Of the format characters, only these change how the adjacent letter is displayed. */
  private static final String JOINERS = "\u200c\u200d";

  private Cells() {}

  static String stripWhitespace(String cell) {
    int start = 0;
    int end = cell.length();
    while (start < end && isWhitespace(cell.charAt(start))) {
      start++;
    }
    while (start < end && isWhitespace(cell.charAt(end - 1))) {
      end--;
    }
    return cell.substring(start, end);
  }

  static boolean isBlank(String cell) {
    return stripWhitespace(cell).isEmpty();
  }

  private static boolean isWhitespace(char character) {
    return Character.isWhitespace(character)
        || Character.isSpaceChar(character)
        || Character.isISOControl(character)
        || (Character.getType(character) == Character.FORMAT && JOINERS.indexOf(character) < 0);
  }
}
