import type { GuardFailure } from "../model/errors.js";
import type { NodeId } from "../model/ids.js";
import { hashChildren, hashLosses, hashValue } from "../model/observed-hash.js";
import type {
  Ending,
  ExpectChildren,
  Move,
  Operation,
  Overwrite,
  Rename,
} from "../model/operation.js";
import { areIdentical, isLiveReference } from "../model/values.js";
import { listEndings, listLosses } from "../view/endings.js";
import type { TransactionDraft } from "../view/transaction-draft.js";
import { findValue } from "../view/view-node.js";
import type { CurrentFacts } from "./conflict.js";

/** The result for an operation that overwrites, discards or validates what its author observed. */
export interface Comparison {
  readonly passes: boolean;
  /** The verdict's guard failure, and its description, if the operation does not pass. */
  readonly failure: GuardFailure;
  readonly message: string;
  readonly current: CurrentFacts;
}

type Edit = Overwrite | Move | Rename;

/**
 * Compares the replayed operations of one retry with the view. An operation passes if the view
 * displays what its author observed, or if the retry itself has written that fact. Where the view
 * does not carry the fact, the commit decides.
 */
export class ReplayTrial {
  readonly #writtenFacts = new Set<string>();

  constructor(private readonly draft: TransactionDraft) {}

  /** Records an operation that the retry has accepted. */
  recordOperation(operation: Operation): void {
    if (isEdit(operation)) {
      this.#writtenFacts.add(getFactKey(operation));
    }
  }

  /** Returns whether `operation` ends the target of a live reference that the retry has not written. */
  endsReferencedNode(operation: Operation): boolean {
    if (operation.op !== "delete" && operation.op !== "merge") {
      return false;
    }
    const { view, insertedIds } = this.draft;
    const endings = listEndings(view.overlay, operation);
    const discardedIds = new Set(
      endings.filter(({ copyParent }) => !copyParent).map(({ source }) => source.id),
    );
    return endings.some(({ source: target }) =>
      view
        .listReferenceSources(target.id)
        .filter((id) => !discardedIds.has(id) && !insertedIds.has(id))
        .some((id) =>
          [...(view.overlay.findLiveNode(id)?.fields ?? [])].some(
            ([field, value]) =>
              isLiveReference(value) &&
              value.ref === target.id &&
              !this.#writtenFacts.has(getFieldKey(id, field)),
          ),
        ),
    );
  }

  /** Returns undefined for the kinds of operation that observe nothing. */
  compareOperation(operation: Operation): Comparison | undefined {
    if (isEdit(operation)) {
      const comparison = this.#compareEdit(operation);
      const isOwn =
        this.draft.insertedIds.has(operation.node) || this.#writtenFacts.has(getFactKey(operation));
      return { ...comparison, passes: isOwn || comparison.passes };
    }
    if (operation.op === "expectChildren") {
      const message = "it would validate children that its author did not observe";
      return { failure: "CHILDREN_CHANGED", message, ...this.#compareChildren(operation) };
    }
    if (operation.op === "delete" || operation.op === "merge") {
      const message =
        "it would discard data, or end a referenced node, that its author did not observe";
      return { failure: "UNSEEN_CHANGE", message, ...this.#compareEnding(operation) };
    }
    return undefined;
  }

  #compareEdit(edit: Edit): Comparison {
    const node = this.draft.view.overlay.findLiveNode(edit.node);
    if ("field" in edit) {
      const { observed, observedHash } = edit;
      const value = findValue(node, edit.field);
      const passes =
        observed === undefined
          ? observedHash !== undefined && (value === undefined || hashValue(value) === observedHash)
          : value === undefined || areIdentical(value, observed);
      const message = "it would overwrite a value that its author did not observe";
      return { passes, failure: "VALUE_CHANGED", message, current: { value } };
    }
    const aspect = edit.op === "move" ? "parent" : "name";
    const observed = edit.op === "move" ? edit.observedParent : edit.observedName;
    const displayed = node?.position?.[aspect];
    return {
      passes: observed !== undefined && (displayed ?? observed) === observed,
      failure: "POSITION_CHANGED",
      message: "it would overwrite a parent or name that its author did not observe",
      current: { [aspect]: displayed },
    };
  }

  #compareChildren({ node, observedHash }: ExpectChildren) {
    const { overlay } = this.draft.view;
    if (!overlay.findLiveNode(node)) {
      return { passes: observedHash !== undefined, current: {} };
    }
    const children = overlay
      .getChildren(node)
      .map(({ id }) => id)
      .sort();
    const passes = observedHash
      ? hashChildren(children) === observedHash
      : this.draft.insertedIds.has(node);
    return { passes, current: { children } };
  }

  #compareEnding(ending: Ending) {
    const { overlay } = this.draft.view;
    if (!overlay.findLiveNode(ending.node)) {
      return { passes: ending.observedHash !== undefined, current: {} };
    }
    const discarded = listLosses(overlay, ending);
    const passes = hashLosses(discarded) === ending.observedHash;
    return { passes, current: { discarded } };
  }
}

function isEdit(operation: Operation): operation is Edit {
  return ["set", "repoint", "move", "rename"].includes(operation.op);
}

function getFieldKey(node: NodeId, field: string): string {
  return `${node}field ${field}`;
}

function getFactKey(edit: Edit): string {
  return "field" in edit ? getFieldKey(edit.node, edit.field) : `${edit.node}${edit.op}`;
}
