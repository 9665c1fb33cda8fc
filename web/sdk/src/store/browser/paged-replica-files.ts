import type { Sqlite3Static } from "@sqlite.org/sqlite-wasm";
import {
  CONNECTION_PRAGMAS,
  CREATION_PRAGMAS,
  deleteOtherGenerations,
  runTransaction,
  type FileWrite,
  type ReplicaFile,
  type ReplicaFileId,
  type ReplicaFiles,
} from "../sqlite/replica-files.js";
import { PagedFile, type BlobStore } from "./paged-file.js";
import { WasmSqlite } from "./wasm-sqlite.js";

/** Replica files whose pages are in IndexedDB. A failed write is dropped, so they need no journal. */
export class PagedReplicaFiles implements ReplicaFiles {
  constructor(
    private readonly sqlite: Sqlite3Static,
    private readonly store: BlobStore,
  ) {}

  async open(id: ReplicaFileId): Promise<ReplicaFile | undefined> {
    const pages = await PagedFile.open(this.store, id);
    return pages && this.#connect(pages);
  }

  create(id: ReplicaFileId, write: FileWrite): Promise<ReplicaFile> {
    return this.#connect(PagedFile.createEmpty(this.store, id), write);
  }

  retainGeneration(generation: bigint): Promise<void> {
    return deleteOtherGenerations(this.store, generation);
  }

  async #connect(pages: PagedFile, write?: FileWrite): Promise<ReplicaFile> {
    const database = new WasmSqlite(this.sqlite, pages);
    try {
      const pragmas = pages.byteCount === 0 ? CREATION_PRAGMAS : "PRAGMA journal_mode = OFF";
      database.execute(`${pragmas}; ${CONNECTION_PRAGMAS}; PRAGMA locking_mode = EXCLUSIVE`);
      if (write) {
        await runTransaction(database, write, () => pages.flush());
        await pages.commit();
      }
    } catch (error) {
      database.close();
      throw error;
    }
    return {
      database,
      hasPageChecksums: true,
      update: (nextWrite) =>
        this.#connect(pages.fork(), nextWrite).catch(async (error: unknown) => {
          // It only frees space, and the first failure is the cause.
          await pages.deleteOtherVersions().catch(() => undefined);
          throw error;
        }),
      preload: (reads) => pages.preload(reads),
      trimVersions: () => pages.deleteOtherVersions(),
    };
  }
}
