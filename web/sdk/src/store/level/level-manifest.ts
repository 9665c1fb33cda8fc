/** The list of LevelDB's live files. The format is that of its db/version_edit.cc. */
import { join } from "node:path";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { readWholeFile } from "../node/file-reads.js";
import { readIntactRecords } from "./level-log.js";

const Tag = {
  COMPARATOR: 1,
  LOG_NUMBER: 2,
  LAST_SEQUENCE: 4,
  COMPACT_POINTER: 5,
  DELETED_FILE: 6,
  NEW_FILE: 7,
};

export interface Manifest {
  /** The first log that is in no table, or 0 for all logs. */
  readonly logNumber: number;
  /** No write in a table has a higher sequence number. */
  readonly lastSequence: number;
  readonly tableNumbers: ReadonlySet<number>;
}

/** Returns undefined if it, or the file that names it, is missing or damaged. */
export async function readManifest(directory: string): Promise<Manifest | undefined> {
  const current = await readIfPresent(join(directory, "CURRENT"));
  const name = /^(MANIFEST-\d+)\n$/.exec(current?.toString("latin1") ?? "")?.[1];
  const content = name === undefined ? undefined : await readIfPresent(join(directory, name));
  let logNumber;
  let lastSequence = 0;
  const tableNumbers = new Set<number>();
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
        tableNumbers.delete(readNumber());
      } else if (tag === Tag.NEW_FILE) {
        tableNumbers.add(readNumber());
        readNumber();
        reader.bytes();
        reader.bytes();
      }
    }
  }
  return logNumber === undefined ? undefined : { logNumber, lastSequence, tableNumbers };
}

function readIfPresent(path: string): Promise<Buffer | undefined> {
  return readWholeFile(path).catch((error: unknown) => {
    const { code } = error as NodeJS.ErrnoException;
    if (code !== "ENOENT" && code !== "EISDIR" && code !== "EIO") {
      throw error;
    }
    return undefined;
  });
}
