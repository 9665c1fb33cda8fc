import { link, mkdir, open, readdir, rename, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import type { SqlDatabase } from "../sqlite/sql-database.js";
import type { FilePages, StoreDirectory } from "../sqlite/store-directory.js";
import { readPages, readWholeFile } from "./file-reads.js";
import { NodeSqlite } from "./node-sqlite.js";

export class NodeDirectory implements StoreDirectory {
  constructor(private readonly directory: string) {}

  getSubdirectory(name: string): NodeDirectory {
    return new NodeDirectory(join(this.directory, name));
  }

  openDatabase(name: string): SqlDatabase {
    return new NodeSqlite(join(this.directory, name));
  }

  readPages(name: string, offset?: number, maxByteCount?: number): Promise<FilePages> {
    return readPages(join(this.directory, name), offset, maxByteCount);
  }

  async overwritePages(
    name: string,
    pagesByOffset: ReadonlyMap<number, Uint8Array>,
  ): Promise<void> {
    const file = await open(join(this.directory, name), "r+");
    try {
      for (const [offset, page] of pagesByOffset) {
        await file.write(page, 0, page.length, offset);
      }
      await file.sync();
    } finally {
      await file.close();
    }
  }

  async renameFile(name: string, newName: string): Promise<void> {
    await rename(join(this.directory, name), join(this.directory, newName));
    await syncFile(this.directory);
  }

  linkFile(name: string, newName: string): Promise<void> {
    const paths = [join(this.directory, name), join(this.directory, newName)] as const;
    return link(...paths).catch(() => rename(...paths));
  }

  async listKeys(): Promise<string[]> {
    try {
      return (await readdir(this.directory)).sort();
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === "ENOENT") {
        return [];
      }
      throw error;
    }
  }

  async readRange(firstKey: string, endKey: string): Promise<Uint8Array[]> {
    const values = [];
    for (const file of await this.#listFiles(firstKey, endKey)) {
      const { buffer, byteOffset, length } = await readWholeFile(file);
      values.push(new Uint8Array(buffer, byteOffset, length));
    }
    return values;
  }

  async write(values: ReadonlyMap<string, Uint8Array>): Promise<void> {
    if (await mkdir(this.directory, { recursive: true })) {
      await syncFile(dirname(this.directory));
    }
    for (const [key, value] of values) {
      const file = join(this.directory, key);
      try {
        await writeFile(file, value);
        await syncFile(file);
      } catch (error) {
        await rm(file, { force: true });
        throw error;
      }
    }
    await syncFile(this.directory);
  }

  async deleteRange(firstKey: string, endKey: string): Promise<void> {
    for (const file of await this.#listFiles(firstKey, endKey)) {
      await rm(file);
    }
  }

  erase(): Promise<void> {
    return rm(this.directory, { recursive: true, force: true });
  }

  async #listFiles(firstKey: string, endKey: string): Promise<string[]> {
    const keys = (await this.listKeys()).filter((key) => key >= firstKey && key < endKey);
    return keys.map((key) => join(this.directory, key));
  }
}

async function syncFile(path: string): Promise<void> {
  // Windows cannot sync a directory, nor a file that is open for reading only.
  if (process.platform !== "win32") {
    const file = await open(path);
    await file.sync().finally(() => file.close());
  }
}
