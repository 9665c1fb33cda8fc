package io.nomadtree.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.runtime.Failures;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/** Reads a file with one JSON object on each line. Blank lines are skipped. */
final class JsonLines {
  private JsonLines() {}

  /** Passes the location and the text of each line to {@code handler}. */
  static void read(Path file, Charset encoding, BiConsumer<String, String> handler)
      throws IOException {
    long lineNumber = 0;
    InputReader input = new InputReader(file, encoding);
    try (BufferedReader lines = new BufferedReader(input)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        lineNumber++;
        input.beginRow();
        if (!line.isBlank()) {
          handler.accept(file + ":" + lineNumber, line);
        }
      }
    } catch (IOException e) {
      throw InputReader.createFailure(file, lineNumber, e);
    }
  }

  static JsonNode parseObject(String line) {
    JsonNode value;
    try {
      value = Json.parse(line.getBytes(StandardCharsets.UTF_8));
    } catch (JsonProcessingException e) {
      throw new BadRowException(
          "invalid JSON; each line must hold one object: " + e.getOriginalMessage());
    } catch (IOException | NumberFormatException e) {
      throw new BadRowException("invalid JSON: " + Failures.describe(e));
    }
    if (!value.isObject()) {
      throw new BadRowException("expected one JSON object on the line");
    }
    return value;
  }
}
