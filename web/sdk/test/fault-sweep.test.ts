/**
 * Fails the file operations of a store in a directory in turn, once each. Afterwards every saved order
 * and attachment must reach the server.
 */
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import * as files from "node:fs/promises";
import { basename, join } from "node:path";
import { afterEach, expect, test, vi } from "vitest";
import type { Attachment, Device } from "../src/index.js";
import { DirectoryStorage } from "../src/node.js";
import { NodeSqlite } from "../src/store/node/node-sqlite.js";
import { ResultCode, SqliteError } from "../src/store/sqlite/sql-database.js";
import { createTree, openDevice, syncDevice } from "./fixtures.js";
import { createSmallReserve } from "./small-reserve.js";
import { createDirectory } from "./store-files.js";

vi.mock("node:fs/promises", { spy: true });
afterEach(() => void vi.restoreAllMocks());

const FILE_FUNCTIONS = [
  "link",
  "mkdir",
  "open",
  "readdir",
  "readFile",
  "rename",
  "rm",
  "stat",
  "writeFile",
] as const;
const SQLITE_CANTOPEN = 14;
const FAULTS = [
  { code: "ENOENT", message: "no such file or directory", resultCode: SQLITE_CANTOPEN },
  { code: "EIO", message: "i/o error", resultCode: ResultCode.IOERR_READ },
  { code: "ENOSPC", message: "no space left on device", resultCode: ResultCode.FULL },
];
const OPTIONS = { timeoutMillis: 200_000 };

/** Calls `onOperation` before each operation of Node.js and SQLite on a file. */
async function interceptOperations(onOperation: (description: string, isSql: boolean) => void) {
  const actual = await vi.importActual<typeof files>("node:fs/promises");
  for (const name of FILE_FUNCTIONS) {
    const original = actual[name] as (...values: unknown[]) => Promise<unknown>;
    vi.mocked(files[name] as typeof original).mockImplementation(async (...values) => {
      onOperation(`${name} ${basename(String(values[0]))}`, false);
      return original(...values);
    });
  }
  for (const name of ["execute", "run", "query"] as const) {
    const original = Reflect.get(NodeSqlite.prototype, name) as (...values: unknown[]) => never;
    vi.spyOn(NodeSqlite.prototype, name).mockImplementation(function (
      this: NodeSqlite,
      ...values: unknown[]
    ) {
      // The first parameter of a read or a deletion is the record's key.
      onOperation(`${String(values[0])} ${typeof values[1] === "string" ? values[1] : ""}`, true);
      return original.apply(this, values);
    });
  }
}

test.for(
  ["open", "repair", "save", "upload"].flatMap((phase) =>
    FAULTS.map((fault) => ({ phase, ...fault })),
  ),
)("loses nothing if an operation of one $phase fails with $code", async (fault) => {
  const { office, acme } = await createTree();
  const [parent, phase] = [await createDirectory(), fault.phase];
  // Operations that differ only in a random name are the same step.
  const failedOperations = new Set<string>();
  let isArmed = false;
  await interceptOperations((description, isSql) => {
    const operation = description.replace(/[0-9a-f]{16,}|store-\d+/g, "");
    if (isArmed && !failedOperations.has(operation)) {
      failedOperations.add(operation);
      isArmed = false;
      const { code, message, resultCode } = fault;
      throw isSql
        ? new SqliteError(message, resultCode)
        : Object.assign(new Error(message), { code });
    }
  });

  for (let round = 0; failedOperations.size === round; round++) {
    const directory = join(parent, `store-${round}`);
    createSmallReserve(directory);
    const openStore = async () => openDevice({}, await DirectoryStorage.open(directory));
    const saved = new Map<Attachment, Buffer>();
    const saveOrder = async (device: Device) => {
      const content = randomBytes(3000);
      const { result } = await device.transact((tx) =>
        tx.attach(tx.insert(acme, ""), "photo", content),
      );
      saved.set(result, content);
    };
    let device: Device | undefined = await openStore();
    await saveOrder(device);
    if (phase === "open" || phase === "repair") {
      await device.close();
      if (phase === "repair") {
        const file = join(directory, "device.sqlite");
        writeFileSync(file, readFileSync(file).fill(0, 0, 4096));
      }
    }

    isArmed = true;
    if (phase === "save") {
      await saveOrder(device).catch(() => undefined);
    } else if (phase === "upload") {
      await device.sync({ ...OPTIONS, uploadOnly: true }).catch(() => undefined);
      await device.uploadAttachments(OPTIONS).catch(() => undefined);
    } else {
      device = await openStore().catch(() => undefined);
    }
    isArmed = false;

    await device?.close();
    device = await openStore();
    await syncDevice(device);
    const operation = [...failedOperations].at(-1);
    expect(await device.uploadAttachments(OPTIONS), operation).toMatchObject({ pendingCount: 0 });
    expect(device.getRefusals(), operation).toEqual([]);
    await device.close();
    for (const [attachment, content] of saved) {
      expect(content.equals(await office.readAttachment(attachment, OPTIONS)), operation).toBe(
        true,
      );
    }
  }
  expect(failedOperations.size).toBeGreaterThan(10);
});
