package io.nomadtree.server.commit;

import io.nomadtree.core.Claims;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.OperationHashes;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.ChainLink;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.MissingFact;
import io.nomadtree.server.validation.RecoveredWork;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the chain's current transaction is recovered work, and with which claim and
 * stamp. See "Recovered work" in docs/concepts/validation.md.
 */
record ClaimResolver(UploadContext upload, Chain chain, ResolutionTracker resolutions) {

  /**
   * The result for one transaction.
   *
   * @param work null if the transaction is not recovered
   * @param amendment set if it retries waiting work with other operations
   */
  record Result(@Nullable RecoveredWork work, @Nullable Failure amendment) {
    static final Result NOT_RECOVERED = new Result(null, null);
  }

  /** Throws {@link MissingFact} if it needs another round. */
  Result resolveClaim(QueuedTransaction queued) {
    Transaction envelope = queued.getEnvelope();
    Claim presented = upload.findClaim(envelope);
    boolean hasFailed = queued.hasFailedBeforeRestore();
    boolean claimsCommit = presented != null && presented.getTimestamp() != 0;
    if (hasFailed ? presented == null : Placeholders.isPlaceholder(envelope) && !claimsCommit) {
      return Result.NOT_RECOVERED;
    }
    boolean canInherit =
        envelope.hasFirstAttempt() && upload.epochs().isRestored() && (hasFailed || !claimsCommit);
    TransactionFact waiting =
        canInherit ? resolutions.findWaitingAttempt(envelope.getFirstAttempt()) : null;
    if (waiting != null) {
      return inheritClaim(queued, waiting);
    }
    if (presented != null && claimsCommit) {
      return createOwn(
          limitClaim(presented, queued), Math.max(presented.getTimestamp(), presented.getOrigin()));
    }
    if (hasFailed || (presented == null && !upload.epochs().isCurrent(envelope.getEpoch()))) {
      return createUnclaimed(queued);
    }
    return chain.hasLostView()
        ? createOwn(Claim.getDefaultInstance(), envelope.getBase())
        : Result.NOT_RECOVERED;
  }

  /**
   * For work that can have committed at any timestamp above the cut and its base: its SDK sends no
   * claims, or it had waited, and the server can have retried it in the lost history.
   */
  private Result createUnclaimed(QueuedTransaction queued) {
    Transaction envelope = queued.getEnvelope();
    Epochs epochs = upload.epochs();
    long cut =
        epochs.isCurrent(envelope.getEpoch())
            ? epochs.getRestoredTimestamp()
            : epochs.getSharedThrough(envelope.getEpoch());
    long base = Math.min(envelope.getBase(), findLaterStart(envelope.getEpoch()));
    Receipt receipt =
        upload
            .request()
            .getReceiptsOrDefault(envelope.getId().getNonce(), Receipt.getDefaultInstance());
    if (receipt.getTimestamp() != 0) {
      base = Math.min(base, receipt.getTimestamp() - 1);
    }

    // Only the receipts that a node of 0.3.0 has issued list fallbacks.
    boolean hasUnknownFallbacks =
        (receipt.getTimestamp() != 0 || upload.request().getOmitsReceipts())
            && receipt.getFallbackIndexesCount() == 0
            && queued.operations().stream().anyMatch(ClaimResolver::hasFallback);
    Claim claim =
        createClaimAbove(Math.max(cut, base)).toBuilder()
            .addAllFallbackIndexes(Claims.listFallbackIndexes(envelope, receipt))
            .setHasUnknownFallbacks(hasUnknownFallbacks)
            .build();
    return createOwn(limitClaim(claim, queued), envelope.getBase());
  }

  private static boolean hasFallback(DecodedOperation operation) {
    return operation instanceof DecodedOperation.FieldAccess access
        && !access.otherwise().isEmpty();
  }

