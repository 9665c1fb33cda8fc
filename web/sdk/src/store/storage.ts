import type { ReplicaFiles } from "./sqlite/replica-files.js";

/** The name of the lock that a device holds while it reads or writes the records. */
export const STATE_LOCK = "state";

/** A record that a write requires to be unchanged. An undefined `value` is an absent record. */
export interface Precondition {
  readonly key: string;
  readonly value: Uint8Array | undefined;
}

/** New values by key. Undefined deletes the record. */
export type Batch = Map<string, Uint8Array | undefined>;

export interface StoredRecord {
  readonly key: string;
  readonly value: Uint8Array;
}

export interface WriteOptions {
  /** Whether the write queues transactions. It must then leave space for their verdicts. */
  readonly isSave: boolean;
  /** With `isSave`: an upper bound of the transactions that have no verdict after the write. */
  readonly pendingCount?: number;
  /** With `isSave`: whether it adds the content of attachments, which must not use a reserve. */
  readonly hasAttachments?: boolean;
}

/** Values that can be downloaded again. Keys consist of digits and lower-case letters. */
export interface Cache {
  /** Returns the values from `firstKey` up to but without `endKey`, in key order. */
  readRange(firstKey: string, endKey: string): Promise<Uint8Array[]>;

  /** Resolves once all values are on disk. If it fails, some may have been written. */
  write(values: ReadonlyMap<string, Uint8Array>): Promise<void>;

  /** Frees the space of the values in the range, also if the disk is full. */
  deleteRange(firstKey: string, endKey: string): Promise<void>;

  /** Deletes all values, so that no file keeps their bytes. */
  erase(): Promise<void>;
}

/**
 * An ordered, durable map from ASCII keys to bytes, in which a device keeps everything. Several
 * instances, such as those of a browser's tabs, may share the records.
 */
export interface Storage {
  /** Whether opening found damage that can include the last write. The device reports and resets it. */
  hasLostLastWrite?: boolean;
  /** Whether its files can keep the deleted values of a cache, which must then be encrypted. */
  readonly keepsDeletedValues?: boolean;

  read(key: string): Promise<Uint8Array | undefined>;

  /** Returns up to `maxCount` values, from `firstKey` up to but without `endKey`, in key order. */
  readRange(firstKey: string, endKey: string, maxCount?: number): Promise<Uint8Array[]>;

  /**
   * Applies `batch` atomically, and resolves once it is on disk. A storage that can be shared
   * rejects it unless `precondition` holds.
   */
  write(batch: Batch, precondition: Precondition, options?: WriteOptions): Promise<void>;

  /**
   * Runs `action` while no instance that shares the records holds the lock called `name`. If
   * `signal` aborts during the wait, it rejects with the signal's reason.
   */
  runLocked<T>(name: string, action: () => Promise<T>, signal?: AbortSignal): Promise<T>;

  /**
   * As `runLocked`, for a storage whose instances can be suspended. A waiter takes the lock from a
   * suspended holder, whose `lostSignal` then aborts before it is granted any other lock.
   */
  runPreemptible?<T>(
    name: string,
    action: (lostSignal: AbortSignal) => Promise<T>,
    signal: AbortSignal,
  ): Promise<T>;

  /** Sets the listener for the writes of other instances, if the storage can be shared. */
  setWriteListener?(listener: () => void): void;

  /** Returns the cache called `name`. Without this method, downloaded data is in the records. */
  getCache?(name: string): Cache;

  /** Returns the SQLite files in the cache called `name`. Without them, the replica is in memory. */
  getReplicaFiles?(name: string): ReplicaFiles | undefined;

  /** Stores a small value apart from the records, so that no single damage takes both. */
  writeCopy?(key: string, value: Uint8Array): Promise<void>;

  readCopy?(key: string): Promise<Uint8Array | undefined>;

  listCopyKeys?(): Promise<string[]>;

  /** Returns what is readable now of the files that a repair has replaced, with outdated values. */
  readReplacedRecords?(): Promise<StoredRecord[]>;

  /**
   * For a storage that can continue without all of its records: returns the former chunks of
   * attachment content with `keys`, or undefined unless each is readable.
   */
  readReplacedChunks?(keys: readonly string[]): Promise<Uint8Array[] | undefined>;

  /** Deletes what `readReplacedChunks` returns. */
  deleteReplacedChunks?(keys: readonly string[]): Promise<void>;

  /**
   * Removes the bytes of deleted records from the files, if the storage has a way to. Unless
   * `isForced`, it keeps unreadable pages that can hold the only copy of a transaction.
   */
  eraseDeleted?(isForced?: boolean): Promise<void>;

  /**
   * As `eraseDeleted`, and also removes the transactions in replaced files. Returns false if it has
   * kept unreadable pages, or the transactions of a store with another `keyPrefix`.
   */
  tryPurgeFiles?(keyPrefix: string): Promise<boolean>;
  /** Returns whether `eraseDeleted` has kept such pages. */
  hasPendingErasure?(): Promise<boolean>;
  /**
   * Whether the files can have former records that the storage can neither remove nor look for. The
   * report of each erasure then lists the store as pending.
   */
  readonly hasUnerasableCopy?: boolean;

  close(): Promise<void>;
}
