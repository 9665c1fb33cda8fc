/** Reads of a file that can have bad sectors. */
import { open, readFile, stat } from "node:fs/promises";
import { collectPages, type FilePages } from "../sqlite/store-directory.js";

/** `readFile` takes the short read before a bad sector for the end of the file. This throws EIO. */
export async function readWholeFile(path: string): Promise<Buffer> {
  const { size } = await stat(path);
  const content = await readFile(path);
  if (content.length < size) {
    const message = `cannot read ${path} from offset ${content.length} on`;
    throw Object.assign(new Error(message), { code: "EIO" });
  }
  return content;
}

/** As `StoreDirectory.readPages`. */
export async function readPages(
  path: string,
  offset = 0,
  maxByteCount = Infinity,
): Promise<FilePages> {
  const file = await open(path);
  try {
    const byteCount = Math.min(maxByteCount, (await file.stat()).size - offset);
    return await collectPages(offset, byteCount, async (position, length) => {
      const content = new Uint8Array(length);
      const result = await file.read(content, 0, length, position).catch(ignoreIoError);
      return result && content.subarray(0, result.bytesRead);
    });
  } finally {
    await file.close();
  }
}

function ignoreIoError(error: unknown): undefined {
  if ((error as NodeJS.ErrnoException).code !== "EIO") {
    throw error;
  }
  return undefined;
}
