package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    TransactionEntry retry = chain.getEntry();
    TransactionEntry first = retry.getFirstAttempt();
    boolean isKnownToWait = chain.getPendingBase() != 0 || retry.hasPresentedReceipt();
    if (!operation.getIsReplayed()
        || operation.getAdd().getPredictsFallback()
        || !(isKnownToWait || Chain.isWaiting(first) || isFromOtherEpoch(first, retry))) {
      return NONE;
    }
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
      if (isKnownToWait && !retry.isOrFollows(other)) {
        result = CONFLICTS;
      } else if (retry.getId().getHomeKey() != first.getId().getHomeKey()) {
        result = Chain.isWaiting(first) ? CONFLICTS : result;
      } else if (isFollower(other, first, fact, chain.getTransaction())) {
        if (!write.isRelative()) {
          return SUPERSEDES;
        }
        result = retry.isOrFollows(other) ? CONFLICTS : result;
      }
    }
    return result;
  }

  private static boolean isFromOtherEpoch(TransactionEntry first, TransactionEntry retry) {
    int epoch = first.decodeContent().getEpoch();
    return epoch != 0 && epoch != Epochs.normalize(retry.getVerdict().getEpoch());
  }

  private static boolean isFollower(
      TransactionEntry other, TransactionEntry first, Fact fact, Transaction retry) {
    Transaction content = other.decodeContent();
    long pendingCount = Integer.toUnsignedLong(content.getPendingPredecessorCount());
    return Stream.concat(
            other.getFailedPredecessors(pendingCount).stream(),
            other.getFailedPredecessors(Long.MAX_VALUE).stream()
                .filter(failed -> isInBase(failed.getVerdict().getReceipt(), content)))
        .filter(failed -> failed.getFirstAttempt().equals(first) && Chain.isWaiting(failed))
        .map(TransactionEntry::decodeContent)
        .anyMatch(waiting -> namesFact(waiting, fact) && !isRedirectedTo(waiting, fact, retry));
  }

  private static boolean isRedirectedTo(Transaction waiting, Fact fact, Transaction retry) {
    return retry.getRedirectsList().stream()
        .filter(redirect -> redirect.getTo().equals(fact.nodeId()))
        .map(redirect -> new Fact(redirect.getFrom(), fact.aspect(), fact.field()))
        .anyMatch(source -> !source.equals(fact) && namesFact(waiting, source));
  }

  private static boolean isInBase(Receipt receipt, Transaction transaction) {
    return receipt.getTimestamp() != 0
        && receipt.getEpoch() == transaction.getEpoch()
        && receipt.getTimestamp() <= transaction.getBase();
  }

  private static boolean namesFact(Transaction attempt, Fact fact) {
    return IntStream.range(0, attempt.getOperationsCount())
        .mapToObj(index -> Outcome.createPlain(attempt, index))
        .anyMatch(outcome -> ModelOperations.listNamedFacts(outcome).contains(fact));
  }
}
