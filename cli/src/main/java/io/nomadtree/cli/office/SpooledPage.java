package io.nomadtree.cli.office;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/**
 * A reply whose items wait in a temporary file. One item can exceed the heap, and a reply that is
 * cut off must print nothing.
 *
 * @param members the reply without its items
 */
record SpooledPage(JsonNode members, FileChannel lines) implements Closeable {
  static SpooledPage read(InputStream body, String itemsKey) throws IOException {
    FileChannel lines =
        FileChannel.open(
            Files.createTempFile("nomadtree-page", null), READ, WRITE, DELETE_ON_CLOSE);
    try {
      return new SpooledPage(
          Json.splitItems(body, itemsKey, Channels.newWriter(lines, US_ASCII)), lines);
    } catch (IOException | RuntimeException e) {
      lines.close();
      throw e;
    }
  }

  void writeLines(Writer output) throws IOException {
    Channels.newReader(lines.position(0), US_ASCII).transferTo(output);
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}
