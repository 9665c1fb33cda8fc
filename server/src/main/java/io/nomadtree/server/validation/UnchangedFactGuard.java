package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.NodeFact;
import java.util.function.Predicate;

/**
 * Checks the {@code unchanged_facts} of a trial. Any version above the base counts, whatever its
 * value. The operation that writes a field holds the lock that keeps its versions unchanged.
 */
record UnchangedFactGuard(TreeFacts tree, FactHistory history, Chain chain) {
  void checkFact(NodeFact fact) {
    if (isWritten(fact)) {
      throw Failure.createInvalid(
          GuardFailure.UNSEEN_CHANGE,
          ErrorCode.GUARD_FALSE_AT_BASE,
          "a commit above the base has written %s of node %s"
              .formatted(fact.getKind(), NodeId.of(fact.getNode())));
    }
  }

  private boolean isWritten(NodeFact fact) {
    NodeId node = NodeId.of(fact.getNode());
    Fact field = Fact.ofField(node, fact.getField());
    return hasVersion(Fact.ofExistence(node), _ -> true)
        || switch (fact.getKind()) {
          case EXISTENCE -> false;
          case PARENT -> hasVersion(Fact.ofParent(node), _ -> true);
          case NAME -> hasVersion(Fact.ofName(node), _ -> true);
          case FIELD -> hasVersion(field, _ -> true);
          case COUNTER_ORIGIN -> hasVersion(field, kind -> kind != OperationKind.ADD);
          case SUBTREE -> tree.getSubtree(node, chain.getBase()).mayHaveChanged();
          case FIELD_NAMES, KIND_UNSPECIFIED, UNRECOGNIZED -> true;
        };
  }

  private boolean hasVersion(Fact fact, Predicate<OperationKind> filter) {
    return history.findVersion(
            fact, chain.getBase(), version -> filter.test(version.writer().kind()))
        != null;
  }
}
