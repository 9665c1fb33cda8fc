package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;

/** Fixed-width hexadecimal for IDs and timestamps. Android before API 34 lacks HexFormat. */
public final class Hex {
  private Hex() {}

  public static String formatLong(long value) {
    char[] digits = new char[2 * Long.BYTES];
    writeDigits(value, digits, 0, digits.length);
    return new String(digits);
  }

  /** Fills the range of {@code digits} with the lowest digits of {@code value}. */
  static void writeDigits(long value, char[] digits, int beginIndex, int endIndex) {
    long remainder = value;
    for (int index = endIndex - 1; index >= beginIndex; index--) {
      digits[index] = "0123456789abcdef".charAt((int) remainder & 0xf);
      remainder >>>= 4;
    }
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
