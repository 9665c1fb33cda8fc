/**
 * ChaCha20 without a tag. It makes a value unreadable once its key is destroyed, and leaves the
 * detection of damage to the value's own checksum.
 */
import { chacha20 } from "@noble/ciphers/chacha.js";

export const NONCE_BYTES = 12;

export function encrypt(key: Uint8Array, value: Uint8Array): Uint8Array {
  const result = new Uint8Array(NONCE_BYTES + value.length);
  const nonce = crypto.getRandomValues(result.subarray(0, NONCE_BYTES));
  chacha20(key, nonce, value, result.subarray(NONCE_BYTES));
  return result;
}

export function decrypt(key: Uint8Array, value: Uint8Array): Uint8Array {
  return value.length < NONCE_BYTES
    ? value
    : chacha20(key, value.subarray(0, NONCE_BYTES), value.subarray(NONCE_BYTES));
}
