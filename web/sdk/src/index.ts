/** The entry point `@nomadtree/sdk`. The durable storages are in `/browser`, `/node` and `/react-native`. */
export { findAttachment, type Attachment } from "./attachments/attachment.js";
export type { AttachmentResult, PendingAttachment } from "./attachments/device-attachments.js";
export { Device } from "./device.js";
export { Decimal, type DecimalInput } from "./model/decimal.js";
export {
  GuardError,
  NomadtreeError,
  SaveOutcomeUnknownError,
  type ErrorCode,
  type GuardFailure,
} from "./model/errors.js";
export {
  parseNodeId,
  parseTimestamp,
  parseTransactionId,
  ROOT_ID,
  ZERO_TIMESTAMP,
  type NodeId,
  type Placement,
  type Timestamp,
  type TransactionId,
} from "./model/ids.js";
export type { Loss } from "./model/observed-hash.js";
export { findCreatedNode } from "./model/operation.js";
export type {
  Add,
  Expect,
  FieldOperation,
  FieldWrite,
  Insert,
  Operation,
} from "./model/operation.js";
export type { Subscription } from "./model/scope.js";
export { parseSubject } from "./model/token-subject.js";
export { getFirstAttempt } from "./model/transaction.js";
export type {
  CommittedOperation,
  CommittedVerdict,
  InvalidVerdict,
  Metadata,
  Refusal,
  RefusedVerdict,
  Resolution,
  Commit,
  ResolvedRefusal,
  Transaction,
  Verdict,
  Waiting,
} from "./model/transaction.js";
export {
  createLiveReference,
  createPinnedReference,
  isReference,
  type Reference,
  type Value,
  type ValueInput,
} from "./model/values.js";
export { NODE_NAME, type ChildPage, type ChildQuery } from "./query/child-query.js";
export type { FieldCondition } from "./query/field-condition.js";
export type { NodeQuery } from "./query/query-cache.js";
export { foldSearchText, foldText } from "./query/sort-keys.js";
export type { TotalsGroup, TotalsQuery } from "./query/totals.js";
export { RetryConflictError, type CurrentFacts, type RetryConflict } from "./retry/conflict.js";
export type { Amendments } from "./retry/replayer.js";
export * from "./server-client.js";
export type { Query } from "./state/live-queries.js";
export type { ChangeCause } from "./state/local-state.js";
export type { SavedTransaction } from "./state/transaction-batch.js";
export { MemoryStorage } from "./store/memory-storage.js";
export type { Batch, Cache, Precondition, Storage } from "./store/storage.js";
export type { SyncStatus } from "./sync/auto-sync.js";
export type { ClientOptions, RequestOptions } from "./sync/failover.js";
export type { SyncOptions, SyncResult } from "./sync/synchronizer.js";
export type { Bounds, Fallback, OrderedInput, TransactionBuilder } from "./transaction-builder.js";
export type { TreeNode } from "./view/tree-node.js";
export type { NodeAddress, TreeReader } from "./view/tree-reader.js";
