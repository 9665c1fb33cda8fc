import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { LocalLocks } from "../src/store/local-locks.js";
import { NodeDirectory } from "../src/store/node/node-directory.js";
import type { Batch, Cache, Storage } from "../src/store/storage.js";

/** Writes a directory as the `DirectoryStorage` of SDK 0.3.0 did. */
export class LevelStorage extends LocalLocks implements Storage {
  private constructor(private readonly database: ClassicLevel<string, Uint8Array>) {
    super();
  }

  /** It moves the former log into a table. */
  static async open(directory: string): Promise<LevelStorage> {
    const options = { valueEncoding: "view", compression: false, blockSize: 1 << 10 } as const;
    const database = new ClassicLevel<string, Uint8Array>(directory, options);
    await database.open();
    return new LevelStorage(database);
  }

  read(key: string): Promise<Uint8Array | undefined> {
    return this.database.get(key);
  }

  readRange(firstKey: string, endKey: string, maxCount?: number): Promise<Uint8Array[]> {
    return this.database.values({ gte: firstKey, lt: endKey, limit: maxCount }).all();
  }

  write(batch: Batch): Promise<void> {
    return this.database.batch(
      [...batch].map(([key, value]) =>
        value ? { type: "put", key, value } : { type: "del", key },
      ),
    );
  }

  getCache(name: string): Cache {
    return new NodeDirectory(join(this.database.location, name));
  }

  writeCopy(key: string, value: Uint8Array): Promise<void> {
    return this.getCache("copies").write(new Map([[encodeURIComponent(key), value]]));
  }

  compact(): Promise<void> {
    return this.database.compactRange("", "~");
  }

  close(): Promise<void> {
    return this.database.close();
  }
}
