/** `ExpoStorage` in Node.js, on stand-ins for Expo's modules. */
import * as fs from "node:fs";
import { readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { ExpoStorage } from "../src/react-native.js";
import { NodeSqlite } from "../src/store/node/node-sqlite.js";
import { ResultCode, SqliteError } from "../src/store/sqlite/sql-database.js";
import { createExpoModules } from "./expo-modules.js";
import { commitTransaction, createTree, openDevice, readField, syncDevice } from "./fixtures.js";
import { createDirectory, createSecret, listFilesWithText } from "./store-files.js";

async function createSetup() {
  // React Native has no `crypto.subtle`.
  vi.stubGlobal("crypto", { getRandomValues: crypto.getRandomValues.bind(crypto) });
  onTestFinished(() => void vi.unstubAllGlobals());
  const documents = await createDirectory();
  const openStorage = () => ExpoStorage.open("ana", createExpoModules(documents));
  const tree = await createTree();
  const rep = await tree.openRep({}, await openStorage());
  await rep.transact((tx) => tx.add(tree.acme, "total", 5));
  return { ...tree, rep, openStorage, directory: join(documents, "nomadtree", "ana") };
}

test("keeps the replica and the outbox, has one owner, and erases the replica", async () => {
  const { office, acme, rep, openStorage, directory } = await createSetup();
  const secret = createSecret();
  await commitTransaction(office, (tx) => tx.set(acme, "terms", secret));
  await syncDevice(rep);
  await rep.transact((tx) => tx.add(acme, "total", 1));
  await expect(openStorage()).rejects.toThrow(/another device has it open/);
  await rep.close();

  const restarted = await openDevice({}, await openStorage());

  expect(["terms", "total"].map((field) => readField(restarted, acme, field))).toEqual([
    secret,
    "6",
  ]);
  await restarted.resetCache();
  expect(await listFilesWithText(directory, secret)).toEqual([]);
  expect(await syncDevice(restarted)).toEqual(["committed"]);
});

test.for<[string, (file: string) => Promise<void>]>([
  ["a zeroed first page", async (file) => writeFile(file, (await readFile(file)).fill(0, 0, 4096))],
  ["a kill within the replacement of its database", (file) => rename(file, `${file}.next`)],
])("uploads its order after %s", async ([, damageFile]) => {
  const { rep, openStorage, directory } = await createSetup();
  await rep.close();
  await damageFile(join(directory, "device.sqlite"));

  const restarted = await openDevice({}, await openStorage());

  expect(await syncDevice(restarted)).toEqual(["committed"]);
});

/** Makes the next `count` calls of `execSync` whose statements end with `text` fail. */
function failStatements(text: string, error: SqliteError, count: number): void {
  const execute = Reflect.get(NodeSqlite.prototype, "execute");
  const spy = vi.spyOn(NodeSqlite.prototype, "execute");
  onTestFinished(() => spy.mockRestore());
  spy.mockImplementation(function (this: NodeSqlite, sql) {
    if (sql.endsWith(text) && count-- > 0) {
      throw error;
    }
    execute.call(this, sql);
  });
}

test("releases its reserve if a commit finds the disk full", async () => {
  const { rep, acme } = await createSetup();
  failStatements("COMMIT", new SqliteError("database or disk is full", ResultCode.FULL), 1);

  await rep.transact((tx) => tx.add(acme, "total", 1));

  expect(await syncDevice(rep)).toEqual(["committed", "committed"]);
});

test.for(["disk I/O error", "out of memory"])("starts no repair after '%s'", async (message) => {
  const { rep, openStorage, directory } = await createSetup();
  await rep.close();
  const getInode = () => fs.statSync(join(directory, "device.sqlite")).ino;
  const formerInode = getInode();
  failStatements("secure_delete = ON", new SqliteError(message, ResultCode.IOERR), 2);

  await expect(openStorage()).rejects.toThrow(message);

  expect(getInode()).toBe(formerInode);
});

test("completes a repair that a kill has interrupted after the original was renamed", async () => {
  const { rep, openStorage, directory } = await createSetup();
  await rep.close();
  fs.copyFileSync(join(directory, "device.sqlite"), join(directory, "new.sqlite"));
  await rename(join(directory, "device.sqlite"), join(directory, "device.sqlite.damaged"));

  const restarted = await openDevice({}, await openStorage());

  expect(await syncDevice(restarted)).toEqual(["committed"]);
});
