import { checkFormat, NomadtreeError, type ErrorCode } from "../model/errors.js";
import type { TransactionId } from "../model/ids.js";
import type { Refusal } from "../model/transaction.js";
import type { TransactionBatch } from "../state/transaction-batch.js";
import { RetryConflictError } from "./conflict.js";
import { getRefusal, listDependents } from "./refusals.js";
import { Replayer, type Amendments } from "./replayer.js";

const UNREPLAYABLE_CODES = new Set<ErrorCode>([
  "MALFORMED",
  "LIMIT_EXCEEDED",
  "UNSUPPORTED_VERSION",
]);

/** Returns the latest attempt of the work `id`. Another attempt has other operation indexes. */
export function getAmendedRefusal(
  id: TransactionId,
  { replacements }: Amendments,
  refusals: readonly Refusal[],
): Refusal {
  const refusal = getRefusal(id, refusals);
  checkFormat(
    refusal.transaction.id === id || (replacements?.size ?? 0) === 0,
    `transaction ${id} has the later attempt ${refusal.transaction.id}, with other operation indexes; amend that attempt`,
  );
  return refusal;
}

/**
 * Adds a person's retry of the work `id` to `batch`, or throws `RetryConflictError`. Then it adds
 * each dependent that has no conflict.
 */
export function addRetry(
  batch: TransactionBatch,
  id: TransactionId,
  amendments: Amendments,
  refusals: readonly Refusal[],
): void {
  const refusal = getAmendedRefusal(id, amendments, refusals);
  const replayer = new Replayer(amendments.redirects);
  batch.addTransaction((draft) => {
    const [first, ...others] = replayer.replayAmended(refusal, amendments, draft);
    if (first) {
      throw new RetryConflictError([first, ...others]);
    }
    return true;
  });
  const dependencyRedirects = new Map(
    refusals.map((each) => [each.transaction.id, each.dependencyRedirects]),
  );
  for (const dependent of listDependents(refusal.transaction, refusals)) {
    try {
      const inherited = dependencyRedirects.get(dependent.id);
      batch.addTransaction(
        (draft) => replayer.replayDependent(dependent, draft, inherited).length === 0,
      );
    } catch (error) {
      // An amendment can make a dependent malformed. It then stays a refusal.
      if (!(error instanceof NomadtreeError && UNREPLAYABLE_CODES.has(error.code))) {
        throw error;
      }
    }
  }
}
