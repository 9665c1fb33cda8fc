/** The parts of `expo-sqlite` and `expo-file-system` that the store uses. */
import type { SqlValue } from "../sqlite/sql-database.js";

export interface ExpoModules {
  /** `import * as sqlite from "expo-sqlite"` */
  readonly sqlite: {
    openDatabaseSync(
      name: string,
      options: { useNewConnection: boolean },
      directory: string,
    ): ExpoDatabase;
  };
  /** `import * as fileSystem from "expo-file-system"` */
  readonly fileSystem: {
    readonly Paths: { readonly document: { readonly uri: string } };
    readonly Directory: new (...uris: string[]) => ExpoDirectoryEntry;
    readonly File: new (...uris: string[]) => ExpoFile;
  };
}

export interface ExpoDatabase {
  execSync(sql: string): void;
  prepareSync(sql: string): ExpoStatement;
  closeSync(): void;
}

export interface ExpoStatement {
  executeForRawResultSync(parameters: SqlValue[]): { getAllSync(): unknown[] };
  finalizeSync(): void;
}

export interface ExpoDirectoryEntry {
  readonly uri: string;
  readonly exists: boolean;
  create(options: { intermediates: boolean; idempotent: boolean }): void;
  list(): { readonly name: string }[];
  delete(): void;
}

export interface ExpoFile {
  readonly uri: string;
  bytes(): Promise<Uint8Array>;
  write(content: Uint8Array): Promise<void>;
  open(): {
    readonly size: number | null;
    offset: number | null;
    readBytes(length: number): Promise<Uint8Array>;
    writeBytes(bytes: Uint8Array): Promise<void>;
    close(): void;
  };
  move(destination: Pick<ExpoFile, "uri">, options: { overwrite: boolean }): Promise<void>;
  delete(): void;
}
