import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { dequal } from "dequal";
import { openDB, type IDBPDatabase, type IDBPObjectStore } from "idb";
import { isOutOfSpace } from "../space-reserve.js";
import type { Batch, Precondition } from "../storage.js";
import { decrypt, encrypt } from "./cipher.js";
import { erasePlainRecords, RECORDS, takeOverPlainRecords } from "./plain-database.js";
import { KEY_ID_BYTES, StoredKey } from "./stored-key.js";

/** A number, which sorts before the keys of all records. */
const HEADER_KEY = 0;
const REENCRYPTED_BATCH_SIZE = 32;

interface Header {
  readonly keyId: string;
  /** Set until no record has that key, and it is destroyed. */
  readonly formerKeyId?: string;
  /** Set until the database of formats 1 to 3 is erased. */
  readonly hasPlainCopy?: boolean;
  /** Whether the records come from that database. */
  readonly isMigrated: boolean;
}

type Records<Mode extends IDBTransactionMode> = IDBPObjectStore<
  unknown,
  [typeof RECORDS],
  typeof RECORDS,
  Mode
>;

class KeyNotLoadedError extends Error {}

/**
 * The records of an `IndexedDbStorage`. Each value is the ID of a `StoredKey` and a ciphertext,
 * because Chromium keeps replaced values in its files for an unknown time. A store of format 1 to 3
 * whose copy exceeds the quota stays in its former database, which has no header and no encryption.
 */
export class RecordDatabase {
  /** Whether the key was lost, and all records with it. */
  hasLostRecords = false;
  /** Whether the store has ever been without encryption, as of the last connection. */
  hasBeenPlain = false;
  #connection: Promise<IDBPDatabase> | undefined;
  #keys = new Map<string, StoredKey>();

  /** @param name that of the database of formats 1 to 3 */
  constructor(private readonly name: string) {}

