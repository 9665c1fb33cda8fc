/** The redirects that failed work passes on to its dependents, as the Java SDK's `DependencyGraph`. */
import { create } from "@bufbuild/protobuf";
import { ResolvedWorkSchema, type ResolvedWork } from "../generated/nomadtree/client/store_pb.js";
import type { TransactionId } from "../model/ids.js";
import {
  getFirstAttempt,
  type NodeRedirect,
  type Resolution,
  type Transaction,
} from "../model/transaction.js";
import type { DecidedEntry } from "../store/outbox-entry.js";
import { decodeRedirects, encodeRedirects } from "../wire/transaction-codec.js";
import { decodeTransactionId } from "../wire/value-codec.js";

/** Work has what its verdicts report until a retry commits, and then the `redirects` of that retry. */
interface Work {
  readonly dependencies?: readonly TransactionId[];
  readonly redirects?: readonly NodeRedirect[] | undefined;
}

type Attempt = Pick<
  ResolvedWork["attempts"][number],
  "transaction" | "dependsOn" | "otherDependencies" | "dependencyRedirects"
>;

export type ResolutionSummary = Pick<Resolution, "dismissed" | "redirects">;

export class DependencyGraph {
  readonly #workByAttempt = new Map<TransactionId, Work>();

  /** A pending retry counts as committed, because it precedes the retries of its dependents. */
  constructor(
    resolved: readonly ResolvedWork[],
    unresolved: readonly DecidedEntry[],
    pending: readonly { transaction: Transaction }[],
  ) {
    for (const { attempts, redirects, isDismissed } of resolved) {
      this.#addWork(attempts, isDismissed ? undefined : { redirects: decodeRedirects(redirects) });
    }
    const retries = new Map(
      pending.map(({ transaction }) => [transaction.firstAttempt, transaction]),
    );
    groupAttempts(unresolved).forEach((attempts, id) => this.#addWork(attempts, retries.get(id)));
  }

  /**
   * Returns the redirects for a retry of `attempt`. The nearest dependency has precedence. The
   * result is cached, so a chain of dependents in queue order takes linear time.
   */
  listRedirects(attempt: TransactionId): NodeRedirect[] {
    const redirectsBySource = new Map<string, NodeRedirect>();
    for (const id of this.#listReachable([attempt])) {
      for (const redirect of this.#workByAttempt.get(id)?.redirects ?? []) {
        redirectsBySource.set(redirect.from, redirectsBySource.get(redirect.from) ?? redirect);
      }
    }
    const redirects = [...redirectsBySource.values()];
    this.#workByAttempt.set(attempt, { redirects });
    return redirects;
  }

  /** Returns those of `resolved` on which one of `unresolved` depends. */
  static selectDependencies(resolved: ResolvedWork[], unresolved: readonly DecidedEntry[]) {
    if (resolved.length === 0) {
      return resolved;
    }
    const reachedIds = new DependencyGraph(resolved, unresolved, []).#listReachable(
      unresolved.map(({ transaction }) => transaction.id),
    );
    return resolved.filter(({ attempts }) =>
      attempts.some(({ transaction }) => reachedIds.has(decodeTransactionId(transaction))),
    );
  }

  /** The iteration order of the result is breadth-first. */
  #listReachable(startIds: readonly TransactionId[]): Set<TransactionId> {
    const ids = new Set(startIds);
    for (const id of ids) {
      this.#workByAttempt.get(id)?.dependencies?.forEach((dependency) => ids.add(dependency));
    }
    return ids;
  }

  #addWork(attempts: readonly Attempt[], retry: Work | undefined): void {
    const work = retry ?? {
      dependencies: listDependencies(attempts),
      redirects: decodeRedirects(attempts.flatMap((attempt) => attempt.dependencyRedirects)),
    };
    attempts.forEach(({ transaction }) =>
      this.#workByAttempt.set(decodeTransactionId(transaction), work),
    );
  }
}

/**
 * Returns what the dependents of the `failed` work in `resolutions` still need of it.
 *
 * @param resolutions by first attempt
 */
export function summarizeResolvedWork(
  failed: readonly DecidedEntry[],
  resolutions: ReadonlyMap<TransactionId, ResolutionSummary>,
): ResolvedWork[] {
  return [...groupAttempts(failed)].flatMap(([id, attempts]) => {
    const { dismissed, redirects } = resolutions.get(id) ?? {};
    const isNeeded = dismissed ? listDependencies(attempts).length > 0 : redirects;
    return isNeeded
      ? create(ResolvedWorkSchema, {
          attempts,
          redirects: encodeRedirects(redirects),
          isDismissed: dismissed,
        })
      : [];
  });
}

function listDependencies(attempts: readonly Attempt[]): TransactionId[] {
  return attempts
    .flatMap(({ dependsOn, otherDependencies }) => [dependsOn ?? [], otherDependencies].flat())
    .map((id) => decodeTransactionId(id));
}

function groupAttempts(failed: readonly DecidedEntry[]): Map<TransactionId, Attempt[]> {
  const attemptsByWork = new Map<TransactionId, Attempt[]>();
  for (const { transaction, verdictMessage } of failed) {
    const id = getFirstAttempt(transaction);
    const attempt = {
      transaction: verdictMessage.transaction,
      dependsOn: verdictMessage.dependsOn,
      otherDependencies: verdictMessage.otherDependencies,
      dependencyRedirects: verdictMessage.dependencyRedirects,
    };
    attemptsByWork.set(id, [...(attemptsByWork.get(id) ?? []), attempt]);
  }
  return attemptsByWork;
}
