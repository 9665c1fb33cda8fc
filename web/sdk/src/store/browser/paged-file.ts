import crc32 from "crc-32";
import { formatFileName, PAGE_BYTES, type ReplicaFileId } from "../sqlite/replica-files.js";
import { PageSegment } from "./page-segment.js";

const SLOTS_PER_SEGMENT = 512;
/** A page's location is its segment's number times `SLOTS_PER_SEGMENT`, plus its slot. */
const NO_LOCATION = 0;
/** Each commit adds a small segment, and merges them once there are more. */
const MAX_SMALL_SEGMENT_COUNT = 16;
const MAX_MOVED_PAGE_COUNT = 2 * SLOTS_PER_SEGMENT;
/** SQLite's cache holds no more. */
const MAX_PRELOADED_PAGE_COUNT = 1024;
const NOT_LOADED = new Error("the page is not loaded");

/** The values of a paged file. */
export interface BlobStore {
  /** The blobs stay readable after their deletion, and are read from disk. */
  readBlobs(firstKey: string, endKey: string): Promise<Map<string, Blob>>;
  writeBlobs(values: ReadonlyMap<string, Uint8Array>): Promise<void>;
  readRange(firstKey: string, endKey: string): Promise<Uint8Array[]>;
  write(values: ReadonlyMap<string, Uint8Array>): Promise<void>;
  listKeys(): Promise<string[]>;
  deleteRange(firstKey: string, endKey: string): Promise<void>;
}

/**
 * One version of a database file, with synchronous reads. Its pages are in immutable segments, and
 * a map for each version gives their locations. Writes stay in memory until they are flushed to new
 * segments, so each tab keeps reading the version that it has opened.
 */
export class PagedFile {
  readonly #changedPages = new Map<number, Uint8Array>();
  /** Set while `preload` runs its reads. */
  #trial: { loadedPages: Map<number, Uint8Array>; missingIndexes: Set<number> } | undefined;

  private constructor(
    private readonly store: BlobStore,
    private readonly id: ReplicaFileId,
    private readonly segments: Map<number, PageSegment>,
    private readonly locations: number[],
  ) {}

  static createEmpty(store: BlobStore, id: ReplicaFileId): PagedFile {
    return new PagedFile(store, id, new Map(), []);
  }

  /** Returns undefined if the map or a segment is missing. */
  static async open(store: BlobStore, id: ReplicaFileId): Promise<PagedFile | undefined> {
    const [[map], blobs] = await Promise.all([
      store.readRange(getMapKey(id), `${getMapKey(id)}!`),
      store.readBlobs(getSegmentKey(id, ""), getSegmentKey(id, "~")),
    ]);
    const locations = map && decodeMap(map);
    const segments = new Map<number, PageSegment>();
    for (const number of new Set(locations?.map(getSegmentNumber))) {
      const blob = blobs.get(getSegmentKey(id, number));
      if (blob) {
        segments.set(number, new PageSegment(blob, id.fileKey));
      } else if (number !== getSegmentNumber(NO_LOCATION)) {
        return undefined;
      }
    }
    return locations && new PagedFile(store, id, segments, locations);
  }

  /** Returns the draft of the next version. */
  fork(): PagedFile {
    const id = { ...this.id, fileVersion: this.id.fileVersion + 1 };
    return new PagedFile(this.store, id, new Map(this.segments), [...this.locations]);
  }

  get byteCount(): number {
    return this.locations.length * PAGE_BYTES;
  }

  readPage(pageIndex: number): Uint8Array {
    const page = this.#changedPages.get(pageIndex) ?? this.#trial?.loadedPages.get(pageIndex);
    const [segment, slot] = this.#locatePage(pageIndex);
    if (this.#trial && segment && !page) {
      this.#trial.missingIndexes.add(pageIndex);
      throw NOT_LOADED;
    }
    return page ?? segment?.readPage(slot, pageIndex) ?? new Uint8Array(PAGE_BYTES);
  }

  /**
   * As `ReplicaFile.preload`. Each round fails every read at its first missing page, and then loads
   * all those pages at once. So the rounds are as many as the levels of the B-trees.
   */
  async preload(reads: readonly (() => unknown)[]): Promise<void> {
    const loadedPages = new Map<number, Uint8Array>();
    for (let unfinished = reads; ;) {
      const missingIndexes = new Set<number>();
      this.#trial = { loadedPages, missingIndexes };
      unfinished = unfinished.filter((read) => !tryRead(read));
      this.#trial = undefined;
      const indexes = [...missingIndexes].slice(0, MAX_PRELOADED_PAGE_COUNT - loadedPages.size);
      if (indexes.length === 0) {
        return;
      }
      await Promise.all(
        indexes.map(async (pageIndex) => {
          const [segment, slot] = this.#locatePage(pageIndex);
          loadedPages.set(
            pageIndex,
            (await segment?.loadPage(slot, pageIndex)) ?? new Uint8Array(PAGE_BYTES),
          );
        }),
      );
    }
  }

  /** Takes ownership of `page`. */
  writePage(pageIndex: number, page: Uint8Array): void {
    while (this.locations.length <= pageIndex) {
      this.locations.push(NO_LOCATION);
    }
    this.locations[pageIndex] = NO_LOCATION;
    this.#changedPages.set(pageIndex, page);
  }

