package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Receipts;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.core.view.MergePlan;
import io.nomadtree.protocol.Discard;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.StoredOriginalCommit;
import io.nomadtree.server.shard.CommutingRuns;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The receipt of the chain's current transaction: the one that a resend presents, or the one that a
 * first commit is to get. For one thread at a time.
 */
public final class Resend {
  /** How a version relates to the resend. */
  enum Relation {
    /** It is in the backup, or had committed before the resend, or is the resend's own. */
    EARLIER,
    /** A signed receipt shows that it had committed after the resend. */
    LATER,
    /** Its receipt has a higher timestamp, but is unsigned or of another epoch. */
    POSSIBLY_LATER,
    /** It is not from the history that the resend had committed in. */
    UNRELATED;

    boolean isOrdered() {
      return this == EARLIER || this == LATER;
    }

    boolean canBeLater() {
      return this == LATER || this == POSSIBLY_LATER;
    }
  }

  /** Marks the writes that cannot return after a restore. No receipt has its epoch. */
  private static final StoredOriginalCommit UNRETAINED = StoredOriginalCommit.getDefaultInstance();

  static final int MAX_FORMER_NODE_COUNT = 256;

  private final Chain chain;
  final Epochs epochs;
  final CommutingRuns runs;
  private final Map<Integer, ByteString> discardedHashes = new TreeMap<>();
  private final Set<NodeId> endedNodes = new TreeSet<>();
  private final Set<NodeId> formerNodes = new TreeSet<>();
  private final List<Redirect> namesakes = new ArrayList<>(0);
  private final List<Integer> supersededIndexes = new ArrayList<>(0);
  private final List<Integer> recomputedIndexes = new ArrayList<>(0);
  private final Set<Integer> unretainedIndexes = new HashSet<>();
  private Set<Integer> fallbackIndexes = Set.of();
  private Map<Integer, List<Redirect>> redirectsByIndex = Map.of();
  private Map<Integer, List<Redirect>> namesakesByIndex = Map.of();
  private @Nullable Receipt receipt;
  private long pendingBase;
  private boolean hasPendingReceipt;

  public Resend(Chain chain, Epochs epochs, CommutingRuns runs) {
    this.chain = chain;
    this.epochs = epochs;
    this.runs = runs;
  }

  /**
   * Resets the state for the chain's next transaction.
   *
   * @param verified null unless the transaction is a resend, and has no invalid signature
   * @param claimedBase the {@code pending_base} of {@link Receipt}, or 0
   * @param hasPendingReceipt whether it presents the receipt of an attempt that has never committed
   */
  public void beginTransaction(
      @Nullable Receipt verified, long claimedBase, boolean hasPendingReceipt) {
    this.hasPendingReceipt = hasPendingReceipt;
    pendingBase = claimedBase;
    receipt = verified;
    discardedHashes.clear();
    endedNodes.clear();
    formerNodes.clear();
    namesakes.clear();
    supersededIndexes.clear();
    recomputedIndexes.clear();
    unretainedIndexes.clear();
    redirectsByIndex = verified == null ? Map.of() : groupByIndex(verified.getRedirectsList());
    namesakesByIndex = verified == null ? Map.of() : groupByIndex(verified.getNamesakesList());
    fallbackIndexes =
        verified == null ? Set.of() : new HashSet<>(verified.getFallbackIndexesList());
    if (verified != null) {
      verified
          .getDiscardsList()
          .forEach(discard -> discardedHashes.put(discard.getOperationIndex(), discard.getHash()));
    }
  }

  /** Returns what the transaction's versions store of its receipt, or null. */
  public @Nullable StoredOriginalCommit findOriginalCommit(DecodedTransaction transaction) {
    Transaction envelope = transaction.envelope();
    if (receipt == null && pendingBase != 0) {
      return StoredOriginalCommit.newBuilder().setBase(pendingBase).build();
    }
    if (receipt == null) {
      return envelope.getStoreSecret() == 0 && (isRecording() || transaction.hasEnding())
          ? UNRETAINED
          : null;
    }
    return StoredOriginalCommit.newBuilder()
        .setEpoch(receipt.getEpoch())
        .setTimestamp(receipt.getTimestamp())
        .setIsSigned(isSigned())
        .build();
  }

