import type { ListableCache } from "../space-reserve.js";
import type { SqlDatabase } from "./sql-database.js";

/** An operating system fails the read of a whole page. */
export const DISK_PAGE_BYTES = 4096;

export interface FilePages {
  /** It has zeros for each unreadable page. */
  readonly content: Uint8Array;
  readonly failedOffsets: ReadonlySet<number>;
}

/** The files of one directory, on one platform. As a cache, it has one file for each value. */
export interface StoreDirectory extends ListableCache {
  /** The first write creates it. */
  getSubdirectory(name: string): StoreDirectory;

  /** Opens or creates the database in the file `name`. The directory exists. */
  openDatabase(name: string): SqlDatabase;

  readPages(name: string): Promise<FilePages>;

  /** Replaces the file `newName`, atomically and durably. */
  renameFile(name: string, newName: string): Promise<void>;

  /** Gives the file a second name, or renames it if the file system has no links. */
  linkFile(name: string, newName: string): Promise<void>;
}

/** Does nothing if the file is missing. */
export function deleteFile(directory: StoreDirectory, name: string): Promise<void> {
  return directory.deleteRange(name, `${name}\0`);
}

export async function findFile(
  directory: StoreDirectory,
  name: string,
): Promise<Uint8Array | undefined> {
  return (await directory.readRange(name, `${name}\0`))[0];
}
