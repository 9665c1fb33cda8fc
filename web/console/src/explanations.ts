import type { Verdict } from "./replies.js";

const GUARD_FAILURES: Record<string, string> = {
  NODE_ENDED: "A node that it needs had been deleted or merged.",
  NAME_TAKEN: "Another node had taken the name.",
  VALUE_CHANGED: "The field had been given another value.",
  POSITION_CHANGED: "The node had been moved or renamed.",
  CYCLE: "The node would have become its own ancestor.",
  WRONG_TYPE: "The field held a value of another type.",
  BOUND_BROKEN: "The result would have been outside its bounds.",
  PREDICATE_FALSE: "The field did not have the expected value.",
  CHILDREN_CHANGED: "The set of children had changed.",
  UNSEEN_CHANGE: "It would have removed a change that its author had not seen.",
  ALREADY_RESOLVED: "That transaction had already been retried or dismissed.",
  NODE_MISSING: "It names a node that never existed.",
  NODE_REDIRECTED: "It names a node that the retry of work which it needs has redirected.",
};

/** The values of the inbox's filter `reason`. */
export const REASON_LABELS: Record<string, string> = {
  BASE_LOST: "Waits after a restore",
  SUCCESSOR_CONFLICT: "Conflicts with later work",
  DEPENDS_ON: "Depends on failed work",
  NODE_ENDED: "Node deleted or merged",
  NODE_MISSING: "Node missing",
  NODE_REDIRECTED: "Node redirected",
  NAME_TAKEN: "Name taken",
  VALUE_CHANGED: "Value changed",
  POSITION_CHANGED: "Position changed",
  CHILDREN_CHANGED: "Children changed",
  UNSEEN_CHANGE: "Unseen change",
  BOUND_BROKEN: "Bound broken",
  PREDICATE_FALSE: "Expectation false",
  WRONG_TYPE: "Wrong type",
  CYCLE: "Cycle",
  NOT_AUTHORIZED: "Not authorized",
  DEVICE_REVOKED: "Device revoked",
  RULE_VIOLATED: "Rule violated",
  HISTORY_PRUNED: "History pruned",
  FAILED_BEFORE_RESTORE: "Failed before a restore",
  LIMIT_EXCEEDED: "Limit exceeded",
  MALFORMED: "Malformed",
};

/** Returns one sentence that says why a transaction did not commit. */
export function explainFailure({ dependsOn, error, guardFailure = "" }: Verdict): string {
  if (typeof dependsOn === "string") {
    return `It depends on the failed transaction ${dependsOn}.`;
  }
  return error
    ? `Invalid: ${error.message}`
    : (GUARD_FAILURES[guardFailure] ?? "Its guard was false.");
}
