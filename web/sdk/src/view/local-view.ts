import type { RuleSet } from "../generated/nomadtree/v1/rules_pb.js";
import { ZERO_TIMESTAMP, type NodeId, type Timestamp } from "../model/ids.js";
import { findCreatedNode, mapNodes, type Operation } from "../model/operation.js";
import type { Scope } from "../model/scope.js";
import type { CommittedVerdict, Transaction } from "../model/transaction.js";
import { QueryCache } from "../query/query-cache.js";
import type { Replica } from "../store/replica.js";
import { applyEffect, applyFallback } from "./effects.js";
import { Guards } from "./guards.js";
import { predictFallback } from "./observations.js";
import { Overlay } from "./overlay.js";
import { scanReferences } from "./reference-scan.js";
import { ReplicaNodes } from "./replica-nodes.js";

/**
 * What the user sees: the replica at one watermark, then the committed transactions that it does
 * not cover, then the pending ones. A verdict or a download makes the view obsolete.
 */
export class LocalView {
  readonly overlay: Overlay;
  readonly guards: Guards;
  #sourcesByTarget: Map<NodeId, Set<NodeId>> | undefined;

  constructor(
    replica: Replica,
    scope: Scope,
    readonly watermark: Timestamp,
    readonly rules?: RuleSet,
    readonly queries = new QueryCache(() => false),
  ) {
    this.overlay = new Overlay(new ReplicaNodes(replica, scope));
    this.guards = new Guards(this.overlay);
  }

  /** Shows a committed transaction as the server applied it. */
  applyCommitted(transaction: Transaction, verdict: CommittedVerdict): void {
    const fallbackIndexes = new Set(verdict.fallbackIndexes);
    const redirects = new Map(
      verdict.redirects.map(({ operationIndex, from, to }) => [`${from}${operationIndex}`, to]),
    );
    transaction.operations.forEach((original, index) => {
      const redirect = (id: NodeId) => redirects.get(`${id}${index}`) ?? id;
      // A merge forwards no pinned reference.
      const operation = redirects.size > 0 ? mapNodes(original, redirect, (id) => id) : original;
      if (fallbackIndexes.has(index)) {
        applyFallback(this.overlay, operation);
      } else {
        const createdNode = findCreatedNode(transaction.id, index, original);
        applyEffect(
          this.overlay,
          operation,
          createdNode && redirect(createdNode),
          verdict.timestamp,
        );
      }
    });
  }

  /** Shows a pending transaction, with the fallbacks that its author saw. */
  applyPending({ id, operations }: Transaction): void {
    operations.forEach((operation, index) => {
      this.applyOperation(operation, findCreatedNode(id, index, operation));
    });
  }

  /** Shows one operation of a pending transaction, and returns whether its fallback ran. */
  applyOperation(operation: Operation, createdNode: NodeId | undefined): boolean {
    // A transaction that version 0.1 queued has no prediction.
    const runsFallback =
      "otherwise" in operation &&
      (operation.predictsFallback ?? predictFallback(this.overlay, operation));
    if (runsFallback) {
      applyFallback(this.overlay, operation);
    } else {
      applyEffect(this.overlay, operation, createdNode, ZERO_TIMESTAMP);
    }
    return runsFallback;
  }

  /** Makes the changes so far permanent, and returns the nodes and parents that they touched. */
  keepChanges(): NodeId[] {
    this.#sourcesByTarget = undefined;
    return this.overlay.keepChanges();
  }

  /** Returns the nodes that have had a live reference to `target` since the last save. */
  listReferenceSources(target: NodeId): NodeId[] {
    this.#sourcesByTarget ??= scanReferences(this.overlay);
    return [...(this.#sourcesByTarget.get(target) ?? [])];
  }
}
