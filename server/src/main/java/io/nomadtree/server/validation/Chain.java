package io.nomadtree.server.validation;

import io.nomadtree.core.Claims;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transaction under evaluation and those queued before it in the same store. It answers which
 * transactions belong to it and how they were decided, and {@link AuthorView} searches their
 * operations. A clone or a restored backup forks the chain, so commits with the same home key can
 * still be foreign. The chain ends before a predecessor that another subject has claimed without
 * its store secret.
 *
 * <p>Stored predecessors are loaded only when a guard asks for them, and then as summaries. Their
 * operations are read for the facts that a guard asks for, a few transactions at a time.
 */
public final class Chain {

  private static final int EXPECTED_LINK_COUNT = 96;
  private static final long UNKNOWN = -1;

  private final PredecessorLoader loader;
  private final Epochs epochs;
  private final Deque<ChainLink> links = new ArrayDeque<>();
  private final Deque<ChainLink> failedLinks = new ArrayDeque<>(0);
  private final List<ChainLink> chunkLinks = new ArrayList<>();

  /** Newest first. */
  private final List<ChainLink> storedLinks = new ArrayList<>(0);

  private final Map<Long, ChainLink> linksByNonce = HashMap.newHashMap(EXPECTED_LINK_COUNT);
  private final Map<Long, PredecessorSummary> summariesByNonce = new HashMap<>();

  private final AuthorView view = new AuthorView(this);
  private long lastPrunedTimestamp;
  private boolean isComplete;

  /** The newest failed link that can create a node. Each stored predecessor counts as such. */
  private @Nullable ChainLink lastFailedCreator;

  /** The newest loaded predecessor that waits after a restore, or has a new fallback. */
  private @Nullable ChainLink lastUnrepeatedLink;

  /** By position, the timestamps of the loaded verdicts that can differ from a lost commit's. */
  private final NavigableMap<Long, Long> replacedVerdictTimestamps = new TreeMap<>();

  private @Nullable RecoveredWork recoveredWork;
  private Set<Integer> claimedFallbackIndexes = Set.of();
  private int operationIndex;
  private boolean hasLostView;
  private long effectiveBase;

  public Chain(PredecessorLoader loader, Epochs epochs) {
    this.loader = loader;
    this.epochs = epochs;
  }

  /** Makes {@code transaction} the current one. Its writes are attributed to {@code author}. */
  public ChainLink begin(
      DecodedTransaction transaction, long timestamp, String uploader, String author) {
    ChainLink link =
        new ChainLink(
            transaction,
            epochs.getBase(transaction.envelope()),
            chunkLinks.size(),
            timestamp,
            uploader,
            author);
    links.addLast(link);
    chunkLinks.add(link);
    linksByNonce.put(link.envelope.getId().getNonce(), link);
    operationIndex = 0;
    setRecoveredWork(null);
    hasLostView = computeHasLostView();
    effectiveBase = hasLostView ? 0 : UNKNOWN;
    return link;
  }

  public void setRecoveredWork(@Nullable RecoveredWork work) {
    recoveredWork = work;
    getCurrent().claimedCommit = work == null ? 0 : work.claim().getTimestamp();
    claimedFallbackIndexes =
        work == null ? Set.of() : new HashSet<>(work.claim().getFallbackIndexesList());
  }

  /** Returns null unless the current transaction is recovered work. */
  public @Nullable RecoveredWork getRecoveredWork() {
    return recoveredWork;
  }

  /** Returns whether the current operation had run its {@code otherwise} at its first commit. */
  boolean hasClaimedFallback() {
    return !claimedFallbackIndexes.isEmpty() && claimedFallbackIndexes.contains(operationIndex);
  }

  /** Ends the current transaction with {@code verdict}, which is not a commit. */
  public void fail(Verdict verdict) {
    ChainLink link = getCurrent();
    // Its author saw it without the server's redirects and fallbacks, so it is indexed again.
    view.removeCurrentTransaction();
    link.fallbackIndexes = Set.of();

    link.redirects = Map.of();
    link.failure = verdict;
    failedLinks.addLast(link);
    if (link.canCreateNode()) {
      lastFailedCreator = link;
    }
    if (isUnrepeated(verdict)) {
      lastUnrepeatedLink = link;
    }
    addReplacedVerdict(link, verdict);
  }

