package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Discard;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Redirect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the signed receipt of a first commit lists what that commit did, because {@link
 * ResendRules} relies on it. Use an instance for one commit.
 */
final class ReceiptContentChecker {
  /** A receipt may omit hashes above about 16 MiB. The estimate of that size is imprecise. */
  private static final long MAX_HASHED_BYTES = 8 << 20;

  private static final int FACT_OVERHEAD_BYTES = 64;

  private final ModelTree tree;
  private final Chain chain;
  private final Receipt receipt;
  private final Map<Integer, ByteString> uncheckedHashes;
  private final Set<Redirect> uncheckedRedirects;
  private final Set<ByteString> uncheckedFormerIds;
  private final Set<Redirect> expectedNamesakes = new HashSet<>();
  private final Set<ByteString> requiredEndedIds = new HashSet<>();
  private final Set<ByteString> permittedEndedIds = new HashSet<>();
  private final Set<String> wrongFields = new TreeSet<>();
  private long discardedBytes;
  private boolean omitsHash;

  private ReceiptContentChecker(ModelTree tree, Chain chain, Receipt receipt) {
    this.tree = tree;
    this.chain = chain;
    this.receipt = receipt;
    uncheckedHashes =
        receipt.getDiscardsList().stream()
            .collect(
                Collectors.toMap(
                    Discard::getOperationIndex, Discard::getHash, (first, _) -> first));
    if (uncheckedHashes.size() < receipt.getDiscardsCount()) {
      wrongFields.add("discards");
    }
    uncheckedRedirects = new HashSet<>(receipt.getRedirectsList());
    uncheckedFormerIds = new HashSet<>(receipt.getFormerNodesList());
  }

  /** Returns null for a resend, and for a commit without a signed receipt. */
  static @Nullable ReceiptContentChecker create(ModelTree tree, Chain chain) {
    Receipt receipt = chain.getEntry().getVerdict().getReceipt();
    return chain.getResendRules() != null || receipt.getSignature().isEmpty()
        ? null
        : new ReceiptContentChecker(tree, chain, receipt);
  }

  /** Adds the chain's next operation, before it is applied. */
  void addOperation(Evaluation evaluation, Outcome outcome) {
    int index = chain.getIndex() - (chain.getTransaction().hasFirstAttempt() ? 1 : 0);
    Operation operation = outcome.operation();
    uncheckedFormerIds.removeIf(id -> canBeFormerNode(tree.findNode(id), outcome));
    List<ByteString> usedIds = new ArrayList<>();
    evaluation.getPassedNodes().forEach(node -> usedIds.add(node.getId()));
    if (operation.hasEnsure() || ModelOperations.isEnding(operation)) {
      usedIds.add(outcome.nodeId());
    }
    if (ModelOperations.isEnding(operation)) {
      ModelNode top = tree.getNode(outcome.nodeId());
      Expansion expansion =
          top.isLive() && operation.getMerge().getWithChildren()
              ? Expansion.create(tree, top, tree.getNode(operation.getMerge().getInto()))
              : null;
      checkHash(top, expansion, uncheckedHashes.remove(index));
      for (Expansion.Pair pair :
          expansion == null ? List.<Expansion.Pair>of() : expansion.pairs()) {
        if (pair.isCopy()) {
          usedIds.add(pair.destinationId());
        } else if (pair.parent() != null) {
          expectedNamesakes.add(
              Redirect.newBuilder()
                  .setOperationIndex(index)
                  .setFrom(pair.source().getId())
                  .setTo(pair.destinationId())
                  .build());
        }
      }
    }
    List<ModelNode> endedNodes =
        usedIds.stream()
            .map(tree::findNode)
            .filter(node -> node != null && !node.isLive())
            .toList();
    endedNodes.forEach(this::addEndedNode);
    if (operation.hasEnsure()) {
      // This differs from its result if it was forwarded to an inserted child.
      ModelNode derived =
          tree.findNode(
              ModelOperations.getNodeId(chain.getEntry().getId(), chain.getIndex(), operation));
      if (derived != null && !derived.isLive()) {
        addEndedNode(derived);
      }
    }
    boolean canOmitTarget = !endedNodes.stream().allMatch(ReceiptContentChecker::isEndedByDevice);
    for (Redirect redirect : Set.copyOf(outcome.redirects())) {
      Redirect.Builder expected = redirect.toBuilder().setOperationIndex(index);
      if (!uncheckedRedirects.remove(expected.build())
          && !(canOmitTarget && uncheckedRedirects.remove(expected.clearTo().build()))) {
        wrongFields.add("redirects");
      }
    }
  }

