/** Converts transactions between their protobuf messages and the SDK's types. */
import { create, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import * as wire from "../generated/nomadtree/v1/transaction_pb.js";
import { Decimal } from "../model/decimal.js";
import { checkLimit, NomadtreeError } from "../model/errors.js";
import { formatKey, parseKey, toTimestamp } from "../model/ids.js";
import { MAX_METADATA_BYTES, MAX_RETRY_BYTES, MAX_TRANSACTION_BYTES } from "../model/limits.js";
import type { Ending, FieldWrite, Operation, Overwrite } from "../model/operation.js";
import type { Transaction } from "../model/transaction.js";
import {
  decodeFields,
  decodeNodeId,
  decodeTransactionId,
  decodeValue,
  encodeNodeId,
  encodeTransactionId,
  encodeValue,
} from "./value-codec.js";

/** What ties a transaction to the queue of its store. */
export type QueuePosition = Pick<
  wire.Transaction,
  "epoch" | "storeSecret" | "predecessorNonce" | "pendingPredecessorCount"
>;

/** Returns the serialized transaction, or throws `LIMIT_EXCEEDED`. */
export function encodeTransaction(transaction: Transaction, position: QueuePosition): Uint8Array {
  const metadata = create(wire.MetadataSchema, {
    ...transaction.metadata,
    deviceTimeMillis: BigInt(transaction.metadata.deviceTimeMillis),
  });
  const metadataByteCount = toBinary(wire.MetadataSchema, metadata).length;
  checkLimit("metadata size in bytes", metadataByteCount, MAX_METADATA_BYTES);
  const message = create(wire.TransactionSchema, {
    ...position,
    id: encodeTransactionId(transaction.id),
    base: parseKey(transaction.base),
    operations: transaction.operations.map((operation) => ({
      kind: encodeKind(operation),
      isReplayed: operation.isReplayed,
      isErased: operation.isErased,
    })),
    metadata,
    firstAttempt: mapDefined(transaction.firstAttempt, encodeTransactionId),
    redirects: encodeRedirects(transaction.redirects),
  });
  const bytes = toBinary(wire.TransactionSchema, message);
  const maxByteCount = transaction.firstAttempt ? MAX_RETRY_BYTES : MAX_TRANSACTION_BYTES;
  checkLimit("transaction size in bytes", bytes.length, maxByteCount);
  return bytes;
}

/** Decodes a transaction that another release can have made. */
export function decodeForeignTransaction(message: wire.Transaction): Transaction {
  const hasUnknownFields = message.operations.some(
    (operation) =>
      toBinary(wire.OperationSchema, operation, { writeUnknownFields: false }).length !==
      toBinary(wire.OperationSchema, operation).length,
  );
  return hasUnknownFields
    ? { ...decodeTransaction({ ...message, operations: [] }), hasUnknownFields }
    : decodeTransaction(message);
}

export function decodeTransaction(message: wire.Transaction): Transaction {
  const { label, businessKey, deviceTimeMillis, isRedacted } =
    message.metadata ?? create(wire.MetadataSchema);
  return {
    id: decodeTransactionId(message.id),
    base: toTimestamp(message.base),
    operations: message.operations.map((operation) => decodeOperation(operation, isRedacted)),
    metadata: { label, businessKey, deviceTimeMillis: Number(deviceTimeMillis) },
    firstAttempt: mapDefined(message.firstAttempt, decodeTransactionId),
    redirects: decodeRedirects(message.redirects),
  };
}

function decodeOperation(message: wire.Operation, isRedacted: boolean): Operation {
  const operation = message.isReplayed
    ? { ...decodeKind(message), isReplayed: true }
    : decodeKind(message);
  return message.isErased || (isRedacted && isErasedByRelease04(message))
    ? { ...operation, isErased: true }
    : operation;
}

/** That release left a removal that has observed no value, or an expect of a placeholder. */
function isErasedByRelease04({ kind }: wire.Operation): boolean {
  if (kind.case === "set") {
    const { value, observation } = kind.value;
    return !value?.kind.case && observation.case === "observed" && !observation.value.kind.case;
  }
  return kind.case === "expect" && kind.value.equals?.kind.value === "(erased)";
}

export function encodeRedirects(redirects: Transaction["redirects"] = []) {
  return redirects.map(({ from, to }) => ({ from: encodeNodeId(from), to: encodeNodeId(to) }));
}

/** Returns undefined for an empty list. */
export function decodeRedirects(redirects: readonly wire.Redirect[]): Transaction["redirects"] {
  return redirects.length > 0
    ? redirects.map(({ from, to }) => ({ from: decodeNodeId(from), to: decodeNodeId(to) }))
    : undefined;
}

function mapDefined<T, R>(value: T | undefined, mapValue: (value: T) => R): R | undefined {
  return value === undefined ? undefined : mapValue(value);
}

function mapNonEmpty<R>(bytes: Uint8Array, mapBytes: (bytes: Uint8Array) => R): R | undefined {
  return bytes.length === 0 ? undefined : mapBytes(bytes);
}

function encodeWrite({ node, field, value }: FieldWrite) {
  return { node: encodeNodeId(node), field, value: encodeValue(value) };
}

function decodeWrite({ node, field, value }: wire.SetField): FieldWrite {
  return { node: decodeNodeId(node), field, value: decodeValue(value) };
}

function encodeObservation({ observed, observedHash }: Overwrite) {
  return observedHash === undefined
    ? mapDefined(observed, (value) => ({ case: "observed" as const, value: encodeValue(value) }))
    : { case: "observedHash" as const, value: hexToBytes(observedHash) };
}

function decodeObservation({ case: kind, value }: wire.SetField["observation"]) {
  return {
    observed: kind === "observed" ? decodeValue(value) : undefined,
    observedHash: kind === "observedHash" ? bytesToHex(value) : undefined,
  };
}

function encodeEnding({ node, observedHash, observedNodes }: Ending) {
  return {
    node: encodeNodeId(node),
    observedHash: mapDefined(observedHash, hexToBytes),
    observedNodes: observedNodes?.map(encodeNodeId),
  };
}

function decodeEnding({ node, observedHash, observedNodes }: wire.Delete | wire.Merge) {
  return {
    node: decodeNodeId(node),
    observedHash: mapNonEmpty(observedHash, bytesToHex),
    observedNodes: observedNodes.map((id) => decodeNodeId(id)),
  };
}

export function encodeKind(
  operation: Operation,
): MessageInitShape<typeof wire.OperationSchema>["kind"] {
  switch (operation.op) {
    case "insert":
      return {
        case: operation.op,
        value: {
          parent: encodeNodeId(operation.parent),
          name: operation.name,
          fields: Object.entries(operation.fields).map(([name, value]) => ({
            name,
            value: encodeValue(value),
          })),
          placementKey: mapDefined(operation.placementKey, parseKey),
          id: mapDefined(operation.id, encodeNodeId),
        },
      };
    case "ensure":
      return {
        case: operation.op,
        value: { parent: encodeNodeId(operation.parent), name: operation.name },
      };
    case "set":
    case "repoint":
      return {
        case: operation.op,
        value: { ...encodeWrite(operation), observation: encodeObservation(operation) },
      };
    case "max":
    case "min":
      return { case: operation.op, value: encodeWrite(operation) };
    case "move":
      return {
        case: operation.op,
        value: {
          node: encodeNodeId(operation.node),
          parent: encodeNodeId(operation.parent),
          observedParent: mapDefined(operation.observedParent, encodeNodeId),
        },
      };
    case "rename":
      return {
        case: operation.op,
        value: {
          node: encodeNodeId(operation.node),
          name: operation.name,
          observedName: operation.observedName,
        },
      };
    case "add":
      return {
        case: operation.op,
        value: {
          node: encodeNodeId(operation.node),
          field: operation.field,
          delta: operation.delta.toString(),
          min: operation.min?.toString(),
          max: operation.max?.toString(),
          otherwise: operation.otherwise.map(encodeWrite),
          predictsFallback: operation.predictsFallback,
        },
      };
    case "expect":
      return {
        case: operation.op,
        value: {
          node: encodeNodeId(operation.node),
          field: operation.field,
          equals: mapDefined(operation.equals, encodeValue),
          min: mapDefined(operation.min, encodeValue),
          max: mapDefined(operation.max, encodeValue),
          otherwise: operation.otherwise.map(encodeWrite),
          predictsFallback: operation.predictsFallback,
        },
      };
    case "delete":
      return {
        case: operation.op,
        value: {
          ...encodeEnding(operation),
          coverage: operation.carriesSubtree ? wire.Coverage.WHOLE_SUBTREE : undefined,
        },
      };
    case "expectChildren":
      return {
        case: operation.op,
        value: {
          node: encodeNodeId(operation.node),
          observedHash: mapDefined(operation.observedHash, hexToBytes),
        },
      };
    case "merge":
      return {
        case: operation.op,
        value: {
          ...encodeEnding(operation),
          into: encodeNodeId(operation.into),
          withChildren: operation.withChildren,
        },
      };
    case "resolve":
      return {
        case: operation.op,
        value: {
          transaction: encodeTransactionId(operation.transaction),
          dismissed: operation.dismissed,
        },
      };
  }
}

function decodeKind({ kind: { case: op, value } }: wire.Operation): Operation {
  switch (op) {
    case "insert":
      return {
        op,
        parent: decodeNodeId(value.parent),
        name: value.name,
        fields: Object.fromEntries(decodeFields(value.fields)),
        placementKey: mapDefined(value.placementKey, formatKey),
        id: mapNonEmpty(value.id, decodeNodeId),
      };
    case "ensure":
      return { op, parent: decodeNodeId(value.parent), name: value.name };
    case "set":
    case "repoint":
      return { op, ...decodeWrite(value), ...decodeObservation(value.observation) };
    case "max":
    case "min":
      return { op, ...decodeWrite(value) };
    case "move":
      return {
        op,
        node: decodeNodeId(value.node),
        parent: decodeNodeId(value.parent),
        observedParent: mapNonEmpty(value.observedParent, decodeNodeId),
      };
    case "rename":
      return {
        op,
        node: decodeNodeId(value.node),
        name: value.name,
        observedName: value.observedName,
      };
    case "add":
      return {
        op,
        node: decodeNodeId(value.node),
        field: value.field,
        delta: Decimal.from(value.delta),
        min: value.min === "" ? undefined : Decimal.from(value.min),
        max: value.max === "" ? undefined : Decimal.from(value.max),
        otherwise: value.otherwise.map(decodeWrite),
        predictsFallback: value.predictsFallback,
      };
    case "expect":
      return {
        op,
        node: decodeNodeId(value.node),
        field: value.field,
        equals: mapDefined(value.equals, decodeValue),
        min: mapDefined(value.min, decodeValue),
        max: mapDefined(value.max, decodeValue),
        otherwise: value.otherwise.map(decodeWrite),
        predictsFallback: value.predictsFallback,
      };
    case "delete":
      return {
        op,
        ...decodeEnding(value),
        carriesSubtree: value.coverage === wire.Coverage.WHOLE_SUBTREE || undefined,
      };
    case "expectChildren":
      return {
        op,
        node: decodeNodeId(value.node),
        observedHash: mapNonEmpty(value.observedHash, bytesToHex),
      };
    case "merge":
      return {
        op,
        ...decodeEnding(value),
        into: decodeNodeId(value.into),
        withChildren: value.withChildren,
      };
    case "resolve":
      return {
        op,
        transaction: decodeTransactionId(value.transaction),
        dismissed: value.dismissed,
      };
    case undefined:
      throw new NomadtreeError(
        "UNSUPPORTED_VERSION",
        "a transaction has an operation of an unknown kind; update the SDK",
      );
  }
}
