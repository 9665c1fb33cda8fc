/** Finds the rules at a path, as the Java SDK's `PathRules`. */
import { dequal } from "dequal";
import type { FieldRule, Rule, RuleSet } from "../generated/nomadtree/v1/rules_pb.js";
import type { OperationKind } from "../generated/nomadtree/v1/transaction_pb.js";
import { parsePath } from "../model/paths.js";

/** The part of a pattern that is left to match below some node. */
interface Pattern {
  readonly rule: Rule;
  /** The field whose source it matches. Undefined for a path of the rule itself. */
  readonly copy?: FieldRule;
  readonly names: readonly string[];
}

export interface FieldConstraint {
  readonly rule: Rule;
  readonly field: FieldRule;
}

export class PathRules {
  /** Those whose path matches the node, in their order. */
  readonly rules: readonly Rule[];
  readonly constraints: readonly FieldConstraint[];

  private constructor(private readonly patterns: readonly Pattern[]) {
    const matches = patterns.filter((pattern) => !pattern.copy && matchesNode(pattern));
    this.rules = [...new Set(matches.map(({ rule }) => rule))];
    this.constraints = this.rules.flatMap((rule) => rule.fields.map((field) => ({ rule, field })));
  }

  static createRoot({ rules }: RuleSet): PathRules {
    return new PathRules(
      rules.flatMap((rule) => [
        ...rule.paths.map((path) => ({ rule, names: parsePath(path) })),
        ...rule.fields.flatMap((copy) =>
          (copy.copyOf?.paths ?? []).map((path) => ({ rule, copy, names: parsePath(path) })),
        ),
      ]),
    );
  }

  getChild(name: string): PathRules {
    return new PathRules(
      this.patterns.flatMap((pattern) => {
        const [first, ...names] = pattern.names;
        if (first === "**") {
          return [pattern];
        }
        return first === "*" || first === name ? [{ ...pattern, names }] : [];
      }),
    );
  }

  listConstraints(name: string): FieldConstraint[] {
    return this.constraints.filter(({ field }) => field.name === name);
  }

  /** Returns a rule that makes the field a copy, or the reference of one. */
  findCopyRule(name: string): Rule | undefined {
    return this.constraints.findLast(
      ({ field }) => field.copyOf && (field.name === name || field.copyOf.reference === name),
    )?.rule;
  }

  /** Returns undefined if `kind` is permitted: on `field`, unless that is undefined. */
  findDenyingRule(kind: OperationKind, field?: string): Rule | undefined {
    const matchesField = (name: string) =>
      name.endsWith("*") ? field?.startsWith(name.slice(0, -1)) : field === name;
    const isPermitted = this.rules
      .flatMap(({ allow }) => allow?.permissions ?? [])
      .some(
        (each) => each.kind === kind && (field === undefined || each.fields.some(matchesField)),
      );
    return isPermitted ? undefined : this.rules.findLast(({ allow }) => allow);
  }

  isSourceOf(field: FieldRule): boolean {
    return this.patterns.some((pattern) => pattern.copy === field && matchesNode(pattern));
  }

  /** Returns a rule that can seal a descendant. */
  findSealBelow(): Rule | undefined {
    return this.patterns.find(({ rule, copy, names }) => !copy && rule.seal && names.length > 0)
      ?.rule;
  }

  /**
   * Returns a rule that a move to `destination` would bypass. The subtree would gain rules for
   * fields that nobody has checked, or lose a seal.
   */
  findBypassedRule(destination: PathRules): Rule | undefined {
    return (
      destination.#findRuleMissingFrom(
        this,
        ({ fields, seal }) => fields.length > 0 || seal?.field === "",
      ) ?? this.#findRuleMissingFrom(destination, ({ seal }) => seal !== undefined)
    );
  }

  /** An allowance for descendants counts too, unless one for this node has permitted the move. */
  #findRuleMissingFrom(other: PathRules, condition: (rule: Rule) => boolean): Rule | undefined {
    const isRestricted = this.rules.some(({ allow }) => allow);
    const isBypassed = (rule: Rule) =>
      condition(rule) || (rule.allow !== undefined && !isRestricted);
    const isInOther = ({ rule, names }: Pattern) =>
      other.patterns.some((each) => !each.copy && each.rule === rule && dequal(each.names, names));
    return this.patterns.find((each) => !each.copy && isBypassed(each.rule) && !isInOther(each))
      ?.rule;
  }
}

function matchesNode({ names }: Pattern): boolean {
  return names.length === 0 || names[0] === "**";
}
