package io.nomadtree.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;

/** Strict JSON in which every number is an exact decimal that keeps its scale. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private static final ObjectReader PART_READER =
      MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private Json() {}

  public static JsonNode parse(byte[] text) throws IOException {
    return MAPPER.readTree(text);
  }

  /** Returns a parser for {@link #readValue}, of a text that has no duplicate keys. */
  public static JsonParser createParser(InputStream text) throws IOException {
    return MAPPER
        .createParser(text)
        .disable(StreamReadFeature.STRICT_DUPLICATE_DETECTION.mappedFeature());
  }

  /** Reads the value that begins at the current token, as {@link #parse} does. */
  public static JsonNode readValue(JsonParser parser) throws IOException {
    return PART_READER.readTree(parser);
  }

  /** Returns {@code value} on one line. */
  public static String format(JsonNode value) {
    return format(MAPPER.writer(), value);
  }

  /** Writes one JSON value. */
  public interface ValueWriter {
    void writeValue(JsonGenerator json) throws IOException;
  }

  /** Writes {@code value} on one line in UTF-8, and leaves {@code output} open. */
  public static void write(JsonNode value, OutputStream output) throws IOException {
    MAPPER.writer().without(JsonGenerator.Feature.AUTO_CLOSE_TARGET).writeValue(output, value);
  }

  /** Returns a value that {@code writer} produces each time that {@link #write} reaches it. */
  public static JsonNode createLazyValue(ValueWriter writer) {
    return new POJONode(
        new JsonSerializable.Base() {
          @Override
          public void serialize(JsonGenerator json, SerializerProvider provider)
              throws IOException {
            writer.writeValue(json);
          }

          @Override
          public void serializeWithType(
              JsonGenerator json, SerializerProvider provider, TypeSerializer type)
              throws IOException {
            writer.writeValue(json);
          }
        });
  }

  /** Returns a generator of what {@link #write} writes. Closing it leaves {@code output} open. */
  public static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return MAPPER.createGenerator(output).disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
  }

  /** Writes JSON text in UTF-8. */
  public interface TextWriter {
    void writeText(OutputStream output) throws IOException;
  }

  /** An output that can keep immutable bytes, in place of a copy. */
  public interface SharingOutput {
    void writeShared(ByteString text) throws IOException;
  }

  public static void writeText(ByteString text, OutputStream output) throws IOException {
    if (output instanceof SharingOutput sharing) {
      sharing.writeShared(text);
    } else {
      text.writeTo(output);
    }
  }

  /** Returns a value whose text {@code writer} produces when {@link #write} reaches it. */
  public static JsonNode createRawValue(TextWriter writer) {
    return createLazyValue(
        json -> {
          json.writeRawValue("");
          json.flush();
          writer.writeText((OutputStream) json.getOutputTarget());
        });
  }

  /** Returns the object that {@code writer} writes. */
  public static ObjectNode buildObject(ValueWriter writer) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      write(createLazyValue(writer), text);
      return (ObjectNode) parse(text.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As {@link #format(JsonNode)}, but the result is the same in every locale's encoding. */
  public static String formatAscii(JsonNode value) {
    return format(MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII), value);
  }

  /**
   * Reads an object in constant memory for its array {@code key}: each item goes to {@code output}
   * as a line of {@link #formatAscii}. Returns the other members.
   */
  public static ObjectNode splitItems(InputStream input, String key, Writer output)
      throws IOException {
    ObjectWriter writer =
        MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).withRootValueSeparator("");
    ObjectNode members = createObject();
    try (JsonParser parser = MAPPER.createParser(input);
        JsonGenerator generator =
            writer.without(JsonGenerator.Feature.AUTO_CLOSE_TARGET).createGenerator(output)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("the reply is not a JSON object");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (parser.nextToken() != JsonToken.START_ARRAY || !name.equals(key)) {
          members.set(name, readValue(parser));
          continue;
        }
        int depth = parser.getParsingContext().getNestingDepth();
        while (parser.nextToken() != JsonToken.END_ARRAY
            || parser.getParsingContext().getNestingDepth() >= depth) {
          generator.copyCurrentEventExact(parser);
          if (parser.getParsingContext().getNestingDepth() == depth) {
            generator.writeRaw('\n');
          }
        }
      }
    }
    return members;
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
