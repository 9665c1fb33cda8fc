import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { ignoreUnreadable } from "../storage-errors.js";
import { IndexedDbCache } from "./indexed-db-cache.js";
import { findKeyCopy, tryWriteKeyCopy } from "./key-copies.js";

export const KEY_ID_BYTES = 4;
/**
 * Chromium gives a value of over 64 KiB a file of its own, and deletes that with the value. The
 * file of a `Blob` would stay until the garbage collector has found each of its handles.
 */
const SEED_BYTES = 72 << 10;
const COPY_NAMES = ["0", "1"];

/**
 * A key whose destruction makes the values unreadable that a browser keeps in its files after their
 * deletion. It is the digest of a random seed, which a database of its own holds twice, and
 * it has a copy outside IndexedDB. It does not protect against a reader of the current files.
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

  /** Returns "absent" if no copy exists, and "unreadable" if one can become intact again. */
  static async load(storageName: string, id: string): Promise<StoredKey | "absent" | "unreadable"> {
    const database = getDatabase(storageName, id);
    const values = [];
    for (const name of COPY_NAMES) {
      values.push(await database.readRange(name, `${name}~`).catch(ignoreUnreadable));
    }
    const seeds = values.flat().filter((seed) => seed && StoredKey.#derive(seed).id === id);
    const copy = await findKeyCopy(storageName, id);
    const copiedKey = copy && StoredKey.#wrap(copy).id === id ? StoredKey.#wrap(copy) : undefined;
    const [seed] = seeds;
    if (!seed) {
      return copiedKey ?? (values.every((each) => each?.length === 0) ? "absent" : "unreadable");
    }
    const key = StoredKey.#derive(seed);
    // The next load tries both again.
    if (seeds.length < COPY_NAMES.length) {
      await writeSeed(database, seed).catch(() => undefined);
    }
    if (!copiedKey) {
      await key.tryWriteCopy(storageName);
    }
    return key;
  }

  /** Deletes the seed. `retainKeyCopies` deletes the copy of the key. */
  static destroy(storageName: string, id: string): Promise<void> {
    return getDatabase(storageName, id).erase();
  }

  /** Call it once the header names this key. */
  tryWriteCopy(storageName: string): Promise<void> {
    return tryWriteKeyCopy(storageName, this.id, this.key);
  }

  static #derive(seed: Uint8Array): StoredKey {
    return StoredKey.#wrap(sha256(seed));
  }

  static #wrap(key: Uint8Array): StoredKey {
    return new StoredKey(bytesToHex(sha256(key).subarray(0, KEY_ID_BYTES)), key);
  }
}

function getDatabase(storageName: string, id: string): IndexedDbCache {
  return new IndexedDbCache(`nomadtree-key-${id}/${storageName}`);
}

function writeSeed(database: IndexedDbCache, seed: Uint8Array): Promise<void> {
  return database.write(new Map(COPY_NAMES.map((name) => [name, seed])));
}
