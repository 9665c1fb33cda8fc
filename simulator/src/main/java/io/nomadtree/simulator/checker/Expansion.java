package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code mergeWithChildren} does on the current tree.
 *
 * @param pairs the nodes that end, parents first, beginning with the duplicate
 * @param moves for each child that moves with its subtree, the ID of its new parent
 */
record Expansion(List<Pair> pairs, Map<ModelNode, ByteString> moves) {
  /**
   * A node that ends, and the ID that its tombstone leads to.
   *
   * @param parent the pair of the source's parent, or null for the duplicate
   * @param isCopy whether the merge creates the destination; otherwise the two are combined
   */
  record Pair(ModelNode source, ByteString destinationId, @Nullable Pair parent, boolean isCopy) {}

  static Expansion create(ModelTree tree, ModelNode duplicate, ModelNode into) {
    List<Pair> pairs = new ArrayList<>(List.of(new Pair(duplicate, into.getId(), null, false)));
    Map<ModelNode, ByteString> moves = new LinkedHashMap<>();
    for (int i = 0; i < pairs.size(); i++) {
      Pair pair = pairs.get(i);
      for (ModelNode child : pair.source.listChildren()) {
        ModelNode namesake =
            pair.isCopy ? null : tree.getNode(pair.destinationId).findLiveChild(child.getName());
        if (namesake != null && !namesake.equals(duplicate)) {
          pairs.add(new Pair(child, namesake.getId(), pair, false));
        } else if (child.isEnsured()) {
          ByteString copyId = Identifiers.getEnsuredId(pair.destinationId, child.getName());
          pairs.add(new Pair(child, copyId, pair, true));
        } else {
          moves.put(child, pair.destinationId);
        }
      }
    }
    return new Expansion(pairs, moves);
  }

  /** Returns the facts that decide this expansion. Call it before {@link #apply}. */
  List<Fact> listReadFacts(ModelTree tree) {
    List<Fact> facts = new ArrayList<>();
    pairs.stream()
        .flatMap(pair -> Stream.of(pair.source, tree.findNode(pair.destinationId)))
        .filter(Objects::nonNull)
        .forEach(
            node -> {
              facts.add(Fact.of(node.getId(), Fact.Aspect.CHILDREN));
              node.getFields()
                  .keySet()
                  .forEach(name -> facts.add(Fact.ofField(node.getId(), name)));
              node.listChildren().forEach(child -> facts.addAll(Fact.listPosition(child.getId())));
            });
    return facts;
  }

  void apply(ModelTree tree, Write write) {
    for (Pair pair : pairs) {
      if (pair.isCopy) {
        ModelNode parent = tree.getNode(Objects.requireNonNull(pair.parent).destinationId);
        ModelNode copy = tree.ensureNode(write, pair.destinationId, parent, pair.source.getName());
        pair.source.getValues().forEach((name, value) -> tree.writeField(write, copy, name, value));
      }
    }
    moves.forEach((child, parentId) -> tree.moveNode(write, child, tree.getNode(parentId)));
    for (Pair pair : pairs.reversed()) {
      tree.addImplicitEnsure(pair.destinationId, write);
      tree.endNode(
          pair.source, new Position.Ending(write, pair.source, tree.getNode(pair.destinationId)));
    }
  }
}
