package io.nomadtree.simulator.workload;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Reads a workload file over the defaults. An object merges with its default and a list replaces
 * it. Unknown, repeated, mistyped and out-of-range settings are errors that name the setting.
 */
public final class WorkloadReader {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .defaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL))
          .build();

  private WorkloadReader() {}

  /**
   * Returns the workload in {@code files}, or throws {@link IllegalArgumentException}. Each file
   * overrides the earlier ones, and must leave a valid workload.
   */
  public static Workload readFiles(Path... files) throws IOException {
    JsonNode settings = readDefaults();
    for (Path file : files) {
      if (!Files.isRegularFile(file)) {
        throw new IllegalArgumentException("workload " + file + " is not a file");
      }
      try (InputStream input = Files.newInputStream(file)) {
        applyOverrides(settings, input, file.toString());
      }
    }
    return MAPPER.treeToValue(settings, Workload.class);
  }

  /** As {@link #readFiles}; error messages call the input {@code sourceName}. */
  public static Workload read(InputStream input, String sourceName) throws IOException {
    return applyOverrides(readDefaults(), input, sourceName);
  }

  private static JsonNode readDefaults() throws IOException {
    try (InputStream defaults = WorkloadReader.class.getResourceAsStream("defaults.json")) {
      return MAPPER.readTree(defaults);
    }
  }

  /** Merges {@code input} into {@code settings}, and returns the result as a workload. */
  private static Workload applyOverrides(JsonNode settings, InputStream input, String sourceName)
      throws IOException {
    String prefix = "workload " + sourceName + ": ";
    try {
      if (!(MAPPER.readTree(input) instanceof ObjectNode overrides)) {
        throw new IllegalArgumentException(prefix + "expected a JSON object");
      }
      return MAPPER.treeToValue(merge(settings, overrides), Workload.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(prefix + describeError(e), e);
    }
  }

  private static JsonNode merge(JsonNode defaults, JsonNode settings) {
    if (!(defaults instanceof ObjectNode merged) || !settings.isObject()) {
      return settings;
    }
    for (Map.Entry<String, JsonNode> setting : settings.properties()) {
      merged.set(setting.getKey(), merge(merged.path(setting.getKey()), setting.getValue()));
    }
    return merged;
  }

  private static String describeError(JsonProcessingException error) {
    if (!(error instanceof JsonMappingException mappingError)) {
      return "line " + error.getLocation().getLineNr() + ": " + error.getOriginalMessage();
    }
    String path = formatPath(mappingError.getPath());
    if (error.getCause() instanceof IllegalArgumentException rangeError) {
      return (path.isEmpty() ? "" : "in " + path + ", ") + rangeError.getMessage();
    }
    return switch (mappingError) {
      case UnrecognizedPropertyException unknown ->
          "%s is not a setting; expected one of %s"
              .formatted(
                  path,
                  unknown.getKnownPropertyIds().stream().map(Object::toString).sorted().toList());
      case InvalidFormatException invalid ->
          "%s is %s; expected %s"
              .formatted(path, invalid.getValue(), describeType(invalid.getTargetType()));
      case MismatchedInputException mismatch when !path.isEmpty() ->
          "%s is missing or has the wrong type%s"
              .formatted(
                  path,
                  mismatch.getTargetType() == null || mismatch.getTargetType().isRecord()
                      ? ""
                      : "; expected " + describeType(mismatch.getTargetType()));
      default -> (path.isEmpty() ? "" : path + ": ") + error.getOriginalMessage();
    };
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + MAPPER.valueToTree(Arrays.asList(type.getEnumConstants()));
    }
    return switch (type.getSimpleName()) {
      case "int", "long", "Integer", "Long" -> "an integer";
      case "double", "Double" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      case "String" -> "a string";
      default -> "a list";
    };
  }

  private static String formatPath(List<JsonMappingException.Reference> references) {
    StringBuilder path = new StringBuilder();
    for (JsonMappingException.Reference reference : references) {
      if (reference.getFieldName() == null) {
        path.append('[').append(reference.getIndex()).append(']');
      } else {
        path.append(path.isEmpty() ? "" : ".").append(reference.getFieldName());
      }
    }
    return path.toString();
  }
}