  /** Ends the current transaction with the {@code verdict} of its commit. */
  public void commit(Verdict verdict) {
    if (isUnrepeated(verdict)) {
      lastUnrepeatedLink = getCurrent();
    }
    addReplacedVerdict(getCurrent(), verdict);
  }

  /** A copy of the store can have uploaded a lost commit without its claim, and got a refusal. */
  private void addReplacedVerdict(ChainLink link, Verdict verdict) {
    if (verdict.getStatus() == VerdictStatus.COMMITTED
        ? verdict.getClaim().getTimestamp() != 0
        : verdict.getError().getCode() != ErrorCode.FAILED_BEFORE_RESTORE) {
      replacedVerdictTimestamps.put((long) link.position, link.timestamp);
    }
  }

  /** Returns whether recovered work lacks the effect that the later views of its store showed. */
  private static boolean isUnrepeated(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.COMMITTED
        ? verdict.getNewFallbackIndexesCount() > 0
        : verdict.hasClaim() || Claims.isWaiting(verdict);
  }

  public ChainLink getCurrent() {
    return links.getLast();
  }

  public DecodedOperation getCurrentOperation() {
    return getCurrent().operations.get(operationIndex);
  }

  /** Returns the position of the oldest loaded link. */
  int getFirstPosition() {
    return -storedLinks.size();
  }

  ChainLink getLink(int position) {
    return position < 0 ? storedLinks.get(-1 - position) : chunkLinks.get(position);
  }

  AuthorView getView() {
    return view;
  }

  Iterable<ChainLink> listLinksNewestFirst() {
    return links.reversed();
  }

  Epochs getEpochs() {
    return epochs;
  }

  public long getBase() {
    return getCurrent().base;
  }

  public int getOperationIndex() {
    return operationIndex;
  }

  void setOperationIndex(int index) {
    operationIndex = index;
  }

  /** Returns whether a restore has lost a snapshot or an effect that the author's view showed. */
  public boolean hasLostView() {
    return hasLostView;
  }

  private boolean computeHasLostView() {
    long cut = epochs.getSharedThrough(getCurrent().envelope.getEpoch());
    if (cut == Epochs.UNLIMITED && !epochs.isRestored()) {
      return false;
    }
    if (getCurrent().envelope.getBase() > cut) {
      return true;
    }
    loadPending();
    loadWhile(oldest -> oldest.timestamp > cut);
    ChainLink oldest = links.getFirst();
    boolean lacksPredecessor = oldest.timestamp > cut && oldest.envelope.getPredecessorNonce() != 0;
    // The view can have had the effects and redirects of that predecessor's lost commit.
    Map.Entry<Long, Long> seenVerdict =
        replacedVerdictTimestamps.lowerEntry(getOldestPendingPosition());
    return lacksPredecessor
        || (seenVerdict != null && seenVerdict.getValue() > cut)
        || (lastUnrepeatedLink != null
            && (isPending(lastUnrepeatedLink) || lastUnrepeatedLink.timestamp > cut));
  }

  /** Returns whether the current operation was made on another state than its base. */
  boolean isReplayed() {
    return hasLostView || getCurrentOperation().isReplayed();
  }

  /** Returns whether the current operation may commit because another has had its effect. */
  boolean acceptsRepetition() {
    return hasOriginalTree() || (recoveredWork == null && !isReplayed());
  }

  /**
   * Returns whether a restore replays the current transaction on the tree of its first commit. Each
   * guard that compares with the author's view has passed on that tree.
   */
  boolean hasOriginalTree() {
    return recoveredWork != null && recoveredWork.hasCompletePast() && lastUnrepeatedLink == null;
  }

  /** Returns the lowest base of the current transaction and of the work that hid values from it. */
  public long getEffectiveBase() {
    if (effectiveBase == UNKNOWN) {
      ChainLink lowest = findLowestFailedLink();
      effectiveBase = Math.min(getBase(), lowest == null ? getBase() : lowest.getEffectiveBase());
      loadWhile(oldest -> oldest.timestamp > getBase());
      for (ChainLink link : links) {
        if (link.base >= effectiveBase) {
          break;
        }
        if (link.failure == null && hidesDownload(link)) {
          effectiveBase = link.base;
        }
      }
    }
    return effectiveBase;
  }