  /** Returns the names of the receipt's fields that do not describe the added operations. */
  Set<String> listWrongFields() {
    Set<ByteString> endedIds = Set.copyOf(receipt.getEndedNodesList());
    if (!uncheckedHashes.isEmpty() || (omitsHash && discardedBytes <= MAX_HASHED_BYTES)) {
      wrongFields.add("discards");
    }
    if (!endedIds.containsAll(requiredEndedIds) || !permittedEndedIds.containsAll(endedIds)) {
      wrongFields.add("ended_nodes");
    }
    if (!uncheckedFormerIds.isEmpty()) {
      wrongFields.add("former_nodes");
    }
    if (!expectedNamesakes.equals(Set.copyOf(receipt.getNamesakesList()))) {
      wrongFields.add("namesakes");
    }
    if (!uncheckedRedirects.isEmpty()) {
      wrongFields.add("redirects");
    }
    return wrongFields;
  }

  /** A history has no backup horizon, so it does not show which of these nodes must be listed. */
  private boolean canBeFormerNode(@Nullable ModelNode node, Outcome outcome) {
    return node != null
        && node.streamVersions()
            .map(PositionVersion::position)
            .anyMatch(position -> position.isLive() && takesOrEnds(outcome, node, position));
  }

  private boolean takesOrEnds(Outcome outcome, ModelNode node, Position position) {
    Operation operation = outcome.operation();
    ModelNode parent = position.parent();
    if (parent == null || operation.hasResolve()) {
      return false;
    }
    List<ByteString> ids = ModelOperations.listNamedNodes(operation);
    ModelNode named = tree.getNode(ids.getFirst());
    return switch (operation.getKindCase()) {
      case INSERT -> position.holdsName(named, operation.getInsert().getName());
      case ENSURE -> position.holdsName(named, operation.getEnsure().getName());
      case MOVE -> position.holdsName(tree.getNode(ids.getLast()), named.getName());
      case RENAME ->
          position.holdsName(
              Objects.requireNonNull(named.getParent()), operation.getRename().getName());
      case DELETE, MERGE ->
          (parent.listLineage().contains(named)
                  && !(node.isLive() && node.listLineage().contains(named)))
              || (operation.getMerge().getWithChildren()
                  && parent.listLineage().contains(tree.findNode(ids.getLast())));
      default -> false;
    };
  }

  private void checkHash(ModelNode top, @Nullable Expansion expansion, @Nullable ByteString hash) {
    if (!top.isLive()) {
      if (hash == null ? isEndedByDevice(top) : !hash.isEmpty()) {
        wrongFields.add("discards");
      }
      return;
    }
    Map<ModelNode, Boolean> losses = new HashMap<>();
    for (Fact fact : new DiscardGuard(tree, chain, top, expansion).getDiscardedFacts()) {
      losses.merge(
          tree.getNode(fact.nodeId()), fact.aspect() != Fact.Aspect.FIELD, Boolean::logicalOr);
      discardedBytes += FACT_OVERHEAD_BYTES + tree.getHistory(fact).getValue().getSerializedSize();
    }
    List<ByteString> hashes =
        List.of(
            ModelHashes.hashLosses(losses),
            ModelHashes.hashAbbreviatedLosses(losses),
            ModelHashes.hashLosses(losses, chain.getBase()));
    Operation operation = chain.getOperation();
    if (hash == null) {
      omitsHash |=
          !hashes.contains(operation.getDelete().getObservedHash())
              && !hashes.contains(operation.getMerge().getObservedHash());
    } else if (!hashes.contains(hash)) {
      wrongFields.add("discards");
    }
  }

  private void addEndedNode(ModelNode node) {
    // The tombstone of a forwarded ensure ends nothing, but can follow one that does.
    if (node.getLatestVersion().kind() == PositionVersion.Kind.FORWARD) {
      if (node.streamVersions().anyMatch(PositionVersion::opensInterval)) {
        permittedEndedIds.add(node.getId());
      }
    } else if (!getEndingTransaction(node).equals(chain.getEntry())) {
      permittedEndedIds.add(node.getId());
      if (isEndedByDevice(node)) {
        requiredEndedIds.add(node.getId());
      }
    }
  }

  private static boolean isEndedByDevice(ModelNode node) {
    return getEndingTransaction(node).decodeContent().getStoreSecret() != 0;
  }

  private static TransactionEntry getEndingTransaction(ModelNode node) {
    return Objects.requireNonNull(node.getPosition().ending()).write().transaction();
  }
}
