package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.LiveTree;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The live tree for a computation that visits many nodes. A missing fact yields an empty answer, so
 * that the computation goes on and one round gets all that it lacks.
 */
final class BatchingTree implements LiveTree {
  private final TreeFacts tree;
  private final boolean assumesFreeNames;
  private @Nullable MissingFact missing;

  private BatchingTree(TreeFacts tree, boolean assumesFreeNames) {
    this.tree = tree;
    this.assumesFreeNames = assumesFreeNames;
  }

  /** Returns the result of {@code computation}, or throws if an answer that it used was missing. */
  static <T> T compute(TreeFacts tree, Function<LiveTree, T> computation) {
    return compute(tree, /* assumesFreeNames= */ false, computation);
  }

  /** With {@code assumesFreeNames}, a missing holder of a name does not make it throw. */
  static <T> T compute(
      TreeFacts tree, boolean assumesFreeNames, Function<LiveTree, T> computation) {
    BatchingTree batching = new BatchingTree(tree, assumesFreeNames);
    T result = computation.apply(batching);
    if (batching.missing != null) {
      throw batching.missing;
    }
    return result;
  }

  /**
   * Returns those of the fields called {@code names} that the live {@code node} has, with values as
   * from {@link TreeFacts#getValueOrDigest}.
   */
  static Map<String, Value> readFields(TreeFacts tree, NodeId node, Set<String> names) {
    Map<String, Value> fields = new LinkedHashMap<>();
    MissingFact.forEach(
        names, name -> fields.put(name, tree.getValueOrDigest(new Cell(node, name))));
    fields.values().removeIf(Values::isAbsent);
    return fields;
  }

  /** Returns a result of {@link #readFields} with the texts in place of their digests. */
  static Map<String, Value> loadTexts(TreeFacts tree, NodeId node, Map<String, Value> fields) {
    Map<String, Value> loaded = new LinkedHashMap<>();
    MissingFact.forEach(
        fields.keySet(), name -> loaded.put(name, tree.getValue(new Cell(node, name))));
    return loaded;
  }

  private <T> T read(Supplier<T> reader, T substitute) {
    try {
      return reader.get();
    } catch (MissingFact e) {
      missing = e;
      return substitute;
    }
  }

  /** Only nodes that exist or have existed are asked for. */
  @Override
  public boolean isLive(NodeId node) {
    return read(
        () -> !tree.getHeader(node).isTombstone() && tree.findEnd(node, NodeHistory.LATEST) == null,
        false);
  }

  @Override
  public NodeId getParent(NodeId node) {
    return tree.getHeader(node).parent();
  }

  @Override
  public String getName(NodeId node) {
    return tree.getHeader(node).name();
  }

  @Override
  public Map<String, Value> getFields(NodeId node) {
    return read(() -> readFields(tree, node, tree.listFieldNames(node)), Map.of());
  }

  @Override
  public Collection<NodeId> listChildren(NodeId node) {
    return read(
        () -> {
          Collection<NodeId> children = tree.getChildren(node, 0).live();
          tree.requireHistories(children);
          return children.stream().filter(child -> hasParent(child, node)).toList();
        },
        List.of());
  }

  /** The header decides if a forced rejoin has left an edge that contradicts it. */
  private boolean hasParent(NodeId child, NodeId parent) {
    Header header = tree.findHeader(child);
    return header != null && !header.isTombstone() && header.parent().equals(parent);
  }

  @Override
  public @Nullable NodeId findChild(NodeId parent, String name) {
    TreeFacts.Slot slot =
        assumesFreeNames
            ? tree.getSlotOrAssumeUnused(parent, name)
            : read(() -> tree.getSlot(parent, name, /* isTaking= */ true), TreeFacts.Slot.UNUSED);
    return slot.isPresent() ? slot.child() : null;
  }
}
