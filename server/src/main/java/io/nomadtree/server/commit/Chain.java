package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionFormat;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transaction under evaluation and those queued before it in the same store. They define what
 * its author has seen. A clone or a restored backup forks the chain, so commits with the same home
 * key can still be unseen. The chain ends before a predecessor that another subject has claimed
 * without its store secret.
 *
 * <p>Stored predecessors are loaded, and operations indexed, only when a guard meets a version
 * above the base.
 */
final class Chain {
  /** One transaction of the chain. */
  static final class Link {
    final Transaction transaction;

    /** The index in the chunk, or a negative number for a stored predecessor. */
    final int position;

    /** In the current epoch. */
    final long base;

    final long timestamp;
    final String author;
    final Set<Integer> fallbackIndexes = new LinkedHashSet<>();
    final Map<Integer, Map<ByteString, ByteString>> redirects = new LinkedHashMap<>();

    /** Set if it was refused or invalid. */
    @Nullable Verdict failure;

    private int indexedOperationCount;

    private Link(
        Transaction transaction, Epochs epochs, int position, long timestamp, String author) {
      this.author = author;
      this.transaction = transaction;
      base = epochs.getBase(transaction);
      this.position = position;
      this.timestamp = timestamp;
    }

    /** Returns whether the token subject or the store secret shows that one store made both. */
    boolean isFromSameStore(Link other) {
      long secret = transaction.getStoreSecret();
      return author.equals(other.author)
          || (secret != 0 && secret == other.transaction.getStoreSecret());
    }

    Writer getWriter(int index) {
      TransactionId id = transaction.getId();
      OperationKind kind = Evaluator.getKind(transaction.getOperations(index));
      return new Writer(id.getHomeKey(), id.getNonce(), timestamp, index, kind, author);
    }

    void addRedirect(int index, ByteString from, ByteString to) {
      redirects.computeIfAbsent(index, _ -> new LinkedHashMap<>()).put(from, to);
    }

    NodeId getEffectiveNode(int index, ByteString requested) {
      return NodeId.of(redirects.getOrDefault(index, Map.of()).getOrDefault(requested, requested));
    }

    Value getEffectiveValue(int index, Value requested) {
      return Values.isLiveReference(requested)
          ? Values.ofLiveReference(getEffectiveNode(index, requested.getReference().getNode()))
          : requested;
    }
  }

  private final UploadContext upload;
  private final Deque<Link> links = new ArrayDeque<>();
  private final Deque<Link> unindexedLinks = new ArrayDeque<>();
  private final Map<Long, Link> linksByNonce = new HashMap<>();
  private final Map<Cell, Deque<OwnOperation>> operationsByCell = new HashMap<>();
  private final Map<NodeId, Deque<OwnOperation>> operationsByParent = new HashMap<>();

  /** Saves a read for each pinned reference, since their targets mostly share their inserter. */
  private final Map<Long, Long> failureTimestampsByNonce = new HashMap<>();

  private final List<Link> failedLinks = new ArrayList<>();
  private final Set<Link> forwardedLinks = new LinkedHashSet<>();
  private final List<Link> prunedForwardedLinks = new ArrayList<>();
  private long lastPrunedTimestamp;
  private boolean hasForeignPredecessor;
  private int chunkLength;
  private int operationIndex;

  Chain(UploadContext upload) {
    this.upload = upload;
  }

  Link begin(Transaction transaction, long timestamp, String author) {
    Link link = new Link(transaction, upload.epochs(), chunkLength++, timestamp, author);
    links.addLast(link);
    unindexedLinks.addLast(link);
    linksByNonce.put(transaction.getId().getNonce(), link);
    operationIndex = 0;
    return link;
  }

  void setOperationIndex(int index) {
    operationIndex = index;
  }

  /**
   * Ends the current transaction. Its author saw it without the server's redirects and fallbacks.
   */
  void fail(Verdict verdict) {
    Link link = getCurrent();
    while (link.indexedOperationCount > 0) {
      describe(link, --link.indexedOperationCount)
          .forEach(operation -> index(operation, (operations, _) -> operations.removeLast()));
    }
    link.fallbackIndexes.clear();
    link.redirects.clear();
    link.failure = verdict;
    forwardedLinks.remove(link);
    failedLinks.add(link);
  }

  Link getCurrent() {
    return links.getLast();
  }

  long getBase() {
    return getCurrent().base;
  }

  /** Records that the current operation uses {@code to} where it names {@code from}. */
  void addRedirect(NodeId from, NodeId to) {
    getCurrent().addRedirect(operationIndex, from.toBytes(), to.toBytes());
    forwardedLinks.add(getCurrent());
  }

