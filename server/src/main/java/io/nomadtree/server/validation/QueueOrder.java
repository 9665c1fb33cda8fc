package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the retry of waiting work before its followers: the later work of its store whose view had
 * shown it. For other transactions it reads nothing.
 */
record QueueOrder(TreeFacts tree, FactHistory history, Chain chain, ResendOrder order) {

  /**
   * Returns whether a follower has overwritten {@code fact}, which the current operation writes.
   * Otherwise throws if a write that can be a follower's does not commute with that operation.
   */
  boolean isSuperseded(Fact fact) {
    return canHaveFollowers()
        && Objects.equals(tree.readOptionalFacts(() -> checkFollowers(fact)), true);
  }

  /** Returns whether the current operation replays work that can have waited, and is no resend. */
  boolean canHaveFollowers() {
    Resend resend = order.resend;
    Transaction retry = chain.getCurrent().envelope;
    if (resend.hasReceipt()
        || !retry.hasFirstAttempt()
        || !chain.getCurrentOperation().isReplayed()) {
      return false;
    }
    if (resend.canHaveWaited()) {
      return true;
    }
    // The inbox, SDK 0.2.0 and a changed retry present no receipt.
    Attempts.Attempt first =
        resend.epochs.isRestored() ? new Attempts(tree, chain).findFirstAttempt(retry) : null;
    return first != null
        && (first.hasWaited()
            || resend.epochs.getSharedThrough(first.envelope().getEpoch()) != Epochs.UNLIMITED);
  }

  private boolean checkFollowers(Fact fact) {
    Transaction retry = chain.getCurrent().envelope;
    OperationKind kind = chain.getCurrentOperation().kind();
    Attempts attempts = new Attempts(tree, chain);
    Attempts.Attempt first = attempts.findFirstAttempt(retry);
    if (first == null) {
      return false;
    }
    // Most retries share the restored timestamp, and with it their summaries of writers.
    long since =
        Math.max(
            Math.min(order.resend.epochs.getRestoredTimestamp(), first.timestamp()),
            tree.getHorizon());
    if (FieldRules.isRelative(kind)
        && order.listOtherWriters(fact.toCell(), kind, since).isEmpty()) {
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
          boolean isInChain = chain.findLink(other) != null;
          if (!isInChain && order.resend.canHaveWaited()) {
            // An automatic retry leaves the work to the store that has made it.
            conflicts.add(writer);
          } else if (retry.getId().getHomeKey() != homeKey) {
            // Only the home shard of that work can tell what it had seen.
            if (first.hasWaited()) {
              conflicts.add(writer);
            }
          } else if (chain.wasWaitingInView(first, fact, other)) {
            if (!FieldRules.isRelative(writer.kind())) {
              overwrites.add(writer);
            } else if (isInChain) {
              // The original order cannot be restored, so a person decides in the inbox.
              conflicts.add(writer);
            }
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
