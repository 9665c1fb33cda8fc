package io.nomadtree.mirror;

import io.nomadtree.mirror.FeedPage.Effect;
import io.nomadtree.protocol.OperationKind;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Translates events into {@link Changes}. A move or a rename can change the tables and the columns
 * of a whole subtree. So its rows are removed, and copied again at the end of that event. The paths
 * of two events cannot be compared, because an erasure can rewrite the names between them.
 */
final class EventApplier {
  private final Mapping mapping;
  private final Changes changes;
  private final SubtreeCopier copier;

  /** The subtrees that await their copy, by path. None is inside another. */
  private final NavigableMap<String, Effect> movesByPath = new TreeMap<>();

  EventApplier(Mapping mapping, Changes changes, SubtreeCopier copier) {
    this.mapping = mapping;
    this.changes = changes;
    this.copier = copier;
  }

  void applyEvent(FeedPage.Event event) throws SQLException, IOException, InterruptedException {
    List<Effect> effects = event.effects();
    for (int start = 0, end = 0; start < effects.size(); start = end) {
      int operationIndex = effects.get(start).operationIndex();
      // During the steps of a mergeWithChildren, a child can have the path of the node that ends.
      // So all that an operation removes comes first.
      while (end < effects.size() && effects.get(end).operationIndex() == operationIndex) {
        applyRemoval(effects.get(end++));
      }
      for (Effect effect : effects.subList(start, end)) {
        String path = effect.path();
        if (path != null && !awaitsCopy(path)) {
          applyWrite(effect, path);
        }
      }
    }
    for (Effect move : movesByPath.values()) {
      copier.copySubtree(move.node(), move.names(), event.timestamp());
    }
    movesByPath.clear();
  }

  void finishBatch() throws SQLException {
    changes.flush();
  }

  private void applyWrite(Effect effect, String path) throws SQLException, IOException {
    // The feed abbreviates some paths of over 65,536 characters, which only "**" can match.
    if (!path.startsWith("/")) {
      if (mapping.getTables().stream().anyMatch(Table::isRecursive)) {
        throw new StaleTablesException("the feed has abbreviated the path of a mirrored node");
      }
      return;
    }
    switch (effect.kind()) {
      case "delete", "merge" -> {}
      case "move", "rename" -> {
        if (mapping.countMappedLevels(effect.names()) >= 0) {
          movesByPath.put(path, effect);
        }
      }
      case "insert", "ensure" ->
          changes.createNode(
              new Changes.Position(effect.node(), effect.parent(), effect.name(), effect.names()),
              effect.operand());
      case "set", "repoint" -> writeField(effect, OperationKind.SET);
      case "add" -> writeField(effect, OperationKind.ADD);
      case "max" -> writeField(effect, OperationKind.MAX);
      case "min" -> writeField(effect, OperationKind.MIN);
      default ->
          throw new IOException(
              "the feed has the unknown effect \"" + effect.kind() + "\"; upgrade the mirror");
    }
  }

  private void writeField(Effect effect, OperationKind kind) throws SQLException {
    changes.writeField(
        effect.node(),
        effect.names(),
        new Row.FieldWrite(kind, effect.field(), Objects.requireNonNull(effect.operand())));
  }

  private void applyRemoval(Effect effect) {
    switch (effect.kind()) {
      case "move", "rename" -> removeSubtree(effect.node(), effect.previousPath());
      case "delete", "merge" -> removeSubtree(effect.node(), effect.path());
      default -> {}
    }
  }

  private void removeSubtree(String node, @Nullable String path) {
    changes.removeSubtree(node);
    if (path != null) {
      movesByPath.remove(path);
      // The character after the slash.
      movesByPath.subMap(path + "/", path + "0").clear();
    }
  }

  private boolean awaitsCopy(String path) {
    for (int end = path.length();
        end > 0 && !movesByPath.isEmpty();
        end = path.lastIndexOf('/', end - 1)) {
      if (movesByPath.containsKey(path.substring(0, end))) {
        return true;
      }
    }
    return false;
  }
}
