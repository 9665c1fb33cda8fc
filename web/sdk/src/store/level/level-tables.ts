/** The writes in LevelDB's tables. */
import { decodeIntact } from "../checksums.js";
import {
  hasValidKeys,
  isBlockIntact,
  KEY_SUFFIX_BYTES,
  readEntries,
  readIndex,
  scanDataBlocks,
  UNCOMPRESSED,
  type BlockHandle,
} from "./level-blocks.js";
import { tryCorrectBit } from "./level-checksum.js";
import { PUT_TYPE, type LevelWrite } from "./level-log.js";

/**
 * Corrects single bits in `table`, and leaves out each other block whose keys can be damaged. A
 * block with a damaged value counts, because each value has its own checksum.
 */
export function readTable(table: Buffer): { writes: LevelWrite[]; hasLostBlock: boolean } {
  const indexed = readIndex(table);
  const { handles, isComplete } = indexed
    ? { handles: indexed, isComplete: true }
    : scanDataBlocks(table);
  const usable = handles.filter(
    ({ start, end }) =>
      isBlockIntact(table, { start, end }) ||
      tryCorrectBit(table.subarray(start, end + 1), table.readUInt32LE(end + 1)) ||
      hasOnlyDamagedValues(table, { start, end }),
  );
  const writes = usable
    .flatMap((handle) => readEntries(table, handle))
    .map(({ key, value }) => {
      const suffix = key.readBigUInt64LE(key.length - KEY_SUFFIX_BYTES);
      // An extract of SDK 0.3.0 has its values with the type of a deletion.
      const isPut = Number(suffix & 0xffn) === PUT_TYPE || value.length > 0;
      const name = key.subarray(0, -KEY_SUFFIX_BYTES).toString();
      return { key: name, value: isPut ? value : undefined, sequence: Number(suffix >> 8n) };
    });
  return { writes, hasLostBlock: !isComplete || usable.length < handles.length };
}

function hasOnlyDamagedValues(table: Buffer, handle: BlockHandle): boolean {
  try {
    const entries = table[handle.end] === UNCOMPRESSED ? readEntries(table, handle) : [];
    return entries.some(({ value }) => !decodeIntact(value, () => true)) && hasValidKeys(entries);
  } catch {
    return false;
  }
}
