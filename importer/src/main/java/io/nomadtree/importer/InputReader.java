package io.nomadtree.importer;

import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.Charsets;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * The text of an input file, decompressed if its name ends in {@code .gz}. It bounds the size of a
 * row, so that an unclosed quote cannot load the rest of the file into memory.
 */
final class InputReader extends Reader {
  private static final int MAX_ROW_LENGTH = 64 << 20;

  private final Reader delegate;
  private final BoundedInputStream content;
  private final boolean hasByteOrderMark;
  private final Charset encoding;
  private long rowLength;
  private char lastCharacter;

  /** A byte order mark overrides {@code declaredEncoding}. */
  InputReader(Path file, Charset declaredEncoding) throws IOException {
    InputStream bytes = Files.newInputStream(file);
    try {
      content =
          BoundedInputStream.builder()
              .setInputStream(isCompressed(file) ? decompressGzip(bytes) : bytes)
              .get();
      BOMInputStream text =
          BOMInputStream.builder()
              .setInputStream(content)
              .setByteOrderMarks(
                  ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
              .get();
      hasByteOrderMark = text.hasBOM();
      encoding = Charsets.toCharset(text.getBOMCharsetName(), declaredEncoding);
      delegate = new InputStreamReader(text, encoding.newDecoder());
    } catch (IOException e) {
      bytes.close();
      throw createFailure(file, 1, e);
    }
  }

  /**
   * Throws if {@code file} is UTF-8 that {@code declaredEncoding} would decode as other text. A
   * single-byte encoding accepts almost any bytes, so its own decoder cannot report that.
   */
  static void checkEncoding(Path file, Charset declaredEncoding) throws IOException {
    if (declaredEncoding.equals(StandardCharsets.UTF_8)) {
      return;
    }
    try (InputReader utf8 = new InputReader(file, StandardCharsets.UTF_8)) {
      if (utf8.hasByteOrderMark || IOUtils.consume(utf8.delegate) == utf8.content.getCount()) {
        return;
      }
    } catch (CharacterCodingException _) {
      return;
    }
    throw new IOException(
        "%s: the text is valid UTF-8, but the mapping's \"encoding\" is %s; remove that setting, or save the file with a byte order mark"
            .formatted(file, declaredEncoding));
  }

  /**
   * The JDK's {@code GZIPInputStream} takes a damaged header of a later member for the end of the
   * file.
   */
  private static InputStream decompressGzip(InputStream bytes) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(bytes)
        .setDecompressConcatenated(true)
        .get();
  }

  static boolean isCompressed(Path file) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  /** Returns the error for a file that cannot be read from {@code lineNumber} on. */
  static IOException createFailure(Path file, long lineNumber, Exception cause) {
    return new IOException(
        file + ": cannot read past line " + lineNumber + ": " + Failures.describe(cause), cause);
  }

  /** Returns whether the text that has been read ends with a line break or a closing quote. */
  boolean endsWithWholeCell() {
    return lastCharacter == '\n' || lastCharacter == '\r' || lastCharacter == '"';
  }

  /** Resets the length that counts toward the row limit. */
  void beginRow() {
    rowLength = 0;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    if (rowLength > MAX_ROW_LENGTH) {
      throw new IOException("a row has more than " + MAX_ROW_LENGTH + " characters");
    }
    try {
      int count = delegate.read(buffer, offset, length);
      rowLength += count;
      if (count > 0) {
        lastCharacter = buffer[offset + count - 1];
      }
      return count;
    } catch (CharacterCodingException e) {
      throw new IOException(
          "the text is not valid " + encoding + "; convert it, or set the mapping's \"encoding\"",
          e);
    }
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
