import { create, toBinary } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { sha256 } from "@noble/hashes/sha2.js";
import { dequal } from "dequal";
import {
  SubscriptionListSchema,
  SyncRequestSchema,
  ValuePieceSchema,
  type MissingValue,
  type SyncEnd,
  type SyncRequest,
} from "../generated/nomadtree/v1/api_pb.js";
import type { Subscription } from "../generated/nomadtree/v1/tree_pb.js";
import { NomadtreeError } from "../model/errors.js";
import type { Upload } from "../state/sync-state.js";
import type { LinkEstimator } from "./link-estimator.js";

const MAX_INLINE_SUBSCRIPTION_BYTES = 2 << 10;
const MAX_PIECE_BYTES = 16 << 10;
const MAX_NAMED_VALUE_BYTES = 1 << 20;

/**
 * Replaces the large values of one sync's requests with their digests, and uploads in pieces those
 * that the cluster lacks.
 */
export class ValueUploader {
  #missing: { value: MissingValue; content: Uint8Array } | undefined;
  #namesTransactions = true;

  get isUploading(): boolean {
    return this.#missing !== undefined;
  }

  /** Returns the only one of `transactions`, if it goes in pieces. */
  findNamedTransaction([first, second]: readonly Uint8Array[], link: LinkEstimator) {
    const isNamed =
      first && !second && canName(first, Math.max(link.maxTransactionBytes, MAX_PIECE_BYTES));
    return isNamed && this.#namesTransactions ? first : undefined;
  }

  /** Call it if a node has ignored a transaction's digest, as release 0.4.0 does. */
  stopNamingTransactions(): void {
    this.#namesTransactions = false;
  }

  /** Returns the body of `request` with `transactions`, and with a piece that `link` can carry. */
  encodeRequest(request: SyncRequest, transactions: readonly Uint8Array[], link: LinkEstimator) {
    const compact = { ...request };
    const named = this.findNamedTransaction(transactions, link);
    if (named) {
      compact.transactionDigest = sha256(named);
    }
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
      const endOffset = offset + Math.min(link.uploadBytes, MAX_PIECE_BYTES);
      compact.piece = create(ValuePieceSchema, {
        digest: value.digest,
        offset,
        content: content.subarray(offset, endOffset),
        isLast: endOffset >= content.length,
      });
    }
    // It appends the stored bytes, since a resend must not differ by one field.
    const writer = new BinaryWriter().raw(toBinary(SyncRequestSchema, compact));
    for (const bytes of named ? [] : transactions) {
      writer
        .tag(SyncRequestSchema.field.transactions.number, WireType.LengthDelimited)
        .bytes(bytes);
    }
    return writer.finish();
  }

  /**
   * Makes the next requests carry a piece of `value`. Returns false if that is neither in `upload`
   * nor the replica's `scope`.
   */
  tryContinueUpload(value: MissingValue, upload: Upload, scope: Subscription[]): boolean {
    const { request, entries } = upload;
    const digest = new Uint8Array(value.digest);
    const content = [
      serializeSubscriptions(request.subscriptions),
      serializeSubscriptions(scope),
      request.cursor,
      ...entries.slice(0, 1).map(({ bytes }) => bytes),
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
