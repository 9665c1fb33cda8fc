import { describeError, NomadtreeError } from "../model/errors.js";

/** A browser keeps a large value in a file of its own, and reports that file's loss by this name. */
export function isUnreadable(error: unknown): boolean {
  const { name, code } = error as { name?: unknown; code?: unknown };
  return name === "NotReadableError" || code === "EIO" || code === "LEVEL_CORRUPTION";
}

export async function callStorage<T>(verb: string, action: () => Promise<T>): Promise<T> {
  try {
    return await action();
  } catch (cause) {
    const reason =
      cause instanceof Error && cause.name === "QuotaExceededError"
        ? "the browser's storage quota is exceeded"
        : describeError(cause);
    throw new NomadtreeError("STORE_FAILED", `cannot ${verb} the store: ${reason}`, { cause });
  }
}

export function ignoreUnreadable(error: unknown): undefined {
  if (!isUnreadable(error)) {
    throw error;
  }
}
