package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Claims;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transaction under evaluation and those queued before it in the same store. It answers which
 * transactions belong to it, how they were decided, and which of their operations named a fact. A
 * clone or a restored backup forks the chain, so commits with the same home key can still be
 * foreign. The chain ends before a predecessor that another subject has claimed without its store
 * secret.
 *
 * <p>Stored predecessors are loaded only when a guard asks for them, and then as summaries. Their
 * operations are read for the facts that a guard asks for, a few transactions at a time.
 */
public final class Chain {

  /** One transaction of the chain. */
  public static final class Link {
    /** The transaction without its operations. */
    public final Transaction envelope;

    /** Empty for a stored predecessor. */
    public final List<DecodedOperation> operations;

    /** In the current epoch. */
    public final long base;

    public final long timestamp;

    /** The index in the chunk, or a negative number for a stored predecessor. */
    final int position;

    final Set<Integer> fallbackIndexes = new LinkedHashSet<>();

    /** The writes of a resend that a release before 0.4.0 has superseded or recomputed. */
    final Set<Integer> alteredIndexes = new HashSet<>();

    private final List<Integer> unobservedIndexes = new ArrayList<>(0);

    final Map<Integer, Map<NodeId, NodeId>> redirects = new LinkedHashMap<>();

    /** Set if it was refused or invalid. */
    @Nullable Verdict failure;

    /** The timestamp in its claim, or 0. It is set only in the chunk. */
    private long claimedCommit;

    final DecodedTransaction transaction;
    private final String uploader;
    private final String author;
    private @Nullable Boolean hasEnding;
    private @Nullable PredecessorSummary summary;

    private Link(
        DecodedTransaction transaction,
        long base,
        int position,
        long timestamp,
        String uploader,
        String author) {
      this.transaction = transaction;
      envelope = transaction.envelope();
      operations = transaction.operations();
      this.base = base;
      this.position = position;
      this.timestamp = timestamp;
      this.uploader = uploader;
      this.author = author;
    }

    /** Returns a link without operations that has the outcomes of {@code verdict}. */
    static Link createStored(
        Transaction envelope,
        Verdict verdict,
        String uploader,
        String author,
        long base,
        int position) {
      var transaction =
          new DecodedTransaction(
              envelope, ByteString.EMPTY, List.of(), Collections.emptySortedMap());
      Link link = new Link(transaction, base, position, verdict.getTimestamp(), uploader, author);
      link.fallbackIndexes.addAll(verdict.getFallbackIndexesList());
      link.alteredIndexes.addAll(verdict.getSupersededIndexesList());
      link.alteredIndexes.addAll(verdict.getRecomputedIndexesList());
      for (Redirect redirect : verdict.getRedirectsList()) {
        link.addRedirect(
            redirect.getOperationIndex(),
            NodeId.of(redirect.getFrom()),
            NodeId.of(redirect.getTo()));
      }
      link.failure = verdict.getStatus() == VerdictStatus.COMMITTED ? null : verdict;
      return link;
    }

    /** Only a stored predecessor has one. */
    PredecessorSummary getSummary() {
      return Objects.requireNonNull(summary);
    }

    /** Returns whether the token subject or the store secret shows that one store made both. */
    public boolean isFromSameStore(Link other) {
      long secret = envelope.getStoreSecret();
      return uploader.equals(other.uploader)
          || (secret != 0 && secret == other.envelope.getStoreSecret());
    }

    public boolean isRetry() {
      return !listEarlierAttempts().isEmpty();
    }

    /** As {@link Resolutions#listEarlierAttempts}. */
    public List<TransactionId> listEarlierAttempts() {
      return Resolutions.listEarlierAttempts(envelope, operations);
    }

    public boolean isForwarded(int index) {
      return !redirects.isEmpty() && redirects.containsKey(index);
    }

    /** Adds the fallbacks, redirects and unobserved operations to the verdict of its commit. */
    public void addOutcomes(Verdict.Builder verdict) {
      fallbackIndexes.forEach(verdict::addFallbackIndexes);
      verdict.addAllUnobservedIndexes(unobservedIndexes);
      redirects.forEach(
          (index, targets) ->
              targets.forEach(
                  (from, to) ->
                      verdict.addRedirects(
                          Redirect.newBuilder()
                              .setOperationIndex(index)
                              .setFrom(from.toBytes())
                              .setTo(to.toBytes()))));
    }

