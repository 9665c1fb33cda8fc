package io.nomadtree.server.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;

/** Searches bytes for a text, also inside zstd frames at any offset and depth. */
public final class SecretScanner {
  private static final String ZSTD_MAGIC =
      new String(HexFormat.of().parseHex("28b52ffd"), ISO_8859_1);

  private SecretScanner() {}

  public static boolean containsText(byte[] bytes, String text) {
    String content = new String(bytes, ISO_8859_1);
    if (content.contains(text)) {
      return true;
    }
    for (int offset = -1; (offset = content.indexOf(ZSTD_MAGIC, offset + 1)) >= 0; ) {
      if (containsText(decompressPrefix(bytes, offset), text)) {
        return true;
      }
    }
    return false;
  }

  /** Returns what can be read of the frame at {@code offset}, which other bytes follow. */
  private static byte[] decompressPrefix(byte[] bytes, int offset) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (InputStream input =
        new ZstdInputStream(new ByteArrayInputStream(bytes, offset, bytes.length - offset))) {
      input.transferTo(output);
    } catch (IOException e) {
      // The frame has ended.
    }
    return output.toByteArray();
  }
}
