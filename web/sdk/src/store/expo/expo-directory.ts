import { LocalLocks } from "../local-locks.js";
import type { SqlDatabase } from "../sqlite/sql-database.js";
import { collectPages, type FilePages, type StoreDirectory } from "../sqlite/store-directory.js";
import type { ExpoDirectoryEntry, ExpoFile, ExpoModules } from "./expo-modules.js";
import { ExpoSqlite } from "./expo-sqlite.js";

/** The suffix of a complete file that is about to replace the one without it. */
const REPLACEMENT_SUFFIX = ".next";
/** A second move of the same file would delete the destination that the first has made. */
const MOVE_LOCK = "move";

/**
 * A directory of `expo-file-system`, which cannot sync a file. SQLite syncs its own files and their
 * directory, and each other file has a checksum or can be written again.
 */
export class ExpoDirectory implements StoreDirectory {
  readonly #locks = new LocalLocks();

  constructor(
    private readonly modules: ExpoModules,
    private readonly uri: string,
  ) {}

  getSubdirectory(name: string): ExpoDirectory {
    return new ExpoDirectory(
      this.modules,
      new this.modules.fileSystem.Directory(this.uri, name).uri,
    );
  }

  openDatabase(name: string): SqlDatabase {
    return new ExpoSqlite(this.modules, this.uri, name);
  }

  /** It also completes a `renameFile` that a kill or a failure has interrupted. */
  listKeys(): Promise<string[]> {
    return this.#locks.runLocked(MOVE_LOCK, async () => {
      const names = new Set(this.#entry.exists ? this.#entry.list().map(({ name }) => name) : []);
      for (const name of [...names].filter((each) => each.endsWith(REPLACEMENT_SUFFIX))) {
        const newName = name.slice(0, -REPLACEMENT_SUFFIX.length);
        await this.#moveFile(name, newName);
        names.add(newName).delete(name);
      }
      return [...names].sort();
    });
  }

  async readRange(firstKey: string, endKey: string): Promise<Uint8Array[]> {
    return Promise.all((await this.#listFiles(firstKey, endKey)).map((file) => file.bytes()));
  }

  async readPages(name: string, offset = 0, maxByteCount = Infinity): Promise<FilePages> {
    const handle = this.#getFile(name).open();
    try {
      // `file.size` is 0 if the file cannot be read.
      const byteCount = Math.min(maxByteCount, (handle.size ?? 0) - offset);
      return await collectPages(offset, byteCount, (position, length) => {
        handle.offset = position;
        return handle.readBytes(length).catch(() => undefined);
      });
    } finally {
      handle.close();
    }
  }

  async overwritePages(
    name: string,
    pagesByOffset: ReadonlyMap<number, Uint8Array>,
  ): Promise<void> {
    const handle = this.#getFile(name).open();
    try {
      for (const [offset, page] of pagesByOffset) {
        handle.offset = offset;
        await handle.writeBytes(page.slice());
      }
    } finally {
      handle.close();
    }
  }

  async write(values: ReadonlyMap<string, Uint8Array>): Promise<void> {
    this.#entry.create({ intermediates: true, idempotent: true });
    for (const [key, value] of values) {
      try {
        await this.#getFile(key).write(value);
      } catch (error) {
        await this.deleteRange(key, `${key}\0`);
        throw error;
      }
    }
  }

  async deleteRange(firstKey: string, endKey: string): Promise<void> {
    (await this.#listFiles(firstKey, endKey)).forEach((file) => file.delete());
  }

  async erase(): Promise<void> {
    if ((await this.listKeys()).length > 0) {
      this.#entry.delete();
    }
  }

  /** The binding deletes the destination first, so the file takes a name that says where it belongs. */
  renameFile(name: string, newName: string): Promise<void> {
    return this.#locks.runLocked(MOVE_LOCK, async () => {
      await this.#moveFile(name, newName + REPLACEMENT_SUFFIX);
      await this.#moveFile(newName + REPLACEMENT_SUFFIX, newName);
    });
  }

  linkFile(name: string, newName: string): Promise<void> {
    return this.#moveFile(name, newName);
  }

  get #entry(): ExpoDirectoryEntry {
    return new this.modules.fileSystem.Directory(this.uri);
  }

  #getFile(name: string): ExpoFile {
    return new this.modules.fileSystem.File(this.uri, name);
  }

  #moveFile(name: string, newName: string): Promise<void> {
    return this.#getFile(name).move(this.#getFile(newName), { overwrite: true });
  }

  async #listFiles(firstKey: string, endKey: string): Promise<ExpoFile[]> {
    const keys = (await this.listKeys()).filter((key) => key >= firstKey && key < endKey);
    return keys.map((key) => this.#getFile(key));
  }
}
