import { checkFormat } from "../model/errors.js";
import { isEnsured, type NodeId } from "../model/ids.js";
import { findCreatedNode } from "../model/operation.js";
import type { Refusal, Transaction } from "../model/transaction.js";

/** The nodes that replace others in the retries of one transaction and its dependents. */
export class RetryRedirects {
  /** Those of this request. */
  readonly #requested: Map<NodeId, NodeId>;
  /** Those of the committed dependencies, and of the failed retries replayed so far. */
  readonly #inherited = new Map<NodeId, NodeId>();
  /** The inherited ones that the current replay lacks. */
  #missing = new Map<NodeId, NodeId>();
  /** The `dependencyRedirects` of the first replay, including the overridden ones. */
  #firstDependencyTargets = new Map<NodeId, NodeId>();
  #isFirstReplay = true;

  constructor(requested?: ReadonlyMap<NodeId, NodeId>) {
    this.#requested = new Map(requested);
  }

  /**
   * Call it before the first replay, which is that of `refusal`. The redirects of its attempt and of
   * this request take precedence.
   */
  inheritRedirects({ transaction, dependencyRedirects }: Refusal): void {
    dependencyRedirects?.forEach(({ from, to }) => this.#inherited.set(from, to));
    this.#firstDependencyTargets = new Map(this.#inherited);
    transaction.redirects?.forEach(({ from }) => this.#inherited.delete(from));
    this.#requested.forEach((_, from) => this.#inherited.delete(from));
  }

  /**
   * Throws `MALFORMED` if another dependency of `dependent` has committed with a redirect that this
   * retry lacks. Adopting it would misdirect the other dependents.
   */
  checkDependencyRedirects(
    dependent: Transaction,
    dependencyRedirects: Refusal["dependencyRedirects"] = [],
  ): void {
    const ownSources = new Set(dependent.redirects?.map(({ from }) => from));
    for (const { from, to } of dependencyRedirects) {
      checkFormat(
        this.#firstDependencyTargets.get(from) === to ||
          ownSources.has(from) ||
          this.#applyRequested(this.#inherited.get(from) ?? from) === this.#applyRequested(to),
        `another dependency has redirected node ${from} to ${to}; retry it by its own ID`,
      );
    }
  }

  /**
   * Returns the mapping for the nodes of `original`. It repeats none of its own redirects.
   * Throws `MALFORMED` for a dependent whose redirects would misdirect the other dependents.
   */
  beginReplay(original: Transaction): (node: NodeId) => NodeId {
    const missing = new Map(this.#inherited);
    this.#missing = missing;
    original.redirects?.forEach(({ from }) => missing.delete(from));
    const mapNode = (node: NodeId) => this.#applyRequested(missing.get(node) ?? node);
    if (this.#isFirstReplay) {
      this.#checkRequestedRedirects(original);
    } else if (original.redirects) {
      this.#checkSharedRedirects(original, mapNode);
    }
    this.#isFirstReplay = false;
    for (const { from, to } of original.redirects ?? []) {
      this.#inherited.set(from, this.#inherited.get(from) ?? to);
    }
    return mapNode;
  }

  /**
   * Rejects a second target for a node that the attempt has redirected. Its operations do not
   * record which uses of the first target result from the redirect.
   */
  #checkRequestedRedirects({ redirects = [] }: Transaction): void {
    const targets = new Set(redirects.map(({ to }) => to));
    for (const { from, to } of redirects) {
      const newTarget = this.#requested.get(from);
      checkFormat(
        !newTarget || newTarget === this.#applyRequested(to) || targets.has(from),
        `an earlier retry has redirected node ${from}; redirect its target ${to}`,
      );
    }
  }

  /** A redirect to a node that `dependent` ensures follows from that of the node's parent. */
  #checkSharedRedirects(dependent: Transaction, mapNode: (node: NodeId) => NodeId): void {
    const createdIds = new Set(
      dependent.operations.map((operation, index) =>
        findCreatedNode(dependent.id, index, operation),
      ),
    );
    for (const { from, to } of dependent.redirects ?? []) {
      checkFormat(
        (isEnsured(to) && createdIds.has(to)) ||
          this.#applyRequested(this.#inherited.get(from) ?? from) === mapNode(to),
        `it has its own redirect of node ${from} to ${to}; retry it by its own ID`,
      );
    }
  }

  /**
   * Records that the retry has `actual` in place of the node `created` of the original. That
   * overrides an inherited target, whose parent a requested redirect can have replaced.
   */
  recordCreation(created: NodeId, actual: NodeId): void {
    const inheritedTarget = this.#missing.get(created);
    if (inheritedTarget && this.#applyRequested(inheritedTarget) !== actual) {
      this.#missing.delete(created);
      this.#inherited.delete(created);
    }
    if (created !== actual) {
      this.#requested.set(created, this.#requested.get(created) ?? actual);
    }
  }

  /** Returns the `redirects` of a retry. */
  listRedirects(): Transaction["redirects"] {
    const targets = new Map(this.#requested);
    this.#inherited.forEach((to, from) => targets.set(from, this.#applyRequested(to)));
    return targets.size > 0 ? [...targets].map(([from, to]) => ({ from, to })) : undefined;
  }

  #applyRequested(node: NodeId): NodeId {
    return this.#requested.get(node) ?? node;
  }
}
