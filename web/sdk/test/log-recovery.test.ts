/** LevelDB deletes a log that it cannot open. The storage must still have each of its writes. */
import { readdirSync, readFileSync, rmSync, symlinkSync } from "node:fs";
import { link, readFile } from "node:fs/promises";
import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { afterEach, expect, test, vi } from "vitest";
import { DirectoryStorage } from "../src/node.js";
import { createDirectory } from "./store-files.js";

vi.mock("node:fs", { spy: true });
vi.mock("node:fs/promises", { spy: true });
afterEach(() => {
  vi.restoreAllMocks();
  vi.mocked(readFile).mockReset();
});

function listLogs(directory: string): string[] {
  const names = readdirSync(directory).filter((name) => name.endsWith(".log"));
  return names.map((name) => join(directory, name));
}

/** LevelDB's next open fails to open the logs. With `isInterrupted`, nothing runs after it. */
function failNextLogOpen(isInterrupted = false): void {
  const spy = vi.spyOn(ClassicLevel.prototype, "open");
  spy.mockImplementation(async function (this: ClassicLevel) {
    spy.mockRestore();
    for (const log of listLogs(this.location)) {
      rmSync(log);
      symlinkSync("missing", log);
    }
    await this.open();
    if (isInterrupted) {
      await this.close();
      throw new Error("interrupted");
    }
  });
}

function writeValue(storage: DirectoryStorage, key: string, text?: string): Promise<void> {
  return storage.write(new Map([[key, text === undefined ? undefined : Buffer.from(text)]]));
}

async function readTexts(storage: DirectoryStorage): Promise<string[]> {
  return (await storage.readRange("a", "z")).map((value) => Buffer.from(value).toString());
}

const LONG_TEXT = "long".repeat(10_000);

/** Its log replaces one value of a table, deletes another, and adds one that spans two blocks. */
async function createStorage(directory: string): Promise<DirectoryStorage> {
  const earlier = await DirectoryStorage.open(directory);
  await writeValue(earlier, "a", "old");
  await writeValue(earlier, "b", "deleted");
  await earlier.close();
  const storage = await DirectoryStorage.open(directory);
  await writeValue(storage, "a", "new");
  await writeValue(storage, "b");
  await writeValue(storage, "c", LONG_TEXT);
  return storage;
}

test.each([false, true])("keeps a log that fails to open (interrupted: %s)", async (interrupts) => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();

  failNextLogOpen(interrupts);
  if (interrupts) {
    await expect(DirectoryStorage.open(directory)).rejects.toThrow(/interrupted/);
  }
  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test("keeps a log that fails to open after a failed call, beside concurrent calls", async () => {
  const storage = await createStorage(await createDirectory());
  vi.spyOn(ClassicLevel.prototype, "batch").mockRejectedValueOnce(new Error("failed write"));
  await expect(writeValue(storage, "d", "lost")).rejects.toThrow(/failed write/);

  failNextLogOpen();
  await Promise.all([writeValue(storage, "a", "newest"), readTexts(storage)]);

  expect(await readTexts(storage)).toEqual(["newest", LONG_TEXT]);
  await storage.close();
});

test.each([false, true])("discards a write whose sync fails (restart: %s)", async (restarts) => {
  const directory = await createDirectory();
  let storage = await createStorage(directory);
  const spy = vi.spyOn(ClassicLevel.prototype, "batch");
  spy.mockImplementation(async function (this: ClassicLevel, ...parameters: unknown[]) {
    spy.mockRestore();
    await this.batch(...(parameters as [[], object]));
    throw new Error("failed sync");
  } as never);

  await expect(writeValue(storage, "d", "rejected")).rejects.toThrow(/failed sync/);

  if (restarts) {
    await storage.close();
    storage = await DirectoryStorage.open(directory);
  }
  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test("keeps a write that is equal to a later, failed one", async () => {
  const storage = await createStorage(await createDirectory());
  vi.spyOn(ClassicLevel.prototype, "batch").mockRejectedValueOnce(new Error("failed write"));

  await expect(writeValue(storage, "c", LONG_TEXT)).rejects.toThrow(/failed write/);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

/** Reads of the files whose path has `namePart` fail, while `isFailing` returns true. */
function failReads(namePart: string, isFailing: () => boolean): void {
  vi.mocked(readFile).mockImplementation(((path: string) =>
    path.includes(namePart) && isFailing()
      ? Promise.reject(Object.assign(new Error("i/o error"), { code: "EIO" }))
      : new Promise((resolve) => resolve(readFileSync(path)))) as typeof readFile);
}

test("keeps a log that fails to open after a failed read of the manifest", async () => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();
  let readCount = 0;
  // The first read is that of the repair.
  failReads("MANIFEST", () => ++readCount === 2);
  failNextLogOpen();

  const storage = await DirectoryStorage.open(directory).catch(() =>
    DirectoryStorage.open(directory),
  );

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

// Overwriting what cannot be read would destroy it, if the failure is temporary.
test.fails("opens with the writes of the log if a table cannot be read", async () => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();
  failReads(".ldb", () => true);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});

test("does not repeat an old log that a refused open has linked", async () => {
  const directory = await createDirectory();
  const owner = await createStorage(directory);
  for (const log of listLogs(directory)) {
    await link(log, `${log}.recovering`);
  }
  await owner.eraseDeleted();
  await writeValue(owner, "a", "newest");
  await owner.eraseDeleted();
  await owner.close();

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["newest", LONG_TEXT]);
  await storage.close();
});

test.each([1, 2])("opens again after listing %i of the lock files has failed", async (number) => {
  const directory = await createDirectory();
  await (await createStorage(directory)).close();
  if (number === 2) {
    vi.mocked(readdirSync).mockReturnValueOnce([]);
  }
  vi.mocked(readdirSync).mockImplementationOnce(() => {
    throw new Error("too many open files");
  });
  await expect(DirectoryStorage.open(directory)).rejects.toThrow(/too many open files/);

  const storage = await DirectoryStorage.open(directory);

  expect(await readTexts(storage)).toEqual(["new", LONG_TEXT]);
  await storage.close();
});