    Writer getWriter(int index, OperationKind kind) {
      TransactionId id = envelope.getId();
      return new Writer(id.getHomeKey(), id.getNonce(), timestamp, index, kind, author);
    }

    private int getOperationCount() {
      return summary != null ? summary.operationCount : operations.size();
    }

    /** A placeholder stands for any operations. */
    private boolean canCreateNode() {
      return Placeholders.isPlaceholder(envelope)
          || operations.stream()
              .anyMatch(
                  each ->
                      each.kind() == OperationKind.INSERT || each.kind() == OperationKind.ENSURE);
    }

    private boolean hasEnding() {
      if (hasEnding == null) {
        hasEnding = summary != null ? summary.hasEnding : transaction.hasEnding();
      }
      return hasEnding;
    }

    private void addRedirect(int index, NodeId from, NodeId to) {
      redirects.computeIfAbsent(index, _ -> new LinkedHashMap<>()).put(from, to);
    }

    long getEffectiveBase() {
      return failure != null && failure.hasEffectiveBase()
          ? Math.min(base, failure.getEffectiveBase())
          : base;
    }
  }

  private static final long UNKNOWN = -1;

  private final PredecessorLoader loader;
  private final Epochs epochs;
  private final Deque<Link> links = new ArrayDeque<>();
  private final Deque<Link> failedLinks = new ArrayDeque<>(0);
  private final List<Link> chunkLinks = new ArrayList<>();

  /** Newest first. */
  private final List<Link> storedLinks = new ArrayList<>(0);

  /** Those of {@link #storedLinks} with an operation that failed or is unpredicted. */
  private final List<Link> divergentStoredLinks = new ArrayList<>(0);

  /** Those of {@link #storedLinks} with a {@code mergeWithChildren}. */
  private final List<Link> mergingStoredLinks = new ArrayList<>(0);

  private final Map<Long, Link> linksByNonce = new HashMap<>();
  private final Map<Long, PredecessorSummary> summariesByNonce = new HashMap<>();

  private final OperationIndex allOperations = new OperationIndex(this, _ -> true, _ -> true);

  /** A guard that passes scans no others. */
  private final OperationIndex misleadingOperations =
      new OperationIndex(
          this, OwnOperation::isMisleading, summary -> summary.hasMisleadingOperation);

  /** Only for the chunk. */
  private final OperationIndex divergentOperations =
      new OperationIndex(this, OwnOperation::isDivergent, _ -> false);

  private long lastPrunedTimestamp;
  private boolean isComplete;

  /** The newest failed link that can create a node. Each stored predecessor counts as such. */
  private @Nullable Link lastFailedCreator;

