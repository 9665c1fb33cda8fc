/** The placeholders that stand for transactions which the store has lost. */
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import type { DeviceState } from "../generated/nomadtree/client/store_pb.js";
import { Omission, TransactionSchema } from "../generated/nomadtree/v1/transaction_pb.js";
import type { TransactionId } from "../model/ids.js";
import type { ResolutionSummary } from "../retry/dependency-graph.js";
import type { DecidedEntry, OutboxEntry } from "../store/outbox-entry.js";
import { encodeTransactionId } from "../wire/value-codec.js";

export function isEmptyPlaceholder({ transaction, bytes }: OutboxEntry): boolean {
  return (
    transaction.operations.length === 0 &&
    fromBinary(TransactionSchema, bytes).omission === Omission.DAMAGED
  );
}

export function clearOperations(entry: DecidedEntry): DecidedEntry {
  const message = { ...fromBinary(TransactionSchema, entry.bytes), operations: [] };
  const transaction = { ...entry.transaction, operations: [] };
  return { ...entry, transaction, bytes: toBinary(TransactionSchema, message) };
}

/** Returns the empty placeholders in `failed` that `resolutions` dismiss, and whose work was unsent. */
export function collectLostNonces(
  failed: readonly DecidedEntry[],
  resolutions: ReadonlyMap<TransactionId, ResolutionSummary>,
): DeviceState["lostNonces"] {
  const nonces: DeviceState["lostNonces"] = {};
  for (const entry of failed) {
    const { sequence, transaction, verdict } = entry;
    if (
      resolutions.get(transaction.id)?.dismissed &&
      verdict.status === "invalid" &&
      verdict.error.code === "MALFORMED" &&
      isEmptyPlaceholder(entry)
    ) {
      nonces[sequence.toString()] = encodeTransactionId(transaction.id).nonce;
    }
  }
  return nonces;
}
