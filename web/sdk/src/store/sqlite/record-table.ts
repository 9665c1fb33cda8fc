import { utf8ToBytes } from "@noble/hashes/utils.js";
import { decodeUtf8 } from "../../wire/text-encoding.js";
import { isContentKey } from "../attachment-records.js";
import type { Batch, StoredRecord } from "../storage.js";
import type { FrameFile } from "./frame-file.js";
import { decodeFrame, encodeFrames, joinPayloads } from "./record-frames.js";
import { ResultCode, SqliteError, type SqlDatabase } from "./sql-database.js";

/** It is stored twice, which tells a newer schema from a changed byte. */
const SCHEMA_VERSION = 1;
const SUMMARY_KEY = "";
const PADDING_KEY = "padding";
/** Such a record names the last transaction of its store, so it reveals the loss of any other. */
const STATE_KEY_PATTERN = /(^|\/)state$/;
const LISTED_KEY_COUNT = 16;

/** What a search of a damaged file needs, to tell whether a loss can go unnoticed. */
interface Summary {
  readonly writeNumber: number;
  readonly stateWriteNumbers: Readonly<Record<string, number>>;
  /** As `Storage.hasLostLastWrite`. */
  readonly hasLoss: boolean;
}

export interface FoundRecords {
  readonly records: Iterable<StoredRecord> | AsyncIterable<StoredRecord>;
  /** As `Storage.hasLostLastWrite`. */
  readonly hasLoss: boolean;
}

/**
 * The tables of `device.sqlite`. `records` has a row for each frame. `copies` has the `Summary`, and
 * each state record again, because that shares its page with the last transactions.
 */
export class RecordTable {
  constructor(readonly database: SqlDatabase) {}

  /** Fills an empty database. */
  async createTables({ records, hasLoss }: FoundRecords): Promise<void> {
    this.database.execute(`BEGIN; PRAGMA user_version = ${SCHEMA_VERSION};
      PRAGMA application_id = ${SCHEMA_VERSION};
      CREATE TABLE copies (key TEXT NOT NULL, frame BLOB NOT NULL);
      CREATE TABLE records (key TEXT NOT NULL, part INTEGER NOT NULL, frame BLOB NOT NULL);
      CREATE UNIQUE INDEX records_by_key ON records (key, part)`);
    const stateWriteNumbers: Record<string, number> = {};
    for await (const { key, value } of records) {
      this.#insertRecord(key, value, 0, stateWriteNumbers);
    }
    this.#writeSummary({ writeNumber: 0, stateWriteNumbers, hasLoss });
    this.database.execute("COMMIT");
  }

  /** Reads the whole database, and throws a `SqliteError` if any part of it is damaged. */
  verify(): void {
    const [version, versionCopy] = ["user_version", "application_id"].map(
      (name) => this.database.query<[number]>(`PRAGMA ${name}`)[0]?.[0] ?? 0,
    ) as [number, number];
    if (version === versionCopy && version > SCHEMA_VERSION) {
      throw new Error(`it has schema version ${version}; this SDK reads version ${SCHEMA_VERSION}`);
    }
    const [result] = this.database.query<[string]>("PRAGMA integrity_check(1)");
    checkIntact(result?.[0] === "ok" && version === SCHEMA_VERSION && versionCopy === version);
    const missingKeys = new Set(Object.keys(this.readSummary().stateWriteNumbers));
    for (const { key } of this.listRecords()) {
      missingKeys.delete(key);
    }
    checkIntact(missingKeys.size === 0);
    // It changes no page, and fails if the header forbids writes.
    this.database.run("DELETE FROM copies WHERE 0");
  }

  readSummary(): Summary {
    const frames = this.database.query<[Uint8Array]>(
      "SELECT CAST(frame AS BLOB) FROM copies WHERE key = ? ORDER BY rowid",
      SUMMARY_KEY,
    );
    const value = joinFrames(
      SUMMARY_KEY,
      frames.map(([frame]) => frame),
    );
    return decodeSummary(value);
  }

  /** As `Storage.readRange`. A negative `maxCount` is no limit. */
  readRange(firstKey: string, endKey: string, maxCount = -1): StoredRecord[] {
    const rows = this.database.query<[string, Uint8Array]>(
      `SELECT key, CAST(frame AS BLOB) FROM records WHERE key IN (SELECT DISTINCT key FROM records
        WHERE key >= ? AND key < ? ORDER BY key LIMIT ?) ORDER BY key, part`,
      firstKey,
      endKey,
      maxCount,
    );
    const framesByKey = new Map<string, Uint8Array[]>();
    for (const [key, frame] of rows) {
      const frames = framesByKey.get(key) ?? [];
      frames.push(frame);
      framesByKey.set(key, frames);
    }
    return [...framesByKey].map(([key, frames]) => ({ key, value: joinFrames(key, frames) }));
  }

