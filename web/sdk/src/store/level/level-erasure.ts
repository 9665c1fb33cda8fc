/**
 * Erases the downloaded data that format 1 stored in LevelDB from the files that were replaced
 * because of bad sectors. Their unreadable pages can hold the only copy of an order, so what cannot
 * be identified stays until those pages are readable.
 */
import { basename, dirname } from "node:path";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { OUTBOX_KEY_PATTERN } from "../entry-records.js";
import { NodeDirectory } from "../node/node-directory.js";
import type { FileErasure } from "../sqlite/earlier-format.js";
import { DISK_PAGE_BYTES, type FilePages } from "../sqlite/store-directory.js";
import {
  clearLeadingBlocks,
  isBlockIntact,
  readEntries,
  readIndex,
  scanDataBlocks,
} from "./level-blocks.js";
import {
  BATCH_HEADER_BYTES,
  findKnownRecordEnd,
  listFirstFragments,
  PUT_TYPE,
} from "./level-log.js";

const CHUNK_KEY_PREFIX = "chunk/";
/** The keys of chunks, and no others, are below it. */
const CHUNK_KEY_LIMIT = "e";

interface ByteRange {
  readonly start: number;
  readonly end: number;
}

export function isLogName(name: string): boolean {
  return name.includes(".log.");
}

export function planErasure(path: string, pages: FilePages): FileErasure {
  const cleared = Buffer.from(pages.content);
  const ranges = isLogName(basename(path)) ? clearLogChunks(cleared) : clearTableChunks(cleared);
  const isIdentified = (offset: number) =>
    ranges.some(
      ({ start, end }) =>
        start <= offset && Math.min(offset + DISK_PAGE_BYTES, cleared.length) <= end,
    );
  return {
    canHideOrder: ![...pages.failedOffsets].every(isIdentified),
    overwritePages: cleared.equals(pages.content)
      ? undefined
      : () => overwriteChangedPages(path, pages, cleared),
  };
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

function overwriteChangedPages(
  path: string,
  { content, failedOffsets }: FilePages,
  newContent: Buffer,
): Promise<void> {
  const changedPages = new Map<number, Uint8Array>();
  for (let offset = 0; offset < content.length; offset += DISK_PAGE_BYTES) {
    const page = newContent.subarray(offset, offset + DISK_PAGE_BYTES);
    if (
      !failedOffsets.has(offset) &&
      !page.equals(content.subarray(offset, offset + DISK_PAGE_BYTES))
    ) {
      changedPages.set(offset, page);
    }
  }
  return new NodeDirectory(dirname(path)).overwritePages(basename(path), changedPages);
}
