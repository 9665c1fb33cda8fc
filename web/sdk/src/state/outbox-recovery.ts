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
import { attachVerdict, decodeEntry, isDecided, type OutboxEntry } from "../store/outbox-entry.js";
import { decodeTransactionId, encodeTransactionId } from "../wire/value-codec.js";
import { isEmptyPlaceholder } from "./lost-entries.js";
import type { Outbox } from "./outbox.js";

/** SDK 0.3.0 appended the transaction of a dismissed placeholder under its nonce times this. */
const NONCE_MULTIPLIER = 0x9e3779b97f4a7c15n;

/**
 * Returns whether a loss is unresolved or was dismissed, and all entries are covered. The server can know a recovered
 * transaction at its former position in the chain, and its successors then skip the entries between.
 */
export function canRecoverEntries(
  { state }: DeviceStore,
  { pending, uncovered, unresolved }: Outbox,
): boolean {
  return (
    pending.length + uncovered.length === 0 &&
    (Object.keys(state.lostNonces).length > 0 || unresolved.some(isEmptyPlaceholder))
  );
}

/** Fills each empty placeholder that has the ID of a found transaction, and appends the others. */
export async function recoverEntries(store: DeviceStore, outbox: Outbox): Promise<void> {
  const { homeKey, lostNonces } = store.state;
  const newLostNonces: typeof lostNonces = {};
  const appended = new Map<bigint, OutboxEntry>();
  let last = outbox.last;
  for (const original of await store.readReplacedEntries()) {
    const { nonce } = encodeTransactionId(original.transaction.id);
    const lostNonce = lostNonces[original.sequence.toString()] ?? 0n;
    if (
      !last ||
      isEmptyPlaceholder(original) ||
      // The loss of a retry or dismissal has left its refusal unresolved.
      getResolvedIds(original.transaction).length > 0 ||
      lostNonce === BigInt.asUintN(64, nonce * NONCE_MULTIPLIER)
    ) {
      continue;
    }
    // A store that had lost its identity has a new home key. Node IDs depend only on the nonce.
    const id = create(TransactionIdSchema, { homeKey, nonce });
    const current = await store.findDecidedEntry(decodeTransactionId(id));
    if (current) {
      const { sequence, bytes } = current;
      const isUnresolved = store.state.unresolvedSequences.includes(sequence);
      if (
        isDecided(current) &&
        isEmptyPlaceholder(current) &&
        (isUnresolved || lostNonce === nonce)
      ) {
        const entry = createRecoveredEntry(
          original,
          sequence,
          fromBinary(TransactionSchema, bytes),
        );
        await outbox.fillPlaceholder(attachVerdict(entry, current.verdictMessage));
      }
    } else if (
      !appended.has(nonce) &&
      (lostNonce !== 0n || !(await hasExpired(store, original.sequence)))
    ) {
      last = createRecoveredEntry(original, last.sequence + 1n, {
        id,
        predecessorNonce: encodeTransactionId(last.transaction.id).nonce,
        pendingPredecessorCount: appended.size,
        storeSecret: last.storeSecret,
      });
      appended.set(nonce, last);
      newLostNonces[original.sequence.toString()] = 0n;
    }
  }
  if (appended.size > 0) {
    await outbox.append([...appended.values()], homeKey, {
      ...store.state.lostNonces,
      ...newLostNonces,
    });
  }
  await recoverAttachments(store, outbox);
}

/** An upload names its transaction, which can have been recovered under a new home key. */
async function recoverAttachments(store: DeviceStore, outbox: Outbox): Promise<void> {
  const { attachments } = outbox;
  const { homeKey } = store.state;
  await attachments.adoptReplaced();
  for (const record of attachments.records) {
    if (record.transaction && record.transaction.homeKey !== homeKey) {
      const transaction = { ...record.transaction, homeKey };
      const id = decodeTransactionId(transaction);
      if (outbox.isPending(id) || (await store.findDecidedEntry(id))) {
        await attachments.updateRecord(record, { transaction });
      }
    }
  }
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
