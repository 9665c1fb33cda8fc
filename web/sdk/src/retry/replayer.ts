/** Makes a failed transaction again, as the Java SDK's `Replayer`. */
import { dequal } from "dequal";
import { checkFormat, checkSynchronous, GuardError, NomadtreeError } from "../model/errors.js";
import { drawAddedId, isEnsured, type NodeId } from "../model/ids.js";
import { hashValue } from "../model/observed-hash.js";
import { checkOperationFormat } from "../model/operation-format.js";
import { findCreatedNode, listNodes, mapNodes, type Operation } from "../model/operation.js";
import {
  getFirstAttempt,
  isWaiting,
  type Refusal,
  type Transaction,
} from "../model/transaction.js";
import { areIdentical, createLiveReference } from "../model/values.js";
import { TransactionBuilder } from "../transaction-builder.js";
import { observeOperation, predictFallback } from "../view/observations.js";
import type { TransactionDraft } from "../view/transaction-draft.js";
import { findValue } from "../view/view-node.js";
import type { CurrentFacts, RetryConflict } from "./conflict.js";
import { createEndedNodeTrial } from "./ended-node-trial.js";
import { FieldRenamer } from "./field-renamer.js";
import { ReplayTrial, type Comparison } from "./replay-trial.js";
import { RetryRedirects } from "./retry-redirects.js";

const SUCCESSOR_CONFLICT = {
  failure: "SUCCESSOR_CONFLICT",
  message: "work that had followed it before the restore has already written the same data",
} as const;

type Body = (transaction: TransactionBuilder) => unknown;

/**
 * What a person changes in a retry, and consents to. `replacements` needs the latest attempt's ID.
 * The callbacks are synchronous, and run in each preview and in the retry.
 */
export interface Amendments {
  /** Uses the value wherever the transaction or a dependent names the key; not in callbacks. */
  readonly redirects?: ReadonlyMap<NodeId, NodeId>;
  /**
   * By operation index: its replacement, or null to skip it. The first node that replaces an insert
   * takes its ID.
   */
  readonly replacements?: ReadonlyMap<number, Body | null>;
  /** Adds operations at the end. */
  readonly append?: Body;
  /**
   * The `consentToken` of each conflict whose operation may overwrite or discard what it lists. If
   * the view displays something else by the time of the retry, the operation is a conflict again.
   */
  readonly consent?: readonly string[];
}

/** What the retry of `transaction` may differ in. */
interface Plan extends Omit<Amendments, "redirects"> {
  readonly transaction: Transaction;
  /** Only if a person has seen it. */
  readonly verdict?: Refusal["verdict"];
}

/**
 * Makes the retries of a failed transaction and of its dependents, and tries each operation on the
 * draft's view. A draft for which it returns conflicts must be discarded.
 */
export class Replayer {
  readonly #redirects: RetryRedirects;
  /** The nodes that a skipped operation or an omitted dependent was to create. */
  readonly #omittedIds = new Set<NodeId | undefined>();
  /** Whether the work waits after a restore. It can then only skip or apply its operations. */
  #isWaiting = false;

  constructor(redirects?: Amendments["redirects"]) {
    this.#redirects = new RetryRedirects(redirects);
  }

  /**
   * Makes a person's retry, which is consent to overwrite the refusal's `foundValue`. It must be the
   * first replay.
   */
  replayAmended(refusal: Refusal, amendments: Amendments, draft: TransactionDraft) {
    amendments.replacements?.forEach((_, index) => checkAmendable(refusal.transaction, index));
    this.#isWaiting = isWaiting(refusal.verdict);
    if (!this.#isWaiting) {
      this.#redirects.inheritRedirects(refusal);
    } else if (amendments.redirects?.size) {
      throw createAmendmentRefused(refusal.transaction);
    }
    return this.#replayPlan({ ...amendments, ...refusal }, draft);
  }

