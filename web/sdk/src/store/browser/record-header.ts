/**
 * The header of a `RecordDatabase`, and the keys that it gives the records. IndexedDB cannot rename a
 * value that it cannot read. Such a value stays where it is, and its record moves to the next
 * generation of keys.
 */
import type { IDBPDatabase, IDBPObjectStore } from "idb";
import { RECORDS } from "./plain-database.js";

/** A number, which sorts before the keys of all records. */
export const HEADER_KEY = 0;
/** That of the values which the database of formats 1 to 3 has yielded after the migration. */
export const PLAIN_GENERATION = -1;

export interface Layout {
  /** That of all other records. It advances when the encryption key is lost. */
  readonly generation?: number;
  readonly generationsByName?: Readonly<Record<string, number>>;
}

export interface Header {
  readonly keyId: string;
  /** Set until no record has that key, and it is destroyed. */
  readonly formerKeyId?: string;
  /** Set until the database of formats 1 to 3 is erased. */
  readonly hasPlainCopy?: boolean;
  /** Whether the records come from that database. SDK 0.4.0 has not recorded that. */
  readonly isMigrated?: boolean;
  /** The records of that database that have been unreadable so far. */
  readonly unreadablePlainNames?: readonly string[];
  readonly layout?: Layout;
  /** The keys of the values of former generations. */
  readonly lostKeyIds?: readonly string[];
  /** The time of the first of the consecutive opens that could not read a key. */
  readonly outageStartMillis?: number;
  /** Whether an erasure waits for unreadable values. */
  readonly isErasurePending?: boolean;
}

export type RecordKey = string | [generation: number, name: string];

export type Records<Mode extends IDBTransactionMode> = IDBPObjectStore<
  unknown,
  [typeof RECORDS],
  typeof RECORDS,
  Mode
>;

export function getRecordKey(layout: Layout | undefined, name: string): RecordKey {
  return createKey(layout?.generationsByName?.[name] ?? layout?.generation, name);
}

export function getRecordName(key: RecordKey): string {
  return typeof key === "string" ? key : key[1];
}

/** Returns whether `key` is that of a value which only a recovery reads. */
export function isRetained(layout: Layout | undefined, key: RecordKey): boolean {
  return indexedDB.cmp(key, getRecordKey(layout, getRecordName(key))) !== 0;
}

/** Returns, in name order, the keys of the records from `firstName` up to but without `endName`. */
export function listRanges(layout: Layout | undefined, firstName: string, endName: string) {
  const movedNames = Object.keys(layout?.generationsByName ?? {})
    .filter((name) => name >= firstName && name < endName)
    .sort();
  const ranges: IDBKeyRange[] = [];
  let lowerName = firstName;
  for (const name of [...movedNames, endName]) {
    if (lowerName < name) {
      const [lower, upper] = [lowerName, name].map((each) => createKey(layout?.generation, each));
      ranges.push(IDBKeyRange.bound(lower, upper, false, true));
    }
    if (name !== endName) {
      ranges.push(IDBKeyRange.only(getRecordKey(layout, name)));
    }
    lowerName = `${name}\0`;
  }
  return ranges;
}

/** Returns a layout in which the records with `names`, or else all records, have unused keys. */
export function advanceLayout(layout: Layout = {}, names?: readonly string[]): Layout {
  const { generation = 0, generationsByName = {} } = layout;
  const next = Math.max(generation, ...Object.values(generationsByName)) + 1;
  if (!names) {
    return { generation: next };
  }
  const moved = Object.fromEntries(names.map((name) => [name, next]));
  return { generation, generationsByName: { ...generationsByName, ...moved } };
}

export function readHeader(store: Pick<Records<"readonly">, "get">): Promise<Header | undefined> {
  return store.get(HEADER_KEY) as Promise<Header | undefined>;
}

/** Applies the result of `getChange` to the current header, which exists, and returns the new one. */
export function updateHeader(
  database: IDBPDatabase,
  getChange: (header: Header, store: Records<"readwrite">) => Partial<Header>,
): Promise<Header> {
  return runTransaction(database, async (store) => {
    const current = (await store.get(HEADER_KEY)) as Header;
    const header = { ...current, ...getChange(current, store) };
    store.put(header, HEADER_KEY).catch(() => undefined);
    return header;
  });
}

/**
 * The default durability lets a power loss undo a completed transaction. A transaction commits by
 * itself once it has no request, so `sendRequests` may await only its requests.
 */
export async function runTransaction<T>(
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

function createKey(generation: number | undefined, name: string): RecordKey {
  return generation ? [generation, name] : name;
}
