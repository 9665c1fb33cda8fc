/**
 * Reads the LevelDB database of formats 1 to 3, for its migration. LevelDB itself fails at a damaged
 * manifest or index, skips the rest of a damaged block of its log, and verifies no table.
 */
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { readWholeFile } from "../node/file-reads.js";
import { NodeDirectory } from "../node/node-directory.js";
import { keepUnreadFile, replaceUnreadableFiles } from "../sqlite/bad-sectors.js";
import type { EarlierFormat, FileErasure } from "../sqlite/earlier-format.js";
import type { FoundRecords } from "../sqlite/record-table.js";
import { MARKER_NAME } from "../sqlite/sqlite-storage.js";
import { deleteFile, findFile, type FilePages } from "../sqlite/store-directory.js";
import type { StoredRecord } from "../storage.js";
import { isLogName, planErasure } from "./level-erasure.js";
import { hasDamagedLastWrite, readLogWrites, type LevelWrite } from "./level-log.js";
import { readManifest } from "./level-manifest.js";
import { readTable } from "./level-tables.js";

const LOG_PATTERN = /^\d+\.log$/;
/** SDK 0.3.0 gave each log a second name until its writes were in the database. */
const LINK_PATTERN = /^\d+\.log\.recovering$/;
const TABLE_PATTERN = /^\d+\.ldb$/;
const FILE_PATTERN = /^(\d+\.(log|log\.recovering|ldb|dbtmp)|MANIFEST-\d+|LOG|LOG\.old|owner-.*)$/;
/** Lists the files that the migration has found, until they are deleted. */
const MIGRATED_LIST_NAME = "migrated-files";

export class LevelStore implements EarlierFormat {
  readonly #directory: NodeDirectory;
  #foundNames: readonly string[] = [];

  constructor(private readonly path: string) {
    this.#directory = new NodeDirectory(path);
  }

  async readStore(): Promise<FoundRecords | undefined> {
    const names = await this.#directory.listKeys();
    this.#foundNames = names;
    const listFiles = (pattern: RegExp) =>
      names
        .filter((name) => pattern.test(name))
        .sort((left, right) => parseInt(left) - parseInt(right));
    const [logs, links, tables] = [
      listFiles(LOG_PATTERN),
      listFiles(LINK_PATTERN),
      listFiles(TABLE_PATTERN),
    ];
    if (!names.some((name) => /^(\d+\.(log|ldb)(\.recovering)?|MANIFEST-\d+)$/.test(name))) {
      return undefined;
    }
    const manifest = await readManifest(this.path);
    const hasFile = (files: string[], number: number) =>
      files.some((name) => parseInt(name) === number);
    const hasMissingTable = [...(manifest?.tableNumbers ?? [])].some(
      (number) => !hasFile(tables, number),
    );
    // A truncated manifest names files that are gone.
    const listed =
      !hasMissingTable && (manifest?.logNumber === 0 || hasFile(logs, manifest?.logNumber ?? -1))
        ? manifest
        : undefined;
    const liveTables = tables.filter((name) => listed?.tableNumbers.has(parseInt(name)) ?? true);
    const liveLogs = logs.filter((name) => parseInt(name) >= (listed?.logNumber ?? 0));
    await replaceUnreadableFiles(this.#directory, [...liveLogs, ...links, ...liveTables]);

    const readFiles = (files: string[]) =>
      Promise.all(files.map((name) => readWholeFile(join(this.path, name))));
    const logContents = await readFiles(liveLogs);
    const tableContents = (await readFiles(liveTables)).map(readTable);
    const linkedWrites = (await readFiles(links)).flatMap(readLogWrites);
    // An open that lost against another process has left links, which that process has overtaken.
    const areLinksCurrent = linkedWrites.some(
      ({ sequence }) => sequence >= (manifest?.lastSequence ?? 0),
    );
    const writes = [
      ...tableContents.flatMap((table) => table.writes),
      ...logContents.flatMap(readLogWrites),
      ...(areLinksCurrent ? linkedWrites : []),
    ];
    writes.sort((left, right) => left.sequence - right.sequence);
    const hasLoss =
      hasMissingTable ||
      (!listed && logs.length === 0) ||
      hasDamagedLastWrite(logContents) ||
      tableContents.some((table) => table.hasLostBlock);
    return {
      records: listValues(new Map(writes.map((write) => [write.key, write])).values()),
      hasLoss,
    };
  }

  async blockEarlierSdks(): Promise<void> {
    const list = Buffer.from(this.#foundNames.join("\n"));
    await this.#directory.write(new Map([[MIGRATED_LIST_NAME, list]]));
    await rm(join(this.path, MARKER_NAME), { recursive: true, force: true });
    await this.#directory.getSubdirectory(MARKER_NAME).write(new Map());
  }

  async deleteStore(): Promise<void> {
    const names = await this.#directory.listKeys();
    const hasList = names.includes(MIGRATED_LIST_NAME);
    const list = hasList
      ? await findFile(this.#directory, MIGRATED_LIST_NAME).catch(() => undefined)
      : undefined;
    const migratedNames = Buffer.from(list ?? [])
      .toString()
      .split("\n");
    for (const name of names.filter((each) => FILE_PATTERN.test(each))) {
      const hasWrites = [LOG_PATTERN, LINK_PATTERN, TABLE_PATTERN].some((each) => each.test(name));
      // A file that was missing during the migration can have the only copy of an order.
      await (hasWrites && !migratedNames.includes(name) ? keepUnreadFile : deleteFile)(
        this.#directory,
        name,
      );
    }
    if (hasList) {
      await deleteFile(this.#directory, MIGRATED_LIST_NAME);
    }
  }

  decodeRecords(name: string, content: Uint8Array): StoredRecord[] {
    const file = Buffer.from(content);
    return listValues(isLogName(name) ? readLogWrites(file) : readTable(file).writes);
  }

  planErasure(name: string, pages: FilePages): FileErasure {
    return planErasure(join(this.path, name), pages);
  }
}

function listValues(writes: Iterable<LevelWrite>): StoredRecord[] {
  return [...writes].flatMap(({ key, value }) => (value ? { key, value } : []));
}
