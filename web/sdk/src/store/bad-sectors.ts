/**
 * LevelDB and the repairs read whole files, so one bad sector would block all records. A copy with
 * zeros in its place has ordinary damage, which they repair and report. The original stays, because
 * its pages can become readable again.
 */
import { link, readdir, rename, rm, stat, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { DirectoryCache } from "./directory-cache.js";
import { ignoreIoError, readPages, readWholeFile } from "./file-reads.js";

/** LevelDB deletes a file with this name when it opens. */
export const COPY_NAME = "000000.dbtmp";
const ORIGINAL_SUFFIX = ".unreadable";
/** An empty file, created by the first of the consecutive opens whose reads have failed widely. */
const OUTAGE_MARKER_NAME = "read-outage";
/** A longer failure counts as bad sectors, however many pages it affects. */
const MAX_OUTAGE_MILLIS = 10 * 60_000;

/**
 * Replaces each file in `paths` with a copy if it has bad sectors. A page counts as bad only if it
 * fails again after the disk has written, synced and read the copy. If over a quarter of a file's
 * pages fail, and more than two, it throws until that has lasted for `MAX_OUTAGE_MILLIS`.
 *
 * @param checkUnlocked throws if another process has the database open
 */
export async function replaceUnreadableFiles(
  directory: string,
  paths: readonly string[],
  checkUnlocked: () => Promise<void>,
): Promise<void> {
  for (const path of paths) {
    if (!(await readWholeFile(path).catch(ignoreIoError))) {
      await checkUnlocked();
      await replaceFile(path);
    }
  }
  await rm(join(directory, OUTAGE_MARKER_NAME), { force: true });
}

/** Returns the paths of the originals that `replaceUnreadableFiles` has kept in `directory`. */
export async function listReplacedFiles(directory: string): Promise<string[]> {
  const names = (await readdir(directory)).filter((name) => name.endsWith(ORIGINAL_SUFFIX));
  return names.map((name) => join(directory, name));
}

async function replaceFile(path: string): Promise<void> {
  const directory = dirname(path);
  const copyPath = join(directory, COPY_NAME);
  const { content, pageCount, failedOffsets } = await readPages(path);
  const failureCount = failedOffsets.size;
  if (failureCount > Math.max(2, pageCount / 4) && !(await hasOutageExpired(directory))) {
    throw new Error(`${failureCount} of the ${pageCount} pages of ${path} are unreadable`);
  }
  await new DirectoryCache(directory).write(new Map([[COPY_NAME, content]]));
  if (!(await readWholeFile(copyPath)).equals((await readPages(path)).content)) {
    throw new Error(`reads of ${path} fail intermittently`);
  }
  // An earlier copy can have had bad sectors too.
  const usedPaths = await listReplacedFiles(directory);
  let originalPath = path + ORIGINAL_SUFFIX;
  while (usedPaths.includes(originalPath)) {
    originalPath += ORIGINAL_SUFFIX;
  }
  // Not every file system has links. The second name also keeps the bad sectors out of use.
  await link(path, originalPath).catch(() => rename(path, originalPath));
  await rename(copyPath, path);
}

/** Creates the marker if it is missing. */
async function hasOutageExpired(directory: string): Promise<boolean> {
  const marker = join(directory, OUTAGE_MARKER_NAME);
  await writeFile(marker, "", { flag: "wx" }).catch(() => undefined);
  const status = await stat(marker).catch(() => undefined);
  return status !== undefined && Math.abs(Date.now() - status.mtimeMs) > MAX_OUTAGE_MILLIS;
}
