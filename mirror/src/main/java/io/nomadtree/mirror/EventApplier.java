package io.nomadtree.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Translates the events of one SQL transaction into {@link Changes}. A move or a rename can change
 * the tables and the columns of a whole subtree. So its rows are removed, and copied again at the
 * last event's timestamp.
 */
final class EventApplier {
  private final Mapping mapping;
  private final Changes changes;
  private final SubtreeCopier copier;

  /** The subtrees that await their copy, by path. None is inside another. */
  private final NavigableMap<String, String> movedIdsByPath = new TreeMap<>();

  EventApplier(Mapping mapping, Changes changes, SubtreeCopier copier) {
    this.mapping = mapping;
    this.changes = changes;
    this.copier = copier;
  }

  void applyEvent(JsonNode event) throws SQLException, IOException {
    JsonNode effects = event.get("effects");
    for (int start = 0, end = 0; start < effects.size(); start = end) {
      JsonNode operationIndex = effects.get(start).get("operationIndex");
      // During the steps of a mergeWithChildren, a child can have the path of the node that ends.
      // So all that an operation removes comes first.
      while (end < effects.size()
          && effects.get(end).get("operationIndex").equals(operationIndex)) {
        applyRemoval(effects.get(end++));
      }
      for (int index = start; index < end; index++) {
        JsonNode effect = effects.get(index);
        String path = effect.get("path").textValue();
        if (path != null && !awaitsCopy(path)) {
          applyWrite(effect, path);
        }
      }
    }
  }

  /** Writes all changes. {@code timestamp} is that of the last event. */
  void finishBatch(String timestamp) throws SQLException, IOException, InterruptedException {
    for (Map.Entry<String, String> moved : movedIdsByPath.entrySet()) {
      copier.copySubtree(moved.getValue(), splitPath(moved.getKey()), timestamp);
    }
    movedIdsByPath.clear();
    changes.flush();
  }

  private void applyWrite(JsonNode effect, String path) throws SQLException, IOException {
    String kind = effect.get("op").textValue();
    List<String> names = splitPath(path);
    switch (kind) {
      case "delete", "merge" -> {}
      case "move", "rename" -> {
        if (mapping.countMappedLevels(names) >= 0) {
          movedIdsByPath.put(path, effect.get("node").textValue());
        }
      }
      case "insert", "ensure" ->
          changes.createNode(
              new Changes.Position(
                  effect.get("id").textValue(),
                  effect.get("parent").textValue(),
                  effect.get("name").textValue(),
                  names),
              effect.get("fields"));
      case "set" -> writeField(effect, names, OperationKind.SET, effect.get("value"));
      case "repoint" ->
          writeField(
              effect,
              names,
              OperationKind.SET,
              Json.createObject().set("ref", effect.get("target")));
      case "add" -> writeField(effect, names, OperationKind.ADD, effect.get("delta"));
      case "max" -> writeField(effect, names, OperationKind.MAX, effect.get("value"));
      case "min" -> writeField(effect, names, OperationKind.MIN, effect.get("value"));
      default ->
          throw new IOException(
              "the feed has the unknown effect \"" + kind + "\"; upgrade the mirror");
    }
  }

  private void writeField(JsonNode effect, List<String> names, OperationKind kind, JsonNode operand)
      throws SQLException {
    changes.writeField(
        effect.get("node").textValue(),
        names,
        new Row.FieldWrite(kind, effect.get("field").textValue(), operand));
  }

  private void applyRemoval(JsonNode effect) {
    switch (effect.get("op").textValue()) {
      case "move", "rename" -> removeSubtree(effect, "previousPath");
      case "delete", "merge" -> removeSubtree(effect, "path");
      default -> {}
    }
  }

  private void removeSubtree(JsonNode effect, String pathKey) {
    changes.removeSubtree(effect.get("node").textValue());
    String path = effect.get(pathKey).textValue();
    if (path != null) {
      movedIdsByPath.remove(path);
      // The character after the slash.
      movedIdsByPath.subMap(path + "/", path + "0").clear();
    }
  }

  private boolean awaitsCopy(String path) {
    for (int end = path.length();
        end > 0 && !movedIdsByPath.isEmpty();
        end = path.lastIndexOf('/', end - 1)) {
      if (movedIdsByPath.containsKey(path.substring(0, end))) {
        return true;
      }
    }
    return false;
  }

  private List<String> splitPath(String path) throws IOException {
    // The feed abbreviates some paths of over 65,536 characters, which only "**" can match.
    if (!path.startsWith("/") && mapping.getTables().stream().anyMatch(Table::isRecursive)) {
      throw new IOException("the path of " + path + " is too long for the feed; use --recopy");
    }
    return path.equals("/") ? List.of() : Arrays.asList(path.substring(1).split("/", -1));
  }
}
