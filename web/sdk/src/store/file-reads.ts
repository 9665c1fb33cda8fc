/** Reads of a file that can have bad sectors. */
import { open, readFile, stat } from "node:fs/promises";

/** An operating system fails the read of a whole page. */
export const PAGE_BYTES = 4096;

export interface FilePages {
  /** It has zeros for each unreadable page. */
  readonly content: Buffer;
  readonly pageCount: number;
  readonly failedOffsets: ReadonlySet<number>;
}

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
  const file = await open(path);
  try {
    const content = Buffer.alloc((await file.stat()).size);
    const failedOffsets = new Set<number>();
    for (let offset = 0; offset < content.length; offset += PAGE_BYTES) {
      const length = Math.min(PAGE_BYTES, content.length - offset);
      const result = await file.read(content, offset, length, offset).catch(ignoreIoError);
      if (result?.bytesRead !== length) {
        failedOffsets.add(offset);
      }
    }
    return { content, pageCount: Math.ceil(content.length / PAGE_BYTES), failedOffsets };
  } finally {
    await file.close();
  }
}

export function ignoreIoError(error: unknown): undefined {
  if ((error as NodeJS.ErrnoException).code !== "EIO") {
    throw error;
  }
  return undefined;
}
