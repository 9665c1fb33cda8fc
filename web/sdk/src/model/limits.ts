/** The input limits of docs/reference/limits.md. The SDK and the server both enforce them. */
export const PROTOCOL_VERSION = 3;
export const MAX_NAME_BYTES = 255;
export const MAX_TEXT_BYTES = 1 << 20;
export const MAX_DECIMAL_LENGTH = 100;
export const MAX_FIELDS_PER_INSERT = 10_000;
export const MAX_OPERATIONS_PER_TRANSACTION = 250_000;
export const MAX_NESTED_FIELDS_PER_TRANSACTION = 500_000;
export const MAX_TRANSACTION_BYTES = 16 << 20;
/** A retry adds a `resolve` to the operations of the first attempt. */
export const MAX_OPERATIONS_PER_RETRY = MAX_OPERATIONS_PER_TRANSACTION + 1;
/** A retry adds under 30 bytes to each operation: a flag, and the ID of an inserted node. */
export const MAX_RETRY_BYTES = 24 << 20;
export const MAX_METADATA_BYTES = 1024;
export const MAX_DEPTH = 128;
export const MAX_SUBSCRIPTION_PATHS = 10_000;
