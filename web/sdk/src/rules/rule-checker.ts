import type { Rule, RuleSet } from "../generated/nomadtree/v1/rules_pb.js";
import { OperationKind } from "../generated/nomadtree/v1/transaction_pb.js";
import { NomadtreeError } from "../model/errors.js";
import { applyFieldOperation, findFieldFailure } from "../model/field-rules.js";
import { ROOT_ID, type NodeId } from "../model/ids.js";
import type { Add, Ending, FieldWrite, Insert, Operation } from "../model/operation.js";
import { areEqual, isReference, type Value } from "../model/values.js";
import { isKnownNew } from "../view/effects.js";
import type { Overlay } from "../view/overlay.js";
import { findValue } from "../view/view-node.js";
import { decodeTransactionId } from "../wire/value-codec.js";
import {
  containsValue,
  findDeltaProblem,
  findUseProblem,
  findValueProblem,
} from "./field-constraints.js";
import { PathRules, type FieldConstraint } from "./path-rules.js";

/**
 * Checks the operations of one transaction against the rules of docs/concepts/rules.md, as the Java SDK's
 * `RuleChecker`. A check on data that the device does not carry passes, and the server judges it.
 */
export class RuleChecker {
  readonly #root: PathRules;

  /** @param insertedIds the nodes that the transaction has inserted so far */
  constructor(
    private readonly source: RuleSet,
    private readonly overlay: Overlay,
    private readonly insertedIds: ReadonlySet<NodeId>,
  ) {
    this.#root = PathRules.createRoot(source);
  }

