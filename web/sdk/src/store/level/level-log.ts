/** LevelDB's logs, as in its doc/log_format.md and db/write_batch.cc. */
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { computeLevelChecksum } from "./level-checksum.js";

export const BATCH_HEADER_BYTES = 12;
export const PUT_TYPE = 1;
const BLOCK_BYTES = 32 << 10;
const HEADER_BYTES = 7;
const LENGTH_OFFSET = 4;
const TYPE_OFFSET = 6;
/** SDK 0.3.0 marked a damaged span as `SKIPPED`. */
const RecordType = { FULL: 1, FIRST: 2, MIDDLE: 3, LAST: 4, SKIPPED: 127 };

export interface LevelWrite {
  readonly key: string;
  /** Undefined deletes the record. */
  readonly value: Uint8Array | undefined;
  readonly sequence: number;
}

/** Returns the writes of the intact batches. */
export function readLogWrites(log: Buffer): LevelWrite[] {
  const writes = [];
  for (const batch of readRecoverableRecords(log).filter(
    ({ length }) => length >= BATCH_HEADER_BYTES,
  )) {
    const reader = new BinaryReader(batch.subarray(BATCH_HEADER_BYTES));
    for (let sequence = Number(batch.readBigUInt64LE()); reader.pos < reader.len; sequence++) {
      const isPut = reader.uint32() === PUT_TYPE;
      writes.push({ key: reader.string(), value: isPut ? reader.bytes() : undefined, sequence });
    }
  }
  return writes;
}

/** No later write can show what such a write held. */
export function hasDamagedLastWrite(logs: readonly Buffer[]): boolean {
  let isLastWriteDamaged = false;
  for (const log of logs) {
    let isWriteIntact = false;
    for (const { type } of listSpans(log)) {
      isWriteIntact ||= type === RecordType.FULL || type === RecordType.FIRST;
      if (type === undefined || type === RecordType.SKIPPED) {
        isWriteIntact = false;
        isLastWriteDamaged = true;
      } else if (isWriteIntact && (type === RecordType.FULL || type === RecordType.LAST)) {
        isLastWriteDamaged = false;
      }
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
function readRecoverableRecords(log: Buffer): Buffer[] {
  const records = [];
  let fragments: Buffer[] | undefined;
  for (const { start, end, type } of listSpans(log)) {
    if (type === RecordType.FULL || type === RecordType.FIRST) {
      fragments = [];
    } else if (type !== RecordType.MIDDLE && type !== RecordType.LAST) {
      fragments = undefined;
    }
    fragments?.push(log.subarray(start + HEADER_BYTES, end));
    if (fragments && (type === RecordType.FULL || type === RecordType.LAST)) {
      records.push(Buffer.concat(fragments));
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

function hasValidChecksum(record: Buffer): boolean {
  return record.readUInt32LE() === computeLevelChecksum(record.subarray(TYPE_OFFSET));
}
