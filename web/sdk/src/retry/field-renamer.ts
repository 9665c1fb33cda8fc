/** Gives replayed fields their current names, as the Java SDK's `FieldRenamer`. */
import { Decimal } from "../model/decimal.js";
import type { NodeId } from "../model/ids.js";
import { findCreatedNode, type Insert, type Operation } from "../model/operation.js";
import type { Refusal, RenamedField, Transaction } from "../model/transaction.js";
import type { Value } from "../model/values.js";
import type { RuleChecker } from "../rules/rule-checker.js";
import type { Overlay } from "../view/overlay.js";
import { findValue } from "../view/view-node.js";

/** One mention of a field. `insert` is set if that operation creates the node. */
interface FieldUse {
  readonly node: NodeId;
  readonly field: string;
  readonly value?: Value;
  readonly insert?: Insert;
}

export class FieldRenamer {
  /** The keys of all collections are a node ID followed by a field name. */
  readonly #reportedFields = new Map<string, RenamedField>();
  /**
   * The fields that the original removes or sets to a number. The migration would undo that in the
   * new field, because it copies or adds the old value. A max or min counts too, since it needs
   * that value.
   */
  readonly #resetFields = new Set<string>();
  /** Decided at the first use of each reset field, so that all its uses have one name. */
  readonly #awaitsMigrationByField = new Map<string, boolean>();
  /** For each field of the retry, its name in the original. Empty until a field is renamed. */
  readonly #originalNames = new Map<string, string>();

  constructor(
    private readonly original: Transaction,
    verdict: Refusal["verdict"] | undefined,
    private readonly rules: RuleChecker,
    private readonly overlay: Overlay,
    private readonly mapNode: (node: NodeId) => NodeId,
  ) {
    if (verdict?.status === "invalid") {
      verdict.renamedFields
        ?.toReversed()
        .forEach((field) => this.#reportedFields.set(field.node + field.name, field));
    }
    for (const set of original.operations) {
      if (
        set.op === "max" ||
        set.op === "min" ||
        (set.op === "set" && (set.value === null || set.value instanceof Decimal))
      ) {
        this.#resetFields.add(set.node + set.field);
      }
    }
  }

  /** `operation` is the original's at `index`. */
  renameFields(operation: Operation, index: number): Operation {
    return this.#mapFields(operation, index, (use) => this.#selectName(use));
  }

  #selectName(use: FieldUse): string {
    const { node, field, value, insert } = use;
    const reportedName = this.#reportedFields.get(node + field)?.newName;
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
    const keepsName =
      newName === field ||
      this.#awaitsMigration(use, target) ||
      !this.#reserveName(node, field, newName);
    return keepsName ? field : newName;
  }

  /** The verdict decides if the view does not carry the old field of `target`. */
  #awaitsMigration({ node, field, insert }: FieldUse, target: NodeId): boolean {
    const key = node + field;
    if (this.#resetFields.has(key) && !this.#awaitsMigrationByField.has(key)) {
      const value = insert ? null : findValue(this.overlay.findLiveNode(target), field);
      const isReported = this.#reportedFields.get(key)?.hasValue ?? false;
      this.#awaitsMigrationByField.set(key, value === undefined ? isReported : value !== null);
    }
    return this.#awaitsMigrationByField.get(key) ?? false;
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
