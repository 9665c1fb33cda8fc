/** The checks on operations that need no state. Each throws `MALFORMED` or `LIMIT_EXCEEDED`. */
import { Decimal } from "./decimal.js";
import { checkFormat, checkLimit } from "./errors.js";
import { isEnsured, parseNodeId, parseTransactionId, ROOT_ID, type NodeId } from "./ids.js";
import * as limits from "./limits.js";
import {
  listNodes,
  type Expect,
  type FieldOperation,
  type FieldWrite,
  type Insert,
  type Operation,
} from "./operation.js";
import { checkFieldName, checkNodeName, checkText } from "./paths.js";
import { areComparable, isLiveReference, isReference, type Value } from "./values.js";

export function checkOperationCounts(operations: readonly Operation[], isRetry: boolean): void {
  checkFormat(operations.length > 0, "transaction has no operations");
  checkLimit(
    "operation count",
    operations.length,
    isRetry ? limits.MAX_OPERATIONS_PER_RETRY : limits.MAX_OPERATIONS_PER_TRANSACTION,
  );
  let fieldCount = 0;
  for (const operation of operations) {
    fieldCount += operation.op === "insert" ? Object.keys(operation.fields).length : 0;
    fieldCount += "otherwise" in operation ? operation.otherwise.length : 0;
  }
  checkLimit(
    "count of inserted and fallback fields",
    fieldCount,
    limits.MAX_NESTED_FIELDS_PER_TRANSACTION,
  );
}

/** @param insertedIds the nodes that earlier operations of the same transaction insert */
export function checkOperationFormat(operation: Operation, insertedIds: ReadonlySet<NodeId>): void {
  listNodes(operation).forEach(parseNodeId);
  switch (operation.op) {
    case "insert":
      checkInsert(operation);
      break;
    case "ensure":
      checkFormat(operation.name !== "", "ensure needs a name");
      checkNodeName(operation.name);
      break;
    case "move":
      checkRelocatable(operation.node, "moved");
      checkFormat(operation.node !== operation.parent, "a node cannot be moved under itself");
      break;
    case "rename":
      checkRelocatable(operation.node, "renamed");
      checkNodeName(operation.name);
      break;
    case "delete":
      checkFormat(operation.node !== ROOT_ID, "the root cannot be deleted");
      break;
    case "merge":
      checkFormat(operation.node !== ROOT_ID, "the root cannot be merged");
      checkFormat(operation.node !== operation.into, "a node cannot be merged into itself");
      checkFormat(
        !operation.withChildren || !isEnsured(operation.node),
        "a node that ensure created cannot be merged with its children",
      );
      break;
    case "resolve":
      parseTransactionId(operation.transaction);
      break;
    case "expectChildren":
      break;
    default:
      checkFieldOperation(operation);
      for (const write of "otherwise" in operation ? operation.otherwise : []) {
        checkFallback(write, insertedIds);
      }
  }
}

function checkInsert(insert: Insert): void {
  checkNodeName(insert.name);
  const fields = Object.entries(insert.fields);
  checkLimit("field count", fields.length, limits.MAX_FIELDS_PER_INSERT);
  for (const [name, value] of fields) {
    checkFieldName(name);
    checkFormat(value !== null, `insert lists field "${name}" without a value`);
    checkValue(value);
  }
}

function checkRelocatable(node: NodeId, participle: string): void {
  checkFormat(node !== ROOT_ID, `the root cannot be ${participle}`);
  checkFormat(!isEnsured(node), `a node that ensure created cannot be ${participle}`);
}

function checkFieldOperation(operation: FieldOperation): void {
  checkFieldName(operation.field);
  if (operation.op === "expect") {
    checkExpect(operation);
  } else if (operation.op === "add") {
    const { delta, min, max, otherwise } = operation;
    [delta, min, max].forEach(checkValue);
    checkFormat(
      otherwise.length === 0 || (min ?? max) !== undefined,
      "otherwise on add needs min or max",
    );
  } else {
    const { op, value } = operation;
    checkValue(value);
    checkFormat(op !== "repoint" || isReference(value), "repoint needs a reference");
    checkFormat(
      (op !== "max" && op !== "min") || areComparable(value, value),
      "max and min need a number or a string",
    );
  }
}

function checkExpect({ equals, min, max }: Expect): void {
  const bounds = [min, max].filter((bound) => bound !== undefined);
  checkFormat(
    (equals === undefined) === bounds.length > 0,
    "expect needs either equals, or min or max",
  );
  [equals, ...bounds].forEach(checkValue);
  checkFormat(
    bounds.every((bound) => areComparable(bound, bounds[0] ?? null)),
    "min and max must be numbers, or strings",
  );
}

function checkFallback(write: FieldWrite, insertedIds: ReadonlySet<NodeId>): void {
  checkFieldName(write.field);
  checkValue(write.value);
  checkFormat(
    insertedIds.has(write.node),
    "otherwise can only set fields of nodes that its transaction inserted earlier",
  );
  checkFormat(!isLiveReference(write.value), "otherwise cannot set a live reference");
}

function checkValue(value: Value | undefined): void {
  if (typeof value === "string") {
    checkText("text value", value, limits.MAX_TEXT_BYTES);
  } else if (value instanceof Decimal) {
    checkLimit("decimal length", value.toString().length, limits.MAX_DECIMAL_LENGTH);
  }
}