  /**
   * Returns whether the view applied the committed {@code link} to data that its own view lacked,
   * with another result than the server's. A delete or merge ends whatever a download has put in
   * its subtree. Pending work that the snapshot already contains overwrites what followed it.
   */
  boolean hidesDownload(ChainLink link) {
    return link.timestamp > getBase() ? link.hasEnding() : isPending(link);
  }

  /** Returns the oldest of the failed pending predecessors with the lowest effective base. */
  @Nullable ChainLink findLowestFailedLink() {
    loadPending();
    ChainLink lowest = null;
    for (ChainLink link : failedLinks.reversed()) {
      if (!isPending(link)) {
        break;
      }
      if (lowest == null || link.getEffectiveBase() <= lowest.getEffectiveBase()) {
        lowest = link;
      }
    }
    return lowest;
  }

  /** Returns whether the ID of {@code node} has the nonce of a failed transaction of this store. */
  boolean hasFailedCreator(NodeId node) {
    return findCreatorFailure(node) != null;
  }

  /** Returns whether a pending predecessor can have inserted {@code node} in the view. */
  boolean isInsertedByPendingWork(NodeId node) {
    loadPending();
    ChainLink link = linksByNonce.get(node.group());
    return (link != null && isPending(link))
        || view.findLastFailed(Fact.ofExistence(node), _ -> true) != null;
  }

  /** Returns the transaction with the chain's home key and {@code nonce}, or null. */
  Attempts.@Nullable Attempt findAttempt(long nonce) {
    ChainLink link = linksByNonce.get(nonce);
    if (link != null && link.position >= 0) {
      return new Attempts.Attempt(
          link.envelope, link.timestamp, epochs.getCurrent(), link.claimedCommit);
    }
    PredecessorSummary summary = loadSummary(nonce);
    return summary == null ? null : new Attempts.Attempt(summary.envelope, summary.verdict);
  }

  @Nullable Verdict findCreatorFailure(NodeId node) {
    ChainLink link = linksByNonce.get(node.group());
    if (link != null) {
      return link.failure;
    }
    PredecessorSummary summary = loader.hasFailed(node.group()) ? loadSummary(node.group()) : null;
    return summary == null ? null : summary.verdict;
  }

  /** Returns whether a pending predecessor was decided before this chunk. It loads nothing. */
  boolean hasStoredPendingPredecessor() {
    return getOldestPendingPosition() < 0;
  }

  /** Returns whether a failed pending predecessor can have been meant to create a node. */
  boolean hasFailedPendingCreator() {
    loadPending();
    return lastFailedCreator != null && isPending(lastFailedCreator);
  }

  boolean hasFailedPendingPredecessor() {
    loadPending();
    return !failedLinks.isEmpty() && isPending(failedLinks.getLast());
  }

  /**
   * Returns the verdict of a pending predecessor whose operations were never sent, or null. It
   * prefers one whose nonce is in the ID of one of {@code missingNodes}, and then the newest.
   */
  @Nullable Verdict findPlaceholderVerdict(List<NodeId> missingNodes) {
    loadPending();
    Verdict newest = null;
    for (ChainLink link : failedLinks.reversed()) {
      if (!isPending(link)) {
        break;
      }
      if (Placeholders.isPlaceholder(link.envelope)) {
        long nonce = link.envelope.getId().getNonce();
        if (missingNodes.stream().anyMatch(node -> node.group() == nonce)) {
          return link.failure;
        }
        newest = newest != null ? newest : link.failure;
      }
    }
    return newest;
  }

  /** Records that the current operation uses {@code to} where it names {@code from}. */
  void addRedirect(NodeId from, NodeId to) {
    getCurrent().addRedirect(operationIndex, from, to);
  }

  /** Records that the current operation replaces something other than what it observed. */
  void addUnobserved() {
    getCurrent().addUnobserved(operationIndex);
  }

  /** Records that the current operation ran its {@code otherwise}. */
  void addFallback() {
    getCurrent().addFallback(operationIndex);
  }

