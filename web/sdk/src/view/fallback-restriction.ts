import { NomadtreeError } from "../model/errors.js";
import type { NodeId } from "../model/ids.js";
import type { FieldOperation, Operation } from "../model/operation.js";
import type { Overlay } from "./overlay.js";

/**
 * The fields of one transaction whose values depend on whether an `otherwise` list runs. The author
 * cannot know them, so later operations of the transaction may not overwrite, end or guard them.
 */
export class FallbackRestriction {
  readonly #fieldsByNode = new Map<NodeId, Set<string>>();
  /** The subset that fallbacks set. Unlike a counter, these take no relative write either. */
  readonly #fallbackFields = new Set<`${NodeId}${string}`>();

  constructor(private readonly overlay: Overlay) {}

  /** Records an operation that the transaction has accepted. */
  recordOperation(operation: Operation): void {
    if (!("otherwise" in operation) || operation.otherwise.length === 0) {
      return;
    }
    operation.otherwise.forEach(({ node, field }) => this.#fallbackFields.add(`${node}${field}`));
    const counters = operation.op === "add" ? [operation] : [];
    for (const { node, field } of [...counters, ...operation.otherwise]) {
      this.#fieldsByNode.set(node, (this.#fieldsByNode.get(node) ?? new Set<string>()).add(field));
    }
  }

  /** Throws `MALFORMED` if `operation` may not follow the recorded ones. */
  checkOperation(operation: Operation): void {
    if ("field" in operation) {
      const { node, field } = operation;
      if (this.#fieldsByNode.get(node)?.has(field) && dependsOnValue(operation)) {
        throw createViolation(node, field, "overwrite it, or guard it without otherwise");
      }
      if (operation.op !== "expect" && this.#fallbackFields.has(`${node}${field}`)) {
        throw createViolation(node, field, "apply add, max or min to it");
      }
    } else if (operation.op === "delete" || operation.op === "merge") {
      for (const [node, [field = ""]] of this.#fieldsByNode) {
        if (this.overlay.getLineage(node).includes(operation.node)) {
          throw createViolation(node, field, `delete or merge node ${operation.node}`);
        }
      }
    }
  }
}

function dependsOnValue(operation: FieldOperation): boolean {
  if (!("otherwise" in operation)) {
    return operation.op === "set" || operation.op === "repoint";
  }
  const isGuard = operation.op === "expect" || (operation.min ?? operation.max) !== undefined;
  return isGuard && operation.otherwise.length === 0;
}

function createViolation(node: NodeId, field: string, action: string): NomadtreeError {
  return new NomadtreeError(
    "MALFORMED",
    `field "${field}" of node ${node} depends on an earlier otherwise, so the same transaction cannot ${action}`,
  );
}
