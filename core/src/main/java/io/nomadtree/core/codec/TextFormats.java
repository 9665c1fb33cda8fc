package io.nomadtree.core.codec;

import io.nomadtree.core.Limits;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The input checks on names, texts and decimals. Each returns null if its argument passes. */
final class TextFormats {
  private TextFormats() {}

  static @Nullable FormatDefect checkNodeName(String name) {
    FormatDefect defect = checkName("node name", name);
    return defect == null && name.indexOf('/') >= 0
        ? FormatDefect.ofMalformed("node name \"" + name + "\" contains a slash")
        : defect;
  }

  static @Nullable FormatDefect checkFieldName(String name) {
    return name.isEmpty()
        ? FormatDefect.ofMalformed("field name is empty")
        : checkName("field name", name);
  }

  private static @Nullable FormatDefect checkName(String description, String name) {
    if (name.length() > Limits.MAX_NAME_BYTES / 3) {
      int byteCount = name.getBytes(StandardCharsets.UTF_8).length;
      if (byteCount > Limits.MAX_NAME_BYTES) {
        return FormatDefect.ofExceededLimit(
            description + " size in bytes", byteCount, Limits.MAX_NAME_BYTES);
      }
    }
    return name.indexOf('\0') >= 0
        ? FormatDefect.ofMalformed(description + " contains U+0000")
        : null;
  }

  /** Checks the UTF-8 in {@code [start, end)}. */
  static @Nullable FormatDefect checkDecimal(byte[] bytes, int start, int end, int maxLength) {
    if (end - start > maxLength) {
      return FormatDefect.ofExceededLimit("decimal length", end - start, maxLength);
    }
    int digitsStart = start < end && bytes[start] == '-' ? start + 1 : start;
    int digitsEnd = skipDigits(bytes, digitsStart, end);
    if (digitsStart < digitsEnd && digitsEnd < end && bytes[digitsEnd] == '.') {
      digitsStart = digitsEnd + 1;
      digitsEnd = skipDigits(bytes, digitsStart, end);
    }
    if (digitsStart < digitsEnd && digitsEnd == end) {
      return null;
    }
    String decimal = new String(bytes, start, end - start, StandardCharsets.UTF_8);
    return FormatDefect.ofMalformed("\"" + decimal + "\" is not a decimal in plain notation");
  }

  private static int skipDigits(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && bytes[index] >= '0' && bytes[index] <= '9') {
      index++;
    }
    return index;
  }
}
