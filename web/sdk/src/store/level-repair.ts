/**
 * Repairs the files of a closed LevelDB database. LevelDB itself fails at a damaged manifest or
 * index, and deletes each table that a missing or truncated manifest does not list. Its own repair
 * drops a log that it cannot convert, as on a full disk.
 */
import { readdir } from "node:fs/promises";
import { join } from "node:path";
import { ClassicLevel } from "classic-level";
import { replaceUnreadableFiles } from "./bad-sectors.js";
import { repairLogs } from "./level-log.js";
import { readManifest, writeManifest } from "./level-manifest.js";
import { readLastSequence, repairTable } from "./level-tables.js";

/** Returns whether records are lost that no remaining one can name. */
export async function repairDatabase(directory: string): Promise<boolean> {
  let files = await inspectFiles(directory);
  if (!files.isValid) {
    // The files of a database that another process has open change while they are read.
    await checkUnlocked(directory);
    files = await inspectFiles(directory);
  }
  const { names, logs, tables, manifest, hasMissingTable, isValid } = files;
  if (logs.size + tables.size === 0 && !names.includes("CURRENT")) {
    return false;
  }
  const listed = isValid ? manifest : undefined;
  const liveTables = [...tables].filter(([number]) => !listed || listed.tableSizes.has(number));
  // An interrupted open leaves a second name for each log.
  const logPaths = names
    .filter((name) => /^\d+\.log(\.recovering)?$/.test(name))
    .map((name) => join(directory, name));
  const livePaths = [...logPaths, ...new Map(liveTables).values()];
  await replaceUnreadableFiles(directory, livePaths, () => checkUnlocked(directory));

  let hasLoss = (await repairLogs(directory)) || hasMissingTable || (!isValid && logs.size === 0);
  const tableSizes = new Map<number, number>();
  for (const [number, path] of liveTables) {
    const { size, hasLostBlock } = await repairTable(path);
    tableSizes.set(number, size);
    hasLoss ||= hasLostBlock;
  }
  if (!listed || [...tableSizes].some(([key, size]) => listed.tableSizes.get(key) !== size)) {
    let lastSequence = 0;
    for (const [, path] of liveTables) {
      lastSequence = Math.max(lastSequence, Number(await readLastSequence(path)));
    }
    const logNumber = listed?.logNumber ?? 0;
    const lastNumber = Math.max(0, ...mapFiles(directory, names, /^(?:MANIFEST-)?(\d+)/).keys());
    await checkUnlocked(directory);
    await writeManifest(directory, { logNumber, lastSequence, tableSizes }, lastNumber + 1);
  }
  return hasLoss;
}

async function inspectFiles(directory: string) {
  const names = await readdir(directory);
  const logs = mapFiles(directory, names, /^(\d+)\.log$/);
  const tables = mapFiles(directory, names, /^(\d+)\.ldb$/);
  const manifest = await readManifest(directory);
  const hasMissingTable = [...(manifest?.tableSizes.keys() ?? [])].some((key) => !tables.has(key));
  const isValid =
    manifest !== undefined &&
    !hasMissingTable &&
    (manifest.logNumber === 0 || logs.has(manifest.logNumber));
  return { names, logs, tables, manifest, hasMissingTable, isValid };
}

/** With these options an open always fails, after it has tried the lock and before it reads. */
async function checkUnlocked(directory: string): Promise<void> {
  const database = new ClassicLevel(directory, { createIfMissing: false, errorIfExists: true });
  await database.open().catch((error: unknown) => {
    if (((error as Error).cause as NodeJS.ErrnoException | undefined)?.code === "LEVEL_LOCKED") {
      throw error;
    }
  });
}

/** Returns the paths of the `names` that match `pattern`, by the number in its group. */
function mapFiles(directory: string, names: string[], pattern: RegExp): Map<number, string> {
  const matches = names.flatMap((name) => (pattern.test(name) ? name : []));
  return new Map(matches.map((name) => [Number(pattern.exec(name)?.[1]), join(directory, name)]));
}