  /** Returns the receipt of a first commit, without a signature. */
  public Receipt createReceipt(Verdict.Builder commit, List<EpochOrigin> origins) {
    Receipt.Builder created =
        Receipt.newBuilder().setEpoch(commit.getEpoch()).setTimestamp(commit.getTimestamp());
    commit
        .getFallbackIndexesList()
        .forEach(index -> created.addFallbackIndexes(index - getFirstIndex()));
    supersededIndexes.forEach(index -> created.addSupersededIndexes(index - getFirstIndex()));
    discardedHashes.forEach(
        (index, hash) ->
            created.addDiscards(Discard.newBuilder().setOperationIndex(index).setHash(hash)));
    for (Redirect redirect : commit.getRedirectsList()) {
      int index = redirect.getOperationIndex() - getFirstIndex();
      Redirect.Builder added = created.addRedirectsBuilder().setOperationIndex(index);
      added.setFrom(redirect.getFrom());
      if (!unretainedIndexes.contains(index)) {
        added.setTo(redirect.getTo());
      }
    }
    endedNodes.forEach(node -> created.addEndedNodes(node.toBytes()));
    formerNodes.forEach(node -> created.addFormerNodes(node.toBytes()));
    return created.addAllNamesakes(namesakes).addAllOrigins(origins).build();
  }

  /** Adds the operations that the original order has changed to the verdict of their commit. */
  public void addOutcomes(Verdict.Builder commit) {
    if (receipt != null || !supersededIndexes.isEmpty()) {
      commit.addAllSupersededIndexes(supersededIndexes).addAllRecomputedIndexes(recomputedIndexes);
    }
  }

  /** Records that the current operation has no effect. */
  void recordSuperseded() {
    supersededIndexes.add(chain.getOperationIndex());
    chain.getCurrent().alteredIndexes.add(chain.getOperationIndex());
  }

  /** Records that the current operation writes another value than its operand. */
  void recordRecomputed() {
    recomputedIndexes.add(chain.getOperationIndex());
    chain.getCurrent().alteredIndexes.add(chain.getOperationIndex());
  }

  /** Returns an upper bound of the base that the work had before a restore, or 0. */
  long getClaimedBase() {
    return receipt == null ? pendingBase : receipt.getTimestamp();
  }

  /** Work that was made after the restore has no pending base, but can wait for its dependency. */
  boolean canHaveWaited() {
    return wasPendingAtRestore() || hasPendingReceipt;
  }

  boolean wasPendingAtRestore() {
    return pendingBase != 0;
  }

  /**
   * Returns whether the work has never committed, and the view that it had before a restore showed
   * the effect of {@code writer}.
   */
  boolean isSuccessorOf(Writer writer) {
    long firstCommit = writer.original() == null ? 0 : writer.original().getTimestamp();
    return receipt == null
        && ((firstCommit != 0 && firstCommit <= pendingBase)
            || writer.timestamp() <= Math.min(pendingBase, epochs.getRestoredTimestamp()));
  }

  boolean hasReceipt() {
    return receipt != null;
  }

  public boolean isSigned() {
    return receipt != null && Receipts.isSigned(receipt);
  }

  /** Returns the last timestamp that the resend's original history shares with the current one. */
  long getBackupTimestamp() {
    return epochs.getSharedThrough(Objects.requireNonNull(receipt).getEpoch());
  }

  Relation getRelation(Writer writer) {
    if (receipt == null) {
      return Relation.UNRELATED;
    }
    if (writer.timestamp() <= getBackupTimestamp()) {
      return Relation.EARLIER;
    }
    StoredOriginalCommit original = writer.original();
    if (original == null || original.getTimestamp() == 0) {
      return Relation.UNRELATED;
    }
    boolean isSameEpoch = original.getEpoch() == receipt.getEpoch();
    if (original.getTimestamp() > receipt.getTimestamp()) {
      return isSameEpoch && original.getIsSigned() ? Relation.LATER : Relation.POSSIBLY_LATER;
    }
    return isSameEpoch ? Relation.EARLIER : Relation.UNRELATED;
  }

  /**
   * Returns whether {@code writer} was pending at a restore, on a view that showed the first
   * commit. A store's view shows its own earlier work at any base.
   */
  boolean wasSeenBy(Writer writer) {
    long base = writer.original() == null ? 0 : writer.original().getBase();
    return receipt != null
        && base != 0
        && writer.timestamp() > getBackupTimestamp()
        && (base >= receipt.getTimestamp()
            || writer.homeKey() == chain.getCurrent().envelope.getId().getHomeKey());
  }

  boolean isLater(Writer writer) {
    return getRelation(writer) == Relation.LATER;
  }

  /** Returns whether the current operation ran its {@code otherwise} at the first commit. */
  boolean hasRunFallback() {
    return !fallbackIndexes.isEmpty() && fallbackIndexes.contains(getReceiptIndex());
  }

