/** Groups failed transactions into pieces of work, as the Java SDK's `Resolutions`. */
import { NomadtreeError } from "../model/errors.js";
import type { TransactionId } from "../model/ids.js";
import { getFirstAttempt, type Refusal, type Transaction } from "../model/transaction.js";

/** Returns the latest attempt of each piece of work, in the order of the earliest attempts. */
export function listLatestAttempts<T extends { transaction: Transaction }>(
  attempts: readonly T[],
): T[] {
  const entries = attempts.map((each) => [getFirstAttempt(each.transaction), each] as const);
  return [...new Map(entries).values()];
}

export function sortByVerdict(refusals: readonly Refusal[]): Refusal[] {
  return refusals.toSorted((left, right) =>
    left.verdict.timestamp < right.verdict.timestamp ? -1 : 1,
  );
}

/** Returns the latest attempt of the work that `id` is an attempt of, or throws `NOT_FOUND`. */
export function getRefusal(id: TransactionId, refusals: readonly Refusal[]): Refusal {
  const firstAttempt = mapFirstAttempts(refusals).get(id) ?? id;
  const refusal = sortByVerdict(refusals).findLast(
    ({ transaction }) => getFirstAttempt(transaction) === firstAttempt,
  );
  if (!refusal) {
    throw new NomadtreeError("NOT_FOUND", `transaction ${id} is not an unresolved refusal`);
  }
  return refusal;
}

/** Returns the work that fell with `failed`, directly or not, in queue order. */
export function listDependents(failed: Transaction, refusals: readonly Refusal[]): Transaction[] {
  const firstAttempts = mapFirstAttempts(refusals);
  const includedIds = new Set([getFirstAttempt(failed)]);
  const dependents = [];
  for (const { transaction, verdict } of sortByVerdict(
    listLatestAttempts(sortByVerdict(refusals)),
  )) {
    const dependency =
      verdict.dependsOn && (firstAttempts.get(verdict.dependsOn) ?? verdict.dependsOn);
    const firstAttempt = getFirstAttempt(transaction);
    if (dependency && includedIds.has(dependency) && !includedIds.has(firstAttempt)) {
      includedIds.add(firstAttempt);
      dependents.push(transaction);
    }
  }
  return dependents;
}

function mapFirstAttempts(refusals: readonly Refusal[]): Map<TransactionId, TransactionId> {
  return new Map(refusals.map(({ transaction }) => [transaction.id, getFirstAttempt(transaction)]));
}