  /**
   * Returns the lowest first timestamp of the ended epochs that the store has seen after {@code
   * epoch}. Its work can have committed there, also below its base.
   */
  private long findLaterStart(int epoch) {
    return upload.request().getEpochOriginsList().reversed().stream()
        .takeWhile(origin -> origin.getEpoch() != epoch)
        .filter(
            origin ->
                origin.getFirstTimestamp() != 0 && !upload.epochs().isCurrent(origin.getEpoch()))
        .mapToLong(EpochOrigin::getFirstTimestamp)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The verdict stores the claim, so its size is limited. */
  private static Claim limitClaim(Claim presented, QueuedTransaction queued) {
    int operationCount = queued.transaction().operations().size();
    return Claim.newBuilder()
        .setTimestamp(presented.getTimestamp())
        .setHasUnknownFallbacks(presented.getHasUnknownFallbacks())
        .addAllFallbackIndexes(
            presented.getFallbackIndexesList().stream().limit(operationCount).toList())
        .addAllRedirects(
            Claims.limitRedirects(presented.getRedirectsList()).stream()
                .filter(ClaimResolver::hasNodeIds)
                .map(
                    redirect ->
                        Redirect.newBuilder()
                            .setOperationIndex(redirect.getOperationIndex())
                            .setFrom(redirect.getFrom())
                            .setTo(redirect.getTo())
                            .build())
                .toList())
        .build();
  }

  private static boolean hasNodeIds(Redirect redirect) {
    return redirect.getFrom().size() == NodeId.BYTE_COUNT
        && redirect.getTo().size() == NodeId.BYTE_COUNT;
  }

  private static Claim createClaimAbove(long timestamp) {
    return Claim.newBuilder().setTimestamp(timestamp + 1).build();
  }

  private Result createOwn(Claim claim, long origin) {
    ChainLink link = chain.getCurrent();
    Stamp stamp = createStamp(link.envelope, link.timestamp, origin);
    return new Result(
        createWork(link.envelope, claim, stamp, 0, /* isOrderUnknown= */ false), null);
  }

  private static Stamp createStamp(Transaction envelope, long verdictTimestamp, long origin) {
    return Stamp.newBuilder()
        .setHomeKey(envelope.getId().getHomeKey())
        .setSequence(verdictTimestamp)
        .setOrigin(origin)
        .build();
  }

  /** {@code storedCut} replaces the cut of an epoch that neither cluster nor upload knows. */
  private RecoveredWork createWork(
      Transaction envelope, Claim claim, Stamp stamp, long storedCut, boolean isOrderUnknown) {
    Epochs epochs = upload.epochs();
    long cut;
    if (envelope.getEpoch() == epochs.getCurrent()) {
      cut = epochs.findCutBelow(claim.getTimestamp());
    } else {
      // Work that was made before its store's first sync has no epoch. No stamp is at or below the
      // lowest cut.
      long shared = envelope.getEpoch() == 0 ? 0 : epochs.getSharedThrough(envelope.getEpoch());
      cut = Math.max(shared == 0 ? storedCut : shared, epochs.findCutBelow(0));
    }
    return new RecoveredWork(
        claim,
        stamp,
        envelope.getBase(),
        cut,
        upload.request().getIsExactOrder(),
        upload.request().getHasCompletePast(),
        isOrderUnknown);
  }

  private Result inheritClaim(QueuedTransaction retry, TransactionFact waiting) {
    Transaction envelope = waiting.getEnvelope();
    Verdict verdict = waiting.getVerdict();
    Claim claim = Claims.getStoredClaim(envelope, verdict);
    // A verdict from before 0.4.0 has no stamp.
    Stamp stamp =
        verdict.hasStamp()
            ? verdict.getStamp()
            : createStamp(
                envelope,
                verdict.getTimestamp(),
                Math.max(claim.getTimestamp(), envelope.getBase()));
    long cut = upload.epochs().getSharedThrough(verdict.getEpoch());
    // The server can have retried the work anywhere in the lost history.
    Claim.Builder inherited =
        cut != Epochs.UNLIMITED && (claim.getTimestamp() == 0 || claim.getTimestamp() > cut)
            ? createClaimAbove(cut).toBuilder().addAllRedirects(claim.getRedirectsList())
            : claim.toBuilder().clearFallbackIndexes();
    inherited.setHasUnknownFallbacks(claim.getHasUnknownFallbacks());
    // Only its device has the operations of a placeholder.
    Failure amendment =
        Placeholders.isPlaceholder(envelope)
            ? null
            : matchOperations(
                retry, waiting, Set.copyOf(claim.getFallbackIndexesList()), inherited);
    return new Result(
        createWork(
            envelope,
            inherited.build(),
            stamp,
            Math.min(verdict.getCut(), cut),
            /* isOrderUnknown= */ !verdict.hasStamp() && !verdict.hasReceipt()),
        amendment);
  }

  /**
   * Finds the operations of {@code retry} among those of {@code waiting}, in order, and adds the
   * indexes that {@code claimedFallbacks} have in the retry to {@code inherited}.
   *
   * @return the failure of the first operation without a match, or null
   */
  private static @Nullable Failure matchOperations(
      QueuedTransaction retry,
      TransactionFact waiting,
      Set<Integer> claimedFallbacks,
      Claim.Builder inherited) {
    Transaction transaction = retry.parseTransaction();
    Resolve ownResolve = Resolve.newBuilder().setTransaction(transaction.getFirstAttempt()).build();
    List<Long> hashes = OperationHashes.computeHashes(transaction);
    List<Long> waitingHashes = waiting.getOperationHashesList();
    int waitingIndex = -1;
    for (int index = 0; index < hashes.size(); index++) {
      if (transaction.getOperations(index).getResolve().equals(ownResolve)) {
        continue;
      }
      int offset =
          waitingHashes.subList(waitingIndex + 1, waitingHashes.size()).indexOf(hashes.get(index));
      if (offset < 0) {
        return Failure.createAmendmentRefusal().atOperation(index);
      }
      waitingIndex += offset + 1;
      if (claimedFallbacks.contains(waitingIndex)) {
        inherited.addFallbackIndexes(index);
      }
    }
    return null;
  }
}
