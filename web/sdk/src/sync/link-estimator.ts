import { create } from "@bufbuild/protobuf";
import { LinkEstimateSchema, type LinkEstimate } from "../generated/nomadtree/client/store_pb.js";
import { MAX_IDLE_TIMEOUT_MILLIS, MIN_IDLE_TIMEOUT_MILLIS } from "./failover.js";

const MAX_UPLOAD_BYTES = 1 << 20;
const MAX_REDUCED_PAGE_BYTES = 256 << 10;
const MIN_BYTES = 1 << 10;
const REDUCTION_FACTOR = 4;
const UPLOADS_PER_DOUBLING = 4;
const MAX_BYTES_PER_SECOND = 32 << 10;
const MIN_BYTES_PER_SECOND = 64;
const RATE_REDUCTION_FACTOR = 8;
/** A batch takes at most this long at the assumed rate, which is at most half of the real one. */
const MAX_BATCH_SECONDS = MAX_UPLOAD_BYTES / MAX_BYTES_PER_SECOND;
/** The part of the shortest idle timeout that a node's first frame does not need. */
const INCLUDED_UPLOAD_MILLIS = 2000;

/**
 * Adapts upload batches, download pages and the time allowed for an upload to the device's link.
 * The store keeps the estimate, in which 0 is each default.
 */
export class LinkEstimator {
  /** 0 is the server's default. */
  pageBytes: number;
  #uploadBytes: number;
  #bytesPerSecond: number;
  #hasDropped: boolean;
  #splitsTransactions: boolean;
  #uploadCount = 0;

  constructor(stored: LinkEstimate) {
    this.pageBytes = stored.pageBytes;
    this.#uploadBytes = stored.uploadBytes || MAX_UPLOAD_BYTES;
    this.#bytesPerSecond = stored.uploadBytesPerSecond || MAX_BYTES_PER_SECOND;
    this.#hasDropped = stored.hasDropped;
    this.#splitsTransactions = stored.splitsTransactions;
  }

  get uploadBytes(): number {
    return Math.min(this.#uploadBytes, this.#bytesPerSecond * MAX_BATCH_SECONDS);
  }

  /** The size of the largest transaction that is worth sending in one request. */
  get maxTransactionBytes(): number {
    return this.#splitsTransactions ? this.uploadBytes : Infinity;
  }

  get hasSmallestPages(): boolean {
    return this.pageBytes === MIN_BYTES;
  }

  toEstimate(timeoutCount: number): LinkEstimate {
    return create(LinkEstimateSchema, {
      uploadBytes: this.#uploadBytes === MAX_UPLOAD_BYTES ? 0 : this.#uploadBytes,
      pageBytes: this.pageBytes,
      uploadBytesPerSecond:
        this.#bytesPerSecond === MAX_BYTES_PER_SECOND ? 0 : this.#bytesPerSecond,
      hasDropped: this.#hasDropped,
      splitsTransactions: this.#splitsTransactions,
      timeoutCount,
    });
  }

  /** Returns how much longer than the idle timeout `byteCount` bytes may take to drain. */
  getUploadMillis(byteCount: number): number {
    return Math.max(
      0,
      Math.floor((1000 * byteCount) / this.#bytesPerSecond) - INCLUDED_UPLOAD_MILLIS,
    );
  }

  /** Records that the first frame arrived `elapsedMillis` after the request had begun. */
  recordReplyStart(sentBytes: number, elapsedMillis: number): void {
    const halfRate = Math.floor((1000 * sentBytes) / Math.max(1, elapsedMillis) / 2);
    this.#bytesPerSecond = Math.max(this.#bytesPerSecond, Math.min(halfRate, MAX_BYTES_PER_SECOND));
  }

  /** Returns whether the upload's size, and not the idle timeout alone, set the time allowed. */
  isUploadLong(sentBytes: number, elapsedMillis: number): boolean {
    return this.getUploadMillis(sentBytes) > 0 && elapsedMillis >= MIN_IDLE_TIMEOUT_MILLIS;
  }

  /** Lowers the rate, unless the idle timeout, which grows by itself, was the whole wait. */
  recordUploadTimeout(sentBytes: number, elapsedMillis: number): void {
    if (this.isUploadLong(sentBytes, elapsedMillis) || elapsedMillis >= MAX_IDLE_TIMEOUT_MILLIS) {
      const upperBound = Math.min(this.#bytesPerSecond, (1000 * sentBytes) / elapsedMillis);
      const reduced = Math.floor(upperBound / RATE_REDUCTION_FACTOR);
      this.#bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, reduced);
    }
  }

  /** Returns false if the batches already have their minimum size. */
  tryHalveUpload(sentBytes: number): boolean {
    const isReducible = this.#uploadBytes > MIN_BYTES;
    this.#reduceUploadBytes(sentBytes, 2);
    return isReducible;
  }

  /** Returns whether it is a repeated one. A single drop is more probably a node failure. */
  recordDrop(): boolean {
    const isRepeated = this.#hasDropped;
    this.#hasDropped = true;
    return isRepeated;
  }

  /** Call it after a repeated drop. */
  reduceUploads(sentBytes: number): void {
    this.#splitsTransactions = true;
    this.#reduceUploadBytes(sentBytes, REDUCTION_FACTOR);
  }

  #reduceUploadBytes(sentBytes: number, divisor: number): void {
    this.#uploadBytes = reduceBytes(Math.min(this.#uploadBytes, sentBytes), divisor);
    this.#uploadCount = 0;
  }

  /**
   * Returns whether to start the download again, because the link cannot carry a resume token that
   * was made with larger pages. That happens at most once until a sync completes.
   */
  reducePages(resumeTokenBytes: number): boolean {
    const wasReducible = this.pageBytes !== MIN_BYTES;
    this.pageBytes = this.pageBytes
      ? reduceBytes(this.pageBytes, REDUCTION_FACTOR)
      : MAX_REDUCED_PAGE_BYTES;
    return (
      wasReducible &&
      this.pageBytes === MIN_BYTES &&
      resumeTokenBytes > REDUCTION_FACTOR * MIN_BYTES
    );
  }

  recordProgress(): void {
    this.#hasDropped = false;
  }

  /** Raises the sizes step by step, because the link may have improved. */
  recordReplyEnd(isSyncComplete: boolean): void {
    if (++this.#uploadCount % UPLOADS_PER_DOUBLING === 0 || isSyncComplete) {
      this.#uploadBytes = Math.min(MAX_UPLOAD_BYTES, 2 * this.#uploadBytes);
    }
    if (isSyncComplete) {
      this.#splitsTransactions = false;
      this.pageBytes =
        this.pageBytes >= MAX_REDUCED_PAGE_BYTES ? 0 : this.pageBytes * REDUCTION_FACTOR;
    }
  }
}

function reduceBytes(byteCount: number, divisor: number): number {
  return Math.max(MIN_BYTES, Math.floor(byteCount / divisor));
}
