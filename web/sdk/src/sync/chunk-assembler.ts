import { create } from "@bufbuild/protobuf";
import { concatBytes } from "@noble/hashes/utils.js";
import {
  ReceivedPartsSchema,
  type ReceivedParts,
  type SyncFrame,
} from "../generated/nomadtree/v1/api_pb.js";

/** Keeps the parts of the current page's large chunks across the requests of one sync. */
export class ChunkAssembler {
  readonly #partsByDigest = new Map<bigint, Uint8Array[]>();
  /** The parts that the current request lists. Its reply omits them on every page. */
  #listedParts = new Map<bigint, Uint8Array[]>();

  /** Returns the `receivedParts` of the next request. */
  beginRequest(): ReceivedParts {
    this.#listedParts = new Map(this.#partsByDigest);
    const received = create(ReceivedPartsSchema);
    for (const [digest, parts] of this.#partsByDigest) {
      received.byteCounts[String(digest)] = parts.reduce((sum, part) => sum + part.length, 0);
    }
    return received;
  }

  /** Returns a chunk for its last part, undefined for its other parts, and any other frame itself. */
  processFrame(frame: SyncFrame): SyncFrame | undefined {
    const { kind } = frame;
    if (kind.case === "resumeToken" || kind.case === "end") {
      this.#partsByDigest.clear();
    }
    if (kind.case !== "chunkPart") {
      return frame;
    }
    const { digest, content, isLast } = kind.value;
    const parts = this.#partsByDigest.get(digest) ?? this.#listedParts.get(digest) ?? [];
    parts.push(content);
    this.#partsByDigest.set(digest, parts);
    return isLast ? { ...frame, kind: { case: "chunk", value: concatBytes(...parts) } } : undefined;
  }
}
