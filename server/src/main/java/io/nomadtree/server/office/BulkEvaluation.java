package io.nomadtree.server.office;

import io.nomadtree.core.Claims;
import io.nomadtree.core.ErasedOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.retry.Amendments;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.proto.InboxEntryState;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.Preview;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.proto.Trial;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the transactions of a bulk action, and has the evaluator judge them. Nobody reviews the
 * single entries, so a retry consents to nothing, and has only the authority of its author.
 */
final class BulkEvaluation {
  enum Action {
    RETRY,
    SKIP,
    DISMISS
  }

  /**
   * What becomes of an entry.
   *
   * @param outcome as in the reply
   * @param skippedIndexes refer to the entry's latest attempt
   */
  record Result(String outcome, List<Integer> skippedIndexes, @Nullable String message) {
    static final Result ALREADY_RESOLVED = new Result("alreadyResolved", List.of(), null);

    static Result ofProblem(String message) {
      return new Result("unresolved", List.of(), message);
    }
  }

  /**
   * The transaction that resolves {@code entry}, without the operations of {@code skippedIndexes}.
   */
  record Draft(
      TransactionRecord entry,
      ClusterAccess uploader,
      Transaction transaction,
      List<Integer> skippedIndexes) {}

  /** An entry that the action cannot resolve, whatever the tree holds. */
  static final class IneligibleEntryException extends Exception {
    private static final long serialVersionUID = 1L;

    IneligibleEntryException(String message) {
      super(message);
    }

    Result toResult() {
      return Result.ofProblem(String.valueOf(getMessage()));
    }
  }

  private static final Set<ErrorCode> ACCESS_ERRORS =
      Set.of(ErrorCode.NOT_AUTHORIZED, ErrorCode.DEVICE_REVOKED);
  private static final String REMEDY = "; read it, and retry it by its ID";

  private final ClusterAccess cluster;
  private final Action action;
  private final TokenEndingList endings;

  BulkEvaluation(ClusterAccess cluster, Action action) {
    this.cluster = cluster;
    this.action = action;
    endings =
        cluster
            .getCalls()
            .callOwner(
                NodeId.ROOT.placementKey(), InspectionRequest.newBuilder().setTokenEndings(0))
            .getTokenEndings();
  }

  /** Returns the draft for {@code entry}, on the tree of {@code queue}. */
  Draft createDraft(RetryQueue queue, TransactionRecord entry, List<Integer> skippedIndexes)
      throws IneligibleEntryException {
    TransactionRecord.Builder attempt = Resolutions.getLatestAttempt(entry).toBuilder();
    Transaction original = attempt.getTransaction();
    if (action == Action.DISMISS) {
      return new Draft(entry, cluster, queue.draftDismissal(original), List.of());
    }
    ClusterAccess uploader = selectUploader(entry);
    checkErasedOperations(original);
    attempt.getVerdictBuilder().clearFoundValue();
    Amendments amendments = new Amendments(original);
    skippedIndexes.forEach(index -> amendments.replaceOperation(index, _ -> {}));
    Replayer replayer = new Replayer(Map.of(), cluster.runtime().random());
    try {
      Transaction retry =
          queue.draftRetry(
              original, draft -> replayer.replayAmended(attempt.build(), amendments, draft));
      return new Draft(entry, uploader, retry, skippedIndexes);
    } catch (NomadtreeException e) {
      if (!Resolutions.isUnreplayable(e)) {
        throw e;
      }
      throw new IneligibleEntryException(String.valueOf(e.getMessage()));
    }
  }

  /** The replay leaves them out, so the evaluator cannot notice them. */
  private static void checkErasedOperations(Transaction attempt) throws IneligibleEntryException {
    for (int index = 0; index < attempt.getOperationsCount(); index++) {
      if (ErasedOperations.isErased(attempt, attempt.getOperations(index))) {
        throw new IneligibleEntryException(
            "operation " + index + ": " + GuardFailure.VALUE_ERASED + REMEDY);
      }
    }
  }

