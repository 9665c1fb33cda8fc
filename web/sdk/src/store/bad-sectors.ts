/**
 * LevelDB and the repairs read whole files, so one bad sector would block all records. A copy with
 * zeros in its place has ordinary damage, which they repair and report.
 */
import { link, open, readdir, readFile, rename, rm, stat } from "node:fs/promises";
import { dirname, join } from "node:path";
import { DirectoryCache } from "./directory-cache.js";

/** An operating system fails the read of a whole page. */
const PAGE_BYTES = 4096;
/** LevelDB deletes a file with this name when it opens. */
const COPY_NAME = "000000.dbtmp";
const ORIGINAL_SUFFIX = ".unreadable";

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

/**
 * Replaces the file at `path` with a copy if it has bad sectors. A page counts as bad only if it
 * fails again after the disk has written, synced and read the copy. If over a quarter of the pages
 * fail, and more than one, the failure can be temporary, so it throws and keeps the file.
 *
 * @param checkUnlocked throws if another process has the database open
 */
export async function replaceIfUnreadable(
  path: string,
  checkUnlocked: () => Promise<void>,
): Promise<void> {
  if (await readWholeFile(path).catch(ignoreIoError)) {
    return;
  }
  const directory = dirname(path);
  const copyPath = join(directory, COPY_NAME);
  await checkUnlocked();
  const content = await readPages(path);
  await new DirectoryCache(directory).write(new Map([[COPY_NAME, content]]));
  if (!(await readWholeFile(copyPath)).equals(await readPages(path))) {
    throw new Error(`reads of ${path} fail intermittently`);
  }
  // The second name keeps the original's content, and its bad sectors out of use.
  await link(path, path + ORIGINAL_SUFFIX).catch(() => undefined);
  await rename(copyPath, path);
}

/** Deletes the files that `replaceIfUnreadable` has replaced in `directory`. */
export async function deleteReplacedFiles(directory: string): Promise<void> {
  for (const name of (await readdir(directory)).filter((each) => each.endsWith(ORIGINAL_SUFFIX))) {
    await rm(join(directory, name));
  }
}

/** Returns the file's content, with zeros for each unreadable page. */
async function readPages(path: string): Promise<Buffer> {
  const file = await open(path);
  try {
    const content = Buffer.alloc((await file.stat()).size);
    const pageCount = Math.ceil(content.length / PAGE_BYTES);
    let failureCount = 0;
    for (let offset = 0; offset < content.length; offset += PAGE_BYTES) {
      const length = Math.min(PAGE_BYTES, content.length - offset);
      const result = await file.read(content, offset, length, offset).catch(ignoreIoError);
      failureCount += result?.bytesRead === length ? 0 : 1;
    }
    if (failureCount > Math.max(1, pageCount / 4)) {
      throw new Error(`${failureCount} of the ${pageCount} pages of ${path} are unreadable`);
    }
    return content;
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
