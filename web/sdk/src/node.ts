/** The entry point `@nomadtree/sdk/node`: a storage on disk. */
import { mkdir } from "node:fs/promises";
import { resolve } from "node:path";
import { LevelStore } from "./store/level/level-store.js";
import { NodeDirectory } from "./store/node/node-directory.js";
import { SqliteStorage } from "./store/sqlite/sqlite-storage.js";

/** SQLite databases in a directory. Only one instance, in one process, can have it open. */
export class DirectoryStorage extends SqliteStorage {
  /** Opens the storage in `directory`, and creates both if necessary, for the owner alone. */
  static open(directory: string): Promise<DirectoryStorage> {
    const path = resolve(directory);
    return new DirectoryStorage(new NodeDirectory(path), new LevelStore(path)).start(
      directory,
      () => mkdir(path, { recursive: true, mode: 0o700 }),
    );
  }
}
