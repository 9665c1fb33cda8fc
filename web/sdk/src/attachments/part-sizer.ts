/** The server accepts no smaller part, except the last. */
const MIN_PART_BYTES = 4 << 10;
const INITIAL_BYTES = 64 << 10;
const FAST_MILLIS = 500;
const TARGET_MILLIS = 2000;
/** After a failure, the size grows only after this many parts. */
const RECOVERY_PART_COUNT = 8;

/**
 * Sizes the parts of attachments so that each takes a few seconds at most. A broken link then loses
 * little, and a sync shares the link only briefly.
 */
export class PartSizer {
  partBytes = INITIAL_BYTES;
  #remainingRecoveryCount = 0;

  constructor(private maxBytes: number) {}

  recordSuccess(byteCount: number, elapsedMillis: number): void {
    if (elapsedMillis > 2 * TARGET_MILLIS) {
      this.#setPartBytes(this.partBytes / 2);
    } else if (this.#remainingRecoveryCount > 0) {
      this.#remainingRecoveryCount--;
    } else if (byteCount >= this.partBytes && elapsedMillis < TARGET_MILLIS) {
      this.#setPartBytes(this.partBytes * (elapsedMillis < FAST_MILLIS ? 4 : 2));
    }
  }

  recordFailure(): void {
    this.#setPartBytes(this.partBytes / 4);
    this.#remainingRecoveryCount = RECOVERY_PART_COUNT;
  }

  /** For a proxy that has rejected `byteCount`. Returns false if no part can be smaller. */
  tryLowerLimit(byteCount: number): boolean {
    if (byteCount <= MIN_PART_BYTES) {
      return false;
    }
    this.maxBytes = byteCount / 2;
    this.#setPartBytes(this.partBytes);
    return true;
  }

  #setPartBytes(byteCount: number): void {
    this.partBytes = Math.floor(Math.max(MIN_PART_BYTES, Math.min(byteCount, this.maxBytes)));
  }
}
