/** Groups failed transactions into pieces of work, as the Java SDK's `Resolutions`. */
import { NomadtreeError } from "../model/errors.js";
import type { TransactionId } from "../model/ids.js";
import {
  getFirstAttempt,
  type EarlierAttempt,
  type Refusal,
  type Transaction,
  type Verdict,
} from "../model/transaction.js";

type Attempt = Omit<Refusal, "verdict"> & { readonly verdict: Verdict };

/** Returns the latest attempt of each piece of work, in the order of the earliest attempts. */
export function listLatestAttempts<T extends Attempt>(attempts: readonly T[]): T[] {
  const latestAttempts = new Map<TransactionId, T>();
  for (const attempt of attempts) {
    const earlier = latestAttempts.get(getFirstAttempt(attempt.transaction));
    latestAttempts.set(
      getFirstAttempt(attempt.transaction),
      earlier ? { ...attempt, earlierAttempts: summarizeAttempts(earlier) } : attempt,
    );
  }
  return [...latestAttempts.values()];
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

/**
 * Returns the work that fell with `failed`, directly or not, in queue order. Work is a dependent if
 * any of its attempts has failed with any attempt of the other work.
 */
export function listDependents(failed: Transaction, refusals: readonly Refusal[]): Transaction[] {
  const firstAttempts = mapFirstAttempts(refusals);
  const timestamps = new Map<TransactionId, string>();
  const dependencies = new Map<TransactionId, Set<TransactionId>>();
  for (const refusal of refusals) {
    const work = getFirstAttempt(refusal.transaction);
    for (const { timestamp, dependsOn } of summarizeAttempts(refusal)) {
      if (timestamp <= (timestamps.get(work) ?? timestamp)) {
        timestamps.set(work, timestamp);
      }
      if (dependsOn) {
        const known = dependencies.get(work) ?? new Set();
        dependencies.set(work, known.add(firstAttempts.get(dependsOn) ?? dependsOn));
      }
    }
  }

  const getTimestamp = (attempt: Transaction) => timestamps.get(getFirstAttempt(attempt)) ?? "";
  const candidates = listLatestAttempts(sortByVerdict(refusals))
    .map(({ transaction }) => transaction)
    .sort((left, right) => (getTimestamp(left) < getTimestamp(right) ? -1 : 1));
  const includedIds = new Set([getFirstAttempt(failed)]);
  const dependents = [];
  // A retry can depend on work that began after its first attempt, which takes another pass.
  for (let previousCount = -1; previousCount < dependents.length;) {
    previousCount = dependents.length;
    for (const candidate of candidates) {
      const work = getFirstAttempt(candidate);
      if (
        !includedIds.has(work) &&
        [...(dependencies.get(work) ?? [])].some((id) => includedIds.has(id))
      ) {
        includedIds.add(work);
        dependents.push(candidate);
      }
    }
  }
  return dependents;
}

function summarizeAttempts({ earlierAttempts = [], verdict }: Attempt): EarlierAttempt[] {
  const { transaction, timestamp } = verdict;
  const dependsOn = verdict.status === "committed" ? undefined : verdict.dependsOn;
  return [...earlierAttempts, { transaction, timestamp, dependsOn }];
}

function mapFirstAttempts(refusals: readonly Refusal[]): Map<TransactionId, TransactionId> {
  return new Map(
    refusals.flatMap((refusal) =>
      summarizeAttempts(refusal).map(
        ({ transaction }) => [transaction, getFirstAttempt(refusal.transaction)] as const,
      ),
    ),
  );
}
