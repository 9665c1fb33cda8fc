/**
 * A record is stored as frames, each of which fits into one page and names its own key. So a search
 * of a damaged database finds the intact records, without any knowledge of SQLite's file format.
 *
 * A frame has a marker, a CRC-32 of the rest, the 32-bit write number, part and part count, the
 * 16-bit lengths of the key and of the payload, and then those two.
 */
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import crc32 from "crc-32";
import { decodeUtf8 } from "../../wire/text-encoding.js";
import type { StoredRecord } from "../storage.js";

/** Its first byte occurs in no text. */
const MARKER = 0xfa4e5431;
const Offset = { CHECKSUM: 4, WRITE: 8, PART: 12, COUNT: 16, KEY: 20, PAYLOAD: 22, END: 24 };
/** Two such rows fill a page of 4 KiB. */
const MAX_PAYLOAD_BYTES = 1800;
const MAX_FRAME_BYTES = 4000;

export interface Frame {
  readonly key: string;
  readonly writeNumber: number;
  readonly part: number;
  readonly partCount: number;
  readonly payload: Uint8Array;
}

export interface RecordVersion extends StoredRecord {
  readonly writeNumber: number;
}

export function encodeFrames({ key, value, writeNumber }: RecordVersion): Uint8Array[] {
  const keyBytes = utf8ToBytes(key);
  const partCount = Math.max(1, Math.ceil(value.length / MAX_PAYLOAD_BYTES));
  return Array.from({ length: partCount }, (_, part) => {
    const payload = value.subarray(part * MAX_PAYLOAD_BYTES, (part + 1) * MAX_PAYLOAD_BYTES);
    const frame = concatBytes(new Uint8Array(Offset.END), keyBytes, payload);
    const view = new DataView(frame.buffer);
    view.setUint32(0, MARKER);
    view.setUint32(Offset.WRITE, writeNumber);
    view.setUint32(Offset.PART, part);
    view.setUint32(Offset.COUNT, partCount);
    view.setUint16(Offset.KEY, keyBytes.length);
    view.setUint16(Offset.PAYLOAD, payload.length);
    view.setInt32(Offset.CHECKSUM, crc32.buf(frame.subarray(Offset.WRITE)));
    return frame;
  });
}

/** Returns undefined unless `bytes` is one intact frame. */
export function decodeFrame(bytes: Uint8Array): Frame | undefined {
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  if (
    bytes.length < Offset.END ||
    view.getUint32(0) !== MARKER ||
    view.getInt32(Offset.CHECKSUM) !== crc32.buf(bytes.subarray(Offset.WRITE))
  ) {
    return undefined;
  }
  const payloadStart = Offset.END + view.getUint16(Offset.KEY);
  return {
    key: decodeUtf8(bytes.subarray(Offset.END, payloadStart)),
    writeNumber: view.getUint32(Offset.WRITE),
    part: view.getUint32(Offset.PART),
    partCount: view.getUint32(Offset.COUNT),
    payload: bytes.subarray(payloadStart),
  };
}

export function joinPayloads(payloads: readonly Uint8Array[]): Uint8Array {
  const value = new Uint8Array(payloads.reduce((sum, { length }) => sum + length, 0));
  payloads.forEach((payload, part) => value.set(payload, part * MAX_PAYLOAD_BYTES));
  return value;
}

/** Yields the intact frames in `file` that begin from `firstStart` up to but without `endStart`. */
export function* findFrames(file: Uint8Array, firstStart: number, endStart: number) {
  const view = new DataView(file.buffer, file.byteOffset, file.length);
  for (let start = firstStart; start < endStart && start + Offset.END <= file.length; start++) {
    const differentBits = view.getUint32(start) ^ MARKER;
    if ((differentBits & (differentBits - 1)) === 0) {
      const byteCount =
        Offset.END + view.getUint16(start + Offset.KEY) + view.getUint16(start + Offset.PAYLOAD);
      const bytes = file.subarray(start, start + Math.min(byteCount, MAX_FRAME_BYTES));
      const frame = decodeFrame(bytes) ?? tryCorrectBit(bytes);
      if (frame) {
        yield { frame, start, end: start + byteCount };
        start += byteCount - 1;
      }
    }
  }
}

function tryCorrectBit(damaged: Uint8Array): Frame | undefined {
  const bytes = Uint8Array.from(damaged);
  for (const [index, byte] of damaged.entries()) {
    for (let mask = 1; mask < 256; mask <<= 1) {
      bytes[index] = byte ^ mask;
      const frame = decodeFrame(bytes);
      if (frame) {
        return frame;
      }
    }
    bytes[index] = byte;
  }
  return undefined;
}
