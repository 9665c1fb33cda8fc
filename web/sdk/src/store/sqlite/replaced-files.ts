import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { isOutboxKey, OUTBOX_KEY_PATTERN } from "../entry-records.js";
import type { StoredRecord } from "../storage.js";
import { COPY_NAME, DAMAGED_SUFFIX, listReplacedFiles } from "./bad-sectors.js";
import type { EarlierFormat } from "./earlier-format.js";
import { FrameFile } from "./frame-file.js";
import { encodeFrames } from "./record-frames.js";
import { deleteFile, type StoreDirectory } from "./store-directory.js";

/** A file with the outbox records that an erasure has copied from a replaced file. */
const EXTRACT_SUFFIX = ".extracted";
/** It is in the name of each file that has frames. The others are of the earlier format. */
const FRAMES_INFIX = ".sqlite";
/** An empty file that exists while an erasure waits for unreadable pages. */
const MARKER_NAME = "erasure-pending";

/** The content of attachments in the database that has replaced the files. */
export interface CurrentContent {
  /** Returns those of `keys` that are chunks which the store uses, and the database lacks. */
  selectMissingKeys(keys: Iterable<string>): Promise<string[]>;
  writeChunk(chunk: StoredRecord): Promise<void>;
}

/**
 * The files that a repair has replaced. Their unreadable pages can hold the only copy of an order,
 * so an erasure keeps them until those pages are readable. They also keep the content of their
 * attachments, which a repair would need as much free space to copy.
 */
export class ReplacedFiles {
  /** The files that `findChunk` searches. */
  #scans: Promise<FrameFile[]> | undefined;

  constructor(
    private readonly directory: StoreDirectory,
    private readonly earlierFormat: EarlierFormat | undefined,
    private readonly content: CurrentContent,
  ) {}

  /** Returns each version of an outbox record that is readable now. */
  async readRecords(): Promise<StoredRecord[]> {
    const records = [];
    for (const name of [
      ...(await this.#listExtracts()),
      ...(await listReplacedFiles(this.directory)),
    ]) {
      records.push((await this.#readFile(name)).records);
    }
    return records.flat();
  }

  /** Returns a chunk of an attachment that was saved before a repair. */
  async findChunk(key: string): Promise<Uint8Array | undefined> {
    for (const file of await this.#scanDatabases()) {
      const version = file.newestByKey.get(key);
      if (version) {
        return (await file.readRecord(version)).value;
      }
    }
    return undefined;
  }

  /** Deletes the files that were kept only for attachments which the store has released since. */
  async deleteUnused(): Promise<void> {
    const names = await listReplacedFiles(this.directory);
    for (const name of names.filter((each) => each.endsWith(DAMAGED_SUFFIX))) {
      const file = (await this.#scanDatabases()).find((each) => each.name === name);
      if (
        file?.failedOffsets.size === 0 &&
        (await this.content.selectMissingKeys(file.newestByKey.keys())).length === 0
      ) {
        await this.#deleteFile(name);
      }
    }
  }

  /** @param isForced whether to delete the files even if their unreadable pages can hold an order */
  async erase(isForced = false): Promise<void> {
    const names = await listReplacedFiles(this.directory);
    if (names.length > 0) {
      await this.directory.write(new Map([[MARKER_NAME, new Uint8Array()]]));
    }
    for (const name of names) {
      await this.#eraseFile(name, isForced);
    }
    if ((await listReplacedFiles(this.directory)).length === 0) {
      await deleteFile(this.directory, MARKER_NAME);
    }
  }

  async isErasurePending(): Promise<boolean> {
    return (await this.directory.listKeys()).includes(MARKER_NAME);
  }

  /** Deletes the extracts, unless they have an outbox record of a store with another `keyPrefix`. */
  async tryDeleteExtracts(keyPrefix: string): Promise<boolean> {
    if (!(await this.readRecords()).every(({ key }) => isOutboxKey(key, keyPrefix))) {
      return false;
    }
    for (const name of await this.#listExtracts()) {
      await deleteFile(this.directory, name);
    }
    return true;
  }

  async #eraseFile(name: string, isForced: boolean): Promise<void> {
    const { records, canHideOrder, overwritePages, frameFile } = await this.#readFile(name);
    const erase = isForced || !canHideOrder ? () => this.#deleteFile(name) : overwritePages;
    if (erase) {
      // The repair has copied each intact record of a file without bad sectors.
      await this.#writeExtract(name.endsWith(DAMAGED_SUFFIX) ? [] : records);
      if (frameFile) {
        await this.#copyChunks(frameFile);
      }
      await erase();
    }
  }

  async #copyChunks(file: FrameFile): Promise<void> {
    const keys = new Set(await this.content.selectMissingKeys(file.newestByKey.keys()));
    const versions = [...file.newestByKey.values()].filter(({ key }) => keys.has(key));
    for await (const chunk of file.readRecords(versions)) {
      await this.content.writeChunk(chunk);
    }
  }

  /** The file is named after its content, so that a repeated call adds none. */
  async #writeExtract(records: readonly StoredRecord[]): Promise<void> {
    const frames = records.flatMap((record, writeNumber) =>
      encodeFrames({ ...record, writeNumber }),
    );
    const content = Uint8Array.from(frames.flatMap((frame) => [...frame]));
    if (content.length > 0) {
      const name = `outbox-${bytesToHex(sha256(content))}${FRAMES_INFIX}${EXTRACT_SUFFIX}`;
      await this.directory.write(new Map([[COPY_NAME, content]]));
      await this.directory.renameFile(COPY_NAME, name);
    }
  }

  /** Returns the outbox records of a file, and its `FileErasure`. */
  async #readFile(name: string) {
    const isOutboxRecord = ({ key }: { key: string }) => OUTBOX_KEY_PATTERN.test(key);
    if (this.earlierFormat && !name.includes(FRAMES_INFIX)) {
      const pages = await this.directory.readPages(name);
      const records = this.earlierFormat.decodeRecords(name, pages.content).filter(isOutboxRecord);
      return { records, ...this.earlierFormat.planErasure(name, pages), frameFile: undefined };
    }
    const frameFile = await FrameFile.scan(this.directory, name);
    const records = [];
    for await (const record of frameFile.readRecords(frameFile.versions.filter(isOutboxRecord))) {
      records.push(record);
    }
    const canHideOrder = frameFile.failedOffsets.size > 0;
    return { records, canHideOrder, overwritePages: undefined, frameFile };
  }

  #scanDatabases(): Promise<FrameFile[]> {
    const scanFiles = async () => {
      const names = await listReplacedFiles(this.directory);
      const databases = names.filter((name) => name.includes(FRAMES_INFIX));
      return Promise.all(databases.map((name) => FrameFile.scan(this.directory, name)));
    };
    return (this.#scans ??= scanFiles().catch((error: unknown) => {
      this.#scans = undefined;
      throw error;
    }));
  }

  async #deleteFile(name: string): Promise<void> {
    await deleteFile(this.directory, name);
    this.#scans = undefined;
  }

  async #listExtracts(): Promise<string[]> {
    return (await this.directory.listKeys()).filter((name) => name.endsWith(EXTRACT_SUFFIX));
  }
}