  /** Returns whether a follower had superseded the current operation at the first commit. */
  boolean wasSuperseded() {
    return receipt != null
        && Collections.binarySearch(receipt.getSupersededIndexesList(), getReceiptIndex()) >= 0;
  }

  /** Returns the {@link Discard#getHash} of the current operation, or null. */
  @Nullable ByteString findDiscardedHash() {
    return receipt == null ? null : discardedHashes.get(getReceiptIndex());
  }

  /** Returns whether a commit gets a new receipt, which needs {@link #recordDiscardedHash}. */
  boolean isRecording() {
    return receipt == null && !epochs.getState().getReceiptSecret().isEmpty();
  }

  void recordDiscardedHash(ByteString hash) {
    if (isRecording()) {
      discardedHashes.put(getReceiptIndex(), hash);
    }
  }

  /** Returns false if no restore can bring back the tombstone {@code end}. */
  static boolean isRetained(Header end) {
    return !Objects.equals(end.writer().original(), UNRETAINED);
  }

  /** Records that the current operation relies on the tombstone {@code end} of {@code node}. */
  void recordEndedNode(NodeId node, Header end) {
    if (!isRecording()) {
      return;
    }
    if (!isRetained(end)) {
      unretainedIndexes.add(getReceiptIndex());
    } else if (!end.isForwarding() && end.writer().timestamp() != chain.getCurrent().timestamp) {
      endedNodes.add(node);
    }
  }

  /** Records {@code node} if a restore can lose its {@code creator}, and a device can resend it. */
  void recordFormerNode(NodeId node, Writer creator) {
    if (formerNodes.size() < MAX_FORMER_NODE_COUNT
        && creator.timestamp() > epochs.getState().getBackupHorizon()
        && creator.timestamp() != chain.getCurrent().timestamp
        && !Objects.equals(creator.original(), UNRETAINED)) {
      formerNodes.add(node);
    }
  }

  /** Returns the nodes that must have existed before the current operation. */
  List<NodeId> listFormerNodes() {
    return receipt == null || getReceiptIndex() != 0
        ? List.of()
        : receipt.getFormerNodesList().stream().map(NodeId::of).toList();
  }

  /** Returns whether merges forwarded the current operation from {@code node} at first. */
  boolean wasForwarded(NodeId node) {
    return !node.equals(findOriginalTarget(node));
  }

  /**
   * Returns the node that the current operation used in place of {@code node} at the first commit,
   * or null if a merge that no device retains had forwarded it.
   */
  @Nullable NodeId findOriginalTarget(NodeId node) {
    for (Redirect redirect : redirectsByIndex.getOrDefault(getReceiptIndex(), List.of())) {
      if (redirect.getFrom().equals(node.toBytes())) {
        return redirect.getTo().isEmpty() ? null : NodeId.of(redirect.getTo());
      }
    }
    return node;
  }

  /** Returns the nodes that must have ended before the current operation. */
  List<NodeId> listEndedNodes() {
    return receipt == null || getReceiptIndex() != 0
        ? List.of()
        : receipt.getEndedNodesList().stream().map(NodeId::of).toList();
  }

  /**
   * Records the namesakes that {@code plan} combines. A signed resend must combine the same, and
   * besides them only with ensured nodes, which later work can have created first.
   */
  void checkNamesakes(MergePlan plan) {
    List<Redirect> found =
        plan.pairs().stream()
            .skip(1)
            .filter(pair -> !pair.isCopy())
            .map(
                pair ->
                    Redirect.newBuilder()
                        .setOperationIndex(getReceiptIndex())
                        .setFrom(pair.source().toBytes())
                        .setTo(pair.destination().toBytes())
                        .build())
            .toList();
    namesakes.addAll(found);
    if (!isSigned()) {
      return;
    }
    Set<Redirect> missing =
        new HashSet<>(namesakesByIndex.getOrDefault(getReceiptIndex(), List.of()));
    boolean hasOtherInserted = false;
    for (Redirect namesake : found) {
      hasOtherInserted |= !missing.remove(namesake) && !NodeId.of(namesake.getTo()).isEnsured();
    }
    if (hasOtherInserted || !missing.isEmpty()) {
      throw new FailedGuard(
          GuardFailure.UNSEEN_CHANGE,
          "the target has other namesakes than at the first commit",
          List.of());
    }
  }

  private static Map<Integer, List<Redirect>> groupByIndex(List<Redirect> redirects) {
    return redirects.stream().collect(Collectors.groupingBy(Redirect::getOperationIndex));
  }

  private int getReceiptIndex() {
    return chain.getOperationIndex() - getFirstIndex();
  }

  private int getFirstIndex() {
    return Receipts.getFirstIndex(chain.getCurrent().envelope);
  }
}
