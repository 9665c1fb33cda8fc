import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { TimeCorrections } from "../generated/nomadtree/v1/time_pb.js";
import { checkFormat } from "./errors.js";

declare const brand: unique symbol;

/** The stable identity of a node, as 40 hexadecimal digits: placement key, group and ordinal. */
export type NodeId = string & { readonly [brand]: "NodeId" };

/** 32 hexadecimal digits: the home key of the store, and a nonce. */
export type TransactionId = string & { readonly [brand]: "TransactionId" };

/** 16 hexadecimal digits. Timestamps compare as strings in commit order. */
export type Timestamp = string & { readonly [brand]: "Timestamp" };

/**
 * Where an inserted node is stored: in its parent's partition, beside it, in its region, or on any
 * shard.
 */
export type Placement = "inherit" | "near" | "regional" | "spread";

export const ROOT_ID = "0".repeat(40) as NodeId;

/** The timestamp of the empty tree. */
export const ZERO_TIMESTAMP = "0".repeat(16) as Timestamp;

const KEY_LENGTH = 16;
/** The leading digits of a placement key that are the parent's. */
const PREFIX_LENGTHS = { near: 8, regional: 4, spread: 0 };
const ENSURED_ORDINAL = "ffffffff";
/** The ordinals of a first attempt's inserts are below this. */
const MIN_ADDED_ORDINAL = 2 ** 20;
const MAX_ADDED_ORDINAL = 2 ** 31 - 1;
const MILLIS_SHIFT = 22n;
const EPOCH_MILLIS = Date.UTC(2025, 0, 1);

function checkDigits(text: string, digitCount: number, description: string): string {
  checkFormat(
    text.length === digitCount && /^[0-9a-f]*$/.test(text),
    `${description} "${text}" is not ${digitCount} lower-case hexadecimal digits`,
  );
  return text;
}

export function parseNodeId(text: string): NodeId {
  return checkDigits(text, 40, "node ID") as NodeId;
}

export function parseTransactionId(text: string): TransactionId {
  return checkDigits(text, 32, "transaction ID") as TransactionId;
}

export function parseTimestamp(text: string): Timestamp {
  return checkDigits(text, 16, "timestamp") as Timestamp;
}

/** Formats an unsigned 64-bit integer with a fixed width. */
export function formatKey(value: bigint): string {
  return value.toString(16).padStart(KEY_LENGTH, "0");
}

export function parseKey(digits: string): bigint {
  return BigInt(`0x${digits}`);
}

export function toTimestamp(value: bigint): Timestamp {
  return formatKey(value) as Timestamp;
}

/** Returns the date of `timestamp` in a cluster that has `timeCorrections`. */
export function toDate(timestamp: Timestamp, timeCorrections: TimeCorrections | undefined): Date {
  const value = parseKey(timestamp);
  let millis = (value >> MILLIS_SHIFT) + BigInt(EPOCH_MILLIS);
  for (const { firstTimestamp, unixMillis, scaleShift } of timeCorrections?.corrections ?? []) {
    if (value >= firstTimestamp) {
      millis = unixMillis + ((value - firstTimestamp) >> (MILLIS_SHIFT - BigInt(scaleShift)));
    } else if (millis > unixMillis) {
      millis = unixMillis;
    }
  }
  return new Date(Number(millis));
}

/** Returns a random, non-zero 64-bit integer. */
export function drawKey(): bigint {
  const [key] = crypto.getRandomValues(new BigUint64Array(1));
  return key !== undefined && key !== 0n ? key : drawKey();
}

/** Returns the placement key of a child of `parent`, or undefined if it is the parent's. */
export function drawPlacementKey(parent: NodeId, placement: Placement): string | undefined {
  if (placement === "inherit") {
    return undefined;
  }
  const prefix = parent.slice(0, PREFIX_LENGTHS[placement]);
  return prefix + formatKey(drawKey()).slice(prefix.length);
}

export function getInsertedId(
  transaction: TransactionId,
  operationIndex: number,
  insert: { readonly parent: NodeId; readonly placementKey?: string | undefined },
): NodeId {
  const placementKey = insert.placementKey ?? insert.parent.slice(0, KEY_LENGTH);
  const ordinal = operationIndex.toString(16).padStart(ENSURED_ORDINAL.length, "0");
  return (placementKey + transaction.slice(KEY_LENGTH) + ordinal) as NodeId;
}

/** Returns a random ID for a node that a retry inserts and `firstAttempt` did not. */
export function drawAddedId(
  firstAttempt: TransactionId,
  insert: Parameters<typeof getInsertedId>[2],
): NodeId {
  const offset = Number(drawKey() % BigInt(MAX_ADDED_ORDINAL - MIN_ADDED_ORDINAL));
  return getInsertedId(firstAttempt, MIN_ADDED_ORDINAL + offset, insert);
}

/** Returns the ID of the child that `ensure` gets or creates. */
export function getEnsuredId(parent: NodeId, name: string): NodeId {
  const hash = sha256(concatBytes(hexToBytes(parent), utf8ToBytes(name)));
  const group = bytesToHex(hash.subarray(0, KEY_LENGTH / 2));
  return (parent.slice(0, KEY_LENGTH) + group + ENSURED_ORDINAL) as NodeId;
}

export function isEnsured(node: NodeId): boolean {
  return node.endsWith(ENSURED_ORDINAL);
}
