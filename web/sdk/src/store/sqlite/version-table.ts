import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { FileVersionSchema, type FileVersion } from "../../generated/nomadtree/web/store_pb.js";
import type { NodeId } from "../../model/ids.js";
import { addChecksum, decodeIntact, hasChecksum } from "../checksums.js";
import type { ChangedIds } from "../replica.js";
import { ResultCode, SqliteError, type SqlDatabase } from "./sql-database.js";

/** Other tabs, stored indexes and stored totals that are further behind start again. */
const MAX_RETAINED_ID_COUNT = 200_000;
const MIN_RETAINED_ID_COUNT = 1000;
/** A page has about 27 nodes. Once a third of them have changed, starting again is no slower. */
const RETAINED_IDS_PER_PAGE = 9;
const NODE_ID_TEXT = /.{40}/g;

/**
 * The table `versions`: a `FileVersion` for each of the last downloads, and the IDs of the nodes that
 * it has changed, with their parents. Null stands for all nodes.
 */
export class VersionTable {
  constructor(private readonly database: SqlDatabase) {}

  createTable(): void {
    // The IDs come last, so that a read of the other columns skips their pages.
    this.database.execute(`CREATE TABLE versions (version INTEGER PRIMARY KEY,
      total_id_count INTEGER NOT NULL, record BLOB NOT NULL, changed_ids BLOB)`);
  }

  /** @param states the `formerState` and `state` of an update */
  append(
    version: number,
    changedIds: ReadonlySet<NodeId> | "all",
    states: MessageInitShape<typeof FileVersionSchema> = {},
  ): void {
    if (this.#hasEarlierFormat()) {
      this.database.execute("DROP TABLE versions");
      this.createTable();
    }
    const encodeRecord = (message: MessageInitShape<typeof FileVersionSchema>) =>
      addChecksum(toBinary(FileVersionSchema, create(FileVersionSchema, message)));
    const [[formerCount] = [0]] = this.database.query<[number]>(
      "UPDATE versions SET record = ? WHERE version = ? RETURNING total_id_count",
      encodeRecord({ version: version - 1 }),
      version - 1,
    );
    const retainedCount = this.#countRetainedIds();
    const ids = changedIds !== "all" && changedIds.size <= retainedCount && [...changedIds];
    const totalCount = formerCount + 1 + (ids ? ids.length : retainedCount);
    this.database.run(
      "INSERT OR REPLACE INTO versions VALUES (?, ?, ?, ?)",
      version,
      totalCount,
      encodeRecord({ ...states, version }),
      ids ? addChecksum(hexToBytes(ids.join(""))) : null,
    );
    this.database.run(
      `DELETE FROM versions WHERE version <
        (SELECT version FROM versions WHERE total_id_count > ? ORDER BY version LIMIT 1)`,
      totalCount - retainedCount,
    );
  }

  /** Returns the last version, unless that is below `minVersion`. */
  findLast(minVersion: number): FileVersion | undefined {
    const [row] = this.database.query<[Uint8Array]>(
      "SELECT CAST(record AS BLOB) FROM versions WHERE version >= ? ORDER BY version DESC LIMIT 1",
      minVersion,
    );
    return row && decodeColumn(row[0], (bytes) => fromBinary(FileVersionSchema, bytes));
  }

  /** Returns what the versions after `version` have changed. */
  readChangedIds(version: number): ChangedIds {
    if (this.#hasEarlierFormat()) {
      return this.findLast(version + 1) ? "all" : [];
    }
    const rows = this.database.query<[number, Uint8Array | null]>(
      "SELECT version, CAST(changed_ids AS BLOB) FROM versions WHERE version > ? ORDER BY version",
      version,
    );
    const lists: NodeId[][] = [];
    for (const [rowVersion, ids] of rows) {
      if (!ids || rowVersion !== version + 1 + lists.length) {
        return "all";
      }
      lists.push(
        decodeColumn(ids, (bytes) => (bytesToHex(bytes).match(NODE_ID_TEXT) ?? []) as NodeId[]),
      );
    }
    return lists.flat();
  }

  /** Format 4 had only the columns `version` and `record`. */
  #hasEarlierFormat(): boolean {
    const sql = "SELECT 1 FROM sqlite_schema WHERE name = 'versions' AND sql LIKE '%changed_ids%'";
    return this.database.query(sql).length === 0;
  }

  #countRetainedIds(): number {
    const readPragma = (name: string) =>
      this.database.query<[number]>(`PRAGMA ${name}`)[0]?.[0] ?? 0;
    const count = RETAINED_IDS_PER_PAGE * (readPragma("page_count") - readPragma("freelist_count"));
    return Math.min(Math.max(count, MIN_RETAINED_ID_COUNT), MAX_RETAINED_ID_COUNT);
  }
}

function decodeColumn<T>(value: Uint8Array, decode: (bytes: Uint8Array) => T): T {
  const result = hasChecksum(value) && decodeIntact(value, decode);
  if (!result) {
    throw new SqliteError("a row of the table versions is damaged", ResultCode.CORRUPT);
  }
  return result;
}
