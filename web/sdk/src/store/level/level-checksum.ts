/** The masked CRC-32C that LevelDB's files use. */
const MASK_DELTA = 0xa282ead8;

const CRC32C_TABLE = Int32Array.from({ length: 256 }, (_, byte) => {
  let crc = byte;
  for (let bit = 0; bit < 8; bit++) {
    crc = shiftBit(crc);
  }
  return crc;
});

export function computeLevelChecksum(bytes: Uint8Array): number {
  return maskCrc(computeCrc(bytes));
}

/** Returns the first offset in `table` that has the checksum of a block which begins at `start`. */
export function findChecksumOffset(table: Buffer, start: number): number | undefined {
  for (let offset = start + 1, sum = -1; offset + 4 <= table.length; offset++) {
    const compressionType = table.readUInt8(offset - 1);
    sum = addByte(sum, compressionType);
    if (compressionType <= 1 && maskCrc(~sum) === table.readUInt32LE(offset)) {
      return offset;
    }
  }
  return undefined;
}

/** Flips the one bit that makes `bytes` match `checksum`, and returns whether there is one. */
export function tryCorrectBit(bytes: Buffer, checksum: number): boolean {
  const rotated = checksum - MASK_DELTA;
  const syndrome = ((rotated >>> 17) | (rotated << 15)) ^ computeCrc(bytes);
  // A CRC is linear, so the syndrome depends only on the bit's distance from the end.
  for (let index = 8 * bytes.length - 1, candidate = 1; index >= 0; index--) {
    candidate = shiftBit(candidate);
    if (candidate === syndrome) {
      bytes.writeUInt8(bytes.readUInt8(index >>> 3) ^ (1 << (index & 7)), index >>> 3);
      return true;
    }
  }
  return false;
}

function computeCrc(bytes: Uint8Array): number {
  return ~bytes.reduce(addByte, -1);
}

function addByte(sum: number, byte: number): number {
  return (sum >>> 8) ^ (CRC32C_TABLE[(sum ^ byte) & 0xff] ?? 0);
}

function maskCrc(crc: number): number {
  return (((crc >>> 15) | (crc << 17)) + MASK_DELTA) >>> 0;
}

function shiftBit(crc: number): number {
  return (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
}
