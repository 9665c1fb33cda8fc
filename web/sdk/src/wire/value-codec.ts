/** Converts IDs and values between their protobuf messages and the SDK's types. */
import type { MessageInitShape } from "@bufbuild/protobuf";
import { hexToBytes } from "@noble/hashes/utils.js";
import type * as wire from "../generated/nomadtree/v1/transaction_pb.js";
import type * as tree from "../generated/nomadtree/v1/tree_pb.js";
import { Decimal } from "../model/decimal.js";
import { checkFormat } from "../model/errors.js";
import {
  formatKey,
  parseKey,
  ROOT_ID,
  toTimestamp,
  ZERO_TIMESTAMP,
  type NodeId,
  type TransactionId,
} from "../model/ids.js";
import { createLiveReference, type Value } from "../model/values.js";
import { keepByteOrderMarks } from "./text-encoding.js";

const HEX_DIGITS = "0123456789abcdef";
const ID_CHARACTERS = Array.from({ length: ROOT_ID.length }, () => 0);

keepByteOrderMarks();

export function encodeNodeId(id: NodeId): Uint8Array {
  return hexToBytes(id);
}

/** Builds the string in one step. One that is concatenated takes many times the memory. */
export function decodeNodeId(bytes: Uint8Array, start = 0, end = bytes.length): NodeId {
  checkFormat(2 * (end - start) === ID_CHARACTERS.length, "a node ID does not have 20 bytes");
  for (let index = 0; index < end - start; index++) {
    const byte = bytes[start + index] ?? 0;
    ID_CHARACTERS[2 * index] = HEX_DIGITS.charCodeAt(byte >> 4);
    ID_CHARACTERS[2 * index + 1] = HEX_DIGITS.charCodeAt(byte & 15);
  }
  return String.fromCharCode(...ID_CHARACTERS) as NodeId;
}

export function encodeTransactionId(id: TransactionId): { homeKey: bigint; nonce: bigint } {
  return { homeKey: parseKey(id.slice(0, 16)), nonce: parseKey(id.slice(16)) };
}

export function decodeTransactionId(
  id: Pick<wire.TransactionId, "homeKey" | "nonce"> | undefined,
): TransactionId {
  return (formatKey(id?.homeKey ?? 0n) + formatKey(id?.nonce ?? 0n)) as TransactionId;
}

export function encodeValue(value: Value): MessageInitShape<typeof tree.ValueSchema> {
  if (value === null) {
    return {};
  } else if (typeof value === "string") {
    return { kind: { case: "text", value } };
  } else if (typeof value === "boolean") {
    return { kind: { case: "boolean", value } };
  } else if (value instanceof Decimal) {
    return { kind: { case: "decimal", value: value.toString() } };
  }
  const {
    ref,
    pinned,
    pinnedTimestamp = ZERO_TIMESTAMP,
    isCopy = false,
    isObserved = false,
  } = value;
  const reference = {
    node: encodeNodeId(ref),
    pinned,
    pinnedTimestamp: parseKey(pinnedTimestamp),
    isCopy,
    isObserved,
  };
  return { kind: { case: "reference", value: reference } };
}

export function decodeValue(message: tree.Value | undefined): Value {
  switch (message?.kind.case) {
    case "text":
    case "boolean":
      return message.kind.value;
    case "decimal":
      return Decimal.from(message.kind.value);
    case "reference": {
      const { node, pinned, pinnedTimestamp, isCopy, isObserved } = message.kind.value;
      return pinned
        ? {
            ref: decodeNodeId(node),
            pinned,
            pinnedTimestamp: toTimestamp(pinnedTimestamp),
            ...(isObserved && { isObserved }),
          }
        : { ...createLiveReference(decodeNodeId(node)), ...(isCopy && { isCopy }) };
    }
    case undefined:
      return null;
  }
}

export function decodeFields(fields: readonly tree.Field[]): Map<string, Value> {
  return new Map(fields.map((field) => [field.name, decodeValue(field.value)]));
}
