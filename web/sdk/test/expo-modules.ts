/** Stand-ins for Expo's two modules, which use real files and SQLite. */
import * as fs from "node:fs";
import { readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { ExpoModules } from "../src/react-native.js";
import { NodeSqlite } from "../src/store/node/node-sqlite.js";
import type { SqliteError } from "../src/store/sqlite/sql-database.js";

/** In expo-sqlite 59, `execSync` throws SQLite's bare message. Other errors have the primary code. */
function callSqlite<T>(call: () => T, hasCode = true): T {
  let failure;
  try {
    return call();
  } catch (error) {
    failure = error as SqliteError;
  }
  // A `cause` would reveal the code.
  const { resultCode, message } = failure;
  throw new Error(hasCode ? `Error code ${resultCode & 0xff}: ${message}` : message);
}

class Entry {
  readonly uri: string;

  constructor(...uris: string[]) {
    this.uri = join(...uris);
  }

  get exists(): boolean {
    return fs.existsSync(this.uri);
  }

  create = () => void fs.mkdirSync(this.uri, { recursive: true });
  list = () => fs.readdirSync(this.uri).map((name) => ({ name }));
  delete = () => fs.rmSync(this.uri, { recursive: true });
  bytes = () => readFile(this.uri);
  write = (content: Uint8Array) => writeFile(this.uri, content);

  open() {
    const content = fs.readFileSync(this.uri);
    return {
      size: content.length,
      offset: 0,
      readBytes(length: number) {
        return Promise.resolve(content.subarray(this.offset, this.offset + length));
      },
      writeBytes: () => Promise.reject(new Error("no test overwrites a page")),
      close: () => undefined,
    };
  }

  async move({ uri }: { uri: string }): Promise<void> {
    await rm(uri, { force: true });
    await rename(this.uri, uri);
  }
}

export function createExpoModules(documents: string): ExpoModules {
  const openDatabaseSync: ExpoModules["sqlite"]["openDatabaseSync"] = (name, _, directory) => {
    const database = callSqlite(() => new NodeSqlite(join(directory, name)));
    return {
      execSync: (sql) => callSqlite(() => database.execute(sql), false),
      prepareSync: (sql) => ({
        executeForRawResultSync: (parameters) => {
          const rows = callSqlite(() => database.query(sql, ...parameters));
          return { getAllSync: () => rows };
        },
        finalizeSync: () => undefined,
      }),
      closeSync: () => database.close(),
    };
  };
  const fileSystem = { Paths: { document: { uri: documents } }, Directory: Entry, File: Entry };
  return { sqlite: { openDatabaseSync }, fileSystem };
}
