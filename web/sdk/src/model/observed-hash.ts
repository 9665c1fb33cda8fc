/** The hashes of docs/concepts/validation.md. They equal those of the server's `ObservedHash`. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Decimal } from "./decimal.js";
import { ZERO_TIMESTAMP, type NodeId } from "./ids.js";
import type { ObservedHash } from "./operation.js";
import { compareText, getPinnedTimestamp, type Value } from "./values.js";

const BYTE_COUNT = 16;
const TIMESTAMP_TAG = 2;
const TEXT_HASH_TAG = 255;

/** Above this total length of the discarded texts, their hashes replace them. */
const MAX_INLINE_TEXT_LENGTH = 8 << 20;

/** The field numbers of the message `Value`. */
const VALUE_TAGS = { absent: 0, text: 1, boolean: 2, decimal: 3, reference: 4 };

/** The facts of one node that a delete or merge keeps nowhere. There is at least one. */
export interface Loss {
  readonly node: NodeId;
  /** Whether the node's existence, parent and name are among them. */
  readonly losesPosition: boolean;
  readonly parent: NodeId;
  readonly name: string;
  /** The fields that have a value. */
  readonly fields: ReadonlyMap<string, Value>;
}

/** Returns the hash that stands for a long text. */
export function hashValue(value: Value): ObservedHash {
  return new Hasher().addValue(value).finish();
}

/** Returns the hash of `expectChildren`. */
export function hashChildren(children: readonly NodeId[]): ObservedHash {
  const hasher = new Hasher();
  children.toSorted().forEach((child) => hasher.addNode(child));
  return hasher.finish();
}

/** Returns the hash of a delete or merge. `losses` is sorted by node ID. */
export function hashLosses(losses: readonly Loss[]): ObservedHash {
  const isAbbreviated = sumTextLengths(losses) > MAX_INLINE_TEXT_LENGTH;
  const hasher = new Hasher();
  for (const { node, losesPosition, parent, name, fields } of losses) {
    hasher.addNode(node).addByte(Number(losesPosition));
    if (losesPosition) {
      hasher.addNode(parent).addText(name);
    }
    hasher.addCount(fields.size);
    for (const [field, value] of [...fields].sort(([left], [right]) => compareText(left, right))) {
      hasher.addText(field);
      if (isAbbreviated && typeof value === "string") {
        hasher.addTextHash(hashValue(value));
      } else {
        hasher.addValue(value);
      }
    }
  }
  return hasher.finish();
}

function sumTextLengths(losses: readonly Loss[]): number {
  let length = 0;
  for (const { fields } of losses) {
    fields.forEach((value) => (length += typeof value === "string" ? value.length : 0));
  }
  return length;
}

/** Hashes a canonical encoding, in which equal values have the same bytes. */
class Hasher {
  readonly #digest = sha256.create();

  addNode(node: NodeId): this {
    return this.#addBytes(hexToBytes(node));
  }

  addByte(byte: number): this {
    return this.#addBytes(Uint8Array.of(byte));
  }

  /** Adds 4 bytes in big-endian order. */
  addCount(count: number): this {
    return this.#addBytes(Uint8Array.of(count >>> 24, count >>> 16, count >>> 8, count));
  }

  addText(text: string): this {
    const bytes = utf8ToBytes(text);
    return this.addCount(bytes.length).#addBytes(bytes);
  }

  addTextHash(hash: ObservedHash): this {
    return this.addByte(TEXT_HASH_TAG).#addBytes(hexToBytes(hash));
  }

  addValue(value: Value): this {
    if (value === null) {
      return this.addByte(VALUE_TAGS.absent);
    } else if (typeof value === "string") {
      return this.addByte(VALUE_TAGS.text).addText(value);
    } else if (typeof value === "boolean") {
      return this.addByte(VALUE_TAGS.boolean).addByte(Number(value));
    } else if (value instanceof Decimal) {
      return this.addByte(VALUE_TAGS.decimal).addText(value.stripTrailingZeros().toString());
    }
    this.addByte(VALUE_TAGS.reference).addNode(value.ref);
    const timestamp = getPinnedTimestamp(value);
    return timestamp === ZERO_TIMESTAMP
      ? this.addByte(Number(value.pinned))
      : this.addByte(TIMESTAMP_TAG).#addBytes(hexToBytes(timestamp));
  }

  finish(): ObservedHash {
    return bytesToHex(this.#digest.digest().subarray(0, BYTE_COUNT));
  }

  #addBytes(bytes: Uint8Array): this {
    this.#digest.update(bytes);
    return this;
  }
}
