import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { sizeDelimitedEncode } from "@bufbuild/protobuf/wire";
import {
  SyncFrameSchema,
  SyncRequestSchema,
  type SyncRequest,
} from "../src/generated/nomadtree/v1/api_pb.js";

/** Gets the request, and a function that sends it, or a replacement, to the real node. */
export type Fault = (
  send: (replacement?: SyncRequest) => Promise<Response>,
  request: SyncRequest,
) => Response | Promise<Response>;

/** A `fetch` for a device that records its sync requests, and passes them through faults. */
export class FaultyLink {
  readonly requests: SyncRequest[] = [];
  /** Each applies to one request, in order. */
  readonly nextFaults: Fault[] = [];
  /** Applies to the other requests. */
  fault: Fault = (send) => send();

  readonly fetch: typeof fetch = async (url, init) => {
    if (!(url as string).endsWith("/v1/sync")) {
      return fetch(url, init);
    }
    const request = fromBinary(SyncRequestSchema, init?.body as Uint8Array);
    this.requests.push(request);
    const send = (replacement?: SyncRequest) =>
      fetch(url, replacement ? { ...init, body: toBinary(SyncRequestSchema, replacement) } : init);
    return (this.nextFaults.shift() ?? this.fault)(send, request);
  };
}

export const failRequest: Fault = () => Promise.reject(new TypeError("the network is down"));

/** The node does all its work, and the device gets the first `byteCount` bytes of the reply. */
export function cutReply(byteCount: number): Fault {
  return async (send) => {
    const response = await send();
    return new Response((await response.arrayBuffer()).slice(0, byteCount), response);
  };
}

/** Answers in place of the node. */
export function replyWithFrames(...frames: MessageInitShape<typeof SyncFrameSchema>[]): Fault {
  const parts = frames.map((frame) =>
    sizeDelimitedEncode(SyncFrameSchema, create(SyncFrameSchema, frame)),
  );
  return () =>
    new Response(Buffer.concat(parts), { headers: { "Content-Type": "application/x-protobuf" } });
}
