import type { ErrorCode, GuardFailure } from "./errors.js";
import type { NodeId, Timestamp, TransactionId } from "./ids.js";
import type { Operation } from "./operation.js";
import type { Value } from "./values.js";

export interface Metadata {
  readonly label: string;
  /** The key by which support finds the transaction. */
  readonly businessKey: string;
  readonly deviceTimeMillis: number;
}

export interface NodeRedirect {
  readonly from: NodeId;
  readonly to: NodeId;
}

export interface Transaction {
  readonly id: TransactionId;
  /** The watermark that the author saw. */
  readonly base: Timestamp;
  readonly operations: readonly Operation[];
  readonly metadata: Metadata;
  /** Only in a retry: the first attempt of this work. */
  readonly firstAttempt?: TransactionId | undefined;
  /** Only in a retry: the nodes that it and the earlier attempts have replaced. */
  readonly redirects?: readonly NodeRedirect[] | undefined;
  /** A later release made it, so `operations` is empty, and this SDK cannot retry it. */
  readonly hasUnknownFields?: true;
}

/** A committed operation. `op`, `node` and `author` are missing if the reader may not read it. */
export interface CommittedOperation {
  readonly transaction: TransactionId;
  readonly operationIndex: number;
  readonly commitTimestamp: Timestamp;
  readonly op: Operation["op"] | undefined;
  readonly node: NodeId | undefined;
  readonly author: string | undefined;
}

/** The transaction is durable on the cluster, exactly once. */
export interface CommittedVerdict {
  readonly status: "committed";
  readonly transaction: TransactionId;
  /** The commit timestamp. */
  readonly timestamp: Timestamp;
  /** The operations whose `otherwise` list ran. */
  readonly fallbackIndexes: readonly number[];
  /** Only after a restore: those of `fallbackIndexes` that had not run at the first commit. */
  readonly newFallbackIndexes?: readonly number[];
  /** The operations that overwrote or discarded something other than what they observed. */
  readonly unobservedIndexes?: readonly number[];
  /** The node IDs that merges forwarded. */
  readonly redirects: readonly { operationIndex: number; from: NodeId; to: NodeId }[];
}

interface FailedVerdict {
  readonly transaction: TransactionId;
  /** The position in commit order at which the guards were evaluated. */
  readonly timestamp: Timestamp;
  /** The operation that failed. */
  readonly operationIndex: number;
  readonly guardFailure: GuardFailure;
  /** The failed transaction whose effect this one needed. */
  readonly dependsOn: TransactionId | undefined;
  /** Set if the work was recovered after a restore, and waits in the inbox. */
  readonly waiting?: Waiting;
}

/** Why recovered work cannot commit as in its original order. */
export interface Waiting {
  /** The operations whose data later work has written. A person applies or skips each. */
  readonly conflictingIndexes: readonly number[];
  /** The write that stopped the work, if one is known. */
  readonly conflict: CommittedOperation | undefined;
}

/** An operation that the device had not seen conflicts with the transaction. */
export interface RefusedVerdict extends FailedVerdict {
  readonly status: "refused";
  readonly conflict: CommittedOperation;
  /**
   * What a refused edit would have overwritten. A parent is a live reference, and a name a string.
   * It is missing above 1 KiB, or if the token may no longer read it.
   */
  readonly foundValue?: Value;
}

/** The transaction is malformed or not authorized, or a guard was false at its base. */
export interface InvalidVerdict extends FailedVerdict {
  readonly status: "invalid";
  readonly error: { readonly code: ErrorCode; readonly message: string };
  /** If a renamed field is the cause: the renamed fields that the transaction uses. */
  readonly renamedFields?: readonly RenamedField[];
}

export interface RenamedField {
  readonly node: NodeId;
  readonly name: string;
  readonly newName: string;
  /** An operation overwrites the field, and its value has not been migrated yet. */
  readonly hasValue: boolean;
}

export type Verdict = CommittedVerdict | RefusedVerdict | InvalidVerdict;

/** A refused or invalid attempt of work that nobody has dismissed or retried with success. */
export interface Refusal {
  readonly transaction: Transaction;
  readonly verdict: RefusedVerdict | InvalidVerdict;
  /** The attempts before this one, oldest first. A retry finds the dependents by them. */
  readonly earlierAttempts?: readonly EarlierAttempt[];
  /** Those with which the work that it depends on has been retried. Its retry inherits them. */
  readonly dependencyRedirects?: readonly NodeRedirect[] | undefined;
}

export type EarlierAttempt = Pick<FailedVerdict, "transaction" | "timestamp" | "dependsOn">;

/** The committed retry or dismissal of a refused or invalid transaction. */
export interface Resolution {
  readonly resolvedBy: CommittedOperation;
  readonly dismissed: boolean;
  /** Those of the retry. */
  readonly redirects?: readonly NodeRedirect[] | undefined;
}

export interface ResolvedRefusal extends Resolution {
  /** The latest failed attempt of the work. */
  readonly transaction: Transaction;
}

/** A transaction that has committed, for the first time or as a resend after a restore. */
export interface Commit {
  readonly transaction: Transaction;
  readonly verdict: CommittedVerdict;
}

/** Returns the ID that all attempts of the work of `attempt` share. */
export function getFirstAttempt(attempt: Transaction): TransactionId {
  return attempt.firstAttempt ?? attempt.id;
}

/** Returns whether `verdict` is the failure of work that was recovered after a restore. */
export function isWaiting(verdict: Verdict): boolean {
  return verdict.status !== "committed" && verdict.waiting !== undefined;
}

/**
 * A dismissal holds no work, so a failed one needs no resolution of its own. A retry of it, which
 * the outboxes of SDKs before 0.4.0 can hold, is a dismissal too.
 */
export function isDismissal({ operations, firstAttempt }: Transaction): boolean {
  const last = operations.at(-1);
  return operations.length <= (firstAttempt ? 2 : 1) && last?.op === "resolve" && last.dismissed;
}

/** Returns the transactions that `transaction` retries or dismisses. */
export function getResolvedIds(transaction: Transaction): TransactionId[] {
  return transaction.operations.flatMap((operation) =>
    operation.op === "resolve" ? [operation.transaction] : [],
  );
}
