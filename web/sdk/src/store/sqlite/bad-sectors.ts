/**
 * One bad sector would block all records of a file. A copy with zeros in its place has ordinary
 * damage, which is repaired and reported. The original stays, because its pages can become readable
 * again.
 */
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { dequal } from "dequal";
import { decodeUtf8 } from "../../wire/text-encoding.js";
import { deleteFile, DISK_PAGE_BYTES, findFile, type StoreDirectory } from "./store-directory.js";

export const COPY_NAME = "copy.tmp";
const ORIGINAL_SUFFIX = ".unreadable";
/** It has the time of the first of the consecutive opens whose reads have failed widely. */
const OUTAGE_MARKER_NAME = "read-outage";
/** A longer failure counts as bad sectors, however many pages it affects. */
const MAX_OUTAGE_MILLIS = 10 * 60_000;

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

/** Returns the names of the originals that `replaceUnreadableFiles` has kept. */
export async function listReplacedFiles(directory: StoreDirectory): Promise<string[]> {
  return (await directory.listKeys()).filter((name) => name.endsWith(ORIGINAL_SUFFIX));
}

async function replaceIfUnreadable(directory: StoreDirectory, name: string): Promise<void> {
  const { content, failedOffsets } = await directory.readPages(name);
  const [failureCount, pageCount] = [
    failedOffsets.size,
    Math.ceil(content.length / DISK_PAGE_BYTES),
  ];
  if (failureCount === 0) {
    return;
  }
  if (failureCount > Math.max(2, pageCount / 4) && !(await hasOutageExpired(directory))) {
    throw new Error(`${failureCount} of the ${pageCount} pages of ${name} are unreadable`);
  }
  await directory.write(new Map([[COPY_NAME, content]]));
  const copy = await directory.readPages(COPY_NAME);
  if (!dequal(copy.content, (await directory.readPages(name)).content)) {
    throw new Error(`reads of ${name} fail intermittently`);
  }
  // An earlier copy can have had bad sectors too.
  const usedNames = await listReplacedFiles(directory);
  let originalName = name + ORIGINAL_SUFFIX;
  while (usedNames.includes(originalName)) {
    originalName += ORIGINAL_SUFFIX;
  }
  // The second name also keeps the bad sectors out of use.
  await directory.linkFile(name, originalName);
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
