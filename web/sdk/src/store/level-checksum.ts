const CRC32C_TABLE = Int32Array.from({ length: 256 }, (_, byte) => {
  let crc = byte;
  for (let bit = 0; bit < 8; bit++) {
    crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  }
  return crc;
});

/** Returns the masked CRC-32C that LevelDB's files use. */
export function computeLevelChecksum(bytes: Uint8Array): number {
  const crc = ~bytes.reduce(
    (sum, byte) => (sum >>> 8) ^ (CRC32C_TABLE[(sum ^ byte) & 0xff] ?? 0),
    -1,
  );
  return (((crc >>> 15) | (crc << 17)) + 0xa282ead8) >>> 0;
}
