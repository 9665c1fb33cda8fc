package io.nomadtree.core.view;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The facts that a delete or merge keeps nowhere, on one state of the tree.
 *
 * @param losses by node ID; empty if the named node is not live
 */
public record DiscardedFacts(List<Loss> losses) {
  /** Above this total length of the texts, in UTF-16 code units, their hashes replace them. */
  public static final int MAX_INLINE_TEXT_LENGTH = 8 << 20;

  /**
   * The discarded facts of one node, which loses at least one.
   *
   * @param losesPosition whether its existence, parent and name are among them
   */
  public record Loss(
      NodeId node, boolean losesPosition, NodeId parent, String name, Map<String, Value> fields) {}

  /** Returns what {@code operation}, a delete or merge, discards on {@code tree}. */
  public static DiscardedFacts of(LiveTree tree, Operation operation) {
    NodeId node =
        NodeId.of(
            operation.hasDelete()
                ? operation.getDelete().getNode()
                : operation.getMerge().getNode());
    if (!tree.isLive(node)) {
      return new DiscardedFacts(List.of());
    }
    return operation.getMerge().getWithChildren()
        ? ofPlan(tree, MergePlan.create(tree, node, NodeId.of(operation.getMerge().getInto())))
        : ofNodes(tree, listSubtree(tree, node));
  }

  /** Returns what ending {@code nodes} discards. */
  public static DiscardedFacts ofNodes(LiveTree tree, List<NodeId> nodes) {
    List<Loss> losses = new ArrayList<>(nodes.size());
    for (NodeId node : nodes) {
      losses.add(createLoss(tree, node, /* losesPosition= */ true));
    }
    return sortLosses(losses);
  }

  /** Returns what a {@code mergeWithChildren} discards. */
  public static DiscardedFacts ofPlan(LiveTree tree, MergePlan plan) {
    List<Loss> losses = new ArrayList<>();
    for (MergePlan.Pair pair : plan.pairs()) {
      if (!pair.isCopy()) {
        Loss loss = createLoss(tree, pair.source(), !pair.source().isEnsured());
        if (loss.losesPosition() || !loss.fields().isEmpty()) {
          losses.add(loss);
        }
      }
    }
    return sortLosses(losses);
  }

  /** Returns the live {@code node} and its descendants, parents first. */
  public static List<NodeId> listSubtree(LiveTree tree, NodeId node) {
    List<NodeId> nodes = new ArrayList<>();
    nodes.add(node);
    for (int i = 0; i < nodes.size(); i++) {
      nodes.addAll(tree.listChildren(nodes.get(i)));
    }
    return nodes;
  }

  private static Loss createLoss(LiveTree tree, NodeId node, boolean losesPosition) {
    return new Loss(
        node, losesPosition, tree.getParent(node), tree.getName(node), tree.getFields(node));
  }

  private static DiscardedFacts sortLosses(List<Loss> losses) {
    losses.sort(Comparator.comparing(Loss::node));
    return new DiscardedFacts(losses);
  }

  /** Returns the {@code observed_hash} of a delete or merge that discards these facts. */
  public ByteString computeHash() {
    return sumValues(value -> value.getText().length()) > MAX_INLINE_TEXT_LENGTH
        ? computeAbbreviatedHash(DiscardedFacts::hashText)
        : computeHash(value -> null);
  }

  /** Returns the sum of {@code measure} over the values of all discarded fields. */
  public long sumValues(ToLongFunction<Value> measure) {
    return losses.stream()
        .flatMap(loss -> loss.fields().values().stream())
        .mapToLong(measure)
        .sum();
  }

  /** Returns the hash that replaces {@code value} in an abbreviated hash, or null for no text. */
  public static @Nullable ByteString hashText(Value value) {
    return value.hasText() ? ObservedHash.ofValue(value) : null;
  }

  /** Returns the hash in which the result of {@code textHasher} replaces each text. */
  public ByteString computeAbbreviatedHash(Function<Value, @Nullable ByteString> textHasher) {
    return computeHash(textHasher);
  }

  private ByteString computeHash(Function<Value, @Nullable ByteString> textHasher) {
    ObservedHash hash = new ObservedHash();
    for (Loss loss : losses) {
      hash.addNode(loss.node()).addFlag(loss.losesPosition());
      if (loss.losesPosition()) {
        hash.addNode(loss.parent()).addText(loss.name());
      }
      hash.addFields(loss.fields(), textHasher);
    }
    return hash.finish();
  }
}
