package io.nomadtree.server.validation;

import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.RenamedField;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.Collection;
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

  /** For a guard or grant that fails in a transaction whose view a restore has lost. */
  static Failure createBaseLost(GuardFailure guard, @Nullable String problem) {
    return createInvalid(
        guard,
        ErrorCode.BASE_LOST,
        problem
            + "; a restore lost the state that the transaction was made on, and another device"
            + " may still resend what it needs");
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
