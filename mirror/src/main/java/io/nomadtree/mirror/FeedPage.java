package io.nomadtree.mirror;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the mirror uses of one page of the feed, whose JSON has {@code byteCount} bytes. */
record FeedPage(
    Position position, String clusterId, String epoch, List<Event> events, long byteCount) {
  record Position(String cursor, boolean hasMore) {}

  record Event(String timestamp, String time, List<Effect> effects) {}

  /**
   * One write of a commit.
   *
   * @param node the node that it creates or changes
   * @param names those of {@code path}, or empty if that is null
   * @param operand the fields of an insert, or the value, delta or reference of a field's write
   */
  record Effect(
      String kind,
      int operationIndex,
      String node,
      @Nullable String path,
      List<String> names,
      @Nullable String previousPath,
      @Nullable String parent,
      @Nullable String name,
      String field,
      @Nullable JsonNode operand) {}

  /** {@code positionListener} is called before the events are read. */
  static FeedPage parse(InputStream text, Consumer<Position> positionListener) throws IOException {
    String cursor = null;
    Boolean hasMore = null;
    String clusterId = null;
    String epoch = null;
    List<Event> events = new ArrayList<>();
    long byteCount;
    try (JsonParser parser = Json.createParser(text)) {
      parser.nextToken();
      for (String key; (key = moveToValue(parser)) != null; ) {
        switch (key) {
          case "cursor" -> cursor = parser.getText();
          case "hasMore" -> hasMore = parser.getBooleanValue();
          case "clusterId" -> clusterId = parser.getText();
          case "epoch" -> epoch = parser.getText();
          case "events" -> {
            if (cursor != null && hasMore != null) {
              positionListener.accept(new Position(cursor, hasMore));
            }
            while (parser.nextToken() == JsonToken.START_OBJECT) {
              events.add(parseEvent(parser));
            }
          }
          default -> parser.skipChildren();
        }
      }
      byteCount = parser.currentLocation().getByteOffset();
    }
    if (cursor == null || hasMore == null || epoch == null) {
      throw new IOException("a page of the feed lacks cursor, hasMore or epoch");
    }
    if (clusterId == null) {
      throw new IOException("a page of the feed lacks clusterId; upgrade all nodes to 0.5.0");
    }
    return new FeedPage(new Position(cursor, hasMore), clusterId, epoch, events, byteCount);
  }

  private static Event parseEvent(JsonParser parser) throws IOException {
    String timestamp = "";
    String time = "";
    List<Effect> effects = new ArrayList<>();
    for (String key; (key = moveToValue(parser)) != null; ) {
      switch (key) {
        case "timestamp" -> timestamp = parser.getText();
        case "time" -> time = parser.getText();
        case "effects" -> {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            effects.add(parseEffect(parser));
          }
        }
        default -> parser.skipChildren();
      }
    }
    return new Event(timestamp, time, effects);
  }

  private static Effect parseEffect(JsonParser parser) throws IOException {
    String kind = "";
    int operationIndex = 0;
    String node = "";
    String path = null;
    String previousPath = null;
    String parent = null;
    String name = null;
    String field = "";
    JsonNode operand = null;
    for (String key; (key = moveToValue(parser)) != null; ) {
      switch (key) {
        case "op" -> kind = parser.getText();
        case "operationIndex" -> operationIndex = parser.getIntValue();
        case "id", "node" -> node = parser.getText();
        case "path" -> path = parser.getValueAsString();
        case "previousPath" -> previousPath = parser.getValueAsString();
        case "parent" -> parent = parser.getValueAsString();
        case "name" -> name = parser.getValueAsString();
        case "field" -> field = parser.getText();
        case "fields", "value", "delta" -> operand = Json.readValue(parser);
        case "target" -> operand = Json.createObject().set("ref", Json.readValue(parser));
        default -> parser.skipChildren();
      }
    }
    List<String> names = path == null ? List.of() : splitPath(path);
    return new Effect(
        kind, operationIndex, node, path, names, previousPath, parent, name, field, operand);
  }

  /** Returns the key of the next member of the open object, or null at its end. */
  private static @Nullable String moveToValue(JsonParser parser) throws IOException {
    String key = parser.nextFieldName();
    if (key != null) {
      parser.nextToken();
    }
    return key;
  }

  private static List<String> splitPath(String path) {
    return path.equals("/") ? List.of() : Arrays.asList(path.substring(1).split("/", -1));
  }
}