  findRecord(key: string): Uint8Array | undefined {
    return this.readRange(key, getNextKey(key))[0]?.value;
  }

  hasRecord(key: string): boolean {
    return this.database.query("SELECT 1 FROM records WHERE key = ? LIMIT 1", key).length > 0;
  }

  *listRecords(): Generator<StoredRecord> {
    for (let firstKey: string | undefined = ""; firstKey !== undefined;) {
      const page = this.readRange(firstKey, "\x7f", LISTED_KEY_COUNT);
      yield* page;
      const last: StoredRecord | undefined = page.at(-1);
      firstKey = last && getNextKey(last.key);
    }
  }

  /** If it fails, the transaction can still be open. */
  write(batch: Batch, { writeNumber, stateWriteNumbers, hasLoss }: Summary): void {
    const numbers = Object.fromEntries(
      Object.entries(stateWriteNumbers).filter(([key]) => !batch.has(key)),
    );
    this.database.execute("BEGIN IMMEDIATE");
    for (const key of batch.keys()) {
      this.database.run("DELETE FROM records WHERE key = ?", key);
      if (STATE_KEY_PATTERN.test(key)) {
        this.#replaceCopy(key, []);
      }
    }
    for (const [key, value] of batch) {
      if (value) {
        this.#insertRecord(key, value, writeNumber, numbers);
      }
    }
    this.#writeSummary({ writeNumber, stateWriteNumbers: numbers, hasLoss });
    this.database.execute("COMMIT");
  }

  /** Leaves free pages of about `byteCount` bytes. If it fails, the transaction can still be open. */
  allocate(byteCount: number): void {
    this.database.execute("BEGIN IMMEDIATE");
    this.database.run("INSERT INTO copies VALUES (?, zeroblob(?))", PADDING_KEY, byteCount);
    this.#replaceCopy(PADDING_KEY, []);
    this.database.execute("COMMIT");
  }

  #insertRecord(
    key: string,
    value: Uint8Array,
    writeNumber: number,
    stateWriteNumbers: Record<string, number>,
  ): void {
    const frames = encodeFrames({ key, value, writeNumber });
    frames.forEach((frame, part) =>
      this.database.run("INSERT INTO records VALUES (?, ?, ?)", key, part, frame),
    );
    if (STATE_KEY_PATTERN.test(key)) {
      stateWriteNumbers[key] = writeNumber;
      this.#replaceCopy(key, frames);
    }
  }

  #writeSummary(summary: Summary): void {
    const value = utf8ToBytes(JSON.stringify(summary));
    this.#replaceCopy(
      SUMMARY_KEY,
      encodeFrames({ key: SUMMARY_KEY, value, writeNumber: summary.writeNumber }),
    );
  }

  #replaceCopy(key: string, frames: readonly Uint8Array[]): void {
    this.database.run("DELETE FROM copies WHERE key = ?", key);
    frames.forEach((frame) => this.database.run("INSERT INTO copies VALUES (?, ?)", key, frame));
  }
}

/** Returns the lowest key that follows `key`. No key has U+0000, at which a binding can cut text. */
export function getNextKey(key: string): string {
  return `${key}\x01`;
}

/** Returns the newest intact version of each record in a damaged database, except attachments. */
export async function salvageRecords(file: FrameFile): Promise<FoundRecords> {
  const versions = file.newestByKey;
  const stored = versions.get(SUMMARY_KEY);
  const summary = stored && decodeSummary((await file.readRecord(stored)).value);
  const hasAllStates = Object.entries(summary?.stateWriteNumbers ?? {}).every(
    ([key, writeNumber]) => (versions.get(key)?.writeNumber ?? -1) >= writeNumber,
  );
  const copied = [...versions.values()].filter(
    ({ key }) => key !== SUMMARY_KEY && !isContentKey(key),
  );
  return {
    records: file.readRecords(copied),
    hasLoss: !summary || summary.hasLoss || !hasAllStates,
  };
}

function decodeSummary(value: Uint8Array): Summary {
  return JSON.parse(decodeUtf8(value)) as Summary;
}

function joinFrames(key: string, rows: readonly Uint8Array[]): Uint8Array {
  checkIntact(rows.length > 0);
  return joinPayloads(
    rows.map((row, part) => {
      const frame = decodeFrame(row);
      checkIntact(frame?.key === key && frame.part === part && frame.partCount === rows.length);
      return frame.payload;
    }),
  );
}

function checkIntact(isIntact: boolean): asserts isIntact {
  if (!isIntact) {
    throw new SqliteError("device.sqlite is damaged", ResultCode.CORRUPT);
  }
}
