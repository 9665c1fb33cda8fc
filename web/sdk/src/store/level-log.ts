/**
 * LevelDB's recovery silently skips the rest of a 32 KiB block after a damaged log record. This
 * gives each damaged span a valid header of an unknown type, so that it skips that span alone. The
 * format is that of LevelDB's doc/log_format.md.
 */
import { open, readdir } from "node:fs/promises";
import { join } from "node:path";
import { readWholeFile } from "./file-reads.js";
import { computeLevelChecksum } from "./level-checksum.js";

const BLOCK_BYTES = 32 << 10;
const HEADER_BYTES = 7;
const LENGTH_OFFSET = 4;
const TYPE_OFFSET = 6;
const RecordType = { FULL: 1, FIRST: 2, MIDDLE: 3, LAST: 4, SKIPPED: 127 };

/** Returns whether the last write is damaged, so that no later one can show what it held. */
export async function repairLogs(directory: string): Promise<boolean> {
  let isLastWriteDamaged = false;
  for (const name of (await readdir(directory)).filter((each) => /^\d+\.log$/.test(each)).sort()) {
    const file = await open(join(directory, name), "r+");
    try {
      const log = await readWholeFile(join(directory, name));
      let isWriteIntact = false;
      for (const { start, end, type } of listSpans(log)) {
        if (type === undefined && end < log.length && end % BLOCK_BYTES !== 0) {
          await file.write(
            writeHeader(log.subarray(start, end), RecordType.SKIPPED),
            0,
            HEADER_BYTES,
            start,
          );
        }
        isWriteIntact ||= type === RecordType.FULL || type === RecordType.FIRST;
        if (type === undefined || type === RecordType.SKIPPED) {
          isWriteIntact = false;
          isLastWriteDamaged = true;
        } else if (isWriteIntact && (type === RecordType.FULL || type === RecordType.LAST)) {
          isLastWriteDamaged = false;
        }
      }
    } finally {
      await file.close();
    }
  }
  return isLastWriteDamaged;
}

/** Returns undefined if one of them is damaged. */
export function readIntactRecords(log: Buffer): Buffer[] | undefined {
  const isIntact = [...listSpans(log)].every(({ type }) => type !== undefined);
  return isIntact ? readRecoverableRecords(log) : undefined;
}

/** Returns the records that have no damaged or missing fragment. */
export function readRecoverableRecords(log: Buffer): Buffer[] {
  return locateRecords(log).map(({ record }) => record);
}

/** As `readRecoverableRecords`, with the offset at which each begins. */
export function locateRecords(log: Buffer): { record: Buffer; offset: number }[] {
  const records = [];
  let offset = 0;
  let fragments: Buffer[] | undefined;
  for (const { start, end, type } of listSpans(log)) {
    if (type === RecordType.FULL || type === RecordType.FIRST) {
      fragments = [];
      offset = start;
    } else if (type !== RecordType.MIDDLE && type !== RecordType.LAST) {
      fragments = undefined;
    }
    fragments?.push(log.subarray(start + HEADER_BYTES, end));
    if (fragments && (type === RecordType.FULL || type === RecordType.LAST)) {
      records.push({ record: Buffer.concat(fragments), offset });
      fragments = undefined;
    }
  }
  return records;
}

/** Returns the first fragment of each record whose header is present, even if it is damaged. */
export function listFirstFragments(log: Buffer): { fragment: Buffer; offset: number }[] {
  return [...listSpans(log)].flatMap(({ start, end }) =>
    [RecordType.FULL, RecordType.FIRST].includes(log.readUInt8(start + TYPE_OFFSET))
      ? { fragment: log.subarray(start + HEADER_BYTES, end), offset: start }
      : [],
  );
}

/**
 * Returns the offset up to which `log` certainly belongs to the record at `offset`. Unreadable pages
 * are zeros. `minLength`, a lower bound of the record's length, bridges a header in such a page.
 */
export function findKnownRecordEnd(log: Buffer, offset: number, minLength: number): number {
  let remainingLength = minLength;
  let start = offset;
  while (start + HEADER_BYTES <= log.length) {
    const blockEnd = Math.min(start - (start % BLOCK_BYTES) + BLOCK_BYTES, log.length);
    const type = log.readUInt8(start + TYPE_OFFSET);
    const { FULL, FIRST, MIDDLE, LAST } = RecordType;
    const [innerType, finalType] = start === offset ? [FIRST, FULL] : [MIDDLE, LAST];
    if (type === finalType) {
      return Math.min(getRecordEnd(log, start), blockEnd);
    }
    if (type !== innerType && (type !== 0 || remainingLength <= 0)) {
      break;
    }
    remainingLength -= blockEnd - start - HEADER_BYTES;
    if (type === 0 && remainingLength <= 0) {
      return blockEnd + remainingLength;
    }
    start = blockEnd;
  }
  return start;
}

/** Returns a log with one record. */
export function encodeLog(record: Uint8Array): Buffer {
  const fragments = [];
  for (let start = 0, end; start < record.length; start = end) {
    end = start + BLOCK_BYTES - HEADER_BYTES;
    const { FULL, FIRST, MIDDLE, LAST } = RecordType;
    const [innerType, finalType] = start === 0 ? [FIRST, FULL] : [MIDDLE, LAST];
    const span = Buffer.concat([Buffer.alloc(HEADER_BYTES), record.subarray(start, end)]);
    fragments.push(writeHeader(span, end < record.length ? innerType : finalType));
  }
  return Buffer.concat(fragments);
}

/** Yields each record, and each damaged span without a type. It omits an interrupted write. */
function* listSpans(log: Buffer): Generator<{ start: number; end: number; type?: number }> {
  for (let blockStart = 0; blockStart < log.length; blockStart += BLOCK_BYTES) {
    const blockEnd = Math.min(blockStart + BLOCK_BYTES, log.length);
    for (let start = blockStart, end; start + HEADER_BYTES <= blockEnd; start = end) {
      end = getRecordEnd(log, start);
      if (isRecordAt(log, start, blockEnd)) {
        yield { start, end, type: log.readUInt8(start + TYPE_OFFSET) };
        continue;
      }
      const isTruncated = end > log.length && !hasValidChecksum(log.subarray(start));
      end = start + HEADER_BYTES;
      while (end < blockEnd && !isRecordAt(log, end, blockEnd)) {
        end++;
      }
      if (!isTruncated || end < log.length) {
        yield { start, end };
      }
    }
  }
}

function getRecordEnd(log: Buffer, start: number): number {
  return start + HEADER_BYTES + log.readUInt16LE(start + LENGTH_OFFSET);
}

function isRecordAt(log: Buffer, start: number, blockEnd: number): boolean {
  const end = start + HEADER_BYTES <= blockEnd ? getRecordEnd(log, start) : Infinity;
  return (
    end <= blockEnd && log[start + TYPE_OFFSET] !== 0 && hasValidChecksum(log.subarray(start, end))
  );
}

function writeHeader(span: Buffer, type: number): Buffer {
  span.writeUInt16LE(span.length - HEADER_BYTES, LENGTH_OFFSET);
  span.writeUInt8(type, TYPE_OFFSET);
  span.writeUInt32LE(computeChecksum(span));
  return span;
}

function hasValidChecksum(record: Buffer): boolean {
  return record.readUInt32LE() === computeChecksum(record);
}

function computeChecksum(record: Buffer): number {
  return computeLevelChecksum(record.subarray(TYPE_OFFSET));
}
