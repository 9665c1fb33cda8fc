import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { FileVersionSchema, type FileVersion } from "../../generated/nomadtree/web/store_pb.js";
import type { NodeId } from "../../model/ids.js";
import { addChecksum, decodeIntact, hasChecksum } from "../checksums.js";
import type { ChangedIds } from "../replica.js";
import { ResultCode, SqliteError, type SqlDatabase } from "./sql-database.js";

/** Other tabs and stored indexes that are further behind start again. */
const RETAINED_VERSION_COUNT = 256;
const MAX_LISTED_ID_COUNT = 1000;

/** The table `versions`: a `FileVersion` for each of the last downloads. */
export class VersionTable {
  constructor(private readonly database: SqlDatabase) {}

  createTable(): void {
    this.database.execute(
      "CREATE TABLE versions (version INTEGER PRIMARY KEY, record BLOB NOT NULL)",
    );
  }

  /** @param states the `formerState` and `state` of an update */
  append(
    version: number,
    changedIds: ReadonlySet<NodeId> | "all",
    states: MessageInitShape<typeof FileVersionSchema> = {},
  ): void {
    const changesAll = changedIds === "all" || changedIds.size > MAX_LISTED_ID_COUNT;
    const previous = this.#readRecords(version - 1)[0];
    if (previous) {
      this.#put({ ...previous, formerState: undefined, state: undefined });
    }
    const message = create(FileVersionSchema, states);
    this.#put({ ...message, version, changesAll, changedIds: changesAll ? [] : [...changedIds] });
    this.database.run("DELETE FROM versions WHERE version <= ?", version - RETAINED_VERSION_COUNT);
  }

  /** Returns the last version, unless that is below `minVersion`. */
  findLast(minVersion: number): FileVersion | undefined {
    return this.#readRecords(minVersion).at(-1);
  }

  /** Returns what the versions after `version` have changed. */
  readChangedIds(version: number): ChangedIds {
    const records = this.#readRecords(version + 1);
    return records.some(
      (record, index) => record.changesAll || record.version !== version + 1 + index,
    )
      ? "all"
      : records.flatMap((record) => record.changedIds as NodeId[]);
  }

  #put(message: FileVersion): void {
    const record = addChecksum(toBinary(FileVersionSchema, message));
    this.database.run("INSERT OR REPLACE INTO versions VALUES (?, ?)", message.version, record);
  }

  #readRecords(minVersion: number): FileVersion[] {
    const sql = "SELECT CAST(record AS BLOB) FROM versions WHERE version >= ? ORDER BY version";
    return this.database.query<[Uint8Array]>(sql, minVersion).map(([record]) => {
      const message =
        hasChecksum(record) &&
        decodeIntact(record, (bytes) => fromBinary(FileVersionSchema, bytes));
      if (!message) {
        throw new SqliteError("a row of the table versions is damaged", ResultCode.CORRUPT);
      }
      return message;
    });
  }
}
