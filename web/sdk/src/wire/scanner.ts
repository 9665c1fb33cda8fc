import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import type { NodeId } from "../model/ids.js";
import { decodeUtf8 } from "./text-encoding.js";
import { decodeNodeId } from "./value-codec.js";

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

  readText(): string {
    return decodeUtf8(this.bytes());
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
