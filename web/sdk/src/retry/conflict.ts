import { GuardError, type GuardFailure } from "../model/errors.js";
import type { NodeId } from "../model/ids.js";
import type { Loss } from "../model/observed-hash.js";
import type { Operation } from "../model/operation.js";
import type { Value } from "../model/values.js";

/**
 * What the view displays of the facts that an operation depends on. A property is undefined if it
 * belongs to another kind of operation, or if the view does not carry the fact.
 */
export interface CurrentFacts {
  /** What a `set` or `repoint` overwrites. */
  readonly value?: Value | undefined;
  /** What a `move` overwrites. */
  readonly parent?: NodeId | undefined;
  /** What a `rename` overwrites. */
  readonly name?: string | undefined;
  /** What an `expectChildren` validates, sorted. */
  readonly children?: readonly NodeId[];
  /** What a `delete` or `merge` discards. */
  readonly discarded?: readonly Loss[];
}

/** An operation that would fail in a retry, and what it would now overwrite or discard. */
export interface RetryConflict {
  /** In the attempt that is retried. */
  readonly operationIndex: number;
  /** As the retry would replay it, with what its author observed. */
  readonly operation: Operation;
  readonly failure: GuardFailure;
  readonly message: string;
  readonly current: CurrentFacts;
  /**
   * Identifies the operation and `current`. It is undefined if consent does not help, so that the
   * operation must be redirected, replaced or skipped.
   */
  readonly consentToken: string | undefined;
}

/** A retry has operations that fail on the local view. Nothing is queued. */
export class RetryConflictError extends GuardError {
  override name = "RetryConflictError";

  constructor(readonly conflicts: readonly [RetryConflict, ...RetryConflict[]]) {
    const [{ operationIndex, operation, failure, message }] = conflicts;
    super(failure, `operation ${operationIndex} (${operation.op}) fails in a retry: ${message}`);
  }
}
