/** Gives replayed fields their current names, as the Java SDK's `FieldRenamer`. */
import type { NodeId } from "../model/ids.js";
import { findCreatedNode, type Insert, type Operation } from "../model/operation.js";
import type { Refusal, Transaction } from "../model/transaction.js";
import type { Value } from "../model/values.js";
import type { RuleChecker } from "../rules/rule-checker.js";

/** One mention of a field. `insert` is set if that operation creates the node. */
interface FieldUse {
  readonly node: NodeId;
  readonly field: string;
  readonly value?: Value;
  readonly insert?: Insert;
}

export class FieldRenamer {
  /** The keys of both maps are a node ID followed by a field name. */
  readonly #reportedNames = new Map<string, string>();
  /** For each field of the retry, its name in the original. Empty until a field is renamed. */
  readonly #originalNames = new Map<string, string>();

  constructor(
    private readonly original: Transaction,
    verdict: Refusal["verdict"] | undefined,
    private readonly rules: RuleChecker,
    private readonly mapNode: (node: NodeId) => NodeId,
  ) {
    if (verdict?.status === "invalid") {
      verdict.renamedFields?.forEach(({ node, name, newName }) =>
        this.#reportedNames.set(node + name, newName),
      );
    }
  }

  /** `operation` is the original's at `index`. */
  renameFields(operation: Operation, index: number): Operation {
    return this.#mapFields(operation, index, (use) => this.#selectName(use));
  }

  #selectName({ node, field, value, insert }: FieldUse): string {
    const reportedName = this.#reportedNames.get(node + field);
    if (value === null && reportedName === undefined) {
      // Only the server can tell it from a migration, which must not remove the new field.
      return field;
    }
    const named = insert?.parent ?? node;
    const target = this.mapNode(named);
    const newName = this.rules.getCurrentFieldName(
      target,
      insert?.name,
      field,
      target === named ? reportedName : undefined,
    );
    return newName === field || this.#reserveName(node, field, newName) ? newName : field;
  }

  /** Returns false if another field of the transaction has `newName`, and would be lost. */
  #reserveName(node: NodeId, name: string, newName: string): boolean {
    const names = this.#originalNames;
    if (names.size === 0) {
      this.original.operations.forEach((operation, index) =>
        this.#mapFields(operation, index, (use) => {
          names.set(use.node + use.field, use.field);
          return use.field;
        }),
      );
    }
    names.set(node + newName, names.get(node + newName) ?? name);
    return names.get(node + newName) === name;
  }

  #mapFields(operation: Operation, index: number, getName: (use: FieldUse) => string): Operation {
    const mapAccess = <T extends FieldUse>(access: T): T => ({ ...access, field: getName(access) });
    const node = findCreatedNode(this.original.id, index, operation);
    if (node && operation.op === "insert") {
      const fields = Object.entries(operation.fields).map(
        ([field, value]) => [getName({ node, field, insert: operation }), value] as const,
      );
      return { ...operation, fields: Object.fromEntries(fields) };
    }
    if ("otherwise" in operation) {
      return { ...mapAccess(operation), otherwise: operation.otherwise.map(mapAccess) };
    }
    return "field" in operation ? mapAccess(operation) : operation;
  }
}
