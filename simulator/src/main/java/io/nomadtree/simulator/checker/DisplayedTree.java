package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.Fact.Aspect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A tree without versions or guards, as an author sees it. It shares no logic with the model's
 * effects. Existence is a boolean, and a parent is a live reference. Not thread-safe.
 */
final class DisplayedTree {
  private static final Value TRUE = ModelValues.createBoolean(true);

  /** It keeps a write to a node that is not displayed, because the author knows that write. */
  private final Map<ByteString, Map<Fact, Value>> valuesByNode = new LinkedHashMap<>();

  /** The nodes that have each parent, also those that are not live. */
  private final Map<ByteString, Set<ByteString>> childrenByParent = new HashMap<>();

  /** False for a reconstruction, which stands for what the author knows and not for what it saw. */
  private final boolean isRecordedView;

  private DisplayedTree(boolean isRecordedView) {
    this.isRecordedView = isRecordedView;
  }

  static DisplayedTree ofNodes(List<Node> nodes) {
    DisplayedTree tree = new DisplayedTree(/* isRecordedView= */ true);
    nodes.forEach(
        node -> tree.putNode(node.getId(), node.getParent(), node.getName(), node.getFieldsList()));
    return tree;
  }

  /** Returns the committed tree at {@code timestamp}. */
  static DisplayedTree ofSnapshot(ModelTree model, long timestamp) {
    return ofSnapshot(model.getNodes(), timestamp);
  }

  /** Returns only {@code nodes}, as they were at {@code timestamp}. */
  static DisplayedTree ofSnapshot(Iterable<ModelNode> nodes, long timestamp) {
    DisplayedTree tree = new DisplayedTree(/* isRecordedView= */ false);
    for (ModelNode node : nodes) {
      Position position = node.findPositionAt(timestamp);
      if (position != null && position.isLive()) {
        ByteString parent =
            position.parent() == null ? ByteString.EMPTY : position.parent().getId();
        tree.putNode(node.getId(), parent, position.name(), List.of());
        node.getFields()
            .forEach(
                (field, history) ->
                    tree.putValue(
                        Fact.ofField(node.getId(), field), history.getValueAt(timestamp)));
      }
    }
    return tree;
  }

  boolean isLive(ByteString id) {
    return getValues(id).containsKey(Fact.ofExistence(id));
  }

  /** Returns whether the node and all its ancestors are live. */
  boolean isAttached(ByteString id) {
    return listLineage(id).stream().allMatch(this::isLive);
  }

  Value getValue(Fact fact) {
    return getValues(fact.nodeId()).getOrDefault(fact, ModelValues.ABSENT);
  }

  boolean hasValue(Fact fact, Value value) {
    return ModelValues.areEqual(getValue(fact), value);
  }

  Set<ByteString> listChildren(ByteString id) {
    return childrenByParent.getOrDefault(id, Set.of()).stream()
        .filter(this::isLive)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns the names from the root down to a live node. */
  List<String> getPath(ByteString id) {
    return listLineage(id).reversed().stream().skip(1).map(this::getName).toList();
  }

  /** Returns the facts, with their values, that a delete or merge keeps nowhere. */
  Map<Fact, Value> listLosses(Operation operation) {
    Map<Fact, Value> losses = new LinkedHashMap<>();
    boolean withChildren = operation.getMerge().getWithChildren();
    for (ByteString id : listEndedNodes(operation, /* includesCopies= */ false)) {
      // The counterpart of a combined ensured node has its position.
      boolean keepsPosition = withChildren && Identifiers.isEnsured(id);
      getValues(id)
          .forEach(
              (fact, value) -> {
                if (fact.aspect() == Aspect.FIELD || !keepsPosition) {
                  losses.put(fact, value);
                }
              });
    }
    return losses;
  }

  /** Returns the live references to the nodes that a delete or merge ends, also those in them. */
  Map<Fact, Value> listReferencesInto(Operation operation) {
    Set<ByteString> endedIds = new HashSet<>(listEndedNodes(operation, /* includesCopies= */ true));
    Map<Fact, Value> references = new LinkedHashMap<>();
    valuesByNode.values().forEach(references::putAll);
    references
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().aspect() != Aspect.FIELD
                    || !ModelValues.isLiveReference(entry.getValue())
                    || !endedIds.contains(entry.getValue().getReference().getNode()));
    return references;
  }

  /** Applies an operation that created or acted on {@code id}, unless it would form a cycle. */
  void apply(Operation operation, ByteString id, boolean runsFallback) {
    if (runsFallback) {
      FieldOperation.listOtherwise(operation)
          .forEach(set -> putValue(Fact.ofField(set.getNode(), set.getField()), set.getValue()));
      return;
    }
    switch (operation.getKindCase()) {
      case INSERT -> {
        Insert insert = operation.getInsert();
        putNode(id, insert.getParent(), insert.getName(), insert.getFieldsList());
      }
      case ENSURE ->
          putNode(
              id, operation.getEnsure().getParent(), operation.getEnsure().getName(), List.of());
      case SET, REPOINT, ADD, MAX, MIN -> {
        // A later ensure creates the node without the sum.
        if (!isRecordedView || !operation.hasAdd() || !Identifiers.isEnsured(id) || isLive(id)) {
          FieldOperation field = FieldOperation.of(operation);
          putValue(field.getFact(), field.applyTo(getValue(field.getFact())));
        }
      }
      case MOVE -> {
        if (!listLineage(operation.getMove().getParent()).contains(id)) {
          putParent(id, operation.getMove().getParent());
        }
      }
      case RENAME ->
          putValue(
              Fact.of(id, Aspect.NAME), ModelValues.createText(operation.getRename().getName()));
      case DELETE, MERGE -> applyEnding(operation, id);
      case EXPECT, EXPECT_CHILDREN, RESOLVE, KIND_NOT_SET -> {}
    }
  }

