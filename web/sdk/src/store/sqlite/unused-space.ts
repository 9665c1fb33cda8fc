/**
 * `secure_delete` zeroes deleted rows and free pages, but a row that moves to another page leaves a
 * copy in the gap before the remaining rows. The offsets are those of
 * https://sqlite.org/fileformat.html#b_tree_pages.
 */
import { DISK_PAGE_BYTES, type StoreDirectory } from "./store-directory.js";

const BLOCK_BYTES = 256 * DISK_PAGE_BYTES;
const FILE_HEADER_BYTES = 100;
/** The interior and leaf pages of indexes and tables. */
const HEADER_BYTES_BY_TYPE: Record<number, number | undefined> = { 2: 12, 5: 12, 10: 8, 13: 8 };

/**
 * Zeroes those gaps in place. It changes no byte that SQLite reads, so a kill leaves the database
 * intact. That must be closed and verified, and have no overflow pages, which can begin with any byte.
 */
export async function clearUnusedSpace(directory: StoreDirectory, name: string): Promise<void> {
  for (let offset = 0; ; offset += BLOCK_BYTES) {
    const { content, failedOffsets } = await directory.readPages(name, offset, BLOCK_BYTES);
    if (failedOffsets.size > 0) {
      throw new Error(`cannot read ${name} from offset ${offset} on`);
    }
    const changedPages = new Map<number, Uint8Array>();
    for (let start = 0; start < content.length; start += DISK_PAGE_BYTES) {
      const page = content.subarray(start, start + DISK_PAGE_BYTES);
      const gap = findGap(page, offset + start === 0 ? FILE_HEADER_BYTES : 0);
      if (gap?.some((byte) => byte !== 0)) {
        gap.fill(0);
        changedPages.set(offset + start, page);
      }
    }
    if (changedPages.size > 0) {
      await directory.overwritePages(name, changedPages);
    }
    if (content.length < BLOCK_BYTES) {
      return;
    }
  }
}

function findGap(page: Uint8Array, headerOffset: number): Uint8Array | undefined {
  const header = new DataView(page.buffer, page.byteOffset + headerOffset);
  const headerBytes = HEADER_BYTES_BY_TYPE[header.getUint8(0)];
  const [cellCount, contentOffset] = [header.getUint16(3), header.getUint16(5)];
  return headerBytes
    ? page.subarray(headerOffset + headerBytes + 2 * cellCount, contentOffset)
    : undefined;
}