  /** Returns the transaction of {@code writer} if it is in the chain, or else null. */
  public @Nullable ChainLink findLink(Writer writer) {
    ChainLink current = getCurrent();
    if (writer.timestamp() == current.timestamp) {
      return current;
    }
    if (writer.homeKey() != current.envelope.getId().getHomeKey()) {
      return null;
    }
    loadWhile(oldest -> oldest.timestamp > writer.timestamp());
    return linksByNonce.get(writer.nonce());
  }

  /** Returns the operation of {@code writer} if it is in the chain, or else null. */
  @Nullable OwnOperation findOperation(Writer writer) {
    ChainLink link = findLink(writer);
    if (link != null && link.getOperationCount() == 0) {
      throw Failure.createHistoryPruned();
    }
    return link == null ? null : loadOperation(link, writer.operationIndex());
  }

  /** Returns null if the operations of {@code link} are pruned. */
  public @Nullable DecodedOperation findOperation(ChainLink link, int index) {
    return link.getOperationCount() == 0 ? null : loadOperation(link, index).getOperation();
  }

  OwnOperation loadOperation(ChainLink link, int index) {
    return link.position >= 0
        ? OwnOperation.create(link, link.transaction, index)
        : loadOperations(link).getAll().get(index);
  }

  /** {@code link} is a stored predecessor. */
  PredecessorOperations loadOperations(ChainLink link) {
    return loader.loadOperations(link, link.getOperationCount());
  }

  void reserveRetainedOperation() {
    loader.reserveRetainedOperation();
  }

  /** Returns whether the author had no verdict for {@code link}. It is true of the current one. */
  boolean isPending(ChainLink link) {
    return link.position >= getOldestPendingPosition();
  }

  private long getOldestPendingPosition() {
    return getCurrent().position
        - Integer.toUnsignedLong(getCurrent().envelope.getPendingPredecessorCount());
  }

  private void loadPending() {
    if (links.getFirst().position > getOldestPendingPosition()) {
      loadWhile(oldest -> oldest.position > getOldestPendingPosition());
    }
  }

  /** Loads the predecessors above {@code timestamp}, and throws if their operations are pruned. */
  public void requireOperationsAfter(long timestamp) {
    loadWhile(oldest -> oldest.timestamp > timestamp);
    if (lastPrunedTimestamp > timestamp) {
      throw Failure.createHistoryPruned();
    }
  }

  /** Loads stored predecessors for as long as the oldest link meets {@code condition}. */
  private void loadWhile(Predicate<ChainLink> condition) {
    while (!isComplete && condition.test(links.getFirst())) {
      ChainLink link = loadPredecessor(links.getFirst());
      if (link == null) {
        isComplete = true;
        return;
      }
      if (link.failure != null) {
        failedLinks.addFirst(link);
        lastFailedCreator = lastFailedCreator == null ? link : lastFailedCreator;
      } else if (link.getOperationCount() == 0) {
        lastPrunedTimestamp = Math.max(lastPrunedTimestamp, link.timestamp);
      }
      links.addFirst(link);
      linksByNonce.put(link.envelope.getId().getNonce(), link);
      storedLinks.add(link);
      view.addStoredLink(link);
    }
  }

  private @Nullable ChainLink loadPredecessor(ChainLink successor) {
    long nonce = successor.envelope.getPredecessorNonce();
    PredecessorSummary summary = nonce == 0 ? null : loadSummary(nonce);
    if (summary == null) {
      if (nonce != 0 && !epochs.isRestored()) {
        throw new IllegalStateException("predecessor " + nonce + " has no verdict");
      }
      return null;
    }
    ChainLink link =
        ChainLink.createStored(
            summary.envelope,
            summary.verdict,
            summary.uploader,
            summary.author,
            epochs.getBase(summary.envelope),
            successor.position - 1);
    link.summary = summary;
    // A store without a secret cannot be told from an impostor, and must survive a new login.
    if (link.envelope.getStoreSecret() != 0 && !link.isFromSameStore(successor)) {
      return null;
    }
    if (lastUnrepeatedLink == null && isUnrepeated(summary.verdict)) {
      lastUnrepeatedLink = link;
    }
    addReplacedVerdict(link, summary.verdict);
    return link;
  }

  private @Nullable PredecessorSummary loadSummary(long nonce) {
    return summariesByNonce.computeIfAbsent(nonce, loader::loadSummary);
  }
}
