import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { dequal } from "dequal";
import { openDB, type IDBPDatabase } from "idb";
import { isOutOfSpace } from "../space-reserve.js";
import { ignoreUnreadable, MAX_OUTAGE_MILLIS } from "../storage-errors.js";
import type { Batch, Precondition } from "../storage.js";
import { decrypt, encrypt } from "./cipher.js";
import { retainKeyCopies } from "./key-copies.js";
import {
  erasePlainRecords,
  readPlainRecords,
  RECORDS,
  takeOverPlainRecords,
} from "./plain-database.js";
import {
  advanceLayout,
  getRecordKey,
  getRecordName,
  HEADER_KEY,
  listRanges,
  PLAIN_GENERATION,
  readHeader,
  runTransaction,
  updateHeader,
  type Header,
  type Layout,
  type RecordKey,
  type Records,
} from "./record-header.js";
import { KEY_ID_BYTES, StoredKey } from "./stored-key.js";

/** Another connection has replaced the key, or moved a record. */
class HeaderChangedError extends Error {}

/**
 * The records of an `IndexedDbStorage`. Each value is the ID of a `StoredKey` and a ciphertext,
 * because Chromium keeps replaced values in its files for an unknown time. A store of format 1 to 3
 * whose copy exceeds the quota stays in its former database, which has no header and no encryption.
 */
export class RecordDatabase {
  /** Whether the key was lost, so that the store has continued without its records. */
  hasLostRecords = false;
  /** Whether the store can ever have been without encryption, as of the last connection. */
  hasBeenPlain = false;
  #connection: Promise<IDBPDatabase> | undefined;
  #keys = new Map<string, StoredKey>();
  #layout: Layout | undefined;
  /** Releases the shared lock that each instance holds while it uses the former database. */
  #releasePlainLock: (() => void) | undefined;
  #isMigrationForced = false;

  /** @param name that of the database of formats 1 to 3 */
  constructor(readonly name: string) {}

