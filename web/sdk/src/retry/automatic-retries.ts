/**
 * Retries the work that failed with `BASE_LOST`, since another device's resend can supply what it
 * needs. The retries consent to nothing. Work whose replay fails on the view costs no attempt. Work
 * that lacks a grant, or names a node which the view lacks, can only be tried on the server, so its
 * intervals double. So can work with a signed receipt, whose guards the view cannot judge.
 */
import { NomadtreeError } from "../model/errors.js";
import { parseKey, toTimestampDifference, type NodeId, type TransactionId } from "../model/ids.js";
import { findCreatedNode, listNodes } from "../model/operation.js";
import { getFirstAttempt, isBaseLost, type Transaction } from "../model/transaction.js";
import type { Outbox } from "../state/outbox.js";
import type { TransactionBatch } from "../state/transaction-batch.js";
import type { Overlay } from "../view/overlay.js";
import { Replayer } from "./replayer.js";

/** After this many, each attempt waits for its interval, whatever the view shows. */
const MAX_ATTEMPT_COUNT = 64;
const UNDELAYED_ATTEMPT_COUNT = 8;

/** One piece of work, from its first verdict with `BASE_LOST` on. */
interface LostWork {
  readonly latestAttempt: Transaction;
  readonly hasFailedGuard: boolean;
  readonly wasNodeMissing: boolean;
  /** With a signed receipt: the operation that the latest attempt failed on. */
  readonly failedIndex: number | undefined;
  readonly attemptCount: number;
  readonly lossTimestamp: bigint;
  readonly latestTimestamp: bigint;
}

/** Returns the work that may still be retried. */
export function listLostWork(outbox: Outbox): LostWork[] {
  const workById = new Map<TransactionId, LostWork>();
  for (const { transaction, verdict, verdictMessage } of outbox.unresolved) {
    if (
      verdict.status === "committed" ||
      outbox.pendingResolutions.has(getFirstAttempt(transaction))
    )
      continue;
    const { receipt } = verdictMessage;
    // An attempt that had failed in the lost history must not replace one that had committed.
    if (!receipt && verdict.status === "invalid" && verdict.error.code === "FAILED_BEFORE_RESTORE")
      continue;
    const earlier = workById.get(getFirstAttempt(transaction));
    if (earlier ?? receipt ?? isBaseLost(verdict)) {
      const latestTimestamp = parseKey(verdict.timestamp);
      workById.set(getFirstAttempt(transaction), {
        latestAttempt: transaction,
        hasFailedGuard: verdict.guardFailure !== "GUARD_FAILURE_UNSPECIFIED",
        wasNodeMissing: verdict.guardFailure === "NODE_MISSING",
        failedIndex: receipt?.signature.length ? verdict.operationIndex : undefined,
        attemptCount: (earlier?.attemptCount ?? 0) + 1,
        lossTimestamp: earlier?.lossTimestamp ?? latestTimestamp,
        latestTimestamp,
      });
    }
  }
  return [...workById.values()];
}

/**
 * Adds the next attempt of `work` to `batch`, if it is due.
 *
 * @param recentIds the transactions whose verdicts the current sync has received
 */
export function addAutomaticRetry(
  batch: TransactionBatch,
  {
    latestAttempt,
    hasFailedGuard,
    wasNodeMissing,
    failedIndex,
    attemptCount,
    lossTimestamp,
    latestTimestamp,
  }: LostWork,
  recentIds: ReadonlySet<TransactionId>,
): void {
  const isSigned = failedIndex !== undefined;
  // The other operations of a signed resend can pass on nodes that later work has ended.
  const isDecisive = (index: number): boolean => !isSigned || index === failedIndex;
  try {
    batch.addTransaction((draft) => {
      // The watermark stops in an idle cluster, and the device's clock can be set back.
      const elapsedTimes = [
        parseKey(draft.view.watermark) - latestTimestamp,
        toTimestampDifference(Date.now() - latestAttempt.metadata.deviceTimeMillis),
      ];
      const hasDelayElapsed =
        !recentIds.has(latestAttempt.id) &&
        (attemptCount < UNDELAYED_ATTEMPT_COUNT ||
          elapsedTimes.some((elapsed) => elapsed >= latestTimestamp - lossTimestamp));
      if (
        !hasDelayElapsed &&
        !(
          hasFailedGuard &&
          attemptCount < MAX_ATTEMPT_COUNT &&
          carriesAllNodes(draft.view.overlay, latestAttempt, isDecisive)
        )
      ) {
        return false;
      }
      const conflicts = new Replayer().replayUnchanged(latestAttempt, draft);
      // The missing node can have arrived with later writes, which are conflicts only on the view.
      return (
        (isSigned && (hasDelayElapsed || wasNodeMissing)) ||
        !conflicts.some(({ operationIndex }) => isDecisive(operationIndex))
      );
    });
  } catch (error) {
    // A replay that is past a limit stays a refusal, for a person to amend.
    if (!(error instanceof NomadtreeError)) {
      throw error;
    }
  }
}

function carriesAllNodes(
  overlay: Overlay,
  { id, operations }: Transaction,
  isDecisive: (index: number) => boolean,
): boolean {
  const createdIds = new Set<NodeId | undefined>();
  return operations.every((operation, index) => {
    const isCarried = listNodes(operation).every(
      (node) => createdIds.has(node) || overlay.findLiveNode(node),
    );
    createdIds.add(findCreatedNode(id, index, operation));
    return isCarried || !isDecisive(index);
  });
}
