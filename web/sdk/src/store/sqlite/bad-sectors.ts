/**
 * One bad sector would block all records of a file. A copy with zeros in its place has ordinary
 * damage, which is repaired and reported. The original stays, because its pages can become readable
 * again.
 */
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { dequal } from "dequal";
import { decodeUtf8 } from "../../wire/text-encoding.js";
import { MAX_OUTAGE_MILLIS } from "../storage-errors.js";
import { deleteFile, DISK_PAGE_BYTES, findFile, type StoreDirectory } from "./store-directory.js";

export const COPY_NAME = "copy.tmp";
const UNREADABLE_SUFFIX = ".unreadable";
/** The suffix of an original without bad sectors. */
export const DAMAGED_SUFFIX = ".damaged";
/** It has the time of the first of the consecutive opens whose reads have failed widely. */
const OUTAGE_MARKER_NAME = "read-outage";

/**
 * Replaces each file in `names` with a copy if it has bad sectors. A page counts as bad only if it
 * fails again after the disk has written, synced and read the copy. If over a quarter of a file's
 * pages fail, and more than two, it throws until that has lasted for `MAX_OUTAGE_MILLIS`.
 */
export async function replaceUnreadableFiles(
  directory: StoreDirectory,
  names: readonly string[],
): Promise<void> {
  for (const name of names) {
    await replaceIfUnreadable(directory, name);
  }
}

/** Records that an open has succeeded. */
export function endOutage(directory: StoreDirectory): Promise<void> {
  return deleteFile(directory, OUTAGE_MARKER_NAME);
}

/** Returns the names of the files that `keepOriginal` has kept. */
export async function listReplacedFiles(directory: StoreDirectory): Promise<string[]> {
  return (await directory.listKeys()).filter(
    (name) => name.endsWith(UNREADABLE_SUFFIX) || name.endsWith(DAMAGED_SUFFIX),
  );
}

/** Throws while `failureCount` unreadable pages of the file `name` count as a temporary outage. */
export async function checkOutage(
  directory: StoreDirectory,
  name: string,
  failureCount: number,
  pageCount: number,
): Promise<void> {
  if (failureCount > Math.max(2, pageCount / 4) && !(await hasOutageExpired(directory))) {
    throw new Error(`${failureCount} of the ${pageCount} pages of ${name} are unreadable`);
  }
}

/**
 * Gives a file that is about to be replaced a second name, which also keeps its bad sectors out of
 * use. Call it once the disk has written and synced the replacement. It throws unless each page at
 * `failedOffsets` fails again.
 */
export async function keepOriginal(
  directory: StoreDirectory,
  name: string,
  failedOffsets: ReadonlySet<number>,
): Promise<void> {
  for (const offset of failedOffsets) {
    if ((await directory.readPages(name, offset, DISK_PAGE_BYTES)).failedOffsets.size === 0) {
      throw new Error(`reads of ${name} fail intermittently`);
    }
  }
  const suffix = failedOffsets.size > 0 ? UNREADABLE_SUFFIX : DAMAGED_SUFFIX;
  await directory.linkFile(name, await selectReplacedName(directory, name, suffix));
}

/** Makes a file whose records were never copied a replaced file, in which a recovery finds them. */
export async function keepUnreadFile(directory: StoreDirectory, name: string): Promise<void> {
  await directory.renameFile(name, await selectReplacedName(directory, name, UNREADABLE_SUFFIX));
}

/** An earlier replacement can have been replaced too. */
async function selectReplacedName(directory: StoreDirectory, name: string, suffix: string) {
  const usedNames = await listReplacedFiles(directory);
  let replacedName = name + suffix;
  while (usedNames.includes(replacedName)) {
    replacedName += suffix;
  }
  return replacedName;
}

async function replaceIfUnreadable(directory: StoreDirectory, name: string): Promise<void> {
  const { content, failedOffsets } = await directory.readPages(name);
  if (failedOffsets.size === 0) {
    return;
  }
  const pageCount = Math.ceil(content.length / DISK_PAGE_BYTES);
  await checkOutage(directory, name, failedOffsets.size, pageCount);
  await directory.write(new Map([[COPY_NAME, content]]));
  if (!dequal(content, (await directory.readPages(COPY_NAME)).content)) {
    throw new Error(`the copy of ${name} is unreadable`);
  }
  await keepOriginal(directory, name, failedOffsets);
  await directory.renameFile(COPY_NAME, name);
}

/** Creates the marker if it is missing. */
async function hasOutageExpired(directory: StoreDirectory): Promise<boolean> {
  const marker = await findFile(directory, OUTAGE_MARKER_NAME).catch(() => undefined);
  const startMillis = marker && Number(decodeUtf8(marker.filter((byte) => byte < 0x80)));
  if (!startMillis) {
    const values = new Map([[OUTAGE_MARKER_NAME, utf8ToBytes(String(Date.now()))]]);
    await directory.write(values).catch(() => undefined);
  }
  return !!startMillis && Math.abs(Date.now() - startMillis) > MAX_OUTAGE_MILLIS;
}
