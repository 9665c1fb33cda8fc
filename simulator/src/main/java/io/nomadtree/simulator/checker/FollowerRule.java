package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Operation;

/** What later work of the same store means for a write in the retry of waiting work. */
enum FollowerRule {
  NONE,
  SUPERSEDES,
  CONFLICTS;

  static FollowerRule evaluateWrite(ModelTree tree, Chain chain, Fact fact) {
    ResendRules resend = chain.getResendRules();
    if (resend != null) {
      return resend.wasSuperseded() ? SUPERSEDES : NONE;
    }
    Operation operation = chain.getOperation();
    if (!operation.getIsReplayed()
        || operation.getAdd().getPredictsFallback()
        || (chain.getPendingBase() == 0 && !chain.getEntry().hasPresentedReceipt())) {
      return NONE;
    }
    TransactionEntry first = chain.getEntry().getFirstAttempt();
    FollowerRule result = NONE;
    for (Version version : tree.getHistory(fact).getVersionsAbove(first.getTimestamp())) {
      Write write = version.write();
      TransactionEntry other = write.transaction().getFirstAttempt();
      boolean isConflicting =
          switch (write.kind()) {
            case SET, REPOINT, MOVE, RENAME -> true;
            default ->
                write.isRelative()
                    && write.kind().getNumber() != operation.getKindCase().getNumber();
          };
      if (!isConflicting
          || other.getId().getHomeKey() != first.getId().getHomeKey()
          || other.getTimestamp() <= first.getTimestamp()) {
        continue;
      }
      if (!chain.getEntry().isOrFollows(other)) {
        result = CONFLICTS;
      } else if (isFollower(other, first)) {
        if (!write.isRelative()) {
          return SUPERSEDES;
        }
        result = CONFLICTS;
      }
    }
    return result;
  }

  private static boolean isFollower(TransactionEntry other, TransactionEntry first) {
    long pendingCount = Integer.toUnsignedLong(other.decodeContent().getPendingPredecessorCount());
    return other.getFailedPredecessors(pendingCount).stream()
        .anyMatch(failed -> failed.getFirstAttempt().equals(first) && Chain.isWaiting(failed));
  }
}
