/**
 * Erases the downloaded data that format 1 stored in LevelDB from the files that were replaced
 * because of bad sectors. Their unreadable pages can hold the only copy of an order, so what cannot
 * be identified stays until those pages are readable.
 */
import { createHash } from "node:crypto";
import { open, rename, rm, stat } from "node:fs/promises";
import { dirname, join } from "node:path";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { COPY_NAME, listReplacedFiles } from "./bad-sectors.js";
import { DirectoryCache, syncFile } from "./directory-cache.js";
import { PAGE_BYTES, readPages, type FilePages } from "./file-reads.js";
import {
  clearLeadingBlocks,
  encodeTable,
  isBlockIntact,
  KEY_SUFFIX_BYTES,
  readEntries,
  readIndex,
  scanDataBlocks,
} from "./level-blocks.js";
import { findKnownRecordEnd, listFirstFragments } from "./level-log.js";
import { BATCH_HEADER_BYTES, PUT_TYPE } from "./level-recovery.js";
import { decodeRecords, EXTRACT_SUFFIX, isReplacedLog } from "./replaced-files.js";

/** An empty file that exists while an erasure waits for unreadable pages. */
const MARKER_NAME = "erasure-pending";
const CHUNK_KEY_PREFIX = "chunk/";
/** The keys of chunks, and no others, are below it. */
const CHUNK_KEY_LIMIT = "e";
const OUTBOX_KEY_PATTERN = /(^|\/)(entry|verdict)\//;

interface ByteRange {
  readonly start: number;
  readonly end: number;
}

/** @param isForced whether to delete the files even if their unreadable pages can hold an order */
export async function eraseReplacedChunks(directory: string, isForced = false): Promise<void> {
  const paths = await listReplacedFiles(directory);
  if (paths.length > 0) {
    await new DirectoryCache(directory).write(new Map([[MARKER_NAME, new Uint8Array()]]));
  }
  for (const path of paths) {
    await eraseFile(path, isForced);
  }
  if ((await listReplacedFiles(directory)).length === 0) {
    await rm(join(directory, MARKER_NAME), { force: true });
  }
}

/** Repeats an erasure that unreadable pages or a crash have left incomplete. */
export async function resumeErasure(directory: string): Promise<void> {
  if (await isErasurePending(directory)) {
    await eraseReplacedChunks(directory);
  }
}

export async function isErasurePending(directory: string): Promise<boolean> {
  return (await stat(join(directory, MARKER_NAME)).catch(() => undefined)) !== undefined;
}

async function eraseFile(path: string, isForced: boolean): Promise<void> {
  const pages = await readPages(path);
  const cleared = Buffer.from(pages.content);
  const ranges = isReplacedLog(path) ? clearLogChunks(cleared) : clearTableChunks(cleared);
  const canHideOrder = (offset: number) =>
    !ranges.some(
      ({ start, end }) => start <= offset && Math.min(offset + PAGE_BYTES, cleared.length) <= end,
    );
  if (isForced || ![...pages.failedOffsets].some(canHideOrder)) {
    await extractOutboxRecords(path, pages.content);
    await rm(path);
  } else if (!cleared.equals(pages.content) && !(await isLiveFile(path))) {
    await extractOutboxRecords(path, pages.content);
    await overwriteChangedPages(path, pages, cleared);
  }
}

/** An interrupted replacement leaves a second name for a file that LevelDB still uses. */
async function isLiveFile(path: string): Promise<boolean> {
  const livePath = path.replace(/(\.recovering)?(\.unreadable)+$/, "");
  const live = await stat(livePath, { bigint: true }).catch(() => undefined);
  return live?.ino === (await stat(path, { bigint: true })).ino;
}

/**
 * Zeroes the chunks in `log`, and returns ranges that have no outbox record. The first key of a
 * batch identifies it, because entries precede the state, and never share a batch with chunks.
 */
function clearLogChunks(log: Buffer): ByteRange[] {
  return listFirstFragments(log).flatMap(({ fragment, offset }) => {
    const { key, valueLength } = decodeFirstOperation(fragment);
    if (key === "" || key.includes("\0") || OUTBOX_KEY_PATTERN.test(key)) {
      return [];
    }
    const end = findKnownRecordEnd(log, offset, valueLength);
    if (key.startsWith(CHUNK_KEY_PREFIX)) {
      log.fill(0, offset, end);
    }
    return { start: offset, end };
  });
}

/** The key is empty if `fragment` is too short. The zeros of a bad page only lower `valueLength`. */
function decodeFirstOperation(fragment: Buffer): { key: string; valueLength: number } {
  try {
    const reader = new BinaryReader(fragment.subarray(BATCH_HEADER_BYTES));
    const isPut = reader.uint32() === PUT_TYPE;
    return { key: reader.string(), valueLength: isPut ? reader.uint32() : 0 };
  } catch {
    return { key: "", valueLength: 0 };
  }
}

/** Zeroes the chunks in `table`, and returns their range. Each outbox record in it was intact. */
function clearTableChunks(table: Buffer): ByteRange[] {
  const isChunkKey = (key?: Buffer) => key !== undefined && key.toString() < CHUNK_KEY_LIMIT;
  const indexed = readIndex(table);
  const last = (indexed ?? scanDataBlocks(table).handles).findLast((handle, index) =>
    isChunkKey(
      isBlockIntact(table, handle) ? readEntries(table, handle)[0]?.key : indexed?.[index]?.maxKey,
    ),
  );
  return last ? [clearLeadingBlocks(table, last)] : [];
}

/** The copy is named after its content, so that a repeated call adds no file. */
async function extractOutboxRecords(path: string, content: Buffer): Promise<void> {
  const entries = decodeRecords(path, content)
    .filter(({ key }) => OUTBOX_KEY_PATTERN.test(key))
    .map(({ key, value }) => ({ key: Buffer.from(key + "\0".repeat(KEY_SUFFIX_BYTES)), value }));
  if (entries.length > 0) {
    const directory = dirname(path);
    const table = encodeTable(entries);
    const name = createHash("sha256").update(table).digest("hex");
    await new DirectoryCache(directory).write(new Map([[COPY_NAME, table]]));
    await rename(join(directory, COPY_NAME), join(directory, `outbox-${name}${EXTRACT_SUFFIX}`));
    await syncFile(directory);
  }
}

async function overwriteChangedPages(
  path: string,
  { content, failedOffsets }: FilePages,
  newContent: Buffer,
): Promise<void> {
  const file = await open(path, "r+");
  try {
    for (let offset = 0; offset < content.length; offset += PAGE_BYTES) {
      const page = newContent.subarray(offset, offset + PAGE_BYTES);
      if (
        !failedOffsets.has(offset) &&
        !page.equals(content.subarray(offset, offset + PAGE_BYTES))
      ) {
        await file.write(page, 0, page.length, offset);
      }
    }
    await file.sync();
  } finally {
    await file.close();
  }
}
