import type { SqlDatabase } from "./sql-database.js";

/** What a store's state records of its replica's database. */
export interface ReplicaFileId {
  /** Random, and new with each file. */
  readonly generation: bigint;
  /** From 1, and one higher with each update. */
  readonly fileVersion: number;
  /** Random, and new with each file. A storage that cannot erase a file encrypts it with this. */
  readonly fileKey: Uint8Array;
}

/**
 * The statements of one transaction. It can be run again after a lack of space.
 *
 * @param flush lets the storage write the changed pages, which limits its memory
 */
export type FileWrite = (database: SqlDatabase, flush: () => Promise<void>) => Promise<void>;

/** One version of a replica's database. */
export interface ReplicaFile {
  /** For reads only. */
  readonly database: SqlDatabase;

  /** Whether a read of a damaged page always fails. SQLite's own files have no checksums. */
  readonly hasPageChecksums?: boolean;

  /**
   * Makes the next version durable, and returns it. This one stays readable until it is closed, but
   * `ReplicaFiles.open` can then return the next one for its ID.
   */
  update(write: FileWrite): Promise<ReplicaFile>;

  /**
   * Brings the pages that `reads` need into the cache of `database`, where a synchronous read is
   * slow. It can run each of them several times, and make it fail.
   */
  preload?(reads: readonly (() => unknown)[]): Promise<void>;

  /** Frees the space of the former versions, which are closed. */
  trimVersions(): Promise<void>;
}

/** The SQLite databases in one cache, whose `erase` deletes them too. Their keys begin with `n`. */
export interface ReplicaFiles {
  /** Returns undefined if the file is missing. */
  open(id: ReplicaFileId): Promise<ReplicaFile | undefined>;

  /** Returns a new, durable file. */
  create(id: ReplicaFileId, write: FileWrite): Promise<ReplicaFile>;

  /** Deletes the files of all other generations. */
  retainGeneration(generation: bigint): Promise<void>;
}

/** The settings of a new file. One that is incomplete is never opened, so it needs no journal file. */
export const CREATION_PRAGMAS = `PRAGMA journal_mode = MEMORY; PRAGMA page_size = 8192;
  PRAGMA auto_vacuum = FULL`;
export const PAGE_BYTES = 8192;
export const CONNECTION_PRAGMAS = "PRAGMA cache_size = -8192; PRAGMA temp_store = MEMORY";

export async function runTransaction(
  database: SqlDatabase,
  write: FileWrite,
  flush: () => Promise<void>,
): Promise<void> {
  database.execute("BEGIN IMMEDIATE");
  await write(database, flush);
  database.execute("COMMIT");
}

export function formatFileName(generation: bigint): string {
  return `nodes-${generation.toString(16).padStart(16, "0")}`;
}

export async function deleteOtherGenerations(
  cache: { deleteRange(firstKey: string, endKey: string): Promise<void> },
  generation: bigint,
): Promise<void> {
  const name = formatFileName(generation);
  await cache.deleteRange("n", name);
  await cache.deleteRange(`${name}~`, "o");
}