  /** Makes the retry of a dependent of the first replay. It consents to nothing. */
  replayDependent(
    transaction: Transaction,
    draft: TransactionDraft,
    dependencyRedirects?: Refusal["dependencyRedirects"],
  ) {
    let isQueued = false;
    try {
      this.#redirects.checkDependencyRedirects(transaction, dependencyRedirects);
      const conflicts = this.#replayPlan({ transaction }, draft);
      isQueued = conflicts.length === 0;
      return conflicts;
    } finally {
      if (!isQueued) {
        transaction.operations.forEach((operation, index) =>
          this.#omittedIds.add(findCreatedNode(transaction.id, index, operation)),
        );
      }
    }
  }

  #replayPlan(plan: Plan, draft: TransactionDraft): RetryConflict[] {
    const attempt = new Attempt(plan, this.#redirects, this.#omittedIds, draft, this.#isWaiting);
    const conflicts = attempt.run();
    return conflicts.length > 0 ? conflicts : this.#listUsesOfOmittedNodes(plan, attempt);
  }

  /**
   * A view takes such a node for one that it does not carry, and a commit accepts a pin of it.
   * Anyone can have created an ensured one.
   */
  #listUsesOfOmittedNodes({ transaction, replacements }: Plan, attempt: Attempt): RetryConflict[] {
    return transaction.operations.flatMap((operation, operationIndex) => {
      if (replacements?.has(operationIndex)) {
        return [];
      }
      const node = listNodes(operation)
        .map(attempt.mapNode)
        .find((id) => this.#omittedIds.has(id) && !isEnsured(id));
      if (!node) {
        return [];
      }
      const message = `the retry leaves out the work that creates node ${node}`;
      return {
        operationIndex,
        operation,
        failure: "NODE_MISSING",
        message,
        current: {},
        consentToken: undefined,
      };
    });
  }
}

class Attempt {
  readonly mapNode: (node: NodeId) => NodeId;
  readonly #trial: ReplayTrial;
  readonly #checkEndedNode: (operation: Operation) => void;
  readonly #conflicts: RetryConflict[] = [];
  /** The node that the current operation of the original created, until the retry creates it. */
  #formerId: NodeId | undefined;
  /** The node that stands for `#formerId`, unless the retry creates that node. */
  #substitute: NodeId | undefined;

  constructor(
    private readonly plan: Plan,
    private readonly redirects: RetryRedirects,
    private readonly omittedIds: Set<NodeId | undefined>,
    private readonly draft: TransactionDraft,
    private readonly isWaitingWork: boolean,
  ) {
    this.mapNode = redirects.beginReplay(plan.transaction);
    this.#trial = new ReplayTrial(draft);
    this.#checkEndedNode = createEndedNodeTrial(plan.transaction, plan.verdict, draft.view);
  }