  /** Reconnects after the browser closed the connection, as it does when it clears site data. */
  connect(): Promise<IDBPDatabase> {
    this.#connection ??= this.runKeyLocked(() => this.#openDatabase()).catch((error: unknown) => {
      this.#connection = undefined;
      throw error;
    });
    return this.#connection;
  }

  /** Also repeats a migration that has failed, and loads the lost keys that are readable again. */
  async reconnect(): Promise<void> {
    await this.close();
    this.#isMigrationForced = true;
    await this.connect().finally(() => (this.#isMigrationForced = false));
  }

  async close(): Promise<void> {
    const connection = this.#connection;
    this.#connection = undefined;
    (await connection?.catch(() => undefined))?.close();
    this.#releasePlainLock?.();
    this.#releasePlainLock = undefined;
  }

  /** Returns undefined while the records are in the database without encryption. */
  async findHeader(): Promise<Header | undefined> {
    return readHeader((await this.connect()).transaction(RECORDS).store);
  }

  async changeHeader(change: Partial<Header>): Promise<void> {
    await updateHeader(await this.connect(), () => change);
  }

  async readRange(firstName: string, endName: string, maxCount?: number): Promise<Uint8Array[]> {
    const values = await this.#readValues(
      () => listRanges(this.#layout, firstName, endName),
      maxCount,
    );
    return values.slice(0, maxCount).filter((value) => value !== undefined);
  }

  /** Returns undefined if the value is unreadable, or its key is lost. */
  async findValue(key: RecordKey): Promise<Uint8Array | undefined> {
    return (await this.#readValues(() => [IDBKeyRange.only(key)]).catch(ignoreUnreadable))?.[0];
  }

  /** Returns the keys of all values, also of the retained ones. */
  async listKeys(): Promise<RecordKey[]> {
    const range = IDBKeyRange.lowerBound(HEADER_KEY, true);
    return (await (await this.connect()).getAllKeys(RECORDS, range)) as RecordKey[];
  }

  /**
   * Makes the unreadable records in a range absent, and keeps their values, which later writes do
   * not replace.
   */
  async retainUnreadable(firstName: string, endName: string): Promise<void> {
    if (!(await this.findHeader())) {
      return;
    }
    const names: string[] = [];
    for (const range of listRanges(this.#layout, firstName, endName)) {
      for (const key of (await (await this.connect()).getAllKeys(RECORDS, range)) as RecordKey[]) {
        if (!(await this.findValue(key))) {
          names.push(getRecordName(key));
        }
      }
    }
    if (names.length > 0) {
      const getChange = ({ layout }: Header) => ({ layout: advanceLayout(layout, names) });
      this.#layout = (await updateHeader(await this.connect(), getChange)).layout;
    }
  }

  write(batch: Batch, precondition: Precondition): Promise<void> {
    return this.#runWrite(async (store) => {
      const [header, value] = await Promise.all([
        readHeader(store),
        store.get(getRecordKey(this.#layout, precondition.key)) as Promise<Uint8Array | undefined>,
      ]);
      this.#checkHeader(header);
      if (!dequal(value && this.#decrypt(header, value), precondition.value)) {
        throw new Error(`record "${precondition.key}" was changed without the lock, or cleared`);
      }
      this.#putRecords(store, header, batch);
    });
  }

  /** Writes each value with the current key, or deletes it. */
  writeValues(values: ReadonlyMap<RecordKey, Uint8Array | undefined>): Promise<void> {
    return this.#runWrite(async (store) => {
      const header = await readHeader(store);
      this.#checkHeader(header);
      values.forEach((value, key) => this.#putValue(store, header, key, value));
    });
  }

  runKeyLocked<T>(action: () => Promise<T>): Promise<T> {
    return navigator.locks.request(`${this.name}/key`, action);
  }

  get #plainLockName(): string {
    return `${this.name}/plain`;
  }

  /** Commits at once. The open transaction of a suspended tab blocks all writes for 60 s. */
  #readValues(getRanges: () => IDBKeyRange[], maxCount?: number) {
    return this.#runWithHeader(async (database) => {
      const transaction = database.transaction(RECORDS);
      const { store } = transaction;
      const reads = getRanges().map((range) => store.getAll(range, maxCount));
      const requests = [readHeader(store), Promise.all(reads)] as const;
      transaction.commit();
      const [header, pages] = await Promise.all([...requests, transaction.done]);
      this.#checkHeader(header);
      return (pages.flat() as Uint8Array[]).map((value) => this.#decrypt(header, value));
    });
  }

  async #openDatabase(): Promise<IDBPDatabase> {
    const database = await this.#openConnection(`nomadtree-records/${this.name}`, 1);
    try {
      const stored = await readHeader(database.transaction(RECORDS).store);
      const header = await (stored ? this.#loadKeys(database, stored) : this.#tryMigrate(database));
      this.hasBeenPlain = header?.isMigrated ?? true;
      this.#layout = header?.layout;
      if (!header) {
        database.close();
        this.#releasePlainLock ??= await acquireSharedLock(this.#plainLockName);
        return await this.#openConnection(this.name);
      }
      // The next connection repeats both after a failure.
      await retainKeyCopies(this.name, listKeyIds(header)).catch(() => undefined);
      if (header.hasPlainCopy) {
        await this.#completeMigration(database, header).catch(() => undefined);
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

  /** Copies the records of formats 1 to 3, if there are any. Returns undefined if they do not fit. */
  async #tryMigrate(database: IDBPDatabase): Promise<Header | undefined> {
    // An attempt disconnects the other tabs, and an aborted copy counts against their quota.
    const { held = [] } = await navigator.locks.query();
    if (!this.#isMigrationForced && held.some(({ name }) => name === this.#plainLockName)) {
      return undefined;
    }
    const records = await takeOverPlainRecords(this.name);
    const isMigrated = records.size > 0;
    const unreadablePlainNames = [...records].flatMap(([name, value]) => (value ? [] : name));
    try {
      const fields = { hasPlainCopy: isMigrated, isMigrated, unreadablePlainNames };
      return await this.#writeWithNewKey(database, fields, records);
    } catch (error) {
      if (!isMigrated || !isOutOfSpace(error)) {
        throw error;
      }
      return undefined;
    }
  }

  /** Erases the former database, once each of its values has been copied. */
  async #completeMigration(database: IDBPDatabase, header: Header): Promise<void> {
    const found = await readPlainRecords(this.name, header.unreadablePlainNames ?? []);
    const unreadablePlainNames = [...found].flatMap(([name, value]) => (value ? [] : name));
    if (unreadablePlainNames.length < found.size) {
      await updateHeader(database, (current, store) => {
        // The store has continued without them.
        found.forEach((value, name) =>
          this.#putValue(store, current, [PLAIN_GENERATION, name], value),
        );
        return { unreadablePlainNames };
      });
    }
    if (unreadablePlainNames.length === 0) {
      await erasePlainRecords(this.name);
      await updateHeader(database, () => ({ hasPlainCopy: false }));
    }
  }

  /** Writes `records` and a header with a new key, in one transaction. */
  async #writeWithNewKey(
    database: IDBPDatabase,
    fields: Omit<Header, "keyId">,
    records: Batch,
  ): Promise<Header> {
    const key = await StoredKey.create(this.name);
    const header = { ...fields, keyId: key.id };
    this.#keys = new Map([[key.id, key]]);
    try {
      await runTransaction(database, (store) => {
        store.put(header, HEADER_KEY).catch(() => undefined);
        this.#putRecords(store, header, records);
      });
    } catch (error) {
      if (isOutOfSpace(error)) {
        await StoredKey.destroy(this.name, key.id);
      }
      throw error;
    }
    await key.tryWriteCopy(this.name);
    return header;
  }

  /**
   * Throws while a key is unreadable, for up to `MAX_OUTAGE_MILLIS`. After that, or if the key is
   * gone, the store continues with a new one, and keeps the former values. The caller holds the key
   * lock.
   */
  async #loadKeys(database: IDBPDatabase, header: Header): Promise<Header> {
    const { keyId, formerKeyId, lostKeyIds = [], outageStartMillis } = header;
    const keys = new Map<string, StoredKey>();
    let isUnreadable = false;
    for (const id of listKeyIds(header)) {
      const key = this.#keys.get(id) ?? (await StoredKey.load(this.name, id));
      if (key instanceof StoredKey) {
        keys.set(id, key);
      }
      isUnreadable ||= key === "unreadable" && !lostKeyIds.includes(id);
    }
    this.#keys = keys;
    if (keys.has(keyId) && !isUnreadable) {
      if (outageStartMillis !== undefined) {
        await updateHeader(database, () => ({ outageStartMillis: undefined })).catch(() => 0);
      }
      return header;
    }
    const startMillis = outageStartMillis ?? Date.now();
    if (isUnreadable && Math.abs(Date.now() - startMillis) <= MAX_OUTAGE_MILLIS) {
      await updateHeader(database, () => ({ outageStartMillis: startMillis })).catch(() => 0);
      throw new Error("the browser cannot read the key of its records; they stay unchanged");
    }
    const fields = {
      ...header,
      formerKeyId: undefined,
      outageStartMillis: undefined,
      layout: advanceLayout(header.layout),
      lostKeyIds: [...lostKeyIds, keyId, ...(formerKeyId ? [formerKeyId] : [])],
    };
    const replaced = await this.#writeWithNewKey(database, fields, new Map());
    this.hasLostRecords = true;
    return replaced;
  }

  #checkHeader(header: Header | undefined): void {
    if (header && (!this.#keys.has(header.keyId) || !dequal(header.layout, this.#layout))) {
      throw new HeaderChangedError();
    }
  }

  /** Repeats `action` on a new connection if the header has changed. */
  async #runWithHeader<T>(action: (database: IDBPDatabase) => Promise<T>): Promise<T> {
    for (;;) {
      const connection = this.connect();
      try {
        return await action(await connection);
      } catch (error) {
        if (!(error instanceof HeaderChangedError)) {
          throw error;
        }
        if (this.#connection === connection) {
          await this.close();
        }
      }
    }
  }

  #runWrite<T>(sendRequests: (store: Records<"readwrite">) => Promise<T>): Promise<T> {
    return this.#runWithHeader((database) => runTransaction(database, sendRequests));
  }

  #putRecords(store: Records<"readwrite">, header: Header | undefined, batch: Batch): void {
    for (const [name, value] of batch) {
      this.#putValue(store, header, getRecordKey(header?.layout, name), value);
    }
  }

  #putValue(
    store: Records<"readwrite">,
    header: Header | undefined,
    recordKey: RecordKey,
    value: Uint8Array | undefined,
  ): void {
    const key = header && this.#keys.get(header.keyId);
    // Structured cloning copies the whole buffer behind a view, and slice() trims it.
    const stored =
      value && (key ? concatBytes(hexToBytes(key.id), encrypt(key.key, value)) : value.slice());
    // After an exceeded quota, Chromium can leave a request without a result for ever.
    (stored ? store.put(stored, recordKey) : store.delete(recordKey)).catch(() => undefined);
  }

  /**
   * Returns undefined if the value's key is lost. A value with a damaged key ID gets the current
   * key, and its own checksum shows the result.
   */
  #decrypt(header: Header | undefined, value: Uint8Array): Uint8Array | undefined {
    if (!header) {
      return value;
    }
    const keyId = bytesToHex(value.subarray(0, KEY_ID_BYTES));
    const key = this.#keys.get(listKeyIds(header).includes(keyId) ? keyId : header.keyId);
    return key && decrypt(key.key, value.subarray(KEY_ID_BYTES));
  }
}

/** Resolves to the function that releases the lock. */
function acquireSharedLock(name: string): Promise<() => void> {
  return new Promise((resolve, reject) => {
    navigator.locks
      .request(name, { mode: "shared" }, () => new Promise<void>((release) => resolve(release)))
      .catch(reject);
  });
}

function listKeyIds({ keyId, formerKeyId, lostKeyIds = [] }: Header): string[] {
  return [keyId, ...(formerKeyId ? [formerKeyId] : []), ...lostKeyIds];
}
