package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rule of the contract for work that has missed the redirect of a retry. */
final class RedirectRule {
  private RedirectRule() {}

  /** Returns the inserted node through which the transaction misses a redirect, by its source. */
  static Map<ByteString, ModelNode> mapMissedRedirects(
      ModelTree tree, HistoryIndex history, Chain chain) {
    Transaction transaction = chain.getTransaction();
    Map<ByteString, ModelNode> nodesBySource = new HashMap<>();
    TransactionEntry first = getOldestAttempt(history, chain);
    if (!transaction.hasFirstAttempt()
        && first.equals(chain.getEntry())
        && !chain.isFromOtherEpoch()
        && chain.getFailedPredecessors().isEmpty()) {
      return nodesBySource;
    }
    transaction.getOperationsList().stream()
        .flatMap(operation -> listUsedNodes(operation).stream())
        .map(tree::findNode)
        .filter(Objects::nonNull)
        .filter(node -> node.streamVersions().anyMatch(PositionVersion::opensInterval))
        .flatMap(
            node ->
                node.listLineage().stream()
                    .takeWhile(
                        step -> step.getId().startsWith(node.getId().substring(0, Long.BYTES))))
        .distinct()
        .filter(node -> !node.isEnsured() && node.getParent() != null)
        .filter(node -> isUnseenRetry(node.getCreation(), first, history.getEpochs(), chain))
        .sorted(
            Comparator.<ModelNode>comparingLong(node -> node.getCreation().getTimestamp())
                .thenComparingInt(node -> -node.getCreation().operationIndex()))
        .forEach(
            node ->
                listRedirects(node).stream()
                    .filter(redirect -> !redirect.getFrom().equals(redirect.getTo()))
                    .forEach(redirect -> nodesBySource.putIfAbsent(redirect.getFrom(), node)));
    transaction.getRedirectsList().forEach(own -> nodesBySource.remove(own.getFrom()));
    transaction.getOperationsList().stream()
        .filter(Operation::hasEnsure)
        .map(Operation::getEnsure)
        .forEach(
            own -> nodesBySource.remove(Identifiers.getEnsuredId(own.getParent(), own.getName())));
    return nodesBySource;
  }

  /** Returns the missed redirects whose sources the transaction names or pins. */
  static List<Redirect> listMissedRedirects(ModelTree tree, HistoryIndex history, Chain chain) {
    Map<ByteString, ModelNode> nodesBySource = mapMissedRedirects(tree, history, chain);
    nodesBySource
        .keySet()
        .retainAll(
            chain.getTransaction().getOperationsList().stream()
                .flatMap(operation -> listUsedNodes(operation).stream())
                .toList());
    return nodesBySource.entrySet().stream()
        .flatMap(
            entry ->
                listRedirects(entry.getValue()).stream()
                    .filter(redirect -> redirect.getFrom().equals(entry.getKey())))
        .toList();
  }

  private static List<Redirect> listRedirects(ModelNode insertedNode) {
    return insertedNode.getCreation().transaction().decodeContent().getRedirectsList();
  }

  /** Returns the nodes that {@code operation} names or pins. */
  static List<ByteString> listUsedNodes(Operation operation) {
    Stream<Value> values =
        Stream.concat(
            operation.getInsert().getFieldsList().stream().map(Field::getValue),
            Stream.of(operation.getSet().getValue(), operation.getRepoint().getValue()));
    return Stream.concat(
            ModelOperations.listNamedNodes(operation).stream(),
            values.map(Value::getReference).filter(Reference::getPinned).map(Reference::getNode))
        .toList();
  }

  /** The target of the last leading resolve is the first attempt. */
  private static TransactionEntry getOldestAttempt(HistoryIndex history, Chain chain) {
    return listLeadingResolves(chain.getTransaction()).stream()
        .map(operation -> history.findTransaction(operation.getResolve().getTransaction()))
        .filter(Objects::nonNull)
        .reduce(chain.getEntry(), (_, older) -> older);
  }

  /** Returns whether the operations up to {@code index}, and the next, all resolve attempts. */
  static boolean precedesLastLeadingResolve(Transaction transaction, int index) {
    return index + 1 < listLeadingResolves(transaction).size();
  }

  /** Behind the resolve of a named first attempt, one that is not replayed is an amendment. */
  private static List<Operation> listLeadingResolves(Transaction transaction) {
    return IntStream.range(0, transaction.getOperationsCount())
        .takeWhile(
            index ->
                index == 0
                    || !transaction.hasFirstAttempt()
                    || transaction.getOperations(index).getIsReplayed())
        .mapToObj(transaction::getOperations)
        .takeWhile(RedirectRule::isRetryResolve)
        .toList();
  }

  static boolean isRetry(TransactionEntry attempt) {
    return attempt.decodeContent().getOperationsList().stream()
        .limit(1)
        .anyMatch(RedirectRule::isRetryResolve);
  }

  private static boolean isRetryResolve(Operation operation) {
    return operation.hasResolve() && !operation.getResolve().getDismissed();
  }

  /** {@code work} is the first attempt of the chain's transaction. */
  private static boolean isSeenByClaim(TransactionEntry retry, Transaction work, Chain chain) {
    Recovery ofRetry = retry.getRecovery();
    Recovery own = chain.getRecovery();
    long firstCommit = ofRetry == null ? 0 : ofRetry.claim().getTimestamp();
    boolean isResend = own != null && own.isResend();
    return (isResend && chain.isFromOtherEpoch() && retry.getTimestamp() <= chain.getCut())
        || (firstCommit != 0
            && (firstCommit <= work.getBase()
                || (own != null && firstCommit < own.claim().getTimestamp())));
  }

  private static boolean isUnseenRetry(
      Write insert, TransactionEntry first, Epochs epochs, Chain chain) {
    TransactionEntry retry = insert.transaction();
    if (retry.getFirstAttempt().equals(retry)) {
      return false;
    }
    Transaction work = first.decodeContent();
    int epoch = Epochs.normalize(chain.getEntry().getVerdict().getEpoch());
    boolean isFromOtherEpoch = work.getEpoch() != 0 && work.getEpoch() != epoch;
    long base =
        isFromOtherEpoch
            ? Math.min(work.getBase(), epochs.getSharedTimestamp(work.getEpoch(), epoch))
            : work.getBase();
    boolean isSeen =
        insert.getTimestamp() <= base
            || isSeenByClaim(retry, work, chain)
            || (work.getStoreSecret() != 0
                && work.getStoreSecret() == retry.decodeContent().getStoreSecret()
                && retry.getTimestamp() < first.getTimestamp());
    return !isSeen
        && (isFromOtherEpoch
            || retry.getFirstAttempt().getId().getHomeKey() == first.getId().getHomeKey());
  }
}
