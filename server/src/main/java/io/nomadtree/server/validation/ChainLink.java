package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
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
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One transaction of a {@link Chain}. */
public final class ChainLink {
  /** The transaction without its operations. */
  public final Transaction envelope;

  /** Empty for a stored predecessor. */
  public final List<DecodedOperation> operations;

  /** In the current epoch. */
  public final long base;

  public final long timestamp;

  /** The index in the chunk, or a negative number for a stored predecessor. */
  final int position;

  // Most transactions have no such outcomes, so each collection is created by its first element.
  Set<Integer> fallbackIndexes = Set.of();

  /** The writes of a resend that a release before 0.4.0 has superseded or recomputed. */
  Set<Integer> alteredIndexes = Set.of();

  private List<Integer> unobservedIndexes = List.of();

  Map<Integer, Map<NodeId, NodeId>> redirects = Map.of();

  /** Set if it was refused or invalid. */
  @Nullable Verdict failure;

  /** The timestamp in its claim, or 0. It is set only in the chunk. */
  long claimedCommit;

  final DecodedTransaction transaction;
  private final String uploader;
  private final String author;
  private @Nullable Boolean hasEnding;
  @Nullable PredecessorSummary summary;

  ChainLink(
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
  static ChainLink createStored(
      Transaction envelope,
      Verdict verdict,
      String uploader,
      String author,
      long base,
      int position) {
    var transaction =
        new DecodedTransaction(
            envelope, ByteString.EMPTY, List.of(), Collections.emptySortedMap(), false);
    ChainLink link =
        new ChainLink(transaction, base, position, verdict.getTimestamp(), uploader, author);
    verdict.getFallbackIndexesList().forEach(link::addFallback);
    link.alteredIndexes = new HashSet<>(verdict.getSupersededIndexesList());
    link.alteredIndexes.addAll(verdict.getRecomputedIndexesList());
    for (Redirect redirect : verdict.getRedirectsList()) {
      link.addRedirect(
          redirect.getOperationIndex(), NodeId.of(redirect.getFrom()), NodeId.of(redirect.getTo()));
    }
    link.failure = verdict.getStatus() == VerdictStatus.COMMITTED ? null : verdict;
    return link;
  }

  /** Only a stored predecessor has one. */
  PredecessorSummary getSummary() {
    return Objects.requireNonNull(summary);
  }

  /** Returns whether the token subject or the store secret shows that one store made both. */
  public boolean isFromSameStore(ChainLink other) {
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
    if (fallbackIndexes.size() + unobservedIndexes.size() + redirects.size() == 0) {
      return;
    }
    fallbackIndexes.forEach(verdict::addFallbackIndexes);
    unobservedIndexes.forEach(verdict::addUnobservedIndexes);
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

  int getOperationCount() {
    return summary != null ? summary.operationCount : operations.size();
  }

  /** A placeholder stands for any operations. */
  boolean canCreateNode() {
    return Placeholders.isPlaceholder(envelope)
        || operations.stream()
            .anyMatch(
                each -> each.kind() == OperationKind.INSERT || each.kind() == OperationKind.ENSURE);
  }

  boolean hasEnding() {
    if (hasEnding == null) {
      hasEnding = summary != null ? summary.hasEnding : transaction.hasEnding();
    }
    return hasEnding;
  }

  void addFallback(int index) {
    fallbackIndexes = fallbackIndexes.isEmpty() ? new LinkedHashSet<>() : fallbackIndexes;
    fallbackIndexes.add(index);
  }

  void addUnobserved(int index) {
    unobservedIndexes = unobservedIndexes.isEmpty() ? new ArrayList<>() : unobservedIndexes;
    unobservedIndexes.add(index);
  }

  void addRedirect(int index, NodeId from, NodeId to) {
    redirects = redirects.isEmpty() ? new LinkedHashMap<>() : redirects;
    redirects.computeIfAbsent(index, _ -> new LinkedHashMap<>()).put(from, to);
  }

  long getEffectiveBase() {
    return failure != null && failure.hasEffectiveBase()
        ? Math.min(base, failure.getEffectiveBase())
        : base;
  }
}
