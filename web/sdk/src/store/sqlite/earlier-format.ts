import type { StoredRecord } from "../storage.js";
import type { FoundRecords } from "./record-table.js";
import type { FilePages } from "./store-directory.js";

/** The files that an SDK before 0.4.0 has left in a storage's directory. */
export interface EarlierFormat {
  /** Returns undefined if the directory has no such store. */
  readStore(): Promise<FoundRecords | undefined>;

  /** Makes that SDK fail to open the directory. `readStore` still finds the same records. */
  blockEarlierSdks(): Promise<void>;

  /** Deletes the files that were migrated. Any other with records becomes a replaced file. */
  deleteStore(): Promise<void>;

  /** Returns each version of a record that is intact in such a replaced file. */
  decodeRecords(name: string, content: Uint8Array): StoredRecord[];

  /** Returns how to erase the downloaded data from such a file. */
  planErasure(name: string, pages: FilePages): FileErasure;
}

export interface FileErasure {
  /** Whether an unreadable page can have an outbox record. */
  readonly canHideOrder: boolean;
  /** Zeroes the downloaded data in the readable pages. Undefined if they have none. */
  readonly overwritePages?: (() => Promise<void>) | undefined;
}
