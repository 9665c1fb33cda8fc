import crc32 from "crc-32";
import { PAGE_BYTES } from "../sqlite/replica-files.js";
import { decrypt, encrypt, NONCE_BYTES } from "./cipher.js";

/** A slot begins with zeros, because a text that begins like a byte order mark is decoded by it. */
const PADDING_BYTES = 4;
const CHECKSUM_BYTES = 4;
const SLOT_BYTES = PADDING_BYTES + NONCE_BYTES + PAGE_BYTES + CHECKSUM_BYTES;
/** A request costs as much as decoding about this many slots. */
const SLOTS_PER_BLOCK = 8;
const MAX_CACHED_BLOCK_COUNT = 64;

/** The least recently used comes first. */
const cachedBlocks = new Map<string, string>();
let segmentCount = 0;

/** An immutable sequence of encrypted database pages, each in a slot with a checksum. */
export class PageSegment {
  readonly #id = segmentCount++;

  constructor(
    private readonly content: Blob,
    private readonly key: Uint8Array,
  ) {}

  /** @param pages their indexes in the database, and their content */
  static encode(pages: readonly (readonly [number, Uint8Array])[], key: Uint8Array): Uint8Array {
    const content = new Uint8Array(pages.length * SLOT_BYTES);
    const plaintext = new Uint8Array(PAGE_BYTES + CHECKSUM_BYTES);
    pages.forEach(([pageIndex, page], slot) => {
      plaintext.set(page);
      new DataView(plaintext.buffer).setInt32(PAGE_BYTES, crc32.buf(page, pageIndex));
      content.set(encrypt(key, plaintext), slot * SLOT_BYTES + PADDING_BYTES);
    });
    return content;
  }

  get slotCount(): number {
    return this.content.size / SLOT_BYTES;
  }

  /** Throws unless `slot` has the intact page with `pageIndex`. */
  readPage(slot: number, pageIndex: number): Uint8Array {
    const block = this.#getBlock(Math.floor(slot / SLOTS_PER_BLOCK));
    const offset = (slot % SLOTS_PER_BLOCK) * SLOT_BYTES + PADDING_BYTES;
    const stored = new Uint8Array(SLOT_BYTES - PADDING_BYTES);
    for (let index = 0; index < stored.length; index++) {
      stored[index] = block.charCodeAt(offset + index);
    }
    return this.#decodePage(stored, pageIndex);
  }

  /** As `readPage`. Many of these calls take much less time together than one after another. */
  async loadPage(slot: number, pageIndex: number): Promise<Uint8Array> {
    const stored = this.content.slice(slot * SLOT_BYTES + PADDING_BYTES, (slot + 1) * SLOT_BYTES);
    return this.#decodePage(new Uint8Array(await stored.arrayBuffer()), pageIndex);
  }

  #decodePage(stored: Uint8Array, pageIndex: number): Uint8Array {
    const { buffer, byteOffset } = decrypt(this.key, stored);
    const page = new Uint8Array(buffer, byteOffset, PAGE_BYTES);
    if (new DataView(buffer, byteOffset).getInt32(PAGE_BYTES) !== crc32.buf(page, pageIndex)) {
      throw new Error(`page ${pageIndex} has a wrong checksum`);
    }
    return page;
  }

  #getBlock(blockIndex: number): string {
    const name = `${this.#id}/${blockIndex}`;
    const start = blockIndex * SLOTS_PER_BLOCK * SLOT_BYTES;
    const block =
      cachedBlocks.get(name) ??
      readBlob(this.content.slice(start, start + SLOTS_PER_BLOCK * SLOT_BYTES));
    cachedBlocks.delete(name);
    cachedBlocks.set(name, block);
    if (cachedBlocks.size > MAX_CACHED_BLOCK_COUNT) {
      cachedBlocks.delete(cachedBlocks.keys().next().value ?? name);
    }
    return block;
  }
}

/**
 * Returns a character for each byte, with the byte in its low bits. A request for a `blob:` URL is
 * the only synchronous read of a file that a page has, and it can return only text.
 */
export function readBlob(blob: Blob): string {
  const url = URL.createObjectURL(blob);
  try {
    const request = new XMLHttpRequest();
    request.open("GET", url, false);
    request.overrideMimeType("text/plain; charset=x-user-defined");
    request.send();
    return request.responseText;
  } finally {
    URL.revokeObjectURL(url);
  }
}
