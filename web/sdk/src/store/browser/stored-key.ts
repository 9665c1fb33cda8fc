import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { isUnreadable } from "../storage-errors.js";
import { IndexedDbCache } from "./indexed-db-cache.js";

export const KEY_ID_BYTES = 4;
/**
 * Chromium gives a value of over 64 KiB a file of its own, and deletes that with the value. The
 * file of a `Blob` would stay until the garbage collector has found each of its handles.
 */
const SEED_BYTES = 72 << 10;
const COPY_NAMES = ["0", "1"];

/**
 * A key whose destruction makes the values unreadable that a browser keeps in its files after their
 * deletion. It is the digest of a random seed, which a database of its own holds twice. It does not
 * protect against a reader of the current files.
 */
export class StoredKey {
  private constructor(
    /** The first bytes of the digest of the key, in hexadecimal. */
    readonly id: string,
    readonly key: Uint8Array,
  ) {}

  static async create(storageName: string): Promise<StoredKey> {
    const seed = concatBytes(randomBytes(SEED_BYTES / 2), randomBytes(SEED_BYTES / 2));
    const created = StoredKey.#derive(seed);
    try {
      await writeSeed(getDatabase(storageName, created.id), seed);
    } catch (error) {
      await StoredKey.destroy(storageName, created.id);
      throw error;
    }
    return created;
  }

  /** Returns undefined if both copies are lost for good. */
  static async load(storageName: string, id: string): Promise<StoredKey | undefined> {
    const database = getDatabase(storageName, id);
    const seeds = [];
    for (const name of COPY_NAMES) {
      const values = await database.readRange(name, `${name}~`).catch((error: unknown) => {
        if (!isUnreadable(error)) {
          throw error;
        }
        return [];
      });
      seeds.push(...values.filter((seed) => StoredKey.#derive(seed).id === id));
    }
    const [seed] = seeds;
    if (seed && seeds.length < COPY_NAMES.length) {
      // The next load tries again.
      await writeSeed(database, seed).catch(() => undefined);
    }
    return seed && StoredKey.#derive(seed);
  }

  static destroy(storageName: string, id: string): Promise<void> {
    return getDatabase(storageName, id).erase();
  }

  static #derive(seed: Uint8Array): StoredKey {
    const key = sha256(seed);
    return new StoredKey(bytesToHex(sha256(key).subarray(0, KEY_ID_BYTES)), key);
  }
}

function getDatabase(storageName: string, id: string): IndexedDbCache {
  return new IndexedDbCache(`nomadtree-key-${id}/${storageName}`);
}

function writeSeed(database: IndexedDbCache, seed: Uint8Array): Promise<void> {
  return database.write(new Map(COPY_NAMES.map((name) => [name, seed])));
}
