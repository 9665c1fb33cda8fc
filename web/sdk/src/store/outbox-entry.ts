import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import * as wire from "../generated/nomadtree/v1/transaction_pb.js";
import { StoredEntrySchema, type StoredEntry } from "../generated/nomadtree/web/store_pb.js";
import type { Transaction, Verdict } from "../model/transaction.js";
import { decodeTransaction } from "../wire/transaction-codec.js";
import { decodeVerdict } from "../wire/verdict-codec.js";

/** A transaction that this store queued. */
export interface OutboxEntry {
  /** The position in queue order, from 1. */
  readonly sequence: bigint;
  readonly transaction: Transaction;
  readonly epoch: number;
  readonly storeSecret: bigint;
  readonly pendingPredecessorCount: number;
  /** The serialized transaction. Every upload sends these bytes. */
  readonly bytes: Uint8Array;
  /** Both are undefined while the transaction is pending. */
  readonly verdict?: Verdict | undefined;
  readonly verdictMessage?: wire.Verdict | undefined;
}

export interface DecidedEntry extends OutboxEntry {
  readonly verdict: Verdict;
  readonly verdictMessage: wire.Verdict;
}

export function isDecided(entry: OutboxEntry): entry is DecidedEntry {
  return entry.verdict !== undefined;
}

export function attachVerdict(entry: OutboxEntry, verdictMessage: wire.Verdict): DecidedEntry {
  return { ...entry, verdict: decodeVerdict(verdictMessage), verdictMessage };
}

export function encodeEntry({ sequence, bytes, verdictMessage }: OutboxEntry): Uint8Array {
  const record = { sequence, transaction: bytes, verdict: verdictMessage };
  return toBinary(StoredEntrySchema, create(StoredEntrySchema, record));
}

export function decodeEntry(record: StoredEntry): OutboxEntry {
  const { sequence, transaction: bytes, verdict } = record;
  const message = fromBinary(wire.TransactionSchema, bytes);
  const { epoch, storeSecret, pendingPredecessorCount } = message;
  const transaction = decodeTransaction(message);
  const entry = { sequence, transaction, epoch, storeSecret, pendingPredecessorCount, bytes };
  return verdict ? attachVerdict(entry, verdict) : entry;
}
