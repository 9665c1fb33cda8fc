package io.nomadtree.core;

import java.math.BigDecimal;

/** Parses the decimals of field values. */
public final class Decimals {
  /** A long holds any number of so many digits. */
  private static final int MAX_COMPACT_LENGTH = 18;

  private Decimals() {}

  /** Returns what the constructor of {@link BigDecimal} does, which first copies the text. */
  public static BigDecimal parse(String text) {
    int length = text.length();
    int start = length > 1 && text.charAt(0) == '-' ? 1 : 0;
    long unscaled = 0;
    int scale = 0;
    for (int i = start; i < length; i++) {
      char character = text.charAt(i);
      if (character >= '0' && character <= '9' && i < MAX_COMPACT_LENGTH) {
        unscaled = 10 * unscaled + character - '0';
      } else if (character == '.' && scale == 0 && i < length - 1) {
        scale = length - 1 - i;
      } else {
        return new BigDecimal(text);
      }
    }
    return length == 0
        ? new BigDecimal(text)
        : BigDecimal.valueOf(start == 0 ? unscaled : -unscaled, scale);
  }
}
