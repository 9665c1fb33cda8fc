import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { formatKey } from "../model/ids.js";
import type { Cache, Storage } from "./storage.js";

const DIGEST_BYTES = 32;
/** It follows the keys of all chunks, so `retainRange` deletes it too. */
const INDEX_KEY = "indexes";
/** The keys of the replica's SQLite files follow it. */
const END_KEY = "j";

/** @param storeName empty for the first subject's store */
export function formatCacheName(storeName: string): string {
  return storeName === "" ? "replica" : `replica-${storeName}`;
}

/** The chunk records and the index record of one store in a `Cache`, each after its SHA-256. */
export class ChunkCache {
  private constructor(private readonly cache: Cache) {}

  static find(storage: Storage, storeName: string): ChunkCache | undefined {
    const cache = storage.getCache?.(formatCacheName(storeName));
    return cache && new ChunkCache(cache);
  }

  /** Leaves out the records that are missing or damaged. */
  readRecords(firstIndex: bigint, endIndex: bigint): Promise<Uint8Array[]> {
    return this.#readRange(formatKey(firstIndex), formatKey(endIndex));
  }

  writeRecords(firstIndex: bigint, records: readonly Uint8Array[]): Promise<void> {
    return this.#write(
      records.map((record, offset) => [formatKey(firstIndex + BigInt(offset)), record]),
    );
  }

  /** Returns undefined if the record is missing or damaged. */
  async readIndexRecord(): Promise<Uint8Array | undefined> {
    return (await this.#readRange(INDEX_KEY, END_KEY))[0];
  }

  /** Replaces the record. If that fails, the former one is gone too. */
  async writeIndexRecord(record: Uint8Array): Promise<void> {
    await this.cache.deleteRange(INDEX_KEY, END_KEY);
    await this.#write([[INDEX_KEY, record]]);
  }

  /** Deletes all other records, including those that a crash or a failed write has left. */
  async retainRange(firstIndex: bigint, endIndex: bigint): Promise<void> {
    await this.cache.deleteRange("", formatKey(firstIndex));
    await this.cache.deleteRange(formatKey(endIndex), END_KEY);
  }

  erase(): Promise<void> {
    return this.cache.erase();
  }

  async #readRange(firstKey: string, endKey: string): Promise<Uint8Array[]> {
    const values = await this.cache.readRange(firstKey, endKey);
    const records = [];
    for (const value of values) {
      const record = value.subarray(DIGEST_BYTES);
      if ((await computeDigest(record)).every((byte, index) => byte === value[index])) {
        records.push(record);
      }
    }
    return records;
  }

  async #write(records: readonly [string, Uint8Array][]): Promise<void> {
    const values = new Map<string, Uint8Array>();
    for (const [key, record] of records) {
      values.set(key, concatBytes(await computeDigest(record), record));
    }
    await this.cache.write(values);
  }
}

/** The native digest is many times faster than one in JavaScript. React Native lacks it. */
async function computeDigest(bytes: Uint8Array): Promise<Uint8Array> {
  if (!("subtle" in crypto)) {
    return sha256(bytes);
  }
  return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes as Uint8Array<ArrayBuffer>));
}
