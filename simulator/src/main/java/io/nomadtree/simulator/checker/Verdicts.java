package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Comparisons of verdicts. A conflict lacks its details for a reader who may not read them. */
final class Verdicts {
  private static final Comparator<Redirect> REDIRECT_ORDER =
      Comparator.comparingInt(Redirect::getOperationIndex)
          .thenComparing(Redirect::getFrom, ByteString.unsignedLexicographicalComparator());

  private Verdicts() {}

  /** Returns whether two copies of a verdict are equal, up to the redaction of one. */
  static boolean areEqual(Verdict left, Verdict right) {
    return left.equals(right)
        || (haveSameReason(left, right)
            && (isRedacted(left.getConflict()) || isRedacted(right.getConflict()))
            && left.toBuilder()
                .clearConflict()
                .clearFoundValue()
                .build()
                .equals(right.toBuilder().clearConflict().clearFoundValue().build()));
  }

  /** Returns whether status, conflict and error are equal, up to the redaction of one conflict. */
  static boolean haveSameReason(Verdict left, Verdict right) {
    return left.getStatus() == right.getStatus()
        && left.getError().equals(right.getError())
        && (left.getConflict().equals(right.getConflict())
            || redact(left.getConflict()).equals(right.getConflict())
            || left.getConflict().equals(redact(right.getConflict())));
  }

  /** Returns whether {@code verdict} is an error that the transaction's text or token causes. */
  static boolean isIndependentOfTree(Verdict verdict) {
    return !verdict.hasDependsOn()
        && switch (verdict.getError().getCode()) {
          case AMENDMENT_REFUSED,
              MALFORMED,
              LIMIT_EXCEEDED,
              FUTURE_TIMESTAMP,
              DEVICE_REVOKED,
              FAILED_BEFORE_RESTORE ->
              true;
          default -> false;
        };
  }

  static boolean isWaiting(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.INVALID && verdict.hasClaim();
  }

  static boolean isRedacted(CommittedOperation operation) {
    return operation.equals(redact(operation));
  }

  /** Returns whether transaction, index and timestamp are those of {@code write}. */
  static boolean namesWrite(CommittedOperation operation, Write write) {
    return operation.getTransaction().equals(write.transaction().getId())
        && operation.getOperationIndex() == write.operationIndex()
        && operation.getCommitTimestamp() == write.getTimestamp();
  }

  /**
   * Returns the parts of {@code verdict} that the contract determines, with its lists in order. It
   * leaves out the position in commit order, the error's message, the conflict's details, the found
   * value, the other dependencies, and the missed redirects that another failure lists. Of waiting
   * work it also leaves out the conflict, the cut and the effective base.
   */
  static Verdict normalize(Verdict verdict) {
    Verdict.Builder result =
        verdict.toBuilder()
            .clearTransaction()
            .clearTimestamp()
            .clearEpoch()
            .clearCut()
            .clearOtherDependencies()
            .clearDependencyRedirects();
    if (verdict.getGuardFailure() == GuardFailure.NODE_REDIRECTED && !verdict.hasClaim()) {
      result.addAllDependencyRedirects(
          verdict.getDependencyRedirectsList().stream().sorted(REDIRECT_ORDER).toList());
    }
    if (verdict.getRedirectsCount() > 1) {
      result
          .clearRedirects()
          .addAllRedirects(
              verdict.getRedirectsList().stream().distinct().sorted(REDIRECT_ORDER).toList());
    }
    if (verdict.hasConflict()) {
      result.setConflict(redact(verdict.getConflict())).clearFoundValue();
    }
    ErrorCode code = verdict.getError().getCode();
    if (verdict.hasError()) {
      result.setError(ErrorDetail.newBuilder().setCode(code));
    }

    if (verdict.hasClaim()) {
      result.clearEffectiveBase();
    }
    if (code == ErrorCode.BASE_LOST) {
      result.clearConflict().clearFoundValue();
      if (verdict.getGuardFailure() == GuardFailure.GUARD_FAILURE_UNSPECIFIED) {
        // A rule can fail after the last operation, and name an earlier one.
        result.clearOperationIndex();
      }
    } else if (verdict.hasError() && !verdict.hasDependsOn()) {
      switch (code) {
        case GUARD_FALSE_AT_BASE -> {}
        case HISTORY_PRUNED, NOT_AUTHORIZED, NOT_FOUND, UNSUPPORTED_VERSION ->
            result.clearGuardFailure();
        default -> result.clearGuardFailure().clearOperationIndex();
      }
    }
    return result.build();
  }

