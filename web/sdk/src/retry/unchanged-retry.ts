import { dequal } from "dequal";
import { findCreatedNode } from "../model/operation.js";
import { getFirstAttempt, type Transaction } from "../model/transaction.js";
import { encodeKind } from "../wire/transaction-codec.js";

/** Returns whether `retry` repeats the work of `attempt` unchanged, and so shares its receipt. */
export function isUnchangedRetry(attempt: Transaction, retry: Transaction): boolean {
  return (
    retry.firstAttempt === getFirstAttempt(attempt) &&
    dequal(normalizeWork(attempt), normalizeWork(retry))
  );
}

function normalizeWork({ id, firstAttempt, operations }: Transaction): unknown[] {
  return operations
    .map((operation, index) => {
      const normalized = {
        ...operation,
        predictsFallback: undefined,
        id: findCreatedNode(id, index, operation),
      };
      return encodeKind(normalized);
    })
    .slice(firstAttempt ? 1 : 0);
}
