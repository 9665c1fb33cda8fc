/** Records in an operation what the view displays, as the Java SDK's `Observations`. */
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { findFieldFailure } from "../model/field-rules.js";
import { hashChildren, hashLosses, hashValue } from "../model/observed-hash.js";
import type { Add, Expect, Operation } from "../model/operation.js";
import { areEqual, isReference, type Value } from "../model/values.js";
import { listLosses } from "./endings.js";
import type { Overlay } from "./overlay.js";
import { findValue } from "./view-node.js";

const MAX_OBSERVED_TEXT_BYTES = 32;

/** Returns `operation` with the observed properties that it has if it is made on `overlay`. */
export function observeOperation(overlay: Overlay, operation: Operation): Operation {
  switch (operation.op) {
    case "set":
    case "repoint": {
      const value = findValue(overlay.findLiveNode(operation.node), operation.field);
      return { ...operation, ...observeValue(value) };
    }
    case "move":
      return {
        ...operation,
        observedParent: overlay.findLiveNode(operation.node)?.position?.parent,
      };
    case "rename":
      return { ...operation, observedName: overlay.findLiveNode(operation.node)?.position?.name };
    case "expectChildren": {
      const node = overlay.findLiveNode(operation.node);
      const children = node && overlay.getChildren(node.id).map(({ id }) => id);
      return { ...operation, observedHash: children && hashChildren(children) };
    }
    case "delete":
    case "merge": {
      const losses = listLosses(overlay, operation);
      const includesAll = operation.op === "merge" && operation.withChildren;
      const observedNodes = losses
        .map(({ node }) => node)
        .filter((node) => includesAll || overlay.isPositionedByAuthor(node));
      const observed = { ...operation, observedHash: hashLosses(losses), observedNodes };
      if (observed.op === "merge") {
        return observed;
      }
      const scope = overlay.findLiveNode(operation.node)?.scope;
      return { ...observed, carriesSubtree: scope?.carriesWholeSubtree ? true : undefined };
    }
    case "add":
    case "expect": {
      const observed =
        operation.op === "add" ? operation : observePinnedTimestamp(overlay, operation);
      return observed.otherwise.length === 0
        ? observed
        : { ...observed, predictsFallback: predictFallback(overlay, observed) };
    }
    default:
      return operation;
  }
}

/** Returns whether the view shows that the `otherwise` list of `operation` runs. */
export function predictFallback(overlay: Overlay, operation: Add | Expect): boolean {
  const value = findValue(overlay.findLiveNode(operation.node), operation.field);
  const failure = value === undefined ? undefined : findFieldFailure(operation, value);
  return operation.otherwise.length > 0 && failure !== undefined && failure !== "WRONG_TYPE";
}

function observePinnedTimestamp(overlay: Overlay, operation: Expect): Expect {
  const { node, field, equals } = operation;
  if (!isReference(equals) || !equals.pinned) {
    return operation;
  }
  const value = findValue(overlay.findLiveNode(node), field);
  return isReference(value) && areEqual(value, equals)
    ? { ...operation, equals: { ...value, isObserved: true } }
    : operation;
}

function observeValue(value: Value | undefined) {
  const isLong = typeof value === "string" && utf8ToBytes(value).length > MAX_OBSERVED_TEXT_BYTES;
  return {
    observed: isLong ? undefined : value,
    observedHash: isLong ? hashValue(value) : undefined,
  };
}
