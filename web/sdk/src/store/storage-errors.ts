import { describeError, NomadtreeError } from "../model/errors.js";
import { SqliteError } from "./sqlite/sql-database.js";

/** A store that cannot be read for longer counts as damaged, and opens without what is unreadable. */
export const MAX_OUTAGE_MILLIS = 10 * 60_000;

/** A browser keeps a large value in a file of its own, and reports that file's loss by this name. */
export function isUnreadable(error: unknown): boolean {
  const { name, code } = error as { name?: unknown; code?: unknown };
  return (
    name === "NotReadableError" ||
    code === "EIO" ||
    (error instanceof SqliteError && error.isDamage)
  );
}

/** A write has failed, but the next open can find it. */
export class WriteInDoubtError extends Error {
  constructor(cause: unknown) {
    super(describeError(cause), { cause });
  }
}

/** Returns whether `error`, or one of its causes, is a `WriteInDoubtError`. */
export function isWriteInDoubt(error: unknown): boolean {
  return (
    error instanceof WriteInDoubtError || (error instanceof Error && isWriteInDoubt(error.cause))
  );
}

export async function callStorage<T>(verb: string, action: () => Promise<T>): Promise<T> {
  try {
    return await action();
  } catch (cause) {
    throw createStoreError(verb, cause);
  }
}

export function createStoreError(verb: string, cause: unknown): NomadtreeError {
  const reason =
    cause instanceof Error && cause.name === "QuotaExceededError"
      ? "the browser's storage quota is exceeded"
      : describeError(cause);
  return new NomadtreeError("STORE_FAILED", `cannot ${verb} the store: ${reason}`, { cause });
}

export function ignoreUnreadable(error: unknown): undefined {
  if (!isUnreadable(error)) {
    throw error;
  }
}
