package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the automatic retry of waiting work before its followers: the later work of its store whose
 * view had shown it. For other transactions it reads nothing.
 */
record QueueOrder(TreeFacts tree, FactHistory history, Chain chain, ResendOrder order) {

  /**
   * Returns whether a follower has overwritten {@code fact}, which the current operation writes.
   * Otherwise throws if a write that can be a follower's does not commute with that operation.
   */
  boolean isSuperseded(Fact fact) {
    Resend resend = order.resend;
    Transaction retry = chain.getCurrent().envelope;
    if (resend.hasReceipt()
        || !resend.canHaveWaited()
        || !chain.getCurrentOperation().isReplayed()) {
      return false;
    }
    return retry.hasFirstAttempt()
        && Objects.equals(tree.readOptionalFacts(() -> checkFollowers(fact, retry)), true);
  }

  private boolean checkFollowers(Fact fact, Transaction retry) {
    OperationKind kind = chain.getCurrentOperation().kind();
    long since = Math.max(order.resend.epochs.getRestoredTimestamp(), tree.getHorizon());
    if (FieldRules.isRelative(kind)
        && order.listOtherWriters(fact.toCell(), kind, since).isEmpty()) {
      return false;
    }
    Attempts attempts = new Attempts(tree, chain);
    Attempts.Attempt first = attempts.findFirstAttempt(retry);
    if (first == null) {
      return false;
    }
    long homeKey = retry.getFirstAttempt().getHomeKey();
    List<Writer> overwrites = new ArrayList<>();
    List<Writer> conflicts = new ArrayList<>();
    MissingFact.forEach(
        listCandidates(fact, Math.max(since, first.timestamp()), homeKey),
        writer -> {
          Attempts.Attempt commit = attempts.findAttempt(writer);
          Attempts.Attempt other =
              commit == null ? null : attempts.findFirstAttempt(commit.envelope());
          if (other == null
              || other.envelope().getId().getHomeKey() != homeKey
              || other.timestamp() <= first.timestamp()) {
            return;
          }
          // A retry by the server has no chain, so it cannot tell what that work had seen.
          Chain.Link link = chain.findLink(other.envelope().getId(), other.timestamp());
          if (link == null || chain.wasWaitingInView(retry.getFirstAttempt(), link)) {
            (link == null || FieldRules.isRelative(writer.kind()) ? conflicts : overwrites)
                .add(writer);
          }
        });
    if (overwrites.isEmpty() && !conflicts.isEmpty()) {
      throw Failure.createBaseLost(
          fact.kind() == Fact.Kind.FIELD
              ? GuardFailure.VALUE_CHANGED
              : GuardFailure.POSITION_CHANGED,
          "later work of the same device has already written to node " + fact.node());
    }
    return !overwrites.isEmpty();
  }

  /** Returns the edits that do not commute with the current one, and can be the store's work. */
  private List<Writer> listCandidates(Fact fact, long since, long homeKey) {
    OperationKind kind = chain.getCurrentOperation().kind();
    List<Writer> writers = new ArrayList<>();
    history.findVersion(
        fact,
        since,
        version -> {
          Writer writer = version.writer();
          boolean isConflicting =
              switch (writer.kind()) {
                case SET, REPOINT, MOVE, RENAME -> true;
                case ADD, MAX, MIN -> writer.kind() != kind;
                default -> false;
              };
          if (isConflicting
              && (writer.homeKey() == homeKey
                  || (writer.original() != null && writer.original().getBase() != 0))) {
            writers.add(writer);
          }
          return false;
        });
    return writers;
  }
}
