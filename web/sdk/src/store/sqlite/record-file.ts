import { isContentKey } from "../attachment-records.js";
import { WriteInDoubtError } from "../storage-errors.js";
import type { Batch } from "../storage.js";
import { checkOutage, keepOriginal } from "./bad-sectors.js";
import { FrameFile } from "./frame-file.js";
import { RecordTable, salvageRecords, type FoundRecords } from "./record-table.js";
import { ResultCode, SqliteError } from "./sql-database.js";
import { deleteFile, type StoreDirectory } from "./store-directory.js";
import { clearUnusedSpace } from "./unused-space.js";

export const RECORD_FILE_NAME = "device.sqlite";
const JOURNAL_NAME = `${RECORD_FILE_NAME}-journal`;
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
  #isRenameInDoubt = false;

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
    // SQLite reports some failed reads as damage, and those can be temporary.
    const failure = this.#findFailure() && this.#findFailure();
    if (failure) {
      await this.#salvage(failure);
    }
    this.hasLoss = this.table.readSummary().hasLoss;
  }

  /**
   * Completes a repair that a kill has interrupted on a platform without links, and returns whether
   * there was one. The database is missing, and `names` are those of all files.
   */
  async tryCompleteRepair(names: readonly string[]): Promise<boolean> {
    const isInterrupted =
      names.includes(TEMPORARY_NAME) &&
      names.some((name) => name.startsWith(`${RECORD_FILE_NAME}.`));
    if (isInterrupted) {
      await this.#installReplacement();
    }
    return isInterrupted;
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
        await new RecordTable(database).createTables(found);
      } finally {
        database.close();
      }
    } catch (error) {
      await deleteFile(directory, TEMPORARY_NAME);
      throw error;
    }
    await prepare?.();
    await this.#installReplacement();
  }

  /** Call it before each use. A failed rename can take effect later, and would discard new writes. */
  async settleRename(): Promise<void> {
    if (this.#isRenameInDoubt && !(await this.directory.listKeys()).includes(RECORD_FILE_NAME)) {
      throw new Error(`${RECORD_FILE_NAME} is missing after a failed rename`);
    }
    this.#isRenameInDoubt = false;
  }

  /** Removes the bytes of all replaced records. Moving rows between pages leaves copies of them. */
  rewrite(): Promise<void> {
    return this.replace({ records: this.table.listRecords(), hasLoss: this.hasLoss });
  }

  /** As `rewrite`, without any free space. The file keeps its size. */
  async clearInPlace(): Promise<void> {
    await this.settleRename();
    // It also rolls back a failed write, so that nothing needs the journal.
    this.table.verify();
    this.close();
    await deleteFile(this.directory, JOURNAL_NAME);
    await clearUnusedSpace(this.directory, RECORD_FILE_NAME);
  }

  /** Adds free pages to the file for later writes, unless the disk lacks the space. */
  tryAllocate(byteCount: number): void {
    try {
      this.table.allocate(byteCount);
    } catch {
      this.close();
    }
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

  async #installReplacement(): Promise<void> {
    this.close();
    await deleteFile(this.directory, JOURNAL_NAME);
    this.#isRenameInDoubt = true;
    await this.directory.renameFile(TEMPORARY_NAME, RECORD_FILE_NAME);
    this.#isRenameInDoubt = false;
  }

  /** Returns a failure that damage or a bad sector can have caused, and throws any other. */
  #findFailure(): SqliteError | undefined {
    try {
      this.table.verify();
      return undefined;
    } catch (error) {
      this.close();
      if (error instanceof SqliteError && (showsDamage(error) || error.hasCode(ResultCode.IOERR))) {
        return error;
      }
      throw error;
    }
  }

  /** The original stays if it has unreadable pages or attachments. */
  async #salvage(failure: SqliteError): Promise<void> {
    const { directory } = this;
    const file = await FrameFile.scan(directory, RECORD_FILE_NAME);
    const { failedOffsets, pageCount, versions } = file;
    if (failedOffsets.size === 0 && !showsDamage(failure)) {
      throw failure;
    }
    await checkOutage(directory, RECORD_FILE_NAME, failedOffsets.size, pageCount);
    await this.replace(await salvageRecords(file), async () => {
      if (failedOffsets.size > 0 || versions.some(({ key }) => isContentKey(key))) {
        await keepOriginal(directory, RECORD_FILE_NAME, failedOffsets);
      }
    });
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

/** A changed header or schema causes a generic error, such as an unknown column. */
function showsDamage(error: SqliteError): boolean {
  return error.isDamage || error.hasCode(ResultCode.ERROR, ResultCode.READONLY);
}
