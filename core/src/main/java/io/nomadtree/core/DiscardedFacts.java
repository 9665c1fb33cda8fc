package io.nomadtree.core;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The facts that a delete or merge keeps nowhere, on one state of the tree.
 *
 * @param losses by node ID; empty if the named node is not live
 */
public record DiscardedFacts(List<Loss> losses) {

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
    return computeHash(0);
  }

  /**
   * Returns the hash without the pinned timestamps up to {@code base}. SDKs before 0.3.0 hashed
   * none, and a view at {@code base} cannot have displayed a higher one.
   */
  public ByteString computeHash(long base) {
    ObservedHash hash = new ObservedHash(base);
    for (Loss loss : losses) {
      hash.addNode(loss.node()).addFlag(loss.losesPosition());
      if (loss.losesPosition()) {
        hash.addNode(loss.parent()).addText(loss.name());
      }
      hash.addFields(loss.fields());
    }
    return hash.finish();
  }
}
