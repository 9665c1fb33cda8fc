/** Reads of a file that can have bad sectors. */
import { open, readFile, stat } from "node:fs/promises";
import { DISK_PAGE_BYTES, type FilePages } from "../sqlite/store-directory.js";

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

export async function readPages(path: string): Promise<FilePages> {
  const whole = await readWholeFile(path).catch(ignoreIoError);
  if (whole) {
    return { content: whole, failedOffsets: new Set() };
  }
  const file = await open(path);
  try {
    const content = Buffer.alloc((await file.stat()).size);
    const failedOffsets = new Set<number>();
    for (let offset = 0; offset < content.length; offset += DISK_PAGE_BYTES) {
      const length = Math.min(DISK_PAGE_BYTES, content.length - offset);
      const result = await file.read(content, offset, length, offset).catch(ignoreIoError);
      if (result?.bytesRead !== length) {
        failedOffsets.add(offset);
      }
    }
    return { content, failedOffsets };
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
