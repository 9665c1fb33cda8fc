/** The list of LevelDB's live files. The format is that of its db/version_edit.cc. */
import { rename } from "node:fs/promises";
import { join } from "node:path";
import { BinaryReader, BinaryWriter } from "@bufbuild/protobuf/wire";
import { readWholeFile } from "./file-reads.js";
import { DirectoryCache } from "./directory-cache.js";
import { encodeLog, readIntactRecords } from "./level-log.js";

const Tag = {
  COMPARATOR: 1,
  LOG_NUMBER: 2,
  NEXT_FILE_NUMBER: 3,
  LAST_SEQUENCE: 4,
  COMPACT_POINTER: 5,
  DELETED_FILE: 6,
  NEW_FILE: 7,
};

/** Internal keys below and above all ASCII keys. */
const SMALLEST_KEY = Buffer.alloc(8);
const LARGEST_KEY = Buffer.concat([Buffer.of(0xff), SMALLEST_KEY]);

export interface Manifest {
  /** The first log that is in no table, or 0 for all logs. */
  readonly logNumber: number;
  /** No write in a table has a higher sequence number. */
  readonly lastSequence: number;
  /** The size in bytes of each table, by its file number. */
  readonly tableSizes: ReadonlyMap<number, number>;
}

/** Returns undefined if it, or the file that names it, is missing or damaged. */
export async function readManifest(directory: string): Promise<Manifest | undefined> {
  const current = await readIfPresent(join(directory, "CURRENT"));
  const name = /^(MANIFEST-\d+)\n$/.exec(current?.toString("latin1") ?? "")?.[1];
  const content = name === undefined ? undefined : await readIfPresent(join(directory, name));
  let logNumber;
  let lastSequence = 0;
  const tableSizes = new Map<number, number>();
  for (const record of (content && readIntactRecords(content)) ?? []) {
    // An edit lists its deletions first, so a table that changes its level stays.
    for (const reader = new BinaryReader(record); reader.pos < reader.len;) {
      const readNumber = () => Number(reader.uint64());
      const [tag, firstValue] = [readNumber(), readNumber()];
      if (tag === Tag.COMPARATOR) {
        reader.pos += firstValue;
      } else if (tag === Tag.LOG_NUMBER) {
        logNumber = firstValue;
      } else if (tag === Tag.LAST_SEQUENCE) {
        lastSequence = firstValue;
      } else if (tag === Tag.COMPACT_POINTER) {
        reader.bytes();
      } else if (tag === Tag.DELETED_FILE) {
        tableSizes.delete(readNumber());
      } else if (tag === Tag.NEW_FILE) {
        tableSizes.set(readNumber(), readNumber());
        reader.bytes();
        reader.bytes();
      }
    }
  }
  return logNumber === undefined ? undefined : { logNumber, lastSequence, tableSizes };
}

/**
 * Replaces the manifest. All tables are in level 0 and cover all keys, so the next compaction merges
 * them. Until then only an iterator finds the newest value of a key.
 */
export async function writeManifest(
  directory: string,
  { logNumber, lastSequence, tableSizes }: Manifest,
  unusedFileNumber: number,
): Promise<void> {
  const edit = new BinaryWriter();
  edit.uint32(Tag.LOG_NUMBER).uint64(logNumber);
  edit.uint32(Tag.NEXT_FILE_NUMBER).uint64(unusedFileNumber + 1);
  edit.uint32(Tag.LAST_SEQUENCE).uint64(lastSequence);
  for (const [number, size] of tableSizes) {
    edit.uint32(Tag.NEW_FILE).uint32(0).uint64(number).uint64(size);
    edit.bytes(SMALLEST_KEY).bytes(LARGEST_KEY);
  }
  const name = `MANIFEST-${String(unusedFileNumber).padStart(6, "0")}`;
  const temporaryName = `${unusedFileNumber}.dbtmp`;
  const files = new Map([
    [name, encodeLog(edit.finish())],
    [temporaryName, Buffer.from(`${name}\n`)],
  ]);
  await new DirectoryCache(directory).write(files);
  await rename(join(directory, temporaryName), join(directory, "CURRENT"));
}

function readIfPresent(path: string): Promise<Buffer | undefined> {
  return readWholeFile(path).catch((error: unknown) => {
    const { code } = error as NodeJS.ErrnoException;
    if (code !== "ENOENT" && code !== "EIO") {
      throw error;
    }
    return undefined;
  });
}