  run(): RetryConflict[] {
    const { draft } = this;
    const { transaction: original, replacements, append } = this.plan;
    if (original.hasUnknownFields) {
      throw new NomadtreeError(
        "UNSUPPORTED_VERSION",
        `transaction ${original.id} has an operation with an unknown field; update the SDK`,
      );
    }
    checkFormat(
      original.operations.length > 0,
      `transaction ${original.id} is a placeholder without operations, so it cannot be retried here`,
    );
    // The person has chosen the nodes of an amendment, so no redirect applies.
    const builder = new TransactionBuilder(draft, (operation) => {
      if (this.isWaitingWork) {
        throw createAmendmentRefused(original);
      }
      return this.#appendOperation(operation);
    });
    draft.metadata = original.metadata;
    draft.firstAttempt = getFirstAttempt(original);
    if (!original.firstAttempt) {
      draft.append({ op: "resolve", transaction: original.id, dismissed: false });
    }
    const renamer =
      draft.rules && !this.isWaitingWork
        ? new FieldRenamer(
            original,
            this.plan.verdict,
            draft.rules,
            draft.view.overlay,
            this.mapNode,
          )
        : undefined;
    original.operations.forEach((operation, index) => {
      this.#formerId = findCreatedNode(original.id, index, operation);
      if (replacements?.has(index)) {
        checkSynchronous(replacements.get(index)?.(builder));
      } else if (operation.isErased) {
        this.#conflicts.push({
          operationIndex: index,
          operation: this.#mapNodes(operation),
          failure: "VALUE_ERASED",
          message: "an erasure has removed its value, so skip or replace it",
          current: {},
          consentToken: undefined,
        });
      } else {
        const renamed = renamer?.renameFields(operation, index) ?? operation;
        // The feed takes a replayed resolve for that of an earlier attempt.
        const isAddedResolve =
          original.firstAttempt !== undefined &&
          index > 0 &&
          operation.op === "resolve" &&
          !operation.isReplayed;
        this.#replayOperation(index, { ...this.#mapNodes(renamed), isReplayed: !isAddedResolve });
      }
      if (this.#formerId && this.#substitute) {
        this.redirects.recordCreation(this.#formerId, this.#substitute);
      } else {
        this.omittedIds.add(this.#formerId);
      }
      this.#substitute = undefined;
    });
    this.#formerId = undefined;
    checkSynchronous(append?.(builder));
    draft.redirects = this.redirects.listRedirects();
    return this.#conflicts;
  }

