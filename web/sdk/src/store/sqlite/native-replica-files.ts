import type { SpaceReserve } from "../space-reserve.js";
import {
  CONNECTION_PRAGMAS,
  CREATION_PRAGMAS,
  deleteOtherGenerations,
  formatFileName,
  runTransaction,
  type FileWrite,
  type ReplicaFile,
  type ReplicaFileId,
  type ReplicaFiles,
} from "./replica-files.js";
import type { SqlDatabase } from "./sql-database.js";
import type { StoreDirectory } from "./store-directory.js";

/** Replica files that SQLite itself reads and writes, with a write-ahead log. */
export class NativeReplicaFiles implements ReplicaFiles {
  constructor(
    private readonly directory: StoreDirectory,
    private readonly reserve: SpaceReserve,
  ) {}

  async open({ generation }: ReplicaFileId): Promise<ReplicaFile | undefined> {
    const name = `${formatFileName(generation)}.sqlite`;
    if (!(await this.directory.listKeys()).includes(name)) {
      return undefined;
    }
    // The first read creates the log's index.
    return this.reserve.runOpen(() =>
      this.#connect(name, (database) => database.execute("PRAGMA journal_mode = WAL")),
    );
  }

  create({ generation }: ReplicaFileId, write: FileWrite): Promise<ReplicaFile> {
    const name = `${formatFileName(generation)}.sqlite`;
    const syncDirectory = () => this.directory.write(new Map());
    return this.reserve.runDownload(async () => {
      try {
        await syncDirectory();
        return await this.#connect(name, async (database) => {
          database.execute(CREATION_PRAGMAS);
          await runTransaction(database, write, () => Promise.resolve());
          database.execute("PRAGMA journal_mode = WAL; SELECT 1 FROM sqlite_schema");
          await syncDirectory();
        });
      } catch (error) {
        await this.directory.deleteRange(name, `${name}~`);
        throw error;
      }
    });
  }

  retainGeneration(generation: bigint): Promise<void> {
    return deleteOtherGenerations(this.directory, generation);
  }

  async #connect(
    name: string,
    prepare: (database: SqlDatabase) => Promise<void> | void,
  ): Promise<ReplicaFile> {
    const database = this.directory.openDatabase(name);
    try {
      database.execute(`${CONNECTION_PRAGMAS}; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON`);
      await prepare(database);
    } catch (error) {
      database.close();
      throw error;
    }
    const truncateLog = () => database.execute("PRAGMA wal_checkpoint(TRUNCATE)");
    return {
      database,
      update: (write) =>
        this.reserve.runDownload(async () => {
          // This connection keeps its snapshot while another one writes.
          database.execute("BEGIN; SELECT 1 FROM sqlite_schema");
          try {
            return await this.#connect(name, (next) =>
              runTransaction(next, write, () => Promise.resolve()),
            );
          } catch (error) {
            try {
              database.execute("COMMIT");
              truncateLog();
            } catch {
              // It only frees space, and the first failure is the cause.
            }
            throw error;
          }
        }),
      trimVersions: () => Promise.resolve().then(truncateLog),
    };
  }
}
