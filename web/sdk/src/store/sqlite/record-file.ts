import { WriteInDoubtError } from "../storage-errors.js";
import type { Batch } from "../storage.js";
import { replaceUnreadableFiles } from "./bad-sectors.js";
import { RecordTable, salvageRecords, type FoundRecords } from "./record-table.js";
import { ResultCode, SqliteError } from "./sql-database.js";
import { deleteFile, type StoreDirectory } from "./store-directory.js";

export const RECORD_FILE_NAME = "device.sqlite";
const TEMPORARY_NAME = "new.sqlite";
/**
 * With a write-ahead log, one damaged frame would silently drop all later commits. A journal that
 * persists keeps its space, and `secure_delete` leaves no former record for a salvage to find.
 */
const PRAGMAS = `PRAGMA journal_mode = PERSIST; PRAGMA journal_size_limit = 262144;
  PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON`;

/** The database with a storage's records. Calls must not overlap. */
export class RecordFile {
  /** As `Storage.hasLostLastWrite`. Each write stores it. */
  hasLoss = false;
  /** Undefined after a failed write. A new connection rolls that back. */
  #table: RecordTable | undefined;

  constructor(private readonly directory: StoreDirectory) {}

  get table(): RecordTable {
    if (!this.#table) {
      const database = this.directory.openDatabase(RECORD_FILE_NAME);
      try {
        database.execute(PRAGMAS);
      } catch (error) {
        database.close();
        throw error;
      }
      this.#table = new RecordTable(database);
    }
    return this.#table;
  }

  /** Checks the whole file, and replaces a damaged one with its intact records. */
  async repair(): Promise<void> {
    // A kill during `replace` leaves it, with the size of the whole outbox.
    await deleteFile(this.directory, TEMPORARY_NAME);
    try {
      this.table.verify();
    } catch (error) {
      this.close();
      // A changed header or schema causes a generic error, such as an unknown column.
      const { ERROR, READONLY } = ResultCode;
      if (!(error instanceof SqliteError && (error.isDamage || error.hasCode(ERROR, READONLY)))) {
        throw error;
      }
      await replaceUnreadableFiles(this.directory, [RECORD_FILE_NAME]);
      await this.replace(
        salvageRecords((await this.directory.readPages(RECORD_FILE_NAME)).content),
      );
    }
    this.hasLoss = this.table.readSummary().hasLoss;
  }

  /**
   * Makes `found` the whole content, in a new file.
   *
   * @param prepare runs once that file is complete, before it becomes the store's
   */
  async replace(found: FoundRecords, prepare?: () => Promise<void>): Promise<void> {
    const { directory } = this;
    await deleteFile(directory, TEMPORARY_NAME);
    try {
      const database = directory.openDatabase(TEMPORARY_NAME);
      try {
        database.execute(`PRAGMA page_size = 4096; ${PRAGMAS}; PRAGMA journal_mode = MEMORY`);
        new RecordTable(database).createTables(found);
      } finally {
        database.close();
      }
    } catch (error) {
      await deleteFile(directory, TEMPORARY_NAME);
      throw error;
    }
    await prepare?.();
    this.close();
    await deleteFile(directory, `${RECORD_FILE_NAME}-journal`);
    await directory.renameFile(TEMPORARY_NAME, RECORD_FILE_NAME);
  }

  /** Removes the bytes of all replaced records. Moving rows between pages leaves copies of them. */
  rewrite(): Promise<void> {
    return this.replace({ records: this.table.listRecords(), hasLoss: this.hasLoss });
  }

  /** Throws a `WriteInDoubtError` if the write has failed, and the next open can still find it. */
  write(batch: Batch): void {
    const former = this.table.readSummary();
    const writeNumber = former.writeNumber + 1;
    try {
      this.table.write(batch, { ...former, writeNumber, hasLoss: this.hasLoss });
    } catch (error) {
      const isOutOfSpace = error instanceof SqliteError && error.isOutOfSpace;
      let isCommitted;
      try {
        this.close();
        isCommitted = !isOutOfSpace && this.#tryConfirmWrite(writeNumber);
      } catch {
        throw new WriteInDoubtError(error);
      }
      if (!isCommitted) {
        throw error;
      }
    }
  }

  close(): void {
    const table = this.#table;
    this.#table = undefined;
    table?.database.close();
  }

  /**
   * Returns whether a failed write has committed, and is durable now. That happens if only the last
   * sync of the journal has failed, and a further commit repeats it.
   */
  #tryConfirmWrite(writeNumber: number): boolean {
    const summary = this.table.readSummary();
    if (summary.writeNumber === writeNumber) {
      try {
        this.table.write(new Map(), { ...summary, writeNumber: writeNumber + 1 });
      } finally {
        this.close();
      }
    }
    return summary.writeNumber === writeNumber;
  }
}
