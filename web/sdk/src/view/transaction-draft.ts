import type { NodeId, TransactionId } from "../model/ids.js";
import { checkOperationCounts, checkOperationFormat } from "../model/operation-format.js";
import { findCreatedNode, mapReferences, type Operation } from "../model/operation.js";
import type { Transaction } from "../model/transaction.js";
import { RuleChecker } from "../rules/rule-checker.js";
import { FallbackRestriction } from "./fallback-restriction.js";
import type { LocalView } from "./local-view.js";
import { observeOperation } from "./observations.js";
import { OverlayReader } from "./tree-reader.js";

/**
 * A transaction under construction. Each operation is checked against the view and then applied to
 * it, so later operations see earlier ones. The caller rolls the view back afterwards.
 */
export class TransactionDraft {
  readonly reader: OverlayReader;
  /** Undefined if no rule applies to the token. */
  readonly rules: RuleChecker | undefined;
  metadata = { label: "", businessKey: "" };
  firstAttempt: TransactionId | undefined;
  redirects: Transaction["redirects"];
  /** The operations whose `otherwise` list ran on the view. */
  readonly fallbackIndexes: number[] = [];
  readonly insertedIds = new Set<NodeId>();
  /** The chunks of each attachment that it adds, by its value. */
  readonly contents = new Map<string, readonly Uint8Array[]>();
  readonly #operations: Operation[] = [];
  readonly #restriction: FallbackRestriction;

  constructor(
    readonly view: LocalView,
    readonly id: TransactionId,
  ) {
    this.reader = new OverlayReader(view);
    this.#restriction = new FallbackRestriction(view.overlay);
    this.rules = view.rules?.rules.length
      ? new RuleChecker(view.rules, view.overlay, this.insertedIds)
      : undefined;
  }

  /**
   * Adds an operation with what the view displays, and returns the node that it yields. If it
   * throws, nothing changes.
   */
  append(requested: Operation): NodeId | undefined {
    this.#checkOperation(requested, this.#restriction);
    const pinned = mapReferences(requested, (reference) =>
      reference.pinned ? { ...reference, pinnedTimestamp: this.view.watermark } : reference,
    );
    return this.#addOperation(observeOperation(this.view.overlay, pinned));
  }

  /** As `append`, but the operation keeps its pinned timestamps, and may follow an `otherwise`. */
  appendConsented(operation: Operation): void {
    this.#checkOperation(operation);
    this.#addOperation(observeOperation(this.view.overlay, operation));
  }

  /** Adds a well-formed operation of an earlier attempt as it is, whatever its guard. */
  appendReplayed(operation: Operation): NodeId | undefined {
    return this.#addOperation(operation);
  }

  finish(): Transaction {
    const { id, firstAttempt, redirects } = this;
    const operations = this.#operations;
    checkOperationCounts(operations, firstAttempt !== undefined);
    const metadata = { ...this.metadata, deviceTimeMillis: Date.now() };
    return { id, base: this.view.watermark, operations, metadata, firstAttempt, redirects };
  }

  #checkOperation(operation: Operation, restriction?: FallbackRestriction): void {
    this.reader.checkOpen();
    checkOperationFormat(operation, this.insertedIds);
    this.view.guards.checkOperation(operation);
    restriction?.checkOperation(operation);
    this.rules?.checkOperation(
      operation,
      findCreatedNode(this.id, this.#operations.length, operation),
    );
  }

  #addOperation(operation: Operation): NodeId | undefined {
    const index = this.#operations.push(operation) - 1;
    const createdNode = findCreatedNode(this.id, index, operation);
    if (createdNode && operation.op === "insert") {
      this.insertedIds.add(createdNode);
    }
    this.#restriction.recordOperation(operation);
    if (this.view.applyOperation(operation, createdNode)) {
      this.fallbackIndexes.push(index);
    }
    return createdNode;
  }
}
