package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ExpectChildren;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.server.auth.Grants;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The guard of expectChildren. */
record ChildrenGuard(TreeFacts tree, Chain chain, AuthorHistory author, NodeResolver resolver) {

  void check(ExpectChildren expect) {
    NodeId parent = NodeId.of(expect.getNode());
    resolver.requireLive(parent, Grants.Right.READ);
    ByteString observedHash = expect.getObservedHash();
    if (observedHash.isEmpty()
        ? chain.hasOriginalTree()
        : observedHash.equals(tree.hashChildren(parent))) {
      return;
    }

    String problem = "the children of node " + parent + " differ";
    // A lost view has no cause to search for, and its history can have been pruned.
    if (chain.hasLostView()
        && !(observedHash.isEmpty() && author.isUnchanged(Fact.ofChildren(parent), 0))) {
      throw new FailedGuard(GuardFailure.CHILDREN_CHANGED, problem, List.of());
    }

    TreeFacts.Children children = tree.getChildren(parent, chain.getEffectiveBase());
    tree.requireHistories(children.changed());
    List<Fact> edges = new ArrayList<>(List.of(Fact.ofChildren(parent)));
    children.changed().forEach(child -> edges.add(Fact.ofEdge(parent, child)));
    List<Fact> facts = new ArrayList<>(edges);
    facts.add(Fact.ofExistence(parent));
    Set<NodeId> changed = new HashSet<>(children.changed());
    for (NodeId child : children.live()) {
      for (Fact fact : List.of(Fact.ofExistence(child), Fact.ofParent(child))) {
        // Other facts have no version above the effective base, and so explain nothing.
        if (changed.contains(child) || !chain.getView().listOperationsInView(fact).isEmpty()) {
          facts.add(fact);
        }
      }
    }

    boolean isProven =
        observedHash.isEmpty()
            && chain.getView().findLastExpansion() == null
            && edges.stream().allMatch(edge -> author.isUnchanged(edge, chain.getEffectiveBase()))
            // A move that was to take a child away names no fact of the parent.
            && facts.stream()
                .filter(fact -> !fact.node().equals(parent))
                .noneMatch(fact -> author.isMispredicted(fact, chain.getEffectiveBase()))
            && facts.stream()
                .allMatch(fact -> chain.getView().findLastFailed(fact, _ -> true) == null);
    if (!isProven) {
      throw new FailedGuard(GuardFailure.CHILDREN_CHANGED, problem, facts);
    }
  }
}
