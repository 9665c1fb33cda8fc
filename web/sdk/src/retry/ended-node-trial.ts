import { GuardError } from "../model/errors.js";
import { isEnsured, type NodeId } from "../model/ids.js";
import { findCreatedNode, mapNodes, type Operation } from "../model/operation.js";
import type { Refusal, Transaction } from "../model/transaction.js";
import type { LocalView } from "../view/local-view.js";

/**
 * Returns a function that throws for an operation which needs the node that `verdict` has found
 * ended. A device has no tombstones, so its view takes that node for one that it does not carry.
 */
export function createEndedNodeTrial(
  original: Transaction,
  verdict: Refusal["verdict"] | undefined,
  view: LocalView,
): (operation: Operation) => void {
  const node = verdict && findEndedNode(original, verdict, view);
  const isDeleted = verdict?.status === "refused" && verdict.conflict.op === "delete";
  return (operation) => {
    if (
      node &&
      listRequiredNodes(operation).includes(node) &&
      (isDeleted || !isForwardable(operation, node))
    ) {
      throw new GuardError("NODE_ENDED", `node ${node} is deleted or merged`);
    }
  };
}

/**
 * `verdict` does not say which node of its operation had ended. One that `view` shows can be that
 * node if `view` is older than the conflict, or if an ensure has reopened it.
 */
function findEndedNode(
  { id, operations }: Transaction,
  verdict: Refusal["verdict"],
  view: LocalView,
): NodeId | undefined {
  const failed = operations[verdict.operationIndex];
  if (
    !failed ||
    verdict.guardFailure !== "NODE_ENDED" ||
    verdict.status !== "refused" ||
    verdict.dependsOn ||
    verdict.conflict.transaction === id
  ) {
    return undefined;
  }
  const { conflict } = verdict;
  const isLive = (each: NodeId) => Boolean(view.overlay.findLiveNode(each));
  const required = listRequiredNodes(failed);
  const named = required.find((each) => each === conflict.node);
  const isStale = view.watermark < conflict.commitTimestamp;
  const [node, other] = named
    ? [named]
    : required.filter((each) => isStale || isEnsured(each) || !isLive(each));
  const isOwn = operations.some((each, index) => findCreatedNode(id, index, each) === node);
  return node && !other && !isOwn && !isEnsured(node) && !isLive(node) ? node : undefined;
}

function listRequiredNodes(operation: Operation): NodeId[] {
  const nodes = new Set<NodeId>();
  mapNodes(
    operation,
    (node) => {
      nodes.add(node);
      return node;
    },
    (pinned) => pinned,
  );
  return [...nodes];
}

function isForwardable(operation: Operation, node: NodeId): boolean {
  return "node" in operation && operation.node === node
    ? operation.op === "add" || (operation.op === "expect" && operation.otherwise.length > 0)
    : operation.op !== "merge";
}