  static String formatOperation(CommittedOperation operation) {
    String name =
        "operation %d of transaction %s at %s"
            .formatted(
                operation.getOperationIndex(),
                Identifiers.formatTransactionId(operation.getTransaction()),
                Identifiers.formatTimestamp(operation.getCommitTimestamp()));
    return isRedacted(operation)
        ? name
        : "%s (%s of node %s by %s)"
            .formatted(
                name,
                operation.getKind(),
                Identifiers.formatNodeId(operation.getNode()),
                operation.getAuthor());
  }

  static String formatClaim(Claim claim) {
    return "claim(timestamp=%x, origin=%x, fallbacks=%s, redirectCount=%d)"
        .formatted(
            claim.getTimestamp(),
            claim.getOrigin(),
            claim.getFallbackIndexesList(),
            claim.getRedirectsCount());
  }

  static String formatVerdict(Verdict verdict) {
    List<String> parts = new ArrayList<>(List.of(verdict.getStatus().name()));
    if (verdict.getTimestamp() != 0) {
      parts.add("at " + Identifiers.formatTimestamp(verdict.getTimestamp()));
    }
    if (verdict.getStatus() != VerdictStatus.COMMITTED) {
      parts.add("operation_index=" + verdict.getOperationIndex());
      parts.add(verdict.getGuardFailure().name());
    }
    if (verdict.hasConflict()) {
      parts.add("conflict=" + formatOperation(verdict.getConflict()));
    }
    if (verdict.hasError()) {
      parts.add(verdict.getError().getCode() + " " + verdict.getError().getMessage());
    }
    if (verdict.hasDependsOn()) {
      parts.add("depends_on=" + Identifiers.formatTransactionId(verdict.getDependsOn()));
    }
    if (verdict.hasEffectiveBase()) {
      parts.add("effective_base=" + Identifiers.formatTimestamp(verdict.getEffectiveBase()));
    }
    verdict.getFallbackIndexesList().forEach(index -> parts.add("fallback " + index));
    verdict.getNewFallbackIndexesList().forEach(index -> parts.add("new fallback " + index));
    verdict.getUnobservedIndexesList().forEach(index -> parts.add("unobserved " + index));
    verdict.getConflictingIndexesList().forEach(index -> parts.add("conflicting " + index));
    if (verdict.hasClaim()) {
      parts.add(formatClaim(verdict.getClaim()));
    }
    if (verdict.hasStamp()) {
      parts.add(
          "stamp(home_key=%x, sequence=%x, origin=%x)"
              .formatted(
                  verdict.getStamp().getHomeKey(),
                  verdict.getStamp().getSequence(),
                  verdict.getStamp().getOrigin()));
    }
    List<Redirect> redirects = new ArrayList<>(verdict.getRedirectsList());
    redirects.addAll(verdict.getDependencyRedirectsList());
    for (Redirect redirect : redirects) {
      parts.add(
          "redirect %d: %s -> %s"
              .formatted(
                  redirect.getOperationIndex(),
                  Identifiers.formatNodeId(redirect.getFrom()),
                  Identifiers.formatNodeId(redirect.getTo())));
    }
    return "{" + String.join(", ", parts) + "}";
  }

  private static CommittedOperation redact(CommittedOperation operation) {
    return operation.toBuilder().clearKind().clearNode().clearAuthor().build();
  }
}
