import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import type { NodeId } from "../model/ids.js";
import { decodeUtf8 } from "./text-encoding.js";
import { decodeNodeId } from "./value-codec.js";

const CODES_BY_LENGTH = Array.from({ length: 100 }, (_, length) => Array.from({ length }, () => 0));

/** Returns the tag of a length-delimited field. */
export function toTag(field: { number: number }): number {
  return (field.number << 3) | WireType.LengthDelimited;
}

/** A reader that creates no view of the chunk for each field. */
export class Scanner extends BinaryReader {
  constructor(readonly chunk: Uint8Array) {
    super(chunk);
  }

  readNodeId(): NodeId {
    const start = this.skipBytes();
    return decodeNodeId(this.chunk, start, this.pos);
  }

  /** Chromium's `TextDecoder` takes a microsecond for each call, so short ASCII text avoids it. */
  readText(): string {
    const start = this.skipBytes();
    const codes = CODES_BY_LENGTH[this.pos - start];
    let allBits = 0;
    for (let index = 0; codes && index < codes.length; index++) {
      allBits |= codes[index] = this.chunk[start + index] ?? 0;
    }
    return codes && allBits < 0x80
      ? String.fromCharCode(...codes)
      : decodeUtf8(this.chunk.subarray(start, this.pos));
  }

  skipField(tag: number): void {
    // eslint-disable-next-line @typescript-eslint/no-unsafe-enum-assignment -- skip() checks it.
    const wireType: WireType = tag & 7;
    if (wireType === WireType.LengthDelimited) {
      this.skipBytes();
    } else {
      this.skip(wireType);
    }
  }

  /** Returns the offset of the bytes. */
  skipBytes(): number {
    const byteCount = this.uint32();
    this.pos += byteCount;
    this.assertBounds();
    return this.pos - byteCount;
  }
}
