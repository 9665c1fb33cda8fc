/** The parts of the replies of docs/office/back-office.md that the console reads. */
import type { ExactNumber } from "./api.js";

export type Value =
  | string
  | number
  | boolean
  | ExactNumber
  | { ref: string; pinned: boolean; pinnedTimestamp?: string }
  | null;

export interface TreeNode {
  id: string;
  name: string | null;
  parent: string | null;
  validFrom: string | null;
  fields: Record<string, Value>;
  hasMoreFields?: true;
}

export interface NodePage {
  timestamp: string;
  nodes: TreeNode[];
  nextPageToken: string | null;
}

export interface RevertResult {
  outcome: "reverted" | "alreadyReverted" | "unchanged" | "planChanged" | "failed";
  plan: string;
  revert: string | null;
  message: string | null;
  operationCount: number;
  operations: Operation[];
  sparedCount: number;
  spared: { node: string; path: string; field: string | null; reason: string }[];
}

export interface MatchPage {
  timestamp: string;
  matches: (TreeNode & { path: string })[];
  nextPageToken: string | null;
}

export interface Index {
  name: string;
  paths: string[];
  field: string;
  roles: string[];
  expose: string[];
  state: "building" | "ready";
  readyShardCount: number;
}

export interface IndexList {
  version: number;
  shardCount: number;
  indexes: Index[];
}

export interface Version {
  timestamp: string;
  transaction: string;
  author: string;
  change: string;
  path: string | null;
  previousPath: string | null;
  fields: Record<string, { before: Value; after: Value }>;
}

export interface HistoryPage {
  erased?: true;
  erasedFields?: string[];
  node: string;
  path: string;
  versions: Version[];
  nextTo: string | null;
}

export interface Device {
  subject: string;
  revoked: boolean;
  lastSyncTime: string | null;
  stores: { retired: boolean; pinTime: string | null }[];
}

export interface DevicePage {
  devices: Device[];
  nextAfter: string | null;
}

export interface Operation {
  op: string | null;
  operationIndex: number;
  path?: string | null;
  previousPath?: string | null;
  intoPath?: string | null;
  /** The node that an insert or an ensure creates. */
  id?: string;
  node?: string;
  parent?: string;
  into?: string;
  withChildren?: boolean;
  field?: string;
  fields?: Record<string, Value>;
  value?: Value;
  delta?: Value;
  erased?: true;
  min?: Value;
  max?: Value;
  equals?: Value;
  otherwise?: { node: string; field: string; value: Value }[];
  name?: string | null;
  target?: string;
  pinned?: boolean;
  pinnedTimestamp?: string;
  dismissed?: boolean;
  transaction?: string;
  malformed?: string;
}

export interface Verdict {
  status: "committed" | "refused" | "invalid";
  operationIndex?: number;
  guardFailure?: string;
  dependsOn?: string | null;
  foundValue?: Value;
  waiting?: true;
  conflictingIndexes?: number[];
  firstCommitTimestamp?: string;
  newFallbacks?: number[];
  error?: { code: string; message: string };
  conflict?: {
    transaction: string;
    operationIndex: number;
    op: string;
    node: string | null;
    commitTimestamp: string;
    author: string | null;
  } | null;
}

export interface Refusal {
  transaction: string;
  timestamp: string;
  author: string;
  metadata: { label: string | null; businessKey: string | null };
  verdict: Verdict;
  operations: Operation[];
  conflictOperation: Operation | null;
}

export interface TransactionEvent extends Refusal {
  uploader: string;
  firstAttempt: string;
  resolves: { dismissed: boolean }[];
  effects: Operation[];
  resolution: {
    dismissed: boolean;
    resolvedBy: { transaction: string; commitTimestamp: string; author: string | null };
  } | null;
}

export interface TransactionPage {
  transactions: TransactionEvent[];
  nextAfter: string | null;
}

export interface InboxPage {
  transactions: Refusal[];
  nextAfter: string | null;
}

export interface RetryConflict {
  transaction: string;
  operationIndex: number;
  guardFailure: string;
  message: string;
  allowsConsent: boolean;
  value?: Value;
  parentPath?: string | null;
  name?: string | null;
  children?: string[];
  discardCount?: number;
  discards?: {
    id: string;
    path: string | null;
    losesPosition: boolean;
    fields: Record<string, Value>;
  }[];
}

export interface BulkResult {
  transaction: string;
  author: string;
  businessKey: string | null;
  outcome: "committed" | "dismissed" | "unresolved" | "alreadyResolved";
  skipped: number[];
  message: string | null;
}

export interface BulkPage {
  through: string;
  results: BulkResult[];
  nextAfter: string | null;
}

export interface LaterWrites {
  writes: (Version & { node: string })[];
  isComplete: boolean;
}

export interface ResolutionReply {
  base?: string;
  conflicts?: RetryConflict[];
  verdicts: Verdict[];
  resolution: { dismissed: boolean; resolvedBy: { author: string | null } } | null;
}

export interface Erasure {
  id: string;
  state: "pending" | "erased";
  node: string;
  fields: string[] | null;
  nodeCount: number;
  reason: string;
  author: string;
  time: string;
}

export interface ErasurePlan extends Pick<Erasure, "node" | "fields" | "nodeCount"> {
  path: string;
  currentFields: string[];
}

export interface LaggingStore {
  subject: string;
  homeKey: string;
  lastSyncTime: string | null;
}

export interface ErasureReport extends Erasure {
  pending: {
    copy: string;
    message: string;
    nodes?: { id: number; waitingFor: string }[];
    stores?: LaggingStore[];
    transactions?: string[];
  }[];
  notCovered: {
    movedNodes: string[];
    ensuredNames: string[];
    merges: string[];
    duplicates: string[];
    retiredStores: LaggingStore[];
    lostStores: LaggingStore[];
    bucketVersions: boolean;
  };
  error: string | null;
}
