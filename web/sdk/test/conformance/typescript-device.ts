import { LosslessNumber, parse, stringify } from "lossless-json";
import type { Cluster } from "../../../test-support/cluster.js";
import {
  Decimal,
  Device,
  isReference,
  MemoryStorage,
  NomadtreeError,
  RetryConflictError,
  type NodeAddress,
  type NodeId,
  type RetryConflict,
  type Timestamp,
  type TransactionBuilder,
  type TransactionId,
  type TreeNode,
  type Value,
  type Verdict,
} from "../../src/index.js";
import type { JsonDevice, JsonObject } from "./json-device.js";
import { appendOperations, type JsonOperation } from "./operation-parser.js";

/** The keys of all requests that the vectors use. Each command uses some of them. */
interface Request {
  command: string;
  paths: (string | { path: string; depth?: LosslessNumber; exclude?: string[] })[];
  operations: JsonOperation[];
  node: NodeAddress;
  transaction: TransactionId;
  at?: Timestamp | "latest";
  details?: boolean;
  uploadOnly?: boolean;
  redirects?: Record<NodeId, NodeId>;
  amendments?: { operationIndex: LosslessNumber; operations: JsonOperation[] }[];
  append?: JsonOperation[];
  consent?: string[];
}

/** Puts the line protocol in front of the TypeScript SDK's public API. */
export async function openTypeScriptDevice(cluster: Cluster): Promise<JsonDevice> {
  const device = await Device.open(new MemoryStorage(), cluster);
  return {
    async send(request) {
      const reply = await runRequest(device, request as unknown as Request).catch(formatError);
      return parse(stringify(reply) ?? "") as JsonObject;
    },
    close: () => device.close(),
  };
}

function toBody(operations: JsonOperation[]) {
  return (tx: TransactionBuilder) => appendOperations(tx, operations);
}

function toAmendments({ redirects = {}, amendments = [], append = [], consent }: Request) {
  return {
    redirects: new Map(Object.entries(redirects) as [NodeId, NodeId][]),
    replacements: new Map(
      amendments.map((each) => [Number(each.operationIndex.value), toBody(each.operations)]),
    ),
    append: toBody(append),
    consent,
  };
}

async function runRequest(device: Device, request: Request): Promise<object> {
  switch (request.command) {
    case "subscribe":
      await device.subscribe(
        request.paths.map((entry) =>
          typeof entry === "string"
            ? entry
            : {
                path: entry.path,
                depth: entry.depth && Number(entry.depth.value),
                excludedPaths: entry.exclude,
              },
        ),
      );
      return {};
    case "transact": {
      const { id, result, fallbackIndexes } = await device.transact(toBody(request.operations));
      return { transaction: id, nodes: result, fallbacks: omitEmpty(fallbackIndexes) };
    }
    case "sync": {
      const { isComplete, watermark, pendingCount, verdicts } = await device.sync(request);
      return {
        complete: isComplete,
        watermark,
        pendingCount,
        verdicts: verdicts.map(formatVerdict),
      };
    }
    case "read":
      return { node: (await readTree(device, request)) ?? null };
    case "refusals": {
      const refusals = device.getRefusals().map(({ verdict }) => formatVerdict(verdict));
      return {
        refusals: refusals.map((verdict) => ({ transaction: verdict.transaction, verdict })),
      };
    }
    case "previewRetry":
      return {
        conflicts: device
          .previewRetry(request.transaction, toAmendments(request))
          .map(formatConflict),
      };
    case "retry": {
      const [first, ...dependents] = await device.retry(request.transaction, toAmendments(request));
      return { transaction: first?.id, dependents: dependents.map(({ id }) => id) };
    }
    case "dismiss":
      return { transaction: (await device.dismiss(request.transaction)).id };
    case "resetCache":
      await device.resetCache();
      return {};
    default:
      throw new Error(`command "${request.command}" is unknown`);
  }
}

async function readTree(device: Device, { node, at, details }: Request) {
  const formatTree = (top: TreeNode, getChildren: (parent: NodeId) => TreeNode[]): object => ({
    id: top.id,
    name: top.name || null,
    validFrom: top.validFrom ?? null,
    validTo: ("validTo" in top ? top.validTo : null) ?? null,
    fields: formatFields(top.fields),
    ...(details && {
      carriesFields: top.carriesFields,
      carriesAllChildren: top.carriesAllChildren,
    }),
    children: getChildren(top.id).map((child) => formatTree(child, getChildren)),
  });
  if (at === undefined) {
    return device.read((reader) => {
      const top = reader.findNode(node);
      return top && formatTree(top, (parent) => reader.getChildren(parent));
    });
  }
  const options = { at: at === "latest" ? undefined : at, pageSize: 5 };
  const nodes = await device.server.readSubtree(node, options);
  return nodes[0] && formatTree(nodes[0], (id) => nodes.filter(({ parent }) => parent === id));
}

function formatConflict(conflict: RetryConflict) {
  const { value, discarded, ...current } = conflict.current;
  return {
    operationIndex: conflict.operationIndex,
    op: conflict.operation.op,
    guardFailure: conflict.failure,
    consent: conflict.consentToken ?? null,
    ...current,
    value: value === undefined ? undefined : formatValue(value),
    discards: discarded?.map(({ node, name, fields, ...loss }) => ({
      ...loss,
      id: node,
      name: name || null,
      fields: formatFields(fields),
    })),
  };
}

function formatFields(fields: ReadonlyMap<string, Value>) {
  return Object.fromEntries([...fields].map(([name, value]) => [name, formatValue(value)]));
}

function formatValue(value: Value) {
  if (isReference(value)) {
    return { ref: value.ref, pinned: value.pinned };
  }
  return value instanceof Decimal ? new LosslessNumber(value.toString()) : value;
}

function formatVerdict(verdict: Verdict) {
  if (verdict.status !== "committed") {
    const found = verdict.status === "refused" ? verdict.foundValue : undefined;
    return {
      ...verdict,
      dependsOn: verdict.dependsOn ?? null,
      ...(found !== undefined && { foundValue: formatValue(found) }),
    };
  }
  const { status, transaction, timestamp, fallbackIndexes, redirects } = verdict;
  const lists = { fallbacks: omitEmpty(fallbackIndexes), redirects: omitEmpty(redirects) };
  return { status, transaction, commitTimestamp: timestamp, ...lists };
}

function formatError(error: unknown) {
  if (error instanceof NomadtreeError) {
    const conflicts = error instanceof RetryConflictError ? error.conflicts : undefined;
    return {
      error: {
        code: error.code,
        message: error.message,
        conflicts: conflicts?.map(formatConflict),
      },
    };
  }
  throw error;
}

function omitEmpty<T>(list: readonly T[]) {
  return list.length > 0 ? list : undefined;
}
