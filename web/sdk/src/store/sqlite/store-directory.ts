import type { ListableCache } from "../space-reserve.js";
import type { SqlDatabase } from "./sql-database.js";

/** An operating system fails the read of a whole page. */
export const DISK_PAGE_BYTES = 4096;

export interface FilePages {
  /** It has zeros for each unreadable page. */
  readonly content: Uint8Array;
  /** From the start of the file. */
  readonly failedOffsets: ReadonlySet<number>;
}

/** The files of one directory, on one platform. As a cache, it has one file for each value. */
export interface StoreDirectory extends ListableCache {
  /** The first write creates it. */
  getSubdirectory(name: string): StoreDirectory;

  /** Opens or creates the database in the file `name`. The directory exists. */
  openDatabase(name: string): SqlDatabase;

  /** Reads up to `maxByteCount` bytes from `offset`, which begins a page. The default is all. */
  readPages(name: string, offset?: number, maxByteCount?: number): Promise<FilePages>;

  /** Writes each page at its offset, and syncs the file if the platform can. */
  overwritePages(name: string, pagesByOffset: ReadonlyMap<number, Uint8Array>): Promise<void>;

  /** Replaces the file `newName`, atomically and durably. */
  renameFile(name: string, newName: string): Promise<void>;

  /** Gives the file a second name, or renames it if the file system has no links. */
  linkFile(name: string, newName: string): Promise<void>;
}

/**
 * Reads `byteCount` bytes of a file from `offset`, page by page if that fails.
 *
 * @param readBytes returns undefined or fewer bytes after an I/O error
 */
export async function collectPages(
  offset: number,
  byteCount: number,
  readBytes: (offset: number, byteCount: number) => Promise<Uint8Array | undefined>,
): Promise<FilePages> {
  const failedOffsets = new Set<number>();
  const whole = byteCount > 0 ? await readBytes(offset, byteCount) : new Uint8Array();
  if (whole && whole.length >= byteCount) {
    return { content: whole, failedOffsets };
  }
  const content = new Uint8Array(byteCount);
  for (let start = 0; start < byteCount; start += DISK_PAGE_BYTES) {
    const length = Math.min(DISK_PAGE_BYTES, byteCount - start);
    const page = await readBytes(offset + start, length);
    if (page?.length === length) {
      content.set(page, start);
    } else {
      failedOffsets.add(offset + start);
    }
  }
  return { content, failedOffsets };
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
