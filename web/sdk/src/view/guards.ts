import { checkLimit, GuardError } from "../model/errors.js";
import { findFieldFailure, type FieldFailure } from "../model/field-rules.js";
import { getEnsuredId, type NodeId } from "../model/ids.js";
import { MAX_DEPTH } from "../model/limits.js";
import { listOtherForms } from "../model/node-names.js";
import type { FieldOperation, Operation } from "../model/operation.js";
import { describeValue, isLiveReference, type Value } from "../model/values.js";
import { predictFallback } from "./observations.js";
import type { Overlay } from "./overlay.js";
import { createNotCarried } from "./tree-node.js";
import { findValue } from "./view-node.js";

const PROBLEMS: Record<FieldFailure, string> = {
  WRONG_TYPE: "has another type than the operand",
  BOUND_BROKEN: "would break its bound after the addition",
  PREDICATE_FALSE: "fails the expected condition",
};

/**
 * Evaluates guards on the local view. A guard on data that the device does not carry passes, and
 * the server judges it. The exception is `expectChildren`, which asserts what the user saw.
 */
export class Guards {
  constructor(private readonly overlay: Overlay) {}

  /** Throws unless the guard of `operation` holds or its `otherwise` list applies. */
  checkOperation(operation: Operation): void {
    if ("node" in operation && (operation.op !== "delete" || operation.isReplayed)) {
      this.#checkNotEnded(operation.node);
    }
    if ("parent" in operation) {
      this.#checkNotEnded(operation.parent);
      const depth = this.overlay.getLineage(operation.parent).length;
      checkLimit(`depth of a child of node ${operation.parent}`, depth, MAX_DEPTH);
    }
    switch (operation.op) {
      case "insert":
        this.#checkNameFree(operation.parent, operation.name, undefined);
        Object.values(operation.fields).forEach((value) => this.#checkTarget(value));
        break;
      case "ensure": {
        const { parent, name } = operation;
        this.#checkNameFree(parent, name, getEnsuredId(parent, name));
        break;
      }
      case "move": {
        const { node, parent } = operation;
        this.#checkOutsideSubtree(parent, node);
        this.#checkNameFree(parent, this.overlay.findNode(node)?.position?.name ?? "", node);
        break;
      }
      case "rename":
        this.#checkNameFree(
          this.overlay.findParent(operation.node),
          operation.name,
          operation.node,
        );
        break;
      case "expectChildren":
        if (
          !operation.isReplayed &&
          !this.overlay.findNode(operation.node)?.scope.carriesAllChildren
        ) {
          throw createNotCarried(`the children of node ${operation.node}`);
        }
        break;
      case "merge":
        this.#checkNotEnded(operation.into);
        this.#checkOutsideSubtree(operation.into, operation.node);
        break;
      case "delete":
      case "resolve":
        break;
      default:
        this.#checkField(operation);
    }
  }

  #checkField(operation: FieldOperation): void {
    if ("value" in operation) {
      this.#checkTarget(operation.value);
    }
    const current = findValue(this.overlay.findNode(operation.node), operation.field);
    const failure = current === undefined ? undefined : findFieldFailure(operation, current);
    if (failure && !("otherwise" in operation && predictFallback(this.overlay, operation))) {
      const subject = `field "${operation.field}" of node ${operation.node}`;
      throw new GuardError(
        failure,
        `${subject} is ${describeValue(current ?? null)}, and ${PROBLEMS[failure]}`,
      );
    }
  }

  #checkTarget(value: Value): void {
    if (isLiveReference(value)) {
      this.#checkNotEnded(value.ref);
    }
  }

  #checkNotEnded(id: NodeId): void {
    if (this.overlay.isEnded(id)) {
      throw new GuardError("NODE_ENDED", `node ${id} is deleted or merged`);
    }
  }

  #checkNameFree(parent: NodeId | undefined, name: string, allowedHolder: NodeId | undefined) {
    if (!parent || name === "") {
      return;
    }
    const message = `node ${parent} already has a child named "${name}"`;
    if (this.overlay.findChild(parent, name, allowedHolder)) {
      throw new GuardError("NAME_TAKEN", message);
    }
    if (
      listOtherForms(name).some((form) => this.overlay.findChild(parent, form, allowedHolder)) &&
      !this.overlay.findChild(parent, name)
    ) {
      throw new GuardError(
        "NAME_TAKEN",
        `${message} in another Unicode form; "nomadtree normalize-names" converts stored names`,
      );
    }
  }

  #checkOutsideSubtree(destination: NodeId, node: NodeId): void {
    if (this.overlay.getLineage(destination).includes(node)) {
      throw new GuardError("CYCLE", `destination ${destination} is in the subtree of node ${node}`);
    }
  }
}
