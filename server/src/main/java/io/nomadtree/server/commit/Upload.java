package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.proto.UploadResponse;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.validation.Failure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of an upload request that one decision answers: the leading transactions that already
 * have verdicts, and the run of new ones that follows them.
 *
 * @param hasUnknownPredecessor whether the next transaction follows one that has no verdict here
 */
record Upload(
    UploadContext context,
    List<Verdict> storedVerdicts,
    List<QueuedTransaction> chunk,
    boolean hasUnknownPredecessor) {
  /** It bounds a response to about 5 MB of redirects. The next sync gets the other resolutions. */
  private static final int MAX_RESOLUTION_REDIRECT_COUNT = 100_000;

  static Upload load(UploadContext context) {
    UploadRequest request = context.request();
    List<Verdict> storedVerdicts = new ArrayList<>();
    List<QueuedTransaction> chunk = new ArrayList<>();
    Set<Long> nonces = HashSet.newHashSet(request.getTransactionsCount());
    TransactionReader reader = new TransactionReader();
    Set<Long> failedNonces = new HashSet<>(request.getFailedNoncesList());
    TakenIds takenIds = new TakenIds(context);
    for (ByteString serialized : request.getTransactionsList()) {
      QueuedTransaction queued = QueuedTransaction.read(serialized, context, reader);
      Transaction transaction = queued.getEnvelope();
      Verdict stored =
          takenIds.displacesStored(queued) ? null : findVerdict(context, queued.transaction());
      long predecessor = transaction.getPredecessorNonce();
      if (chunk.isEmpty() && stored != null) {
        boolean isTaken =
            stored.getTimestamp() == 0 && !failedNonces.contains(transaction.getId().getNonce());
        QueuedTransaction copy = isTaken ? takenIds.createInboxCopy(queued) : null;
        if (copy != null) {
          // The response omits its verdict, so the sync sends the transaction once more.
          return new Upload(context, storedVerdicts, List.of(copy), false);
        }
        storedVerdicts.add(stored);
        continue;
      }
      if (chunk.isEmpty()
          && predecessor != 0
          && context.loadLocation(predecessor) == null
          && !context.mayLackPredecessor(transaction)) {
        return new Upload(context, storedVerdicts, chunk, true);
      }
      boolean continuesChain =
          chunk.isEmpty()
              || request.getTrial().hasPreview()
              || predecessor == chunk.getLast().getEnvelope().getId().getNonce();
      if (stored != null || !continuesChain || !nonces.add(transaction.getId().getNonce())) {
        break;
      }
      if (failedNonces.contains(transaction.getId().getNonce())) {
        // It ends the chunk, because a retry or dismissal that follows needs its stored verdict.
        chunk.add(queued.rejectAgain());
        break;
      }
      chunk.add(queued);
    }
    return new Upload(context, storedVerdicts, chunk, false);
  }

  private static @Nullable Verdict findVerdict(
      UploadContext context, DecodedTransaction transaction) {
    TransactionId id = transaction.envelope().getId();
    if (id.getHomeKey() != context.request().getHomeKey() || id.getNonce() == 0) {
      return createUnstoredVerdict(
          context,
          id,
          ErrorCode.MALFORMED,
          "transaction ID needs the request's home key and a non-zero nonce");
    }
    StoredTransaction stored = context.loadTransaction(id.getNonce());
    if (stored == null) {
      return null;
    }
    Transaction sent = Messages.parse(Transaction.parser(), transaction.serialized());
    if (!TransactionStore.hasContent(stored, sent) && !isPlaceholderMatch(stored, sent, context)) {
      return createUnstoredVerdict(
          context,
          id,
          ErrorCode.ID_REUSED,
          "transaction " + TransactionIds.format(id) + " was uploaded before with other content");
    }
    return getAuthorVerdict(stored.getVerdict(), stored.getConflictHidden());
  }

  /**
   * Returns whether one of the two is the placeholder or a redaction of the other, from the same
   * store.
   */
  private static boolean isPlaceholderMatch(
      StoredTransaction stored, Transaction sent, UploadContext context) {
    Transaction original = TransactionHeads.parseHead(stored);
    return (Placeholders.lacksContent(sent) || Placeholders.lacksContent(original))
        && (stored.getAuthor().equals(context.request().getSubject())
            || (sent.getStoreSecret() != 0 && sent.getStoreSecret() == original.getStoreSecret()));
  }

  private static Verdict createUnstoredVerdict(
      UploadContext context, TransactionId id, ErrorCode code, String message) {
    return Failure.createInvalid(code, message).getVerdict().toBuilder()
        .setTransaction(id)
        .setEpoch(context.epochs().getCurrent())
        .build();
  }

  /** Returns the verdict as its author may see it. */
  static Verdict getAuthorVerdict(Verdict verdict, boolean isConflictHidden) {
    return isConflictHidden
        ? verdict.toBuilder()
            .setConflict(verdict.getConflict().toBuilder().clearKind().clearNode().clearAuthor())
            .build()
        : verdict;
  }

  /** Returns the same upload with only the first {@code count} new transactions. */
  Upload truncate(int count) {
    return new Upload(context, storedVerdicts, chunk.subList(0, count), false);
  }

  /** Returns whether deciding the chunk answers the whole request. */
  boolean isComplete() {
    return storedVerdicts.size() + chunk.size() == context.request().getTransactionsCount()
        && !isInboxCopy();
  }

  /** Returns whether the chunk is the result of {@link TakenIds#createInboxCopy}. */
  private boolean isInboxCopy() {
    return chunk.size() == 1 && chunk.getFirst().isRejectedWith(ErrorCode.ID_REUSED);
  }

  /**
   * Returns the first attempts of other stores that the request's unresolved retries name, unless
   * {@code batch} resolves them. After a resend, their shards can still show an undone dismissal.
   */
  private Set<TransactionId> listOtherFirstAttempts(VerdictBatch.Builder batch) {
    UploadRequest request = context.request();
    if (request.getUnresolvedNoncesCount() == 0 || !isComplete() || request.getClaimsCount() > 0) {
      return Set.of();
    }
    Set<TransactionId> ids = new LinkedHashSet<>();
    for (long nonce : request.getUnresolvedNoncesList()) {
      TransactionLocation location = context.loadLocation(nonce);
      if (location != null
          && location.hasFirstAttempt()
          && location.getFirstAttempt().getHomeKey() != request.getHomeKey()) {
        ids.add(location.getFirstAttempt());
      }
    }
    batch.getResolutionsList().forEach(resolution -> ids.remove(resolution.getTransaction()));
    return ids;
  }

  /** Builds the response once the decision for {@code outcomes} is durable. */
  UploadResponse.Builder createResponse(
      List<Evaluator.Outcome> outcomes, @Nullable DeviceRecord updatedDevice) {
    VerdictBatch.Builder batch = VerdictBatch.newBuilder().addAllVerdicts(storedVerdicts);
    if (!isInboxCopy()) {
      outcomes.forEach(
          outcome ->
              batch.addVerdicts(getAuthorVerdict(outcome.verdict(), outcome.isConflictHidden())));
    }
    int redirectCount = 0;
    // A resent retry that is yet to be decided can undo a dismissal.
    boolean omitsDismissals = !isComplete() && context.request().getClaimsCount() > 0;
    for (long nonce : context.request().getUnresolvedNoncesList()) {
      Resolution resolution = context.loadResolution(nonce);
      if (resolution != null && !(omitsDismissals && resolution.getDismissed())) {
        batch.addResolutions(resolution);
        redirectCount += resolution.getRedirectsCount();
      }
      if (redirectCount > MAX_RESOLUTION_REDIRECT_COUNT) {
        break;
      }
    }
    RuleSet rules = context.getRules().getSource();
    if (!context.isRevoked()
        && context.request().hasRulesDigest()
        && context.request().getRulesDigest() != rules.getDigest()) {
      batch.setRules(rules);
    }
    DeviceRecord device = updatedDevice != null ? updatedDevice : context.device();
    long minimumWatermark =
        device == null ? 0 : Math.max(device.getPin(), device.getGrantsList().getLast().getSince());
    return UploadResponse.newBuilder()
        .setBatch(batch)
        .addAllOtherFirstAttempts(listOtherFirstAttempts(batch))
        .setMinimumWatermark(minimumWatermark)
        .setPin(device == null ? 0 : device.getPin())
        .setIsRevoked(context.isRevoked())
        .setEpochState(context.epochs().getState());
  }
}
