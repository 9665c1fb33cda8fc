import { checkFormat, checkLimit } from "./errors.js";
import { MAX_SUBSCRIPTION_PATHS } from "./limits.js";
import { parsePath } from "./paths.js";

/** A subtree that a device carries. */
export interface Subscription {
  readonly path: string;
  /** The number of levels below `path`: 0 is the node alone. Undefined means all. */
  readonly depth?: number | undefined;
  /** Absolute paths below `path`, each carried without fields and children. */
  readonly excludedPaths?: readonly string[];
}

/** What remains of a subscription at one node. All paths are relative to that node. */
interface Rule {
  readonly path: readonly string[];
  readonly depth: number;
  readonly exclusions: readonly (readonly string[])[];
}

const MAX_UINT32 = 2 ** 32 - 1;

/**
 * What a device carries at and below one node: the union of its subscriptions, as an automaton
 * over child names. A node is carried if it has a scope.
 */
export class Scope {
  /** The node's ID and name alone. */
  static readonly STUB = new Scope([]);
  /** The node with its fields, and no children. */
  static readonly FIELDS = new Scope([{ path: [], depth: 0, exclusions: [] }]);
  /** The whole subtree. */
  static readonly ALL = new Scope([{ path: [], depth: Infinity, exclusions: [] }]);

  /** False for a mere ancestor of a subscription, and for an excluded node. */
  readonly carriesFields: boolean;
  readonly carriesAllChildren: boolean;
  readonly carriesWholeSubtree: boolean;
  /** The rules that have reached their path, and so apply to children of any name. */
  readonly #reachedRules: Rule[] = [];
  readonly #rulesByNextName = new Map<string, Rule[]>();

  private constructor(rules: readonly Rule[]) {
    for (const rule of rules) {
      const [nextName] = rule.path;
      if (nextName !== undefined) {
        const siblings = this.#rulesByNextName.get(nextName) ?? [];
        siblings.push(rule);
        this.#rulesByNextName.set(nextName, siblings);
      } else if (rule.exclusions.every((exclusion) => exclusion.length > 0)) {
        this.#reachedRules.push(rule);
      }
    }
    this.carriesFields = this.#reachedRules.length > 0;
    this.carriesAllChildren = this.#reachedRules.some((rule) => rule.depth > 0);
    this.carriesWholeSubtree = this.#reachedRules.some(
      (rule) => rule.depth === Infinity && rule.exclusions.length === 0,
    );
  }

  /** Returns the scope of the root, or throws `MALFORMED` or `LIMIT_EXCEEDED`. */
  static from(subscriptions: readonly Subscription[]): Scope {
    const pathCount = subscriptions.reduce(
      (count, subscription) => count + 1 + (subscription.excludedPaths?.length ?? 0),
      0,
    );
    checkLimit("count of subscription paths", pathCount, MAX_SUBSCRIPTION_PATHS);
    return new Scope(subscriptions.map(parseRule));
  }

  get carriesAnyChild(): boolean {
    return this.carriesAllChildren || this.#rulesByNextName.size > 0;
  }

  /** Returns the scope of the child called `name` (empty if unnamed), unless it is not carried. */
  findChild(name: string): Scope | undefined {
    if (this.carriesWholeSubtree) {
      return this;
    }
    const rules = [
      ...this.#reachedRules.filter((rule) => rule.depth > 0),
      ...(this.#rulesByNextName.get(name) ?? []),
    ];
    return rules.length === 0 ? undefined : new Scope(rules.map((rule) => descend(rule, name)));
  }
}

function parseRule({ path, depth, excludedPaths = [] }: Subscription): Rule {
  checkFormat(
    depth === undefined || (Number.isInteger(depth) && depth >= 0 && depth <= MAX_UINT32),
    `depth ${String(depth)} of subscription ${path} is not an unsigned 32-bit integer`,
  );
  const names = parsePath(path);
  const exclusions = excludedPaths.map((excludedPath) => {
    const exclusion = parsePath(excludedPath);
    checkFormat(
      exclusion.length > names.length && names.every((name, level) => name === exclusion[level]),
      `excluded path ${excludedPath} is not below ${path}`,
    );
    return exclusion;
  });
  return { path: names, depth: depth ?? Infinity, exclusions };
}

function descend(rule: Rule, name: string): Rule {
  return {
    path: rule.path.slice(1),
    depth: rule.path.length > 0 ? rule.depth : rule.depth - 1,
    exclusions: rule.exclusions.filter((path) => path[0] === name).map((path) => path.slice(1)),
  };
}