  /** The newest loaded predecessor that waits after a restore, or has a new fallback. */
  private @Nullable Link lastUnrepeatedLink;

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
  public Link begin(
      DecodedTransaction transaction, long timestamp, String uploader, String author) {
    Link link =
        new Link(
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
    Link link = getCurrent();
    // Its author saw it without the server's redirects and fallbacks, so it is indexed again.
    allOperations.removeCurrentTransaction();
    misleadingOperations.removeCurrentTransaction();
    divergentOperations.removeCurrentTransaction();
    link.fallbackIndexes.clear();

    link.redirects.clear();
    link.failure = verdict;
    failedLinks.addLast(link);
    if (link.canCreateNode()) {
      lastFailedCreator = link;
    }
    if (isUnrepeated(verdict)) {
      lastUnrepeatedLink = link;
    }
  }

  /** Ends the current transaction with the {@code verdict} of its commit. */
  public void commit(Verdict verdict) {
    if (isUnrepeated(verdict)) {
      lastUnrepeatedLink = getCurrent();
    }
  }

  /** Returns whether recovered work lacks the effect that the later views of its store showed. */
  private static boolean isUnrepeated(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.COMMITTED
        ? verdict.getNewFallbackIndexesCount() > 0
        : verdict.hasClaim() || Claims.isWaiting(verdict);
  }

  public Link getCurrent() {
    return links.getLast();
  }

  public DecodedOperation getCurrentOperation() {
    return getCurrent().operations.get(operationIndex);
  }

  /** Returns the position of the oldest loaded link. */
  int getFirstPosition() {
    return -storedLinks.size();
  }

  Link getLink(int position) {
    return position < 0 ? storedLinks.get(-1 - position) : chunkLinks.get(position);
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
    Link oldest = links.getFirst();
    boolean lacksPredecessor = oldest.timestamp > cut && oldest.envelope.getPredecessorNonce() != 0;
    return lacksPredecessor
        || (lastUnrepeatedLink != null
            && (isPending(lastUnrepeatedLink) || lastUnrepeatedLink.timestamp > cut));
  }

  /** Returns whether the current operation was made on another state than its base. */
  boolean isReplayed() {
    return hasLostView || getCurrentOperation().isReplayed();
  }

  /** Returns whether the current operation may commit because another has had its effect. */
  boolean acceptsRepetition() {
    return recoveredWork == null && !isReplayed();
  }

  /** Returns the lowest base of the current transaction and of the work that hid values from it. */
  public long getEffectiveBase() {
    if (effectiveBase == UNKNOWN) {
      Link lowest = findLowestFailedLink();
      effectiveBase = Math.min(getBase(), lowest == null ? getBase() : lowest.getEffectiveBase());
      loadWhile(oldest -> oldest.timestamp > getBase());
      for (Link link : links) {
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
  private boolean hidesDownload(Link link) {
    return link.timestamp > getBase() ? link.hasEnding() : isPending(link);
  }

  /** Returns the last own delete or merge that has hidden a download from the view, or null. */
  @Nullable OwnOperation findLastHidingEnding() {
    requireOperationsAfter(getBase());
    for (Link link : links.reversed()) {
      if (link.timestamp <= getBase()) {
        break;
      }
      if (link.failure == null && link.base < getBase() && hidesDownload(link)) {
        int index = link.getOperationCount() - 1;
        while (!loadOperation(link, index).getOperation().isEnding()) {
          index--;
        }
        return loadOperation(link, index);
      }
    }
    return null;
  }

  /** Returns the oldest of the failed pending predecessors with the lowest effective base. */
  @Nullable Link findLowestFailedLink() {
    loadPending();
    Link lowest = null;
    for (Link link : failedLinks.reversed()) {
      if (!isPending(link)) {
        break;
      }
      if (lowest == null || link.getEffectiveBase() <= lowest.getEffectiveBase()) {
        lowest = link;
      }
    }
    return lowest;
  }

  /**
   * Returns the failed predecessors that were to insert a node which the current transaction names.
   * Each was pending, or had committed in its lost view.
   */
  Set<TransactionId> listInsertDependencies() {
    if (!hasFailedPendingPredecessor() && !hasLostView) {
      return Set.of();
    }
    Set<TransactionId> ids = new LinkedHashSet<>();
    for (NodeId node : getCurrent().transaction.listUsedNodes()) {
      OwnOperation insert =
          findLastFailed(
              Fact.ofExistence(node),
              own ->
                  own.getOperation() instanceof DecodedOperation.Insertion insertion
                      && insertion.node().equals(node));
      if (insert != null) {
        ids.add(insert.link().envelope.getId());
      }
      Verdict resend = hasLostView ? findCreatorFailure(node) : null;
      if (resend != null
          && resend.getClaim().getTimestamp() != 0
          && resend.getEpoch() == epochs.getCurrent()) {
        ids.add(resend.getTransaction());
      }
    }
    return ids;
  }

  /** Returns whether the ID of {@code node} has the nonce of a failed transaction of this store. */
  boolean hasFailedCreator(NodeId node) {
    return findCreatorFailure(node) != null;
  }

  /** Returns whether a pending predecessor can have inserted {@code node} in the view. */
  boolean isInsertedByPendingWork(NodeId node) {
    loadPending();
    Link link = linksByNonce.get(node.group());
    return (link != null && isPending(link))
        || findLastFailed(Fact.ofExistence(node), _ -> true) != null;
  }

  /** Returns the transaction with the chain's home key and {@code nonce}, or null. */
  Attempts.@Nullable Attempt findAttempt(long nonce) {
    Link link = linksByNonce.get(nonce);
    if (link != null && link.position >= 0) {
      return new Attempts.Attempt(
          link.envelope, link.timestamp, epochs.getCurrent(), link.claimedCommit);
    }
    PredecessorSummary summary = loadSummary(nonce);
    return summary == null ? null : new Attempts.Attempt(summary.envelope, summary.verdict);
  }

  private @Nullable Verdict findCreatorFailure(NodeId node) {
    Link link = linksByNonce.get(node.group());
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
    for (Link link : failedLinks.reversed()) {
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
    getCurrent().unobservedIndexes.add(operationIndex);
  }

  /** Records that the current operation ran its {@code otherwise}. */
  void addFallback() {
    getCurrent().fallbackIndexes.add(operationIndex);
  }

  /** Returns the transaction of {@code writer} if it is in the chain, or else null. */
  public @Nullable Link findLink(Writer writer) {
    Link current = getCurrent();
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
    Link link = findLink(writer);
    if (link != null && link.getOperationCount() == 0) {
      throw Failure.createHistoryPruned();
    }
    return link == null ? null : loadOperation(link, writer.operationIndex());
  }

  /** Returns null if the operations of {@code link} are pruned. */
  public @Nullable DecodedOperation findOperation(Link link, int index) {
    return link.getOperationCount() == 0 ? null : loadOperation(link, index).getOperation();
  }

  private OwnOperation loadOperation(Link link, int index) {
    return link.position >= 0
        ? OwnOperation.create(link, link.transaction, index)
        : loadOperations(link).getAll().get(index);
  }

  /** {@code link} is a stored predecessor. */
  PredecessorOperations loadOperations(Link link) {
    return loader.loadOperations(link, link.getOperationCount());
  }

  void reserveRetainedOperation() {
    loader.reserveRetainedOperation();
  }

  /** Returns the last operation of a failed pending predecessor that named {@code fact}. */
  @Nullable OwnOperation findLastFailed(Fact fact, Predicate<OwnOperation> condition) {
    return hasFailedPendingPredecessor()
        ? findLast(
            misleadingOperations.getByFact(fact), own -> isFailedInView(own) && condition.test(own))
        : null;
  }

  /** Returns the last operation above {@code base} that named {@code fact} and has not failed. */
  @Nullable OwnOperation findLastCommitted(
      Fact fact, long base, Predicate<OwnOperation> condition) {
    requireOperationsAfter(base);
    return findLastCommitted(allOperations.getByFact(fact), base, condition);
  }

  /** Returns whether a mispredicted operation above {@code base} named {@code fact}. */
  boolean hasMispredicted(Fact fact, long base) {
    requireOperationsAfter(base);
    return findLastCommitted(misleadingOperations.getByFact(fact), base, this::isMispredicted)
        != null;
  }

  /** Returns whether the view had an operation that failed or is mispredicted. */
  boolean hasMisleadingOperation() {
    requireOperationsAfter(getEffectiveBase());
    return findLast(
                misleadingOperations.getChunkOperations(),
                own -> isInView(own) && (own.hasFailed() || isMispredicted(own)))
            != null
        || divergentStoredLinks.stream()
            .anyMatch(link -> isInView(link) && link.getSummary().hasMisleadingOperation);
  }

  private static @Nullable OwnOperation findLastCommitted(
      Deque<OwnOperation> operations, long base, Predicate<OwnOperation> condition) {
    for (OwnOperation own : operations.reversed()) {
      if (own.link().timestamp <= base) {
        break;
      }
      if (!own.hasFailed() && condition.test(own)) {
        return own;
      }
    }
    return null;
  }

  /**
   * Returns the operations that named {@code fact} and that the view had on top of its base. Of
   * stored ones with equal {@link OwnOperation.Traits}, it has only the newest.
   */
  List<OwnOperation> listOperationsInView(Fact fact) {
    requireOperationsAfter(getEffectiveBase());
    return allOperations.getByFact(fact).stream().filter(this::isInView).toList();
  }

  /**
   * Returns the last operation in the view that failed or is unpredicted, and meets a condition.
   */
  @Nullable OwnOperation findLastDivergent(Predicate<OwnOperation> condition) {
    return findLastDivergent(divergentStoredLinks, condition);
  }

  /** Returns the last {@code mergeWithChildren} in the view that meets a condition. */
  @Nullable OwnOperation findLastMergeWithChildren(Predicate<OwnOperation> condition) {
    return findLastDivergent(
        mergingStoredLinks, own -> own.isMergeWithChildren() && condition.test(own));
  }

  /** Searches the chunk, and then {@code candidates}, which grows as predecessors are loaded. */
  private @Nullable OwnOperation findLastDivergent(
      List<Link> candidates, Predicate<OwnOperation> condition) {
    requireOperationsAfter(getEffectiveBase());
    OwnOperation found =
        findLast(
            divergentOperations.getChunkOperations(), own -> isInView(own) && condition.test(own));
    for (int i = 0; found == null && i < candidates.size(); i++) {
      if (isInView(candidates.get(i))) {
        found = findLast(loadOperations(candidates.get(i)).listDivergent(), condition);
      }
    }
    return found;
  }

  /**
   * Returns the last own {@code mergeWithChildren} that a guard must allow for. A replayed
   * operation relies on no predecessor, whose operations can have been pruned.
   */
  @Nullable OwnOperation findLastExpansion() {
    if (!isReplayed()) {
      return findLastMergeWithChildren(_ -> true);
    }
    return findLastCurrentMergeWithChildren();
  }

  /** Returns the last {@code mergeWithChildren} before the current operation in its transaction. */
  @Nullable OwnOperation findLastCurrentMergeWithChildren() {
    return findLast(
        divergentOperations.getChunkOperations(),
        own -> isCurrent(own) && own.isMergeWithChildren());
  }

  /** Returns whether {@code own} is an earlier operation of the current transaction. */
  boolean isCurrent(OwnOperation own) {
    return own.link().position == getCurrent().position;
  }

  /** Returns whether an own operation that took effect can have had another one in the view. */
  private boolean isMispredicted(OwnOperation own) {
    return own.isForwarded() || own.hasUnexpectedOutcome(isCurrent(own));
  }

  private boolean isInView(OwnOperation own) {
    return isInView(own.link());
  }

  private boolean isInView(Link link) {
    return link.failure != null ? isPending(link) : link.timestamp > getEffectiveBase();
  }

  private boolean isFailedInView(OwnOperation own) {
    return own.hasFailed() && isPending(own.link());
  }

  /** Returns whether the author had no verdict for {@code link}. It is true of the current one. */
  private boolean isPending(Link link) {
    return link.position >= getOldestPendingPosition();
  }

  private long getOldestPendingPosition() {
    return getCurrent().position
        - Integer.toUnsignedLong(getCurrent().envelope.getPendingPredecessorCount());
  }

  private static @Nullable OwnOperation findLast(
      SequencedCollection<OwnOperation> operations, Predicate<OwnOperation> condition) {
    for (OwnOperation own : operations.reversed()) {
      if (condition.test(own)) {
        return own;
      }
    }
    return null;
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
  private void loadWhile(Predicate<Link> condition) {
    while (!isComplete && condition.test(links.getFirst())) {
      Link link = loadPredecessor(links.getFirst());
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
      if (link.getSummary().hasMergeWithChildren) {
        mergingStoredLinks.add(link);
      }
      if (link.getSummary().hasMergeWithChildren || link.getSummary().hasMisleadingOperation) {
        divergentStoredLinks.add(link);
      }
    }
  }

  private @Nullable Link loadPredecessor(Link successor) {
    long nonce = successor.envelope.getPredecessorNonce();
    PredecessorSummary summary = nonce == 0 ? null : loadSummary(nonce);
    if (summary == null) {
      if (nonce != 0 && !epochs.isRestored()) {
        throw new IllegalStateException("predecessor " + nonce + " has no verdict");
      }
      return null;
    }
    Link link =
        Link.createStored(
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
    return link;
  }

  private @Nullable PredecessorSummary loadSummary(long nonce) {
    return summariesByNonce.computeIfAbsent(nonce, loader::loadSummary);
  }
}
