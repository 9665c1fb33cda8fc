package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;

/** Fixed-width hexadecimal for IDs and timestamps. Android before API 34 lacks HexFormat. */
public final class Hex {
  private Hex() {}

  public static String formatLong(long value) {
    String digits = Long.toHexString(value);
    return "0000000000000000".substring(digits.length()) + digits;
  }

  static long parseLong(String text, int beginIndex, int endIndex) {
    return Long.parseUnsignedLong(text.substring(beginIndex, endIndex), 16);
  }

  static void checkDigits(String text, int digitCount, String description) {
    if (text.length() != digitCount || !text.chars().allMatch(c -> Character.digit(c, 16) >= 0)) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          description + " \"" + text + "\" is not " + digitCount + " hexadecimal digits");
    }
  }
}
