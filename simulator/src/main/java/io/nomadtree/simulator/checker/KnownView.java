package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Value;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state that the author of a transaction knows: the tree at its base, with the effects of the
 * seen, committed operations applied. The transaction's own earlier operations count as seen.
 */
record KnownView(TransactionEntry transaction, long base) implements TreeView {
  boolean hasSeen(Write write) {
    return write.getTimestamp() <= base || transaction.isOrFollows(write.transaction());
  }

  @Override
  public @Nullable Position getPosition(ModelNode node) {
    return getPositionBefore(node, null);
  }

  /** Returns the position directly before {@code limit}, or the latest one if that is null. */
  private @Nullable Position getPositionBefore(ModelNode node, @Nullable Write limit) {
    Deque<PositionVersion> seenVersions = new ArrayDeque<>();
    PositionVersion version = node.getLatestVersion();
    while (version != null && version.write().getTimestamp() > base) {
      if (hasSeen(version.write()) && (limit == null || limit.isAfter(version.write()))) {
        seenVersions.addFirst(version);
      }
      version = version.previous();
    }
    Position position = version == null ? null : version.actual();
    String ownName = null;
    for (PositionVersion seenVersion : seenVersions) {
      if (position == null && seenVersion.kind() == PositionVersion.Kind.RENAME) {
        ownName = seenVersion.intended().name();
      } else if (position == null
          && seenVersion.kind() == PositionVersion.Kind.MOVE
          && ownName != null) {
        position = seenVersion.intended().withName(ownName);
      } else if (!isOutsideEndedSubtree(node, position, seenVersion)) {
        position = seenVersion.applyTo(position);
      }
    }
    return position;
  }

  /** Returns the node and its ancestors directly before {@code limit}. */
  Set<ModelNode> getLineageBefore(ModelNode node, Write limit) {
    Set<ModelNode> lineage = new HashSet<>();
    ModelNode step = node;
    while (step != null && lineage.add(step)) {
      Position position = getPositionBefore(step, limit);
      step = position == null ? null : position.parent();
    }
    return lineage;
  }

  private boolean isEndingOfOtherSubtree(ModelNode node, Write write) {
    return node.streamVersions()
        .filter(version -> version.write().equals(write))
        .anyMatch(version -> isOutsideEndedSubtree(node, getPositionBefore(node, write), version));
  }

  /**
   * A predecessor with another base can have ended a node that is outside its subtree at this one.
   */
  private boolean isOutsideEndedSubtree(
      ModelNode node, @Nullable Position position, PositionVersion version) {
    Position.Ending ending = version.intended().ending();
    if (ending == null || node.equals(ending.top())) {
      return false;
    }
    Set<ModelNode> visited = new HashSet<>();
    for (Position step = position;
        step != null && step.parent() != null && visited.add(step.parent());
        step = getPositionBefore(step.parent(), version.write())) {
      if (step.parent().equals(ending.top())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public Value getValue(ModelNode node, String field) {
    return getValueAt(node, field, Long.MAX_VALUE);
  }

  /** Returns the known value without the seen operations above {@code timestamp}. */
  Value getValueAt(ModelNode node, String field, long timestamp) {
    FieldHistory history = node.getField(field);
    return applySeenVersions(node, history.getValueAt(base), history.getVersions(base, timestamp));
  }

  /**
   * Returns each value that docs/concepts.md allows as the known one. There are two for an ensured
   * node that was opened again after the base, which can be known with its old fields or with none.
   */
  List<Value> getPossibleValues(ModelNode node, String field) {
    Value value = getValue(node, field);
    long validFrom = node.getPosition().validFrom();
    if (validFrom <= base || !Identifiers.isEnsured(node.getId())) {
      return List.of(value);
    }
    List<FieldHistory.Version> versions =
        node.getField(field).getVersions(validFrom - 1, Long.MAX_VALUE);
    return List.of(value, applySeenVersions(node, ModelValues.ABSENT, versions));
  }

  @Override
  public @Nullable ModelNode findChild(ModelNode parent, String name) {
    return getChildren(parent).stream()
        .filter(child -> !name.isEmpty() && name.equals(getName(child)))
        // An own commit can take the name of a node that an unseen operation has taken away.
        .min(
            Comparator.comparing((ModelNode child) -> Identifiers.isEnsured(child.getId()))
                .thenComparing(child -> !child.equals(TreeView.CURRENT.findChild(parent, name))))
        .orElse(null);
  }

  Value applySeenVersions(ModelNode node, Value initialValue, List<FieldHistory.Version> versions) {
    Value value = initialValue;
    for (FieldHistory.Version version : versions) {
      if (hasSeen(version.write()) && !isEndingOfOtherSubtree(node, version.write())) {
        value = version.effect().applyTo(value);
      }
    }
    return value;
  }
}
