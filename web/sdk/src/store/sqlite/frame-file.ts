import type { StoredRecord } from "../storage.js";
import { findFrames, joinPayloads, type Frame } from "./record-frames.js";
import { DISK_PAGE_BYTES, type StoreDirectory } from "./store-directory.js";

const BLOCK_BYTES = 32 * DISK_PAGE_BYTES;

/** The position of one version of a record. */
export interface RecordLocation {
  readonly key: string;
  readonly writeNumber: number;
  readonly partCount: number;
  readonly offsetsByPart: Map<number, number>;
}

/**
 * The intact records in a damaged database or an extract. It holds their positions and one block of
 * the file, so the file can be larger than the memory.
 */
export class FrameFile {
  /** Each version whose frames are all in the file, from the oldest write on. */
  versions: readonly RecordLocation[] = [];
  newestByKey: ReadonlyMap<string, RecordLocation> = new Map();
  /** Those of the pages that the scan could not read. */
  readonly failedOffsets = new Set<number>();
  pageCount = 0;
  #block: { readonly offset: number; readonly content: Uint8Array } | undefined;

  private constructor(
    private readonly directory: StoreDirectory,
    readonly name: string,
  ) {}

  static async scan(directory: StoreDirectory, name: string): Promise<FrameFile> {
    const file = new FrameFile(directory, name);
    const versions = new Map<string, RecordLocation>();
    for (let offset = 0, frameEnd = 0, hasMore = true; hasMore; offset += BLOCK_BYTES) {
      const { content, failedOffsets } = await file.#readBlock(offset);
      failedOffsets.forEach((failedOffset) => file.failedOffsets.add(failedOffset));
      file.pageCount = Math.ceil((offset + content.length) / DISK_PAGE_BYTES);
      hasMore = content.length > BLOCK_BYTES;
      const firstStart = Math.max(0, frameEnd - offset);
      for (const { frame, start, end } of findFrames(content, firstStart, BLOCK_BYTES)) {
        addFrame(versions, frame, offset + start);
        frameEnd = offset + end;
      }
    }
    file.versions = [...versions.values()]
      .filter(({ offsetsByPart, partCount }) => offsetsByPart.size === partCount)
      .sort((left, right) => left.writeNumber - right.writeNumber);
    file.newestByKey = new Map(file.versions.map((version) => [version.key, version]));
    return file;
  }

  /** Throws if a frame that the scan has found cannot be read again. */
  async readRecord({ key, offsetsByPart }: RecordLocation): Promise<StoredRecord> {
    const payloads = [];
    for (const [, offset] of [...offsetsByPart].sort(([left], [right]) => left - right)) {
      const start = offset % BLOCK_BYTES;
      const block = this.#block?.offset === offset - start ? this.#block : undefined;
      const { content } = block ?? (await this.#readBlock(offset - start));
      const [found] = findFrames(content, start, start + 1);
      if (!found) {
        this.#block = undefined;
        const message = `reads of ${this.name} fail intermittently at offset ${offset}`;
        throw Object.assign(new Error(message), { code: "EIO" });
      }
      payloads.push(found.frame.payload.slice());
    }
    return { key, value: joinPayloads(payloads) };
  }

  async *readRecords(versions: Iterable<RecordLocation>): AsyncGenerator<StoredRecord> {
    for (const version of versions) {
      yield await this.readRecord(version);
    }
  }

  /** It includes the next page, in which a frame of an extract can end. */
  async #readBlock(offset: number) {
    const pages = await this.directory.readPages(this.name, offset, BLOCK_BYTES + DISK_PAGE_BYTES);
    this.#block = { offset, content: pages.content };
    return pages;
  }
}

function addFrame(versions: Map<string, RecordLocation>, frame: Frame, offset: number): void {
  const { key, writeNumber, partCount } = frame;
  const name = `${writeNumber}/${key}`;
  const version = versions.get(name) ?? { key, writeNumber, partCount, offsetsByPart: new Map() };
  version.offsetsByPart.set(frame.part, offset);
  versions.set(name, version);
}
