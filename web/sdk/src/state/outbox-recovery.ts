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
import type { NodeId, TransactionId } from "../model/ids.js";
import { findCreatedNode, mapNodes } from "../model/operation.js";
import { getResolvedIds } from "../model/transaction.js";
import type { DeviceStore } from "../store/device-store.js";
import { attachVerdict, decodeEntry, type OutboxEntry } from "../store/outbox-entry.js";
import { encodeTransaction } from "../wire/transaction-codec.js";
import { decodeTransactionId, encodeTransactionId } from "../wire/value-codec.js";
import { isEmptyPlaceholder } from "./lost-entries.js";
import type { Outbox } from "./outbox.js";

/**
 * The server has resolved the ID of a dismissed placeholder. Multiplying by this odd number gives its
 * transaction another non-zero nonce, which is the same in each copy of the store.
 */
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
  const newLostNonces = { ...lostNonces };
  const newNodeIds = new Map<NodeId, NodeId>();
  const appended = new Map<bigint, OutboxEntry>();
  let last = outbox.last;
  for (const original of await store.readReplacedEntries()) {
    // The loss of a retry or dismissal has left its refusal unresolved.
    if (!last || isEmptyPlaceholder(original) || getResolvedIds(original.transaction).length > 0) {
      continue;
    }
    const { nonce } = encodeTransactionId(original.transaction.id);
    const lostNonce = lostNonces[original.sequence.toString()] ?? 0n;
    const derivedNonce = BigInt.asUintN(64, nonce * NONCE_MULTIPLIER);
    // It has returned, but a restore can reopen the placeholder that has its former ID.
    if (lostNonce === derivedNonce) {
      continue;
    }
    // A store that had lost its identity has a new home key. Node IDs depend only on the nonce.
    const id = create(TransactionIdSchema, {
      homeKey,
      nonce: nonce === lostNonce ? derivedNonce : nonce,
    });
    const textId = decodeTransactionId(id);
    const placeholder = outbox.unresolved.find(({ transaction }) => transaction.id === textId);
    if (placeholder && isEmptyPlaceholder(placeholder)) {
      const { sequence, bytes, verdictMessage } = placeholder;
      const found = remapNodeIds(original, textId, newNodeIds);
      const entry = createRecoveredEntry(found, sequence, fromBinary(TransactionSchema, bytes));
      await outbox.replaceRefusal(attachVerdict(entry, verdictMessage));
    } else if (
      !appended.has(id.nonce) &&
      !(await store.findDecidedEntry(textId)) &&
      (lostNonce !== 0n || !(await hasExpired(store, original.sequence)))
    ) {
      const found = remapNodeIds(original, textId, newNodeIds);
      last = createRecoveredEntry(found, last.sequence + 1n, {
        id,
        predecessorNonce: encodeTransactionId(last.transaction.id).nonce,
        pendingPredecessorCount: appended.size,
        storeSecret: last.storeSecret,
      });
      appended.set(id.nonce, last);
      newLostNonces[found.sequence.toString()] = id.nonce === derivedNonce ? derivedNonce : 0n;
    }
  }
  if (appended.size > 0) {
    await outbox.append([...appended.values()], homeKey, newLostNonces);
  }
}

/** Applies `newNodeIds` to the operations of `entry`, and adds the nodes whose IDs `newId` changes. */
function remapNodeIds(
  entry: OutboxEntry,
  newId: TransactionId,
  newNodeIds: Map<NodeId, NodeId>,
): OutboxEntry {
  const operations = entry.transaction.operations.map((operation, index) => {
    const mapped = mapNodes(operation, (node) => newNodeIds.get(node) ?? node);
    const formerNode = findCreatedNode(entry.transaction.id, index, operation);
    const newNode = findCreatedNode(newId, index, mapped);
    if (formerNode && newNode && formerNode !== newNode) {
      newNodeIds.set(formerNode, newNode);
    }
    return mapped;
  });
  const transaction = { ...entry.transaction, operations };
  return newNodeIds.size === 0
    ? entry
    : {
        ...entry,
        transaction,
        bytes: encodeTransaction(transaction, { ...entry, predecessorNonce: 0n }),
      };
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