  /** Throws `RULE_VIOLATED`. `createdNode` is the node that an insert or ensure yields. */
  checkOperation(operation: Operation, createdNode: NodeId | undefined): void {
    switch (operation.op) {
      case "insert":
        if (createdNode) {
          this.#checkCreation(OperationKind.INSERT, createdNode, operation);
        }
        break;
      case "ensure":
        if (
          createdNode &&
          !this.overlay.findLiveNode(createdNode) &&
          isKnownNew(this.overlay, operation.parent, operation.name, createdNode)
        ) {
          this.#checkCreation(OperationKind.ENSURE, createdNode, { ...operation, fields: {} });
        }
        break;
      case "set":
      case "repoint":
        this.#checkWrite(OperationKind.SET, operation);
        break;
      case "max":
        this.#checkWrite(OperationKind.MAX, operation);
        break;
      case "min":
        this.#checkWrite(OperationKind.MIN, operation);
        break;
      case "add":
        this.#checkAddition(operation);
        operation.otherwise.forEach((write) => this.#checkWrite(OperationKind.SET, write));
        break;
      case "expect":
        this.#checkExpect(operation.node, operation.field);
        operation.otherwise.forEach((write) => this.#checkWrite(OperationKind.SET, write));
        break;
      case "move":
        this.#checkRelocation(OperationKind.MOVE, operation.node, {
          parent: operation.parent,
        });
        break;
      case "rename":
        this.#checkRelocation(OperationKind.RENAME, operation.node, {
          name: operation.name,
        });
        break;
      case "delete":
      case "merge":
        this.#checkEnding(operation);
        break;
      case "expectChildren":
      case "resolve":
    }
  }

  /**
   * Returns the name that a field of `node` has today.
   *
   * @param childName if given, the field belongs to this child, which need not exist
   * @param reportedName a verdict's new name. It counts if the view lacks the path of `node`, and
   *   some rule still has that renaming
   */
  getCurrentFieldName(
    node: NodeId,
    childName: string | undefined,
    name: string,
    reportedName: string | undefined,
  ): string {
    const rules = this.#findRules(node);
    const candidates = rules
      ? (childName === undefined ? rules : rules.getChild(childName))
          .listConstraints(name)
          .map(({ field }) => field)
      : this.source.rules
          .flatMap(({ fields }) => fields)
          .filter((field) => field.name === name && field.renamedTo === reportedName);
    return candidates.find(({ renamedTo }) => renamedTo)?.renamedTo ?? name;
  }

  #findRules(node: NodeId): PathRules | undefined {
    if (node === ROOT_ID) {
      return this.#root;
    }
    const position = this.overlay.findLiveNode(node)?.position;
    return position && this.#findRules(position.parent)?.getChild(position.name);
  }

  #checkCreation(kind: OperationKind, node: NodeId, { parent, name, fields }: Omit<Insert, "op">) {
    const rules = this.#findRules(parent)?.getChild(name);
    if (!rules) {
      return;
    }
    this.#checkDestination(node, parent, rules);
    this.#checkPermitted(rules, kind, node);
    const values = new Map(Object.entries(fields).filter(([, value]) => value !== null));
    values.forEach((_, field) => this.#checkPermitted(rules, kind, node, field));
    for (const constraint of rules.constraints) {
      const value = values.get(constraint.field.name) ?? null;
      this.#checkProblem(constraint, node, findValueProblem(constraint.field, value));
      const { copyOf } = constraint.field;
      if (
        copyOf &&
        value !== null &&
        !this.#matchesSource(constraint, value, values.get(copyOf.reference))
      ) {
        const source = `field "${copyOf.field}" of the node at ${copyOf.paths[0] ?? ""}`;
        this.#checkProblem(
          constraint,
          node,
          `must equal ${source} that field "${copyOf.reference}" pins`,
        );
      }
    }
  }

  #matchesSource({ field }: FieldConstraint, value: Value, reference: Value | undefined): boolean {
    if (!isReference(reference) || !reference.pinned) {
      return false;
    }
    const sourceValue = this.#readValue(reference.ref, field.copyOf?.field ?? "");
    return (
      sourceValue === undefined ||
      (areEqual(sourceValue, value) && (this.#findRules(reference.ref)?.isSourceOf(field) ?? true))
    );
  }

  #checkWrite(kind: OperationKind, { node, field, value }: FieldWrite): void {
    for (const constraint of this.#checkFieldAccess(kind, node, field)) {
      this.#checkProblem(constraint, node, findValueProblem(constraint.field, value));
      // A removal would leave the value under the new name. An administrator migrates it.
      if (constraint.field.renamedTo && !this.source.isForAdministrator) {
        this.#checkProblem(constraint, node, findUseProblem(constraint.field));
      }
    }
  }

  #checkAddition(add: Add): void {
    const { node, field } = add;
    for (const constraint of this.#checkFieldAccess(OperationKind.ADD, node, field)) {
      this.#checkProblem(constraint, node, findDeltaProblem(constraint.field, add.delta));
      const current = this.#readValue(node, field);
      // If the operation's own guard fails, it adds nothing.
      if (current !== undefined && !findFieldFailure(add, current)) {
        const sum = applyFieldOperation(add, current) ?? null;
        this.#checkProblem(constraint, node, findValueProblem(constraint.field, sum));
      }
    }
  }

  #checkExpect(node: NodeId, field: string): void {
    const rules = this.source.isForAdministrator ? undefined : this.#findRules(node);
    for (const constraint of rules?.listConstraints(field) ?? []) {
      this.#checkProblem(constraint, node, findUseProblem(constraint.field));
    }
  }

  /** Checks the seals and the permission of a write, and returns the constraints on its value. */
  #checkFieldAccess(kind: OperationKind, node: NodeId, field: string): FieldConstraint[] {
    const rules = this.#findRules(node);
    if (!rules) {
      return [];
    }
    this.#checkUnsealed(node);
    this.#checkPermitted(
      rules,
      this.insertedIds.has(node) ? OperationKind.INSERT : kind,
      node,
      field,
    );
    const problem = "belongs to a copy, which only an insert can write";
    this.#rejectBy(rules.findCopyRule(field), `${describeField(node, field)} ${problem}`);
    return rules.listConstraints(field);
  }

  #checkRelocation(kind: OperationKind, node: NodeId, change: { parent?: NodeId; name?: string }) {
    const position = this.overlay.findLiveNode(node)?.position;
    const rules = this.#findRules(node);
    if (!position || !rules) {
      return;
    }
    this.#checkUnsealed(node);
    this.#checkPermitted(rules, kind, node);
    const { parent, name } = { ...position, ...change };
    const destination = this.#findRules(parent)?.getChild(name);
    if (destination) {
      this.#checkDestination(node, parent, destination);
      this.#checkPermitted(destination, kind, node);
      this.#checkSameRules(node, rules, destination);
    }
  }

  #checkEnding(operation: Ending): void {
    const { node } = operation;
    const rules = this.#findRules(node);
    if (!rules) {
      return;
    }
    this.#checkSubtreeUnsealed(node, rules);
    this.#checkPermitted(
      rules,
      operation.op === "merge" ? OperationKind.MERGE : OperationKind.DELETE,
      node,
    );
    const into = operation.op === "merge" && operation.withChildren ? operation.into : undefined;
    const destination = into && this.#findRules(into);
    if (into && destination) {
      this.#checkSubtreeUnsealed(into, destination);
      this.#checkPermitted(destination, OperationKind.MERGE, into);
      this.#checkSameRules(node, rules, destination);
    }
  }

  #checkPermitted(rules: PathRules, kind: OperationKind, node: NodeId, field?: string): void {
    const target = field === undefined ? `node ${node}` : describeField(node, field);
    const name = OperationKind[kind].toLowerCase();
    this.#rejectBy(
      rules.findDenyingRule(kind, field),
      `this token may not use ${name} on ${target}`,
    );
  }

  #checkSameRules(node: NodeId, rules: PathRules, destination: PathRules): void {
    const rule = this.source.isForAdministrator ? undefined : rules.findBypassedRule(destination);
    this.#rejectBy(rule, `the subtree of node ${node} would move to a path with other rules`);
  }

  /** A seal on a field does not keep a node from getting to its path. */
  #checkDestination(node: NodeId, parent: NodeId, { rules }: PathRules): void {
    this.#checkUnsealed(parent);
    this.#rejectBy(
      rules.find(({ seal }) => seal?.field === ""),
      `node ${node} is sealed`,
    );
  }

  #checkSubtreeUnsealed(node: NodeId, rules: PathRules): void {
    this.#checkUnsealed(node);
    this.#rejectBy(rules.findSealBelow(), `node ${node} can have sealed descendants`);
  }

  #checkUnsealed(node: NodeId): void {
    const isSealed = ({ seal }: Rule) => {
      const value =
        seal && !this.insertedIds.has(node) ? this.#readValue(node, seal.field) : undefined;
      return (
        seal && (seal.field === "" || (value !== undefined && containsValue(seal.values, value)))
      );
    };
    this.#rejectBy(this.#findRules(node)?.rules.find(isSealed), `node ${node} is sealed`);
    const parent = this.overlay.findParent(node);
    if (parent) {
      this.#checkUnsealed(parent);
    }
  }

  #readValue(node: NodeId, field: string): Value | undefined {
    return findValue(this.overlay.findLiveNode(node), field);
  }

  #checkProblem({ rule, field }: FieldConstraint, node: NodeId, problem: string | undefined): void {
    if (problem !== undefined) {
      this.#rejectBy(rule, `${describeField(node, field.name)} ${problem}`);
    }
  }

  /** Throws unless `rule` is undefined. */
  #rejectBy(rule: Rule | undefined, problem: string): void {
    if (rule) {
      const { version, commit } = this.source;
      const origin = `${commit?.author ?? ""} committed in transaction ${decodeTransactionId(commit?.transaction)}`;
      throw new NomadtreeError(
        "RULE_VIOLATED",
        `${problem} (rule "${rule.name}" of version ${version}, which ${origin})`,
      );
    }
  }
}

function describeField(node: NodeId, field: string): string {
  return `field "${field}" of node ${node}`;
}
