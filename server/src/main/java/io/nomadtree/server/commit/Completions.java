package io.nomadtree.server.commit;

import io.nomadtree.core.Timestamps;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.LossRecord;
import io.nomadtree.server.proto.SurvivingPart;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.tree.SurvivingParts;
import io.nomadtree.server.validation.Failure;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A forced rejoin can lose a commit's verdict and leave its writes on other shards. The first
 * resend can complete it: the operations of those writes are skipped, and the others are evaluated.
 */
final class Completions {
  private Completions() {}

  /** Returns what {@code resend} has to skip, or null if it keeps its {@code stored} verdict. */
  static @Nullable SurvivingPart findSurvivingPart(
      UploadContext context, QueuedTransaction resend, Verdict stored) {
    if (stored.getError().getCode() != ErrorCode.PARTLY_LOST || resend.rejection() != null) {
      return null;
    }
    TransactionId id = stored.getTransaction();
    TransactionLocation location = context.transactions().loadLocation(id);
    LossRecord loss = context.loadLossRecord();
    if (location == null || !location.hasSurvivingPart() || loss == null) {
      return null;
    }
    SurvivingPart part = location.getSurvivingPart();
    // A later override can have lost the dismissal.
    boolean canBeEnteredAgain =
        part.getOverrideCount() != loss.getOverrideCount()
            || context.transactions().loadResolution(id) != null
            || context.request().getFailedNoncesList().contains(id.getNonce());
    // The recovery of another shard reports only the lost parts of commits.
    boolean canHaveLostPart =
        part.getScanTerm() != loss.getScanTerm()
            || context.epochs().getSharedThrough(loss.getRecoveryEpoch()) < part.getTimestamp();
    return canBeEnteredAgain
            || canHaveLostPart
            || resend.getEnvelope().hasFirstAttempt()
            || awaitsOtherResends(resend.receipt())
            || !SurvivingParts.matchesOperations(part, resend.operations())
            || canReadOwnWrite(part, resend.operations())
        ? null
        : part;
  }

  /** Returns the verdict of a completion that has failed, which no device retries by itself. */
  static Failure createFailure(SurvivingPart part, Failure cause) {
    return Failure.createInvalid(
            ErrorCode.PARTLY_LOST,
            "the transaction had committed at %s, but a forced rejoin lost a part that cannot be applied again; its effects on other shards remain, and a retry would repeat them"
                .formatted(Timestamps.format(part.getTimestamp())))
        .atOperation(cause.getVerdict().getOperationIndex());
  }

  /** The first operation checks for those, and it can be skipped. */
  private static boolean awaitsOtherResends(@Nullable Receipt receipt) {
    return receipt != null && receipt.getEndedNodesCount() + receipt.getFormerNodesCount() > 0;
  }

  /**
   * Returns whether a write of {@code part} can change the outcome of an expect, or of an earlier
   * add that has run its fallback. Compares only the names of the fields, because a merge can
   * forward either.
   */
  private static boolean canReadOwnWrite(SurvivingPart part, List<DecodedOperation> operations) {
    Set<String> writtenFields = new HashSet<>();
    Set<String> expectedFields = new HashSet<>();
    Set<String> fieldsWithMin = new HashSet<>();
    Set<String> fieldsWithMax = new HashSet<>();
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index) instanceof DecodedOperation.FieldAccess access) {
        String field = access.field();
        if (part.containsWriteHashes(index)) {
          writtenFields.add(field);
          // A broken min stays broken after a debit, and a broken max after a credit.
          int sign =
              access.kind() == OperationKind.ADD ? Values.toNumber(access.operand()).signum() : 0;
          if ((sign >= 0 && fieldsWithMin.contains(field))
              || (sign <= 0 && fieldsWithMax.contains(field))) {
            return true;
          }
        } else if (access.kind() == OperationKind.EXPECT) {
          expectedFields.add(field);
        } else if (!access.otherwise().isEmpty()) {
          if (access.min() != null) {
            fieldsWithMin.add(field);
          }
          if (access.max() != null) {
            fieldsWithMax.add(field);
          }
        }
      }
    }
    return !Collections.disjoint(writtenFields, expectedFields);
  }
}
