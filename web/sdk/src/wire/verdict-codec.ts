/** Converts verdicts and errors from their protobuf messages to the SDK's types. */
import { create } from "@bufbuild/protobuf";
import { ErrorCodeSchema, type ErrorDetail } from "../generated/nomadtree/v1/error_pb.js";
import * as wire from "../generated/nomadtree/v1/transaction_pb.js";
import { NomadtreeError, type ErrorCode, type GuardFailure } from "../model/errors.js";
import { toTimestamp } from "../model/ids.js";
import type { CommittedOperation, Verdict } from "../model/transaction.js";
import { decodeNodeId, decodeTransactionId, decodeValue } from "./value-codec.js";

/** A code that a newer server added becomes `ERROR_CODE_UNSPECIFIED`. */
export function decodeErrorCode(detail: ErrorDetail | undefined): ErrorCode {
  const name = ErrorCodeSchema.values.find(({ number }) => number === Number(detail?.code))?.name;
  return (name ?? "ERROR_CODE_UNSPECIFIED") as ErrorCode;
}

/** Throws `UNSUPPORTED_VERSION` for a status that a newer server added. */
export function decodeVerdict(message: wire.Verdict): Verdict {
  const common = {
    transaction: decodeTransactionId(message.transaction),
    timestamp: toTimestamp(message.timestamp),
  };
  const isWaiting =
    message.claim !== undefined ||
    message.receipt !== undefined ||
    decodeErrorCode(message.error) === "BASE_LOST";
  const failure = {
    ...common,
    operationIndex: message.operationIndex,
    guardFailure: decodeGuardFailure(message.guardFailure),
    dependsOn: message.dependsOn && decodeTransactionId(message.dependsOn),
    ...(isWaiting && {
      waiting: {
        conflictingIndexes: message.conflictingIndexes,
        conflict: message.conflict && decodeCommitted(message.conflict),
      },
    }),
  };
  switch (message.status) {
    case wire.VerdictStatus.COMMITTED:
      return {
        status: "committed",
        ...common,
        fallbackIndexes: message.fallbackIndexes,
        ...(message.newFallbackIndexes.length > 0 && {
          newFallbackIndexes: message.newFallbackIndexes,
        }),
        ...(message.unobservedIndexes.length > 0 && {
          unobservedIndexes: message.unobservedIndexes,
        }),
        redirects: message.redirects.map(({ operationIndex, from, to }) => ({
          operationIndex,
          from: decodeNodeId(from),
          to: decodeNodeId(to),
        })),
      };
    case wire.VerdictStatus.REFUSED:
      return {
        status: "refused",
        ...failure,
        conflict: decodeCommitted(message.conflict),
        ...(message.foundValue && { foundValue: decodeValue(message.foundValue) }),
      };
    case wire.VerdictStatus.INVALID: {
      const error = { code: decodeErrorCode(message.error), message: message.error?.message ?? "" };
      const renamedFields = message.renamedFields.map(({ node, name, newName, hasValue }) => ({
        node: decodeNodeId(node),
        name,
        newName,
        hasValue,
      }));
      return {
        status: "invalid",
        ...failure,
        error,
        ...(renamedFields.length > 0 && { renamedFields }),
      };
    }
    default:
      throw new NomadtreeError(
        "UNSUPPORTED_VERSION",
        `transaction ${common.transaction} has the unknown status ${message.status}; update the SDK`,
      );
  }
}

export function decodeCommitted(
  message = create(wire.CommittedOperationSchema),
): CommittedOperation {
  const fieldNumber: number = message.kind;
  const kind = wire.OperationSchema.fields.find(({ number }) => number === fieldNumber);
  return {
    transaction: decodeTransactionId(message.transaction),
    operationIndex: message.operationIndex,
    commitTimestamp: toTimestamp(message.commitTimestamp),
    op: kind?.localName as CommittedOperation["op"],
    node: message.node.length > 0 ? decodeNodeId(message.node) : undefined,
    author: message.author || undefined,
  };
}

function decodeGuardFailure(failure: number): GuardFailure {
  const name = wire.GuardFailureSchema.values.find(({ number }) => number === failure)?.name;
  return (name ?? "GUARD_FAILURE_UNSPECIFIED") as GuardFailure;
}