  boolean isSeen(Writer writer) {
    return writer.timestamp() <= getBase() || findLink(writer) != null;
  }

  /** Returns the transaction of {@code writer} if it is in the chain, or else null. */
  @Nullable Link findLink(Writer writer) {
    return writer.homeKey() == getCurrent().transaction.getId().getHomeKey()
        ? findLink(writer.nonce(), writer.timestamp())
        : null;
  }

  private @Nullable Link findLink(long nonce, long timestamp) {
    if (getCurrent().timestamp == timestamp
        && getCurrent().transaction.getId().getNonce() == nonce) {
      return getCurrent();
    }
    loadAfter(timestamp);
    return linksByNonce.get(nonce);
  }

  void loadAfter(long timestamp) {
    loadWhile(oldest -> oldest.timestamp > timestamp);
  }

  /** Loads the predecessors above {@code timestamp}, and throws if their operations are pruned. */
  void requireOperationsAfter(long timestamp) {
    loadAfter(timestamp);
    if (lastPrunedTimestamp > timestamp) {
      throw Failure.createHistoryPruned();
    }
  }

  /** Returns the verdict of the failed predecessor that inserted {@code node}, or null. */
  @Nullable Verdict findFailedInserter(NodeId node) {
    Link link = linksByNonce.get(node.group());
    long failureTimestamp =
        link == null
            ? failureTimestampsByNonce.computeIfAbsent(node.group(), this::loadFailureTimestamp)
            : 0;
    if (failureTimestamp != 0) {
      link = findLink(node.group(), failureTimestamp);
    }
    return link == null ? null : link.failure;
  }

  private long loadFailureTimestamp(long nonce) {
    TransactionLocation stored = upload.loadLocation(nonce);
    return stored == null ? 0 : stored.getFailureTimestamp();
  }

  int getOperationIndex() {
    return operationIndex;
  }

  /** Returns false if the author's view certainly held no transaction that has failed. */
  boolean mayHaveFailedPredecessors() {
    return !failedLinks.isEmpty()
        || getOldestPendingPosition() < 0
        || getSharedThrough() != Epochs.UNLIMITED;
  }

  /** Returns whether the operation committed after the base, or is part of the current one. */
  boolean isKnown(OwnOperation operation) {
    return operation.link().failure == null && operation.link().timestamp > getBase();
  }

  /** Returns whether the operation was in the author's view, and its transaction then failed. */
  boolean isFailed(OwnOperation operation) {
    return operation.link().failure != null && wasPending(operation.link());
  }

  /** Returns whether the author's view had the effect of the operation, on top of the base. */
  boolean isInView(OwnOperation operation) {
    return isKnown(operation) || isFailed(operation);
  }

  /** Returns the earlier inserts, ensures and moves whose new parent is {@code parent}. */
  Deque<OwnOperation> getAttachments(NodeId parent) {
    updateIndex();
    return operationsByParent.getOrDefault(parent, new ArrayDeque<>(0));
  }

  /** Returns the committed transactions with redirects that the author could not know about. */
  List<Link> getUnexpectedlyForwardedLinks() {
    loadPending();
    if (prunedForwardedLinks.stream()
        .anyMatch(link -> link.timestamp > getBase() && wasPending(link))) {
      throw Failure.createHistoryPruned();
    }
    return forwardedLinks.stream().filter(link -> wasPending(link)).toList();
  }

  /** Returns the earlier operations on a field, or with an empty name on a header, in order. */
  Deque<OwnOperation> getOperations(Cell cell) {
    updateIndex();
    return operationsByCell.getOrDefault(cell, new ArrayDeque<>(0));
  }

  /** Returns the last operation on {@code cell} that meets {@code condition}, or null. */
  @Nullable OwnOperation findLast(Cell cell, Predicate<OwnOperation> condition) {
    return getOperations(cell).reversed().stream().filter(condition).findFirst().orElse(null);
  }

  /** Returns the structural operations that {@link #isFailed}. */
  List<OwnOperation> getFailedStructuralOperations() {
    loadPending();
    List<OwnOperation> operations = new ArrayList<>();
    for (Link link : failedLinks) {
      for (int i = 0; wasPending(link) && i < link.transaction.getOperationsCount(); i++) {
        describe(link, i).stream()
            .filter(operation -> operation.field().isEmpty())
            .forEach(operations::add);
      }
    }
    return operations;
  }

