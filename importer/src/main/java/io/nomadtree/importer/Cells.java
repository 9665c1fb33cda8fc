package io.nomadtree.importer;

/**
 * The whitespace of cells. Unlike {@link String#strip}, it includes no-break and zero-width spaces,
 * and the byte order mark.
 */
final class Cells {
  private static final String ZERO_WIDTH_SPACES = "\u200b\u2060\ufeff";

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
        || ZERO_WIDTH_SPACES.indexOf(character) >= 0;
  }
}
