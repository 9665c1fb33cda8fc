/** Bad sectors. The test file calls `vi.mock("node:fs/promises", { spy: true })`. */
import { linkSync, readFileSync, statSync } from "node:fs";
import { open, readFile } from "node:fs/promises";
import { join } from "node:path";
import { vi } from "vitest";
import { NodeDirectory } from "../src/store/node/node-directory.js";
import { ResultCode, SqliteError } from "../src/store/sqlite/sql-database.js";
import type { Storage } from "../src/store/storage.js";
import { createDirectory } from "./store-files.js";

export const PAGE_BYTES = 4096;
const IO_ERROR = Object.assign(new Error("i/o error"), { code: "EIO" });

/**
 * Under any name of the file at `path`, `readFile` fails or stops early. SQLite's queries and
 * the reads of several pages fail, and so does each page that `isBad`.
 */
export async function failPages(
  path: string,
  isBad: (pageIndex: number) => boolean,
): Promise<void> {
  const actual = await vi.importActual<{ open: typeof open }>("node:fs/promises");
  const { ino, size } = statSync(path);
  // The second name keeps the failing inode from being reused.
  linkSync(path, join(await createDirectory(), "original"));
  const isFailing = (name: string) => statSync(name, { throwIfNoEntry: false })?.ino === ino;
  vi.mocked(readFile).mockImplementation(((name: string) => {
    return new Promise((resolve, reject) => {
      const content = readFileSync(name);
      if (isFailing(name) && size <= PAGE_BYTES) {
        reject(IO_ERROR);
      }
      resolve(isFailing(name) ? content.subarray(0, PAGE_BYTES) : content);
    });
  }) as typeof readFile);
  vi.mocked(open).mockImplementation(async (name, flags) => {
    const file = await actual.open(name, flags);
    const read = file.read.bind(file);
    if (isFailing(name as string)) {
      file.read = ((buffer: Buffer, offset: number, length: number, position: number) =>
        length > PAGE_BYTES || isBad(position / PAGE_BYTES)
          ? Promise.reject(IO_ERROR)
          : read(buffer, offset, length, position)) as typeof read;
    }
    return file;
  });
  const openDatabase = Reflect.get(NodeDirectory.prototype, "openDatabase");
  vi.spyOn(NodeDirectory.prototype, "openDatabase").mockImplementation(function (
    this: NodeDirectory,
    name,
  ) {
    const database = openDatabase.call(this, name);
    if (isFailing(join(Reflect.get(this, "directory") as string, name))) {
      database.query = () => {
        throw new SqliteError("disk I/O error", ResultCode.IOERR_READ);
      };
    }
    return database;
  });
}

/** Makes all pages readable again. */
export function healDisk(): void {
  vi.restoreAllMocks();
  vi.mocked(readFile).mockReset();
  vi.mocked(open).mockReset();
}

/** Returns the indexes of the pages of the file at `path` that contain `text`. */
export function findPages(path: string, text: string): number[] {
  const content = readFileSync(path);
  return Array.from({ length: content.length / PAGE_BYTES }, (_, index) => index).filter((index) =>
    content.subarray(index * PAGE_BYTES, (index + 1) * PAGE_BYTES).includes(text),
  );
}

export function writeValue(
  storage: Pick<Storage, "write">,
  key: string,
  text?: string,
): Promise<void> {
  const batch = new Map([[key, text === undefined ? undefined : Buffer.from(text)]]);
  return storage.write(batch, { key: "absent", value: undefined });
}

export async function readTexts(storage: Storage): Promise<string[]> {
  return (await storage.readRange("a", "z")).map((value) => Buffer.from(value).toString());
}

export const LONG_TEXT = "long".repeat(10_000);

/** After a first open, it replaces one value, deletes another, and adds one of ten pages. */
export async function createStorage<T extends Storage>(openStorage: () => Promise<T>): Promise<T> {
  const earlier = await openStorage();
  await writeValue(earlier, "a", "old");
  await writeValue(earlier, "b", "deleted");
  await earlier.close();
  const storage = await openStorage();
  await writeValue(storage, "a", "new");
  await writeValue(storage, "b");
  await writeValue(storage, "c", LONG_TEXT);
  return storage;
}
