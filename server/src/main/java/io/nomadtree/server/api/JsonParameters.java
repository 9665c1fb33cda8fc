package io.nomadtree.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/**
 * Decodes the parameters of a {@link JsonEndpoint}. Whatever the input, it throws only {@link
 * NomadtreeException}. Thread-safe.
 *
 * @param schema a JSON Schema of an object, of which it applies the names and {@code required}
 */
record JsonParameters(JsonNode schema) {
  private static final int MAX_BODY_BYTES = 8 << 20;

  /** An array of empty objects, the worst case, takes 27. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 32;

  private static final Pattern COUNT = Pattern.compile("[0-9]{1,9}");

  Arguments decodeQuery(String uri) {
    Map<String, List<String>> parameters;
    try {
      parameters =
          QueryStringDecoder.builder()
              .charset(StandardCharsets.ISO_8859_1)
              .semicolonIsNormalChar(true)
              .build(uri)
              .parameters();
    } catch (IllegalArgumentException e) {
      throw Arguments.createMalformed("the query is not URL-encoded: " + e.getMessage());
    }
    ObjectNode json = Json.createObject();
    parameters.forEach(
        (name, values) -> {
          if (values.size() > 1) {
            throw Arguments.createMalformed("the query repeats \"" + name + "\"");
          }
          String value = decodeUtf8(name, values.getFirst());
          String type = schema.path("properties").path(name).path("type").asText();
          if (type.equals("integer") && COUNT.matcher(value).matches()) {
            json.put(name, Integer.parseInt(value));
          } else if (type.equals("boolean") && (value.equals("true") || value.equals("false"))) {
            json.put(name, Boolean.parseBoolean(value));
          } else {
            json.put(name, value);
          }
        });
    return checkNames(json);
  }

  /** Each character of {@code bytes} is one byte, whether or not it was percent-encoded. */
  private static String decodeUtf8(String name, String bytes) {
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(StandardCharsets.ISO_8859_1.encode(bytes))
          .toString();
    } catch (CharacterCodingException e) {
      throw Arguments.createMalformed("the query's \"" + name + "\" is not valid UTF-8");
    }
  }

  Arguments decodeBody(byte[] body, LongConsumer memoryReserver) {
    if (body.length > MAX_BODY_BYTES) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the body has %d bytes; the limit for plain JSON is %d"
              .formatted(body.length, MAX_BODY_BYTES));
    }
    memoryReserver.accept((long) HEAP_BYTES_PER_BODY_BYTE * body.length);
    try {
      return checkNames(Json.parse(body));
    } catch (IOException | NumberFormatException e) {
      throw Arguments.createMalformed("the body is not valid JSON: " + Json.describeFailure(e));
    }
  }

  private Arguments checkNames(JsonNode json) {
    Arguments arguments = new Arguments(json, "the body");
    arguments.allowKeys(
        schema.path("properties").propertyStream().map(Map.Entry::getKey).toArray(String[]::new));
    schema.path("required").forEach(name -> arguments.getValue(name.textValue()));
    return arguments;
  }
}
