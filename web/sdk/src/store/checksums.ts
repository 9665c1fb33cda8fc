/**
 * Each record begins with a marker and a checksum. Together they are a fixed64 field with number 15,
 * so an earlier SDK still finds the format version. Records of formats 1 and 2 have neither.
 */
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";

const MARKER = Uint8Array.of(0x79, 0xff, 0xfe, 0xfd, 0xfc);
const CHECKSUM_BYTES = 4;

export function addChecksum(content: Uint8Array): Uint8Array {
  return concatBytes(MARKER, computeChecksum(content), content);
}

/** Returns undefined if `record` is missing or damaged. */
export function decodeIntact<T>(
  record: Uint8Array | undefined,
  decode: (content: Uint8Array) => T,
): T | undefined {
  const content = record && findContent(record);
  try {
    return content && decode(content);
  } catch {
    return undefined;
  }
}

/** One byte of the marker may be damaged. */
export function hasChecksum(record: Uint8Array): boolean {
  return MARKER.filter((byte, index) => byte !== record[index]).length <= 1;
}

function findContent(record: Uint8Array): Uint8Array | undefined {
  if (!hasChecksum(record)) {
    return record;
  }
  const content = record.subarray(MARKER.length + CHECKSUM_BYTES);
  const checksum = computeChecksum(content);
  return checksum.every((byte, index) => byte === record[MARKER.length + index])
    ? content
    : undefined;
}

function computeChecksum(content: Uint8Array): Uint8Array {
  return sha256(content).subarray(0, CHECKSUM_BYTES);
}