  private ClusterAccess selectUploader(TransactionRecord entry) throws IneligibleEntryException {
    Verdict verdict = Resolutions.getLatestAttempt(entry).getVerdict();
    ErrorCode code = verdict.getError().getCode();
    // A restore stores the transactions that it was told to leave out as failed before it.
    boolean canBeExcluded = code == ErrorCode.FAILED_BEFORE_RESTORE && !Claims.isWaiting(verdict);
    if (!verdict.hasDependsOn() && (ACCESS_ERRORS.contains(code) || canBeExcluded)) {
      throw new IneligibleEntryException("it has failed with " + code + REMEDY);
    }
    if (endings.getRevokedSubjectsList().contains(entry.getAuthor())) {
      throw new IneligibleEntryException("its author is revoked" + REMEDY);
    }
    RetryAuthority authority = RetryAuthority.load(cluster, entry);
    long presentedMillis = cluster.reads().clock().getTime().getDateMillis(authority.timestamp());
    if (endings.getEndingsList().stream()
        .anyMatch(
            ending ->
                ending.getSubject().equals(entry.getAuthor())
                    && Math.max(ending.getEffectiveMillis(), ending.getIssuedBeforeMillis())
                        > presentedMillis)) {
      throw new IneligibleEntryException(
          "its author's token is ended, and its store has not synced since" + REMEDY);
    }
    return authority.removeWithdrawnGrants().createDelegate(cluster, List.of());
  }

  /**
   * Returns what would become of the first {@code drafts}, each on top of those before it. They
   * come from one queue, and skip nothing.
   */
  List<Result> previewDrafts(List<Draft> drafts) {
    Preview.Builder preview = Preview.newBuilder().setSkipsConflicts(action == Action.SKIP);
    for (Draft draft : drafts) {
      preview.putGrants(
          draft.transaction.getId().getNonce(),
          Grants.toGrantSet(draft.uploader.principal()).toByteString());
    }
    // The upload's own grants only select the locks and facts of the first round.
    List<Verdict> verdicts =
        drafts
            .getFirst()
            .uploader
            .getUploads()
            .uploadTrials(
                drafts.stream().map(Draft::transaction).toList(),
                Trial.newBuilder().setPreview(preview).build());
    return IntStream.range(0, verdicts.size())
        .mapToObj(index -> toResult(drafts.get(index), verdicts.get(index)))
        .toList();
  }

  /** Only a commit is stored. {@code draft} has the home key of its entry. */
  Result commitDraft(Draft draft) {
    InboxEntryState.Builder entry =
        InboxEntryState.newBuilder()
            .setFirstAttempt(draft.entry.getTransaction().getId())
            .setAuthor(draft.entry.getAuthor())
            .setLatestTimestamp(
                Resolutions.getLatestAttempt(draft.entry).getVerdict().getTimestamp())
            .setNeedsAuthor(action != Action.DISMISS);
    Trial trial = Trial.newBuilder().setStoresCommit(true).setEntry(entry).build();
    return toResult(draft, draft.uploader.getUploads().uploadTrial(draft.transaction, trial));
  }

  private Result toResult(Draft draft, Verdict verdict) {
    List<Integer> originalIndexes =
        RetryFailures.listOriginalIndexes(
            Resolutions.getLatestAttempt(draft.entry).getTransaction(),
            Set.copyOf(draft.skippedIndexes));
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      List<Integer> skipped =
          verdict.getConflictingIndexesList().stream().map(originalIndexes::get).toList();
      return new Result(
          action == Action.DISMISS ? "dismissed" : "committed",
          skipped.isEmpty() ? draft.skippedIndexes : skipped,
          null);
    }
    if (verdict.getGuardFailure() == GuardFailure.ALREADY_RESOLVED) {
      return Result.ALREADY_RESOLVED;
    }
    String problem = RetryFailures.describeFailure(verdict);
    return Result.ofProblem(
        verdict.getOperationIndex() == 0
            ? problem
            : "operation %d: %s"
                .formatted(originalIndexes.get(verdict.getOperationIndex()), problem));
  }
}