  truncate(byteCount: number): void {
    const pageCount = Math.min(this.locations.length, byteCount / PAGE_BYTES);
    for (let pageIndex = pageCount; pageIndex < this.locations.length; pageIndex++) {
      this.#changedPages.delete(pageIndex);
    }
    this.locations.length = pageCount;
  }

  /** Writes changed pages while there are at least `minPageCount`. */
  async flush(minPageCount = SLOTS_PER_SEGMENT): Promise<void> {
    while (this.#changedPages.size >= minPageCount) {
      const pages = [...this.#changedPages]
        .sort(([left], [right]) => left - right)
        .slice(0, SLOTS_PER_SEGMENT);
      // The segments of the former version are in the map until the commit.
      let number = 1;
      while (this.segments.has(number)) {
        number++;
      }
      const key = getSegmentKey(this.id, number);
      await this.store.writeBlobs(new Map([[key, PageSegment.encode(pages, this.id.fileKey)]]));
      const blob = (await this.store.readBlobs(key, `${key}!`)).get(key);
      if (!blob) {
        throw new Error(`the browser has deleted segment ${key}`);
      }
      this.segments.set(number, new PageSegment(blob, this.id.fileKey));
      pages.forEach(([pageIndex], slot) => {
        this.locations[pageIndex] = number * SLOTS_PER_SEGMENT + slot;
        this.#changedPages.delete(pageIndex);
      });
    }
  }

  /** Makes this version durable. */
  async commit(): Promise<void> {
    const movedNumbers = this.#selectSparseSegments();
    this.locations.forEach((location, pageIndex) => {
      if (movedNumbers.has(getSegmentNumber(location))) {
        this.writePage(pageIndex, this.readPage(pageIndex));
      }
    });
    await this.flush(1);
    await this.store.write(new Map([[getMapKey(this.id), encodeMap(this.locations)]]));
    const usedNumbers = this.#countUsedPages();
    [...this.segments.keys()].forEach(
      (number) => usedNumbers.has(number) || this.segments.delete(number),
    );
  }

  /** Deletes the segments and maps that only other versions use. */
  async deleteOtherVersions(): Promise<void> {
    const usedKeys = new Set(
      [...this.segments.keys()].map((number) => getSegmentKey(this.id, number)),
    );
    usedKeys.add(getMapKey(this.id));
    for (const key of await this.store.listKeys()) {
      if (key.startsWith(`${formatFileName(this.id.generation)}/`) && !usedKeys.has(key)) {
        await this.store.deleteRange(key, `${key}!`);
      }
    }
  }

  #locatePage(pageIndex: number): [PageSegment | undefined, slot: number] {
    const location = this.locations[pageIndex] ?? NO_LOCATION;
    return [this.segments.get(getSegmentNumber(location)), location % SLOTS_PER_SEGMENT];
  }

  /** Returns the numbers of the segments whose pages move to a new one. */
  #selectSparseSegments(): Set<number> {
    const usages = [...this.#countUsedPages()]
      .map(([number, pageCount]) => ({ number, pageCount, segment: this.segments.get(number) }))
      .sort((left, right) => left.pageCount - right.pageCount);
    const isSmall = (pageCount: number) => pageCount < SLOTS_PER_SEGMENT / 8;
    const mergesSmall =
      usages.filter(({ pageCount }) => isSmall(pageCount)).length > MAX_SMALL_SEGMENT_COUNT;
    const numbers = new Set<number>();
    let movedCount = 0;
    for (const { number, pageCount, segment } of usages) {
      const isSparse =
        segment && (2 * pageCount < segment.slotCount || (mergesSmall && isSmall(pageCount)));
      if (isSparse && (movedCount += pageCount) <= MAX_MOVED_PAGE_COUNT) {
        numbers.add(number);
      }
    }
    return numbers;
  }

  /** Returns the counts by segment number. */
  #countUsedPages(): Map<number, number> {
    const counts = new Map<number, number>();
    for (const number of this.locations.map(getSegmentNumber)) {
      counts.set(number, (counts.get(number) ?? 0) + 1);
    }
    return counts;
  }
}

function tryRead(read: () => unknown): boolean {
  try {
    read();
    return true;
  } catch {
    return false;
  }
}

function getSegmentNumber(location: number): number {
  return Math.floor(location / SLOTS_PER_SEGMENT);
}

function getSegmentKey({ generation }: ReplicaFileId, number: number | string): string {
  return `${formatFileName(generation)}/segment/${number}`;
}

function getMapKey({ generation, fileVersion }: ReplicaFileId): string {
  return `${formatFileName(generation)}/map/${fileVersion}`;
}

/** The last of its 32-bit words is the checksum. */
function encodeMap(locations: readonly number[]): Uint8Array {
  const words = new Int32Array(locations.length + 1);
  words.set(locations);
  words[locations.length] = crc32.buf(new Uint8Array(words.buffer, 0, 4 * locations.length));
  return new Uint8Array(words.buffer);
}

function decodeMap(map: Uint8Array): number[] | undefined {
  const locations = Array.from(new Int32Array(map.slice().buffer, 0, map.length >> 2));
  return locations.pop() === crc32.buf(map.subarray(0, -4)) ? locations : undefined;
}
