import type { NodeId, Timestamp, TransactionId } from "../model/ids.js";
import { checkOperationCounts, checkOperationFormat } from "../model/operation-format.js";
import { findCreatedNode, mapReferences, type Operation } from "../model/operation.js";
import type { Transaction } from "../model/transaction.js";
import { getOlder } from "./base-inheritance.js";
import type { LocalView } from "./local-view.js";
import { forwardOperation } from "./merge-forwarding.js";
import { OverlayReader } from "./tree-reader.js";

/**
 * A transaction under construction. Each operation is checked against the view and then applied to
 * it, so later operations see earlier ones. The caller rolls the view back afterwards.
 */
export class TransactionDraft {
  readonly reader: OverlayReader;
  metadata = { label: "", businessKey: "" };
  /** The operations whose `otherwise` list ran on the view. */
  fallbackIndexes: number[] = [];
  readonly #operations: Operation[] = [];
  #base: Timestamp;

  constructor(
    private readonly view: LocalView,
    readonly id: TransactionId,
  ) {
    this.reader = new OverlayReader(view.overlay);
    this.#base = view.watermark;
  }

  /** Adds an operation and returns the node that it yields, or throws and changes nothing. */
  append(requested: Operation): NodeId | undefined {
    this.reader.checkOpen();
    const { overlay, guards, inheritance, watermark } = this.view;
    const operation = forwardOperation(overlay, requested);
    checkOperationFormat(operation, this.id, this.#operations);
    guards.checkOperation(operation);
    const index = this.#operations.push(operation) - 1;
    this.#base = getOlder(this.#base, inheritance.getBase(operation));
    const createdNode = findCreatedNode(this.id, index, operation);
    if (this.view.applyOperation(operation, createdNode, watermark)) {
      this.fallbackIndexes.push(index);
    }
    return createdNode;
  }

  /** Runs `action`. If it throws, the operations that it added are removed. */
  runAtomically(action: () => void): void {
    const operationCount = this.#operations.length;
    const savepoint = this.view.overlay.getSavepoint();
    try {
      action();
    } catch (error) {
      this.view.overlay.rollBack(savepoint);
      this.#operations.length = operationCount;
      this.fallbackIndexes = this.fallbackIndexes.filter((index) => index < operationCount);
      throw error;
    }
  }

  /** Returns the transaction. The base, to which references are pinned, is known only now. */
  finish(): Transaction {
    checkOperationCounts(this.#operations);
    const base = this.#base;
    const operations = this.#operations.map((operation) =>
      mapReferences(operation, ({ ref, pinned, isCopy }) =>
        pinned
          ? { ref, pinned, pinnedTimestamp: base }
          : { ref, pinned, ...(isCopy && { isCopy }) },
      ),
    );
    const metadata = { ...this.metadata, deviceTimeMillis: Date.now() };
    return { id: this.id, base, operations, metadata };
  }
}
