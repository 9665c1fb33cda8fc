package io.nomadtree.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Iterator;

/** Strict JSON in which every number is an exact decimal that keeps its scale. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private Json() {}

  public static JsonNode parse(byte[] text) throws IOException {
    return MAPPER.readTree(text);
  }

  /** Returns {@code value} on one line. */
  public static String format(JsonNode value) {
    return format(MAPPER.writer(), value);
  }

  /** Writes {@code value} on one line, and leaves {@code output} open. */
  public static void write(JsonNode value, Writer output) throws IOException {
    MAPPER.writer().without(JsonGenerator.Feature.AUTO_CLOSE_TARGET).writeValue(output, value);
  }

  /** Returns an array whose items are produced while it is written, which can happen only once. */
  public static JsonNode createLazyArray(Iterator<? extends JsonNode> items) {
    return new POJONode(items);
  }

  /** As {@link #format(JsonNode)}, but the result is the same in every locale's encoding. */
  public static String formatAscii(JsonNode value) {
    return format(MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII), value);
  }

  /** Sorts keys, and does not expand exponents, which the input may have made huge. */
  static String formatCanonical(JsonNode value) {
    return format(
        MAPPER
            .writer()
            .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .without(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN.mappedFeature()),
        value);
  }

  private static String format(ObjectWriter writer, JsonNode value) {
    try {
      return writer.writeValueAsString(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Describes a failure of {@link #parse} without quoting its input. */
  public static String describeFailure(Exception failure) {
    return String.valueOf(
        failure instanceof JsonProcessingException json
            ? json.getOriginalMessage()
            : failure.getMessage());
  }

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }
}
