import { create, toBinary } from "@bufbuild/protobuf";
import { sha256 } from "@noble/hashes/sha2.js";
import { dequal } from "dequal";
import {
  SubscriptionListSchema,
  ValuePieceSchema,
  type MissingValue,
  type SyncEnd,
  type SyncRequest,
} from "../generated/nomadtree/v1/api_pb.js";
import type { Subscription } from "../generated/nomadtree/v1/tree_pb.js";
import { NomadtreeError } from "../model/errors.js";

const MAX_INLINE_SUBSCRIPTION_BYTES = 2 << 10;
const MAX_PIECE_BYTES = 16 << 10;
const MAX_NAMED_VALUE_BYTES = 1 << 20;

/**
 * Replaces the large values of one sync's requests with their digests, and uploads in pieces those
 * that the cluster lacks.
 */
export class ValueUploader {
  #missing: { value: MissingValue; content: Uint8Array } | undefined;

  get isUploading(): boolean {
    return this.#missing !== undefined;
  }

  /** Returns `request` as it is sent, with a piece of at most `maxBytes`. */
  compactRequest(request: SyncRequest, maxBytes: number): SyncRequest {
    const compact = { ...request };
    const subscriptions = serializeSubscriptions(request.subscriptions);
    if (canName(subscriptions, MAX_INLINE_SUBSCRIPTION_BYTES)) {
      compact.subscriptions = [];
      compact.subscriptionsDigest = sha256(subscriptions);
      // Only an earlier SDK has stored such a cursor, and the reply replaces it with a small one.
      if (canName(request.cursor, MAX_PIECE_BYTES)) {
        compact.cursor = new Uint8Array();
        compact.cursorDigest = sha256(request.cursor);
      }
    }
    if (this.#missing) {
      const { value, content } = this.#missing;
      const offset = Math.min(value.receivedBytes, content.length);
      const endOffset = offset + Math.min(maxBytes, MAX_PIECE_BYTES);
      compact.piece = create(ValuePieceSchema, {
        digest: value.digest,
        offset,
        content: content.subarray(offset, endOffset),
        isLast: endOffset >= content.length,
      });
    }
    return compact;
  }

  /**
   * Makes the next requests carry a piece of `value`. Returns false if that is neither in `request`,
   * before its compaction, nor the replica's `scope`.
   */
  tryContinueUpload(value: MissingValue, request: SyncRequest, scope: Subscription[]): boolean {
    const digest = new Uint8Array(value.digest);
    const content = [
      serializeSubscriptions(request.subscriptions),
      serializeSubscriptions(scope),
      request.cursor,
    ].find((candidate) => dequal(sha256(candidate), digest));
    this.#missing = content && { value, content };
    return content !== undefined;
  }

  endUpload(): void {
    this.#missing = undefined;
  }
}

/** Returns the first subscriptions, which suffice for the choice of a home key. */
export function selectForRegistration(subscriptions: Subscription[]): Subscription[] {
  let byteCount = 0;
  return subscriptions.filter((subscription) => {
    const isSelected = byteCount < MAX_PIECE_BYTES;
    byteCount += isSelected ? serializeSubscriptions([subscription]).length : 0;
    return isSelected;
  });
}

/** Returns `end` with the whole scope, if the request had only the digest of `requested`. */
export function expandScope(end: SyncEnd, requested: Subscription[]): SyncEnd {
  const omitted = end.omittedSubscriptions;
  if (omitted) {
    const isKept = (index: number) => !((omitted[index >> 3] ?? 0) & (1 << (index & 7)));
    return { ...end, scope: [...requested.filter((_, index) => isKept(index)), ...end.scope] };
  }
  if (canName(serializeSubscriptions(requested), MAX_INLINE_SUBSCRIPTION_BYTES)) {
    throw new NomadtreeError(
      "UNSUPPORTED_VERSION",
      "the node has ignored subscriptions_digest; upgrade the cluster to 0.4.0",
    );
  }
  return end;
}

function serializeSubscriptions(subscriptions: Subscription[]): Uint8Array {
  return toBinary(SubscriptionListSchema, create(SubscriptionListSchema, { subscriptions }));
}

function canName(value: Uint8Array, maxInlineBytes: number): boolean {
  return value.length > maxInlineBytes && value.length <= MAX_NAMED_VALUE_BYTES;
}
