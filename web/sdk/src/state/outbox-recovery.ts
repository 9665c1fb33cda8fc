/**
 * Returns the transactions of pages that are readable again to the outbox, as the Java SDK's
 * `OutboxRecovery`. Each becomes a placeholder that has its operations: a refusal that a person can
 * retry. It must not commit by itself, because its author can have entered it again, and later
 * transactions were made without it.
 */
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import {
  Omission,
  TransactionSchema,
  type Transaction,
} from "../generated/nomadtree/v1/transaction_pb.js";
import { TransactionIdSchema } from "../generated/nomadtree/v1/transaction_pb.js";
import { StoredEntrySchema } from "../generated/nomadtree/web/store_pb.js";
import { getResolvedIds } from "../model/transaction.js";
import type { DeviceStore } from "../store/device-store.js";
import { attachVerdict, decodeEntry, type OutboxEntry } from "../store/outbox-entry.js";
import { decodeTransactionId, encodeTransactionId } from "../wire/value-codec.js";
import type { Outbox } from "./outbox.js";

/**
 * Returns whether a loss is unresolved, and all entries are covered. The server can know a recovered
 * transaction at its former position in the chain, and its successors then skip the entries between.
 */
export function canRecoverEntries({ pending, uncovered, unresolved }: Outbox): boolean {
  return pending.length + uncovered.length === 0 && unresolved.some(isEmptyPlaceholder);
}

/** Fills each empty placeholder that has the ID of a found transaction, and appends the others. */
export async function recoverEntries(store: DeviceStore, outbox: Outbox): Promise<void> {
  const { homeKey } = store.state;
  const appended = new Map<bigint, OutboxEntry>();
  let last = outbox.last;
  for (const found of await store.readReplacedEntries()) {
    // The loss of a retry or dismissal has left its refusal unresolved.
    if (!last || isEmptyPlaceholder(found) || getResolvedIds(found.transaction).length > 0) {
      continue;
    }
    // A store that had lost its identity has a new home key. Node IDs depend only on the nonce.
    const id = create(TransactionIdSchema, {
      ...encodeTransactionId(found.transaction.id),
      homeKey,
    });
    const textId = decodeTransactionId(id);
    const placeholder = outbox.unresolved.find(({ transaction }) => transaction.id === textId);
    if (placeholder && isEmptyPlaceholder(placeholder)) {
      const { sequence, bytes, verdictMessage } = placeholder;
      const entry = createRecoveredEntry(found, sequence, fromBinary(TransactionSchema, bytes));
      await outbox.replaceRefusal(attachVerdict(entry, verdictMessage));
    } else if (
      !appended.has(id.nonce) &&
      !(await store.findDecidedEntry(textId)) &&
      !(await hasExpired(store, found.sequence))
    ) {
      last = createRecoveredEntry(found, last.sequence + 1n, {
        id,
        predecessorNonce: encodeTransactionId(last.transaction.id).nonce,
        pendingPredecessorCount: appended.size,
        storeSecret: last.storeSecret,
      });
      appended.set(id.nonce, last);
    }
  }
  if (appended.size > 0) {
    await outbox.append([...appended.values()], homeKey);
  }
}

function isEmptyPlaceholder({ transaction, bytes }: OutboxEntry): boolean {
  return (
    transaction.operations.length === 0 &&
    fromBinary(TransactionSchema, bytes).omission === Omission.DAMAGED
  );
}

/** Returns whether the entry at `sequence` was resolved and deleted. */
async function hasExpired(store: DeviceStore, sequence: bigint): Promise<boolean> {
  const [next] = await store.readEntries(sequence, 1);
  return next !== undefined && next.sequence > sequence;
}

type ChainPosition = Pick<
  Transaction,
  "id" | "predecessorNonce" | "pendingPredecessorCount" | "storeSecret"
>;

function createRecoveredEntry(
  found: OutboxEntry,
  sequence: bigint,
  { id, predecessorNonce, pendingPredecessorCount, storeSecret }: ChainPosition,
): OutboxEntry {
  const transaction = toBinary(TransactionSchema, {
    ...fromBinary(TransactionSchema, found.bytes),
    id,
    predecessorNonce,
    pendingPredecessorCount,
    storeSecret,
    omission: Omission.DAMAGED,
  });
  return decodeEntry(create(StoredEntrySchema, { sequence, transaction }));
}
