import { isContentKey, MAX_REWRITTEN_CHUNK_COUNT } from "../attachment-records.js";
import { isOutboxKey, OUTBOX_KEY_PATTERN } from "../entry-records.js";
import type { StoredRecord } from "../storage.js";
import { retainKeyCopies } from "./key-copies.js";
import type { RecordDatabase } from "./record-database.js";
import { getRecordName, isRetained, type Header, type RecordKey } from "./record-header.js";
import { StoredKey } from "./stored-key.js";

const REENCRYPTED_BATCH_SIZE = 32;

/**
 * Makes the deleted values of a `RecordDatabase` unreadable, by replacing its key. An unreadable
 * value can be the only copy of an order or an attachment, so its key stays until it is readable
 * again. The caller holds the storage's state lock.
 */
export class RecordErasure {
  /** @param runWrite runs each step that needs space */
  constructor(
    private readonly records: RecordDatabase,
    private readonly runWrite: <T>(write: () => Promise<T>) => Promise<T>,
  ) {}

  /** Returns the retained values that are readable now, except attachments. */
  async readRetained(): Promise<StoredRecord[]> {
    const found = [];
    for (const recordKey of await this.#listRetainedKeys()) {
      const key = getRecordName(recordKey);
      const value = isContentKey(key) ? undefined : await this.records.findValue(recordKey);
      found.push(...(value ? [{ key, value }] : []));
    }
    return found;
  }

  /** Returns the retained values with `names`, or undefined unless each is readable. */
  async readRetainedChunks(names: readonly string[]): Promise<Uint8Array[] | undefined> {
    const keysByName = new Map(
      (await this.#listRetainedKeys()).map((key) => [getRecordName(key), key]),
    );
    const chunks = [];
    for (const name of names) {
      const key = keysByName.get(name);
      const chunk = key && (await this.records.findValue(key));
      if (!chunk) {
        return undefined;
      }
      chunks.push(chunk);
    }
    return chunks;
  }

  async deleteRetainedChunks(names: readonly string[]): Promise<void> {
    const keys = await this.#listRetainedKeys();
    await this.#deleteValues(keys.filter((key) => names.includes(getRecordName(key))));
  }

  /**
   * Deletes the retained values, unless one is unreadable, an attachment, or in the outbox of a store
   * with another `keyPrefix`. Returns whether none is left.
   */
  async tryDeleteRetained(keyPrefix: string): Promise<boolean> {
    const keys = await this.#listRetainedKeys();
    const readable = await this.readRetained();
    const isForeign = ({ key }: StoredRecord) =>
      OUTBOX_KEY_PATTERN.test(key) && !isOutboxKey(key, keyPrefix);
    if (readable.length < keys.length || readable.some(isForeign)) {
      return false;
    }
    await this.#deleteValues(keys);
    return true;
  }

  /**
   * Encrypts all values with a new key, and destroys the former ones. Returns false if a value has no
   * encryption or is unreadable.
   *
   * @param isForced whether to delete the unreadable values
   */
  async tryReplaceKey(isForced = false): Promise<boolean> {
    const { records } = this;
    if (isForced && (await records.findHeader())?.unreadablePlainNames?.length) {
      await this.#changeHeader({ unreadablePlainNames: [] });
    }
    await records.reconnect();
    const header = await records.findHeader();
    if (!header) {
      return false;
    }
    // The key of an interrupted call has already encrypted values that are replaced now.
    const isComplete =
      (!header.formerKeyId ||
        (await this.#tryRetireKeys(header.keyId, header.formerKeyId, isForced))) &&
      (await this.#tryAddKey(header.keyId, isForced));
    const isErasurePending = !isComplete || !!header.unreadablePlainNames?.length;
    if (isErasurePending !== (header.isErasurePending ?? false)) {
      await this.#changeHeader({ isErasurePending });
    }
    return isComplete && !header.hasPlainCopy;
  }

  async #tryAddKey(formerKeyId: string, isForced: boolean): Promise<boolean> {
    const { id } = await this.runWrite(() => StoredKey.create(this.records.name));
    await this.#changeHeader({ keyId: id, formerKeyId });
    return this.#tryRetireKeys(id, formerKeyId, isForced);
  }

  /** Moves all values to the key `keyId`, and destroys each other key that no value needs. */
  async #tryRetireKeys(keyId: string, formerKeyId: string, isForced: boolean): Promise<boolean> {
    const { records } = this;
    const unreadableKeys = await this.#reencryptValues();
    if (isForced) {
      await this.#deleteValues(unreadableKeys);
    } else if (unreadableKeys.length > 0) {
      return false;
    }
    const lostKeyIds = (await records.findHeader())?.lostKeyIds ?? [];
    await records.runKeyLocked(async () => {
      await retainKeyCopies(records.name, [keyId]);
      for (const id of [formerKeyId, ...lostKeyIds]) {
        await StoredKey.destroy(records.name, id);
      }
    });
    await this.#changeHeader({ formerKeyId: undefined, lostKeyIds: undefined });
    return true;
  }

  /** Returns the keys of the unreadable values. Each write fits into the reserve. */
  async #reencryptValues(): Promise<RecordKey[]> {
    const unreadableKeys: RecordKey[] = [];
    for (const keys of splitKeys(await this.records.listKeys())) {
      const found = await Promise.all(keys.map((key) => this.records.findValue(key)));
      const values = new Map(
        keys.flatMap((key, index) => (found[index] ? [[key, found[index]]] : [])),
      );
      unreadableKeys.push(...keys.filter((key) => !values.has(key)));
      await this.runWrite(() => this.records.writeValues(values));
    }
    return unreadableKeys;
  }

  async #deleteValues(keys: readonly RecordKey[]): Promise<void> {
    if (keys.length > 0) {
      await this.records.writeValues(new Map(keys.map((key) => [key, undefined])));
    }
  }

  #changeHeader(change: Partial<Header>): Promise<void> {
    return this.runWrite(() => this.records.changeHeader(change));
  }

  async #listRetainedKeys(): Promise<RecordKey[]> {
    const layout = (await this.records.findHeader())?.layout;
    return (await this.records.listKeys()).filter((key) => isRetained(layout, key));
  }
}

function* splitKeys(keys: readonly RecordKey[]): Generator<RecordKey[]> {
  let batch: RecordKey[] = [];
  for (const key of keys) {
    batch.push(key);
    const chunkCount = batch.filter((each) => isContentKey(getRecordName(each))).length;
    if (batch.length === REENCRYPTED_BATCH_SIZE || chunkCount === MAX_REWRITTEN_CHUNK_COUNT) {
      yield batch;
      batch = [];
    }
  }
  if (batch.length > 0) {
    yield batch;
  }
}