  private void applyEnding(Operation operation, ByteString id) {
    Merge merge = operation.getMerge();
    if (operation.hasMerge() && listLineage(merge.getInto()).contains(id)) {
      return;
    }
    if (merge.getWithChildren()) {
      // A copy replaces the writes to a node that the view lacks. The nodes that a recorded view
      // has
      // below it stay, because the device then displays them under the copy.
      pairNodes(id, merge.getInto()).values().stream()
          .filter(destination -> !destination.equals(merge.getInto()) && !isLive(destination))
          .toList()
          .forEach(
              destination ->
                  removeNodes(isRecordedView ? List.of(destination) : listSubtree(destination)));
    }
    List<ByteString> endedIds = listEndedNodes(operation, /* includesCopies= */ true);
    if (merge.getWithChildren()) {
      Map<ByteString, ByteString> destinations = pairNodes(id, merge.getInto());
      destinations.forEach(
          (source, destination) -> {
            for (ByteString child : listChildren(source)) {
              ByteString counterpart = destinations.get(child);
              if (counterpart == null) {
                putParent(child, destination);
              } else if (!isLive(counterpart)) {
                putNode(counterpart, destination, getName(child), listFields(child));
              }
            }
          });
    }
    removeNodes(endedIds);
  }

  private void removeNodes(List<ByteString> ids) {
    for (ByteString id : ids) {
      unlinkFromParent(id);
      valuesByNode.remove(id);
    }
  }

  private List<ByteString> listEndedNodes(Operation operation, boolean includesCopies) {
    ByteString top = ModelOperations.listNamedNodes(operation).getFirst();
    List<ByteString> ids = new ArrayList<>();
    if (operation.getMerge().getWithChildren()) {
      pairNodes(top, operation.getMerge().getInto())
          .forEach(
              (source, destination) -> {
                if (includesCopies || source.equals(top) || isLive(destination)) {
                  ids.add(source);
                }
              });
      return ids;
    }
    return listSubtree(top);
  }

  private List<ByteString> listSubtree(ByteString top) {
    List<ByteString> ids = new ArrayList<>(List.of(top));
    for (int i = 0; i < ids.size(); i++) {
      listChildren(ids.get(i)).stream().filter(child -> !child.equals(top)).forEach(ids::add);
    }
    return ids;
  }

  /** Returns the counterpart of each node that a mergeWithChildren ends, parents first. */
  private Map<ByteString, ByteString> pairNodes(ByteString duplicate, ByteString into) {
    Map<ByteString, ByteString> destinations = new LinkedHashMap<>();
    addPairs(destinations, duplicate, into);
    return destinations;
  }

  private void addPairs(
      Map<ByteString, ByteString> destinations, ByteString source, ByteString destination) {
    if (destinations.putIfAbsent(source, destination) != null) {
      return;
    }
    ByteString duplicate = destinations.keySet().iterator().next();
    Map<String, ByteString> namesakes = new HashMap<>();
    listChildren(destination).stream()
        .filter(other -> !other.equals(duplicate) && !getName(other).isEmpty())
        .forEach(other -> namesakes.putIfAbsent(getName(other), other));
    for (ByteString child : listChildren(source)) {
      String name = getName(child);
      Optional.ofNullable(namesakes.get(name))
          .or(
              () ->
                  Optional.of(Identifiers.getEnsuredId(destination, name))
                      .filter(_ -> Identifiers.isEnsured(child)))
          .ifPresent(counterpart -> addPairs(destinations, child, counterpart));
    }
  }

  private List<ByteString> listLineage(ByteString id) {
    List<ByteString> lineage = new ArrayList<>();
    for (ByteString next = id; !next.isEmpty() && !lineage.contains(next); next = getParent(next)) {
      lineage.add(next);
    }
    return lineage;
  }

  String getName(ByteString id) {
    return getValue(Fact.of(id, Aspect.NAME)).getText();
  }

  List<Field> listFields(ByteString id) {
    return getValues(id).keySet().stream()
        .filter(fact -> fact.aspect() == Aspect.FIELD)
        .map(fact -> Field.newBuilder().setName(fact.field()).setValue(getValue(fact)).build())
        .toList();
  }

  private void putNode(ByteString id, ByteString parent, String name, List<Field> fields) {
    putValue(Fact.ofExistence(id), TRUE);
    putParent(id, parent);
    putValue(Fact.of(id, Aspect.NAME), ModelValues.createText(name));
    fields.forEach(field -> putValue(Fact.ofField(id, field.getName()), field.getValue()));
  }

  private void putParent(ByteString id, ByteString parent) {
    unlinkFromParent(id);
    putValue(Fact.of(id, Aspect.PARENT), ModelValues.createReference(parent));
    childrenByParent.computeIfAbsent(parent, _ -> new LinkedHashSet<>()).add(id);
  }

  private void unlinkFromParent(ByteString id) {
    Set<ByteString> siblings = childrenByParent.get(getParent(id));
    if (siblings != null) {
      siblings.remove(id);
    }
  }

  private ByteString getParent(ByteString id) {
    return getValue(Fact.of(id, Aspect.PARENT)).getReference().getNode();
  }

  private Map<Fact, Value> getValues(ByteString id) {
    return valuesByNode.getOrDefault(id, Map.of());
  }

  private void putValue(Fact fact, Value value) {
    Map<Fact, Value> values =
        valuesByNode.computeIfAbsent(fact.nodeId(), _ -> new LinkedHashMap<>());
    if (ModelValues.isAbsent(value)) {
      values.remove(fact);
    } else {
      values.put(fact, value);
    }
  }
}
