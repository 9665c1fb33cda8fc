package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.RenamedField;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.tree.Writer;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ends the evaluation of a transaction with a verdict other than committed. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1L;
  static final int MAX_FOUND_VALUE_BYTES = 1024;

  /** Without transaction ID, timestamp and effective base. */
  private final Verdict verdict;

  private Failure(Verdict.Builder verdict) {
    super(null, null, false, false);
    this.verdict = verdict.build();
  }

  public static Failure createRefusal(GuardFailure guard, CommittedOperation conflict) {
    return new Failure(
        Verdict.newBuilder()
            .setStatus(VerdictStatus.REFUSED)
            .setGuardFailure(guard)
            .setConflict(conflict));
  }

  public static Failure createInvalid(ErrorCode code, String message) {
    return createInvalid(GuardFailure.GUARD_FAILURE_UNSPECIFIED, code, message);
  }

  static Failure createInvalid(GuardFailure guard, ErrorCode code, String message) {
    return new Failure(
        Verdict.newBuilder()
            .setStatus(VerdictStatus.INVALID)
            .setGuardFailure(guard)
            .setError(ErrorDetail.newBuilder().setCode(code).setMessage(message)));
  }

  /** For an operation of recovered work that conflicts with the write of {@code node}. */
  static Failure createSuccessorConflict(Writer successor, NodeId node) {
    return createInvalid(
            GuardFailure.SUCCESSOR_CONFLICT,
            ErrorCode.BASE_LOST,
            "work that had followed this one before a restore has already written the same data")
        .withConflict(successor.toCommittedOperation(node.toBytes()));
  }

  static Failure createPrunedSuccessorConflict(NodeId node) {
    return createInvalid(
        GuardFailure.SUCCESSOR_CONFLICT,
        ErrorCode.BASE_LOST,
        "the history of node " + node + " since the restore is pruned, and can hold later work");
  }

  static Failure createUnknownFallbackConflict() {
    return createInvalid(
        GuardFailure.SUCCESSOR_CONFLICT,
        ErrorCode.BASE_LOST,
        "the operation can have run its otherwise before a restore, which an SDK before 0.4.0 does not report");
  }

  public static Failure createAmendmentRefusal() {
    return createInvalid(
        ErrorCode.AMENDMENT_REFUSED,
        "a retry of work that waits after a restore can only apply or skip its operations; dismiss the work and enter it again instead");
  }

  /** For an operation that meets an inconsistent tree, which no resend of it would repair. */
  public static Failure createPartlyLost(String inconsistency) {
    return createInvalid(
        ErrorCode.PARTLY_LOST,
        inconsistency + "; a forced rejoin by a release before 0.4.0 can have caused that");
  }

  static Failure createHistoryPruned() {
    return createInvalid(
        ErrorCode.HISTORY_PRUNED, "the guard needs history below the retention horizon");
  }

  static Failure createDependent(GuardFailure guard, Verdict predecessor) {
    return new Failure(
        predecessor.toBuilder()
            .clearEffectiveBase()
            .clearFoundValue()
            .clearRenamedFields()
            .clearClaim()
            .clearStamp()
            .clearConflictingIndexes()
            .clearReceipt()
            .setGuardFailure(guard)
            .setDependsOn(predecessor.getTransaction()));
  }

  /** Adds {@code value} to a refusal, unless it is null or too large. */
  Failure withFoundValue(@Nullable Value value) {
    return value != null
            && value.getSerializedSize() <= MAX_FOUND_VALUE_BYTES
            && verdict.getStatus() == VerdictStatus.REFUSED
            && !verdict.hasDependsOn()
        ? new Failure(verdict.toBuilder().setFoundValue(value))
        : this;
  }

  Failure withConflict(CommittedOperation conflict) {
    return new Failure(verdict.toBuilder().setConflict(conflict));
  }

  public Failure withConflictingIndexes(List<Integer> indexes) {
    return new Failure(verdict.toBuilder().addAllConflictingIndexes(indexes));
  }

  /**
   * Returns the form that this failure has in recovered work, if other work can remove its cause.
   */
  public Failure toBaseLost() {
    return switch (verdict.getError().getCode()) {
      case GUARD_FALSE_AT_BASE, NOT_AUTHORIZED, RULE_VIOLATED, NOT_FOUND, HISTORY_PRUNED ->
          toBaseLost(
              verdict.getError().getMessage()
                  + "; a restore has lost the state that the transaction was made on");
      default -> this;
    };
  }

  public Failure toBaseLost(String message) {
    return new Failure(
        verdict.toBuilder()
            .setStatus(VerdictStatus.INVALID)
            .setError(ErrorDetail.newBuilder().setCode(ErrorCode.BASE_LOST).setMessage(message)));
  }

  public Failure withRenamedFields(Collection<RenamedField> fields) {
    return new Failure(verdict.toBuilder().addAllRenamedFields(fields));
  }

  public Failure atOperation(int index) {
    return new Failure(verdict.toBuilder().setOperationIndex(index));
  }

  public Verdict getVerdict() {
    return verdict;
  }
}
