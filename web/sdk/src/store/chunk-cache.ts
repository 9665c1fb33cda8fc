import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { formatKey } from "../model/ids.js";
import type { Cache, Storage } from "./storage.js";

type Bytes = Uint8Array<ArrayBuffer>;

const DIGEST_BYTES = 32;
const CIPHER = "AES-GCM";
const IV_BYTES = 12;
/** It follows the keys of all chunks, so `retainRange` deletes it too. */
export const INDEX_KEY = "indexes";
/** The keys of the replica's SQLite files follow it. */
const END_KEY = "j";

/** @param storeName empty for the first subject's store */
export function formatCacheName(storeName: string): string {
  return storeName === "" ? "replica" : `replica-${storeName}`;
}

/**
 * The chunk records of one store, and the records of its queries, in a `Cache`. Each is encrypted
 * with its `cipherKey`, or follows its SHA-256 if that is empty.
 */
export class ChunkCache {
  private constructor(private readonly cache: Cache) {}

  static find(storage: Storage, storeName: string): ChunkCache | undefined {
    const cache = storage.getCache?.(formatCacheName(storeName));
    return cache && new ChunkCache(cache);
  }

  /** Leaves out the records that are missing or damaged. */
  readRecords(firstIndex: bigint, endIndex: bigint, cipherKey: Uint8Array): Promise<Uint8Array[]> {
    return this.#readRange(formatKey(firstIndex), formatKey(endIndex), cipherKey);
  }

  writeRecords(
    firstIndex: bigint,
    records: readonly Uint8Array[],
    cipherKey: Uint8Array,
  ): Promise<void> {
    return this.#write(
      records.map((record, offset) => [formatKey(firstIndex + BigInt(offset)), record]),
      cipherKey,
    );
  }

  /** Returns undefined if the record is missing or damaged. */
  async readRecord(key: string, cipherKey: Uint8Array): Promise<Uint8Array | undefined> {
    return (await this.#readRange(key, `${key}!`, cipherKey))[0];
  }

  /** Replaces the record. If that fails, the former one is gone too. */
  async replaceRecord(key: string, record: Uint8Array, cipherKey: Uint8Array): Promise<void> {
    await this.cache.deleteRange(key, `${key}!`);
    await this.#write([[key, record]], cipherKey);
  }

  /** Deletes all other records, including those that a crash or a failed write has left. */
  async retainRange(firstIndex: bigint, endIndex: bigint): Promise<void> {
    await this.cache.deleteRange("", formatKey(firstIndex));
    await this.cache.deleteRange(formatKey(endIndex), END_KEY);
  }

  erase(): Promise<void> {
    return this.cache.erase();
  }

  async #readRange(firstKey: string, endKey: string, cipherKey: Uint8Array): Promise<Uint8Array[]> {
    const records = [];
    for (const value of await this.cache.readRange(firstKey, endKey)) {
      records.push(await decodeRecord(value as Bytes, cipherKey));
    }
    return records.filter((record) => record !== undefined);
  }

  async #write(records: readonly [string, Uint8Array][], cipherKey: Uint8Array): Promise<void> {
    const values = new Map<string, Uint8Array>();
    for (const [key, record] of records) {
      values.set(key, await encodeRecord(record as Bytes, cipherKey));
    }
    await this.cache.write(values);
  }
}

async function encodeRecord(record: Bytes, cipherKey: Uint8Array): Promise<Uint8Array> {
  if (cipherKey.length === 0) {
    return concatBytes(await computeDigest(record), record);
  }
  const iv = crypto.getRandomValues(new Uint8Array(IV_BYTES));
  const ciphertext = await crypto.subtle.encrypt(
    { name: CIPHER, iv },
    await importKey(cipherKey),
    record,
  );
  return concatBytes(iv, new Uint8Array(ciphertext));
}

/** Returns undefined if `value` is damaged, or has another key. */
async function decodeRecord(value: Bytes, cipherKey: Uint8Array): Promise<Uint8Array | undefined> {
  if (cipherKey.length === 0) {
    const record = value.subarray(DIGEST_BYTES);
    return (await computeDigest(record)).every((byte, index) => byte === value[index])
      ? record
      : undefined;
  }
  const algorithm = { name: CIPHER, iv: value.subarray(0, IV_BYTES) };
  return crypto.subtle
    .decrypt(algorithm, await importKey(cipherKey), value.subarray(IV_BYTES))
    .then(
      (record) => new Uint8Array(record),
      () => undefined,
    );
}

function importKey(cipherKey: Uint8Array): Promise<CryptoKey> {
  return crypto.subtle.importKey("raw", cipherKey as Bytes, CIPHER, false, ["encrypt", "decrypt"]);
}

/** The native digest is many times faster than one in JavaScript. React Native lacks it. */
async function computeDigest(bytes: Bytes): Promise<Uint8Array> {
  return "subtle" in crypto
    ? new Uint8Array(await crypto.subtle.digest("SHA-256", bytes))
    : sha256(bytes);
}
