import type { ErrorCode as WireErrorCode } from "../generated/nomadtree/v1/error_pb.js";
import type { GuardFailure as WireGuardFailure } from "../generated/nomadtree/v1/transaction_pb.js";
import type { TransactionId } from "./ids.js";

/** The protocol's error codes, and `STORE_FAILED` for the device's own storage. */
export type ErrorCode = keyof typeof WireErrorCode | "STORE_FAILED";

/** Why a guard is false. */
export type GuardFailure = keyof typeof WireGuardFailure;

/** An error with a stable code. */
export class NomadtreeError extends Error {
  override name = "NomadtreeError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }

  /** Whether the same request can succeed later. */
  get isTransient(): boolean {
    return this.code === "UNAVAILABLE" || this.code === "OVERLOADED" || this.code === "INTERNAL";
  }
}

/** The guard of an operation is false in the local view. The operation has no effect. */
export class GuardError extends NomadtreeError {
  override name = "GuardError";

  constructor(
    readonly failure: GuardFailure,
    message: string,
  ) {
    super("GUARD_FALSE_AT_BASE", message);
  }
}

/**
 * The disk failed during a save, and also refused to undo it. After the next open, each of
 * `transactionIds` is either pending or unknown to the device. Look it up before saving it again.
 */
export class SaveOutcomeUnknownError extends NomadtreeError {
  override name = "SaveOutcomeUnknownError";

  constructor(
    readonly transactionIds: readonly TransactionId[],
    cause: unknown,
  ) {
    super(
      "STORE_FAILED",
      `transaction ${transactionIds.join(", ")} can be pending after the next open: ${describeError(cause)}`,
      { cause },
    );
  }
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Throws `MALFORMED` unless `condition` holds. */
export function checkFormat(condition: boolean, message: string): asserts condition {
  if (!condition) {
    throw new NomadtreeError("MALFORMED", message);
  }
}

/** Throws `LIMIT_EXCEEDED` if `actual` is above `limit`. */
export function checkLimit(description: string, actual: number, limit: number): void {
  if (actual > limit) {
    throw new NomadtreeError(
      "LIMIT_EXCEEDED",
      `${description} is ${actual}; the limit is ${limit}`,
    );
  }
}

/** Throws `MALFORMED` if `result`, of a callback that adds operations, is a promise. */
export function checkSynchronous(result: unknown): void {
  if (result instanceof Promise) {
    // It fails at its next operation, for the reason that is reported below.
    result.catch(() => undefined);
  }
  checkFormat(!(result instanceof Promise), "the callback of a transaction must not be async");
}