  /** Reconnects after the browser closed the connection, as it does when it clears site data. */
  connect(): Promise<IDBPDatabase> {
    this.#connection ??= this.#runKeyLocked(() => this.#openDatabase()).catch((error: unknown) => {
      this.#connection = undefined;
      throw error;
    });
    return this.#connection;
  }

  async close(): Promise<void> {
    const connection = this.#connection;
    this.#connection = undefined;
    (await connection?.catch(() => undefined))?.close();
  }

  /** Commits at once. The open transaction of a suspended tab blocks all writes for 60 s. */
  readRange(range: IDBKeyRange, maxCount?: number): Promise<Uint8Array[]> {
    return this.#runWithKeys(async (database) => {
      const transaction = database.transaction(RECORDS);
      const { store } = transaction;
      const requests = [readHeader(store), store.getAll(range, maxCount)] as const;
      transaction.commit();
      const [header, values] = await Promise.all([...requests, transaction.done]);
      this.#checkKeys(header);
      return (values as Uint8Array[]).map((value) => this.#decrypt(header, value));
    });
  }

  write(batch: Batch, precondition: Precondition): Promise<void> {
    return this.#runWrite(async (store) => {
      const [header, value] = await Promise.all([
        readHeader(store),
        store.get(precondition.key) as Promise<Uint8Array | undefined>,
      ]);
      this.#checkKeys(header);
      if (!dequal(value && this.#decrypt(header, value), precondition.value)) {
        throw new Error(`record "${precondition.key}" was changed without the lock, or cleared`);
      }
      this.#putRecords(store, header, batch);
    });
  }

  /**
   * Encrypts all records with a new key, and destroys the former one. Returns false if the quota
   * keeps the records in the database without encryption.
   *
   * @param runWrite runs each step that needs space
   */
  async tryReplaceKey(runWrite: <T>(write: () => Promise<T>) => Promise<T>): Promise<boolean> {
    // A new connection repeats a migration that has failed.
    await this.close();
    const database = await this.connect();
    const storeHeader = async (header: Header) => writeHeader(await this.connect(), header);
    let header = await readHeader(database.transaction(RECORDS).store);
    if (!header || header.hasPlainCopy) {
      return false;
    }
    const { isMigrated } = header;
    // The key of an interrupted call has already encrypted values that are replaced now.
    for (let roundCount = header.formerKeyId ? 2 : 1; roundCount > 0; roundCount--) {
      const keyId: string = header.formerKeyId
        ? header.keyId
        : (await runWrite(() => StoredKey.create(this.name))).id;
      const formerKeyId = header.formerKeyId ?? header.keyId;
      await runWrite(() => storeHeader({ keyId, formerKeyId, isMigrated }));
      for (let lastKey: string | undefined = ""; lastKey !== undefined;) {
        const range: IDBKeyRange = IDBKeyRange.lowerBound(lastKey, true);
        lastKey = await runWrite(() => this.#reencryptRecords(range));
      }
      await this.#runKeyLocked(() => StoredKey.destroy(this.name, formerKeyId));
      await runWrite(() => storeHeader({ keyId, isMigrated }));
      header = { keyId, isMigrated };
    }
    return true;
  }

  /** Returns the last key of the batch, or undefined if `range` is empty. */
  #reencryptRecords(range: IDBKeyRange): Promise<string | undefined> {
    return this.#runWrite(async (store) => {
      const [header, keys, values] = await Promise.all([
        readHeader(store),
        store.getAllKeys(range, REENCRYPTED_BATCH_SIZE) as Promise<string[]>,
        store.getAll(range, REENCRYPTED_BATCH_SIZE) as Promise<Uint8Array[]>,
      ]);
      this.#checkKeys(header);
      const plaintexts = values.map((value) => this.#decrypt(header, value));
      this.#putRecords(store, header, new Map(keys.map((key, index) => [key, plaintexts[index]])));
      return keys.at(-1);
    });
  }

  async #openDatabase(): Promise<IDBPDatabase> {
    const database = await this.#openConnection(`nomadtree-records/${this.name}`, 1);
    try {
      let header = await readHeader(database.transaction(RECORDS).store);
      if (header && !(await this.#loadKeys(header))) {
        this.hasLostRecords = true;
        header = await this.#replaceRecords(database, new Map(), header.isMigrated);
      } else if (!header) {
        const records = await takeOverPlainRecords(this.name);
        try {
          header = await this.#replaceRecords(database, records, records.size > 0);
        } catch (error) {
          if (records.size === 0 || !isOutOfSpace(error)) {
            throw error;
          }
          database.close();
          this.hasBeenPlain = true;
          return await this.#openConnection(this.name);
        }
      }
      this.hasBeenPlain = header.isMigrated;
      if (header.hasPlainCopy) {
        const finished = { ...header, hasPlainCopy: false };
        // The next connection repeats it after a failure.
        await erasePlainRecords(this.name)
          .then(() => writeHeader(database, finished))
          .catch(() => undefined);
      }
      return database;
    } catch (error) {
      database.close();
      throw error;
    }
  }

  #openConnection(name: string, version?: number): Promise<IDBPDatabase> {
    const forgetConnection = () => {
      this.#connection = undefined;
    };
    return openDB(name, version, {
      upgrade: (database) => database.createObjectStore(RECORDS),
      blocking: (_currentVersion, _blockedVersion, event) => {
        (event.target as IDBDatabase).close();
        forgetConnection();
      },
      terminated: forgetConnection,
    });
  }

  /** Writes `records` and a header with a new key, in one transaction. */
  async #replaceRecords(
    database: IDBPDatabase,
    records: Batch,
    isMigrated: boolean,
  ): Promise<Header> {
    const key = await StoredKey.create(this.name);
    const header = { keyId: key.id, hasPlainCopy: isMigrated, isMigrated };
    this.#keys = new Map([[key.id, key]]);
    try {
      await runTransaction(database, (store) => {
        void Promise.allSettled([store.clear(), store.put(header, HEADER_KEY)]);
        this.#putRecords(store, header, records);
      });
    } catch (error) {
      if (isOutOfSpace(error)) {
        await StoredKey.destroy(this.name, key.id);
      }
      throw error;
    }
    return header;
  }

  /** Returns false if the current key is lost. The caller holds the key lock. */
  async #loadKeys({ keyId, formerKeyId }: Header): Promise<boolean> {
    const keys = new Map<string, StoredKey>();
    for (const id of formerKeyId ? [formerKeyId, keyId] : [keyId]) {
      const key = this.#keys.get(id) ?? (await StoredKey.load(this.name, id));
      if (key) {
        keys.set(id, key);
      }
    }
    this.#keys = keys;
    return keys.has(keyId);
  }

  #checkKeys(header: Header | undefined): void {
    if (header && !this.#keys.has(header.keyId)) {
      throw new KeyNotLoadedError(`key ${header.keyId} is not loaded`);
    }
  }

  /** Repeats `action` on a new connection if the key has been replaced. */
  async #runWithKeys<T>(action: (database: IDBPDatabase) => Promise<T>): Promise<T> {
    for (;;) {
      const connection = this.connect();
      try {
        return await action(await connection);
      } catch (error) {
        if (!(error instanceof KeyNotLoadedError)) {
          throw error;
        }
        if (this.#connection === connection) {
          await this.close();
        }
      }
    }
  }

  #runWrite<T>(sendRequests: (store: Records<"readwrite">) => Promise<T>): Promise<T> {
    return this.#runWithKeys((database) => runTransaction(database, sendRequests));
  }

  #runKeyLocked<T>(action: () => Promise<T>): Promise<T> {
    return navigator.locks.request(`${this.name}/key`, action);
  }

  #putRecords(store: Records<"readwrite">, header: Header | undefined, batch: Batch): void {
    const key = header && this.#keys.get(header.keyId);
    for (const [name, value] of batch) {
      // Structured cloning copies the whole buffer behind a view, and slice() trims it.
      const stored =
        value && (key ? concatBytes(hexToBytes(key.id), encrypt(key.key, value)) : value.slice());
      // After an exceeded quota, Chromium can leave a request without a result for ever.
      (stored ? store.put(stored, name) : store.delete(name)).catch(() => undefined);
    }
  }

  /** A value with a damaged key ID gets the current key. Its own checksum shows the result. */
  #decrypt(header: Header | undefined, value: Uint8Array): Uint8Array {
    const keyId = bytesToHex(value.subarray(0, KEY_ID_BYTES));
    const key = header && (this.#keys.get(keyId) ?? this.#keys.get(header.keyId));
    return key ? decrypt(key.key, value.subarray(KEY_ID_BYTES)) : value;
  }
}

function readHeader(store: Pick<Records<"readonly">, "get">): Promise<Header | undefined> {
  return store.get(HEADER_KEY) as Promise<Header | undefined>;
}

function writeHeader(database: IDBPDatabase, header: Header): Promise<void> {
  return runTransaction(database, (store) => void store.put(header, HEADER_KEY).catch(() => 0));
}

/**
 * The default durability lets a power loss undo a completed transaction. A transaction commits by
 * itself once it has no request, so `sendRequests` may await only its requests.
 */
async function runTransaction<T>(
  database: IDBPDatabase,
  sendRequests: (store: Records<"readwrite">) => T | Promise<T>,
): Promise<T> {
  const transaction = database.transaction(RECORDS, "readwrite", { durability: "strict" });
  const applyRequests = async () => {
    try {
      const result = await sendRequests(transaction.store);
      transaction.commit();
      return result;
    } catch (error) {
      // An exception from put() does not abort, and the earlier requests would commit.
      transaction.abort();
      throw error;
    }
  };
  const [applied, completed] = [applyRequests(), transaction.done];
  // Only completion shows success: an exceeded quota can abort after all requests succeeded.
  return (await Promise.all([applied, completed]))[0];
}
