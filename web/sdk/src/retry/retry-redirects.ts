import type { NodeId } from "../model/ids.js";
import type { Transaction } from "../model/transaction.js";

/** The nodes that replace others in the retries of one transaction and its dependents. */
export class RetryRedirects {
  /** Those of this request. */
  readonly #requested: Map<NodeId, NodeId>;
  /** Those of the failed retries that have been replayed so far. */
  readonly #inherited = new Map<NodeId, NodeId>();

  constructor(requested?: ReadonlyMap<NodeId, NodeId>) {
    this.#requested = new Map(requested);
  }

  /** Returns the mapping for the nodes of `original`. It repeats none of its own redirects. */
  beginReplay(original: Transaction): (node: NodeId) => NodeId {
    const missing = new Map(this.#inherited);
    for (const { from, to } of original.redirects ?? []) {
      missing.delete(from);
      this.#inherited.set(from, this.#inherited.get(from) ?? to);
    }
    return (node) => this.#applyRequested(missing.get(node) ?? node);
  }

  addRedirect(from: NodeId, to: NodeId): void {
    this.#requested.set(from, this.#requested.get(from) ?? to);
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