  /** A failing operation is applied too, so that later ones are tried as after a consent. */
  #replayOperation(operationIndex: number, operation: Operation): void {
    const error = this.#findGuardError(operation);
    const comparison = this.#trial.compareOperation(operation);
    const addConflict = (
      { failure, message }: Pick<RetryConflict, "failure" | "message">,
      current: RetryConflict["current"] = {},
      consentToken?: string,
    ) =>
      this.#conflicts.push({ operationIndex, operation, failure, message, current, consentToken });
    if (error) {
      addConflict(error);
    } else if (this.plan.verdict?.waiting?.conflictingIndexes.includes(operationIndex)) {
      // Any other operation conflicts only with the end of its node, which no consent passes.
      const acceptsConsent =
        operation.op === "expect"
          ? operation.otherwise.length > 0
          : !["insert", "expectChildren"].includes(operation.op);
      const consentToken = acceptsConsent
        ? this.#createConsentToken(operationIndex, operation)
        : undefined;
      if (consentToken && this.plan.consent?.includes(consentToken)) {
        this.#appendConsented(operation);
        return;
      }
      const current = comparison?.current ?? this.#readCurrentValue(operation);
      addConflict(SUCCESSOR_CONFLICT, current, consentToken);
    } else if (comparison) {
      const consentToken = this.#createConsentToken(operationIndex, operation);
      const isNamed = this.#isNamed(operationIndex, comparison);
      const original = this.plan.transaction.operations[operationIndex];
      // A redirected edit is another one than the refusal named.
      const overwritesFoundValue =
        isNamed &&
        isFoundValue(comparison.current, this.plan.verdict) &&
        dequal(original && listNodes(original), listNodes(operation));
      if (overwritesFoundValue || this.plan.consent?.includes(consentToken)) {
        this.#appendConsented(operation);
        return;
      }
      // A replay that the server has failed depends on more than the view displays.
      if (
        !comparison.passes ||
        this.#trial.endsReferencedNode(operation) ||
        (isNamed && original?.isReplayed)
      ) {
        addConflict(comparison, comparison.current, consentToken);
      }
    }
    this.#appendOperation(this.#renewPrediction(operation));
  }

  #appendConsented(operation: Operation): void {
    this.draft.appendConsented({ ...operation, isReplayed: false });
    this.#trial.recordOperation(operation);
  }

  #readCurrentValue(operation: Operation): CurrentFacts {
    const { overlay } = this.draft.view;
    return "field" in operation
      ? { value: findValue(overlay.findLiveNode(operation.node), operation.field) }
      : {};
  }

  #renewPrediction(operation: Operation): Operation {
    return "otherwise" in operation && operation.otherwise.length > 0
      ? { ...operation, predictsFallback: predictFallback(this.draft.view.overlay, operation) }
      : operation;
  }

  #findGuardError(operation: Operation): GuardError | undefined {
    checkOperationFormat(operation, this.draft.insertedIds);
    try {
      this.draft.view.guards.checkOperation(operation);
      this.#checkEndedNode(operation);
      return undefined;
    } catch (error) {
      if (error instanceof GuardError) {
        return error;
      }
      throw error;
    }
  }

  /** Returns whether the verdict says that the operation failed by what its author observed. */
  #isNamed(index: number, { failure }: Comparison): boolean {
    const { verdict } = this.plan;
    return (
      verdict?.operationIndex === index &&
      verdict.guardFailure === failure &&
      !verdict.dependsOn &&
      !this.isWaitingWork
    );
  }

  #createConsentToken(index: number, operation: Operation): string {
    // The list of observed nodes changes with the watermark although the view displays the same.
    const properties = Object.entries(observeOperation(this.draft.view.overlay, operation))
      .filter(
        ([key, value]) => !["observedNodes", "carriesSubtree"].includes(key) && value !== undefined,
      )
      .sort(([left], [right]) => (left < right ? -1 : 1));
    return `${index}-${hashValue(JSON.stringify(properties))}`;
  }

  /**
   * The first insert that replaces an insert takes its ID, unless other work has taken one of the
   * IDs. Otherwise the last ensured node, or else the first inserted one, stands for the operation's
   * node.
   */
  #appendOperation(requested: Operation): NodeId | undefined {
    const formerId = this.#formerId;
    let operation = requested;
    if (requested.op === "insert") {
      const keepsId = formerId && !isEnsured(formerId) && !this.#hasTakenId();
      const id = keepsId
        ? formerId
        : drawAddedId(getFirstAttempt(this.plan.transaction), requested);
      operation = { ...requested, id };
    }
    const createdNode = operation.isReplayed
      ? this.draft.appendReplayed(operation)
      : this.draft.append(operation);
    this.#trial.recordOperation(operation);
    if (createdNode && createdNode === formerId) {
      this.redirects.recordCreation(formerId, createdNode);
      this.#formerId = undefined;
    } else if (createdNode && (!this.#substitute || isEnsured(createdNode))) {
      this.#substitute = createdNode;
    }
    return createdNode;
  }

  /** Returns whether the verdict says that other work has a node ID of the original. */
  #hasTakenId(): boolean {
    const { verdict } = this.plan;
    return (
      verdict?.status === "invalid" &&
      verdict.error.code === "MALFORMED" &&
      verdict.guardFailure === "NAME_TAKEN" &&
      !verdict.dependsOn &&
      !this.isWaitingWork
    );
  }

  #mapNodes(operation: Operation): Operation {
    return mapNodes(operation, this.mapNode);
  }
}

function createAmendmentRefused({ id }: Transaction): NomadtreeError {
  return new NomadtreeError(
    "AMENDMENT_REFUSED",
    `transaction ${id} waits after a restore, so its retry can only skip or apply its operations; to redirect or change it, dismiss it and enter the work again`,
  );
}

function isFoundValue({ value, parent, name }: CurrentFacts, verdict: Plan["verdict"]): boolean {
  const current = parent ? createLiveReference(parent) : (name ?? value);
  const found = verdict?.status === "refused" ? verdict.foundValue : undefined;
  return current !== undefined && found !== undefined && areIdentical(current, found);
}

function checkAmendable({ operations }: Transaction, index: number): void {
  const operation = operations[index];
  checkFormat(
    operation !== undefined,
    `operation index ${index} is outside 0..${operations.length - 1}`,
  );
  checkFormat(
    operation.op !== "resolve",
    `operation ${index} is a resolve, which keeps the original from committing twice`,
  );
}
