/**
 * Makes a damaged outbox a complete chain again, as the Java SDK's `OutboxRepair`. Each lost entry
 * becomes a placeholder, under the nonce that its successor names, and all entries from the first
 * damaged one on are pending. The server repeats the verdicts that it has, and makes the other
 * placeholders invalid, which reports the loss to the device and the office.
 */
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Omission, TransactionSchema } from "../generated/nomadtree/v1/transaction_pb.js";
import { StoredEntrySchema } from "../generated/nomadtree/web/store_pb.js";
import { drawKey, parseKey } from "../model/ids.js";
import type { DeviceStore } from "../store/device-store.js";
import { decodeEntry, isDecided, type OutboxEntry } from "../store/outbox-entry.js";
import { encodeTransactionId } from "../wire/value-codec.js";
import { Outbox } from "./outbox.js";

const LABEL = "damaged";

type EntriesBySequence = ReadonlyMap<bigint, OutboxEntry>;

/** @param hasUnknownLoss whether entries after the store's `outboxEnd` can have been lost */
export async function loadRepairedOutbox(
  store: DeviceStore,
  hasUnknownLoss: boolean,
): Promise<Outbox> {
  const outbox = await Outbox.load(store);
  store.outboxEnd = store.computeOutboxEnd(outbox.last);
  const { coveredSequence, unresolvedSequences } = store.state;
  const endSequence = store.outboxEnd?.sequence ?? 0n;
  const loaded = [...outbox.uncovered, ...outbox.pending, ...(outbox.last ? [outbox.last] : [])];
  const intact = new Map(loaded.map((entry) => [entry.sequence, entry]));
  const lastDecidedSequence = outbox.uncovered.at(-1)?.sequence ?? coveredSequence;
  const isUsable = (entry: OutboxEntry | undefined) =>
    entry && (isDecided(entry) || entry.sequence > lastDecidedSequence);
  // The last entry is required even if it is covered, because its successor will name it.
  let firstSequence = coveredSequence === endSequence ? endSequence || 1n : coveredSequence + 1n;
  while (isUsable(intact.get(firstSequence))) {
    firstSequence++;
  }
  const isKept = (sequence: bigint) => sequence < firstSequence;
  const refusalSequences = new Set(outbox.unresolved.map(({ sequence }) => sequence));
  const expectedRefusals = unresolvedSequences.filter(isKept);
  const intactRefusals = expectedRefusals.filter((sequence) => refusalSequences.has(sequence));
  // A loss that has no position in the chain gets a placeholder at its end.
  const hasLostRefusal = intactRefusals.length < expectedRefusals.length;
  const lastSequence = endSequence + (hasUnknownLoss || hasLostRefusal ? 1n : 0n);
  if (firstSequence > lastSequence) {
    return outbox;
  }
  const homeKey = store.state.homeKey || drawKey();
  const entries: OutboxEntry[] = [];
  for (let sequence = firstSequence; sequence <= lastSequence; sequence++) {
    const predecessor = entries.at(-1) ?? intact.get(sequence - 1n);
    const transaction =
      intact.get(sequence)?.bytes ??
      encodePlaceholder(
        store,
        outbox,
        { homeKey, nonce: getNonce(sequence, intact, store) },
        predecessor,
      );
    entries.push(decodeEntry(create(StoredEntrySchema, { sequence, transaction })));
  }
  const state = {
    homeKey,
    coveredSequence: isKept(coveredSequence) ? coveredSequence : firstSequence - 1n,
    unresolvedSequences: intactRefusals,
  };
  const changed = entries.filter(
    ({ sequence }) => !intact.has(sequence) || intact.get(sequence)?.verdict,
  );
  await store.write({ state, deletedEntries: changed, entries: changed });
  return Outbox.load(store);
}

/**
 * The lost entry can have hidden a download from its successors, so its base is as low as the
 * store's pin is known to allow: that of the nearest pending entry, preferably an earlier one.
 */
function encodePlaceholder(
  { state }: DeviceStore,
  outbox: Outbox,
  id: { homeKey: bigint; nonce: bigint },
  predecessor: OutboxEntry | undefined,
): Uint8Array {
  const nearest = predecessor && !isDecided(predecessor) ? predecessor : outbox.pending[0];
  const placeholder = create(TransactionSchema, {
    id,
    base: nearest ? parseKey(nearest.transaction.base) : state.watermark,
    epoch: (nearest ?? state).epoch,
    predecessorNonce: predecessor ? encodeTransactionId(predecessor.transaction.id).nonce : 0n,
    storeSecret: outbox.last?.storeSecret ?? drawKey(),
    metadata: { label: LABEL },
    omission: Omission.DAMAGED,
  });
  return toBinary(TransactionSchema, placeholder);
}

function getNonce(sequence: bigint, intact: EntriesBySequence, { outboxEnd }: DeviceStore): bigint {
  const successor = intact.get(sequence + 1n);
  if (successor) {
    return fromBinary(TransactionSchema, successor.bytes).predecessorNonce;
  }
  return sequence === outboxEnd?.sequence ? outboxEnd.nonce : drawKey();
}
