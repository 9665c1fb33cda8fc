import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { StoredRecord } from "../storage.js";
import { COPY_NAME, listReplacedFiles } from "./bad-sectors.js";
import type { EarlierFormat, FileErasure } from "./earlier-format.js";
import { encodeFrames, findRecordVersions } from "./record-frames.js";
import { deleteFile, type StoreDirectory } from "./store-directory.js";

export const OUTBOX_KEY_PATTERN = /(^|\/)(entry|verdict)\//;
/** A file with the outbox records that an erasure has copied from a replaced file. */
const EXTRACT_SUFFIX = ".extracted";
/** It is in the name of each file that has frames. The others are of the earlier format. */
const FRAMES_INFIX = ".sqlite";
/** An empty file that exists while an erasure waits for unreadable pages. */
const MARKER_NAME = "erasure-pending";

/**
 * The files that were replaced because of bad sectors. Their unreadable pages can hold the only copy
 * of an order, so an erasure keeps them until those pages are readable.
 */
export class ReplacedFiles {
  constructor(
    private readonly directory: StoreDirectory,
    private readonly earlierFormat: EarlierFormat | undefined,
  ) {}

  /** Returns each version of an outbox record that is readable now. */
  async readRecords(): Promise<StoredRecord[]> {
    const names = [...(await this.#listExtracts()), ...(await listReplacedFiles(this.directory))];
    const reads = names.map(async (name) =>
      this.#decodeRecords(name, (await this.directory.readPages(name)).content),
    );
    return (await Promise.all(reads)).flat();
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
    const isOwn = ({ key }: StoredRecord) =>
      ["entry/", "verdict/"].some((kind) => key.startsWith(keyPrefix + kind));
    if (!(await this.readRecords()).every(isOwn)) {
      return false;
    }
    for (const name of await this.#listExtracts()) {
      await deleteFile(this.directory, name);
    }
    return true;
  }

  async #eraseFile(name: string, isForced: boolean): Promise<void> {
    const pages = await this.directory.readPages(name);
    const { canHideOrder, overwritePages }: FileErasure = this.#findEarlierFormat(
      name,
    )?.planErasure(name, pages) ?? {
      canHideOrder: pages.failedOffsets.size > 0,
    };
    const erase =
      isForced || !canHideOrder ? () => deleteFile(this.directory, name) : overwritePages;
    if (erase) {
      await this.#writeExtract(this.#decodeRecords(name, pages.content));
      await erase();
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

  #decodeRecords(name: string, content: Uint8Array): StoredRecord[] {
    const records =
      this.#findEarlierFormat(name)?.decodeRecords(name, content) ?? findRecordVersions(content);
    return records.filter(({ key }) => OUTBOX_KEY_PATTERN.test(key));
  }

  #findEarlierFormat(name: string): EarlierFormat | undefined {
    return name.includes(FRAMES_INFIX) ? undefined : this.earlierFormat;
  }

  async #listExtracts(): Promise<string[]> {
    return (await this.directory.listKeys()).filter((name) => name.endsWith(EXTRACT_SUFFIX));
  }
}