  /**
   * Returns whether the author had the effects of {@code link} without its verdict. That includes a
   * commit that a restore lost, and that was decided anew.
   */
  boolean wasPending(Link link) {
    return link.position >= getOldestPendingPosition()
        || (link.timestamp > getSharedThrough()
            && (link.failure == null
                || link.failure.hasDependsOn()
                || link.failure.getError().getCode() != ErrorCode.FAILED_BEFORE_RESTORE));
  }

  /** Loads the stored predecessors for which {@link #wasPending} can hold. */
  private void loadPending() {
    loadWhile(
        oldest ->
            oldest.position > getOldestPendingPosition() || oldest.timestamp > getSharedThrough());
  }

  private long getSharedThrough() {
    return upload.epochs().getSharedThrough(getCurrent().transaction.getEpoch());
  }

  private long getOldestPendingPosition() {
    return getCurrent().position
        - Integer.toUnsignedLong(getCurrent().transaction.getPendingPredecessorCount());
  }

  /** Loads stored predecessors for as long as the oldest link meets {@code condition}. */
  private void loadWhile(Predicate<Link> condition) {
    while (links.getFirst().transaction.getPredecessorNonce() != 0
        && !hasForeignPredecessor
        && condition.test(links.getFirst())) {
      long nonce = links.getFirst().transaction.getPredecessorNonce();
      StoredTransaction stored = upload.loadTransaction(nonce);
      if (stored == null && upload.epochs().isRestored()) {
        return;
      }
      Verdict verdict = Objects.requireNonNull(stored, "predecessor has no verdict").getVerdict();
      Link link =
          new Link(
              TransactionStore.parseTransaction(stored),
              upload.epochs(),
              links.getFirst().position - 1,
              verdict.getTimestamp(),
              stored.getAuthor());
      // A store without a secret cannot be told from an impostor, and must survive a new login.
      if (link.transaction.getStoreSecret() != 0 && !link.isFromSameStore(links.getFirst())) {
        hasForeignPredecessor = true;
        return;
      }
      link.fallbackIndexes.addAll(verdict.getFallbackIndexesList());
      verdict
          .getRedirectsList()
          .forEach(
              redirect ->
                  link.addRedirect(
                      redirect.getOperationIndex(), redirect.getFrom(), redirect.getTo()));
      if (verdict.getStatus() != VerdictStatus.COMMITTED) {
        link.failure = verdict;
        failedLinks.add(link);
      } else if (link.transaction.getOperationsCount() == 0) {
        lastPrunedTimestamp = Math.max(lastPrunedTimestamp, link.timestamp);
        if (!link.redirects.isEmpty()) {
          prunedForwardedLinks.add(link);
        }
      } else if (!link.redirects.isEmpty()) {
        forwardedLinks.add(link);
      }
      links.addFirst(link);
      linksByNonce.put(nonce, link);
      for (int i = link.transaction.getOperationsCount() - 1; i >= 0; i--) {
        describe(link, i).reversed().forEach(operation -> index(operation, Deque::addFirst));
      }
    }
  }

  private void updateIndex() {
    loadPending();
    requireOperationsAfter(getBase());
    while (true) {
      Link link = unindexedLinks.getFirst();
      boolean isCurrent = unindexedLinks.size() == 1;
      int operationCount = isCurrent ? operationIndex : link.transaction.getOperationsCount();
      while (link.indexedOperationCount < operationCount) {
        describe(link, link.indexedOperationCount++)
            .forEach(operation -> index(operation, Deque::addLast));
      }
      if (isCurrent) {
        return;
      }
      unindexedLinks.removeFirst();
    }
  }

  private void index(OwnOperation operation, BiConsumer<Deque<OwnOperation>, OwnOperation> adder) {
    Set<NodeId> nodes = new HashSet<>(List.of(operation.node()));
    if (operation.kind() == OperationKind.ENSURE) {
      // After a forwarded ensure, the author goes on to use the ID that it derived itself.
      nodes.add(NodeId.ofEnsured(operation.getRequestedParent(), operation.name()));
    }
    if (operation.parent() != null) {
      adder.accept(
          operationsByParent.computeIfAbsent(operation.parent(), _ -> new ArrayDeque<>(2)),
          operation);
    }
    for (NodeId node : nodes) {
      adder.accept(
          operationsByCell.computeIfAbsent(
              new Cell(node, operation.field()), _ -> new ArrayDeque<>(2)),
          operation);
    }
  }

  private static List<OwnOperation> describe(Link link, int index) {
    try {
      if (link.failure != null) {
        TransactionFormat.checkOperation(
            link.transaction.getId(), link.transaction.getOperationsList(), index);
      }
      return OwnOperation.describe(link, index);
    } catch (NomadtreeException _) {
      // A malformed operation of an invalid transaction was in nobody's view.
      return List.of();
    }
  }
}
