/** The placeholders that stand for transactions which the store has lost. */
import { fromBinary } from "@bufbuild/protobuf";
import type { DeviceState } from "../generated/nomadtree/client/store_pb.js";
import { Omission, TransactionSchema } from "../generated/nomadtree/v1/transaction_pb.js";
import type { TransactionId } from "../model/ids.js";
import type { ResolutionSummary } from "../retry/dependency-graph.js";
import type { DecidedEntry, OutboxEntry } from "../store/outbox-entry.js";
import { encodeTransactionId } from "../wire/value-codec.js";

export function isEmptyPlaceholder(entry: OutboxEntry): boolean {
  return entry.transaction.operations.length === 0 && isPlaceholder(entry);
}

/** Returns whether `entry` has its operations again, and the server has refused none of them. */
export function isRecoveredPlaceholder(entry: DecidedEntry): boolean {
  return (
    entry.transaction.operations.length > 0 &&
    entry.verdict.status === "invalid" &&
    isPlaceholder(entry)
  );
}

function isPlaceholder({ bytes }: OutboxEntry): boolean {
  return fromBinary(TransactionSchema, bytes).omission === Omission.DAMAGED;
}

/** Returns the empty placeholders in `failed` that `resolutions` dismiss, and whose work can be unsent. */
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
      isEmptyPlaceholder(entry)
    ) {
      nonces[sequence.toString()] = encodeTransactionId(transaction.id).nonce;
    }
  }
  return nonces;
}
