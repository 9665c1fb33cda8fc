import { useState } from "preact/hooks";
import { formatAddress } from "../address.js";
import { isAdministrator } from "../api.js";
import { explainFailure } from "../explanations.js";
import { useReply } from "../hooks.js";
import { useTransaction } from "../listing.js";
import type { Operation, TransactionEvent } from "../replies.js";
import { listReverts } from "../reverts.js";
import { Badge, Timestamp, TransactionLink } from "./controls.js";
import { CurrentState } from "./current-state.js";
import { OperationText } from "./operation-text.js";
import { FailureSides } from "./refusal-card.js";
import { RevertAction } from "./revert-action.js";

const TONES = { committed: "good", refused: "warning", invalid: "bad" } as const;
const PRUNED_RETRY = {
  badge: "retried",
  tone: "neutral",
  outcome: "with unknown effects",
  text: "This retry committed, but can have skipped any operation. Its operations are past the retention period, so check the tree.",
} as const;
const MAX_SHOWN_NODE_COUNT = 3;
const OPERATIONS_PER_PAGE = 100;

/** A transaction's verdict, what became of a failed one, and its nodes as they are now. */
export function TransactionCard({ event }: { event: TransactionEvent }) {
  const { author, uploader, metadata, verdict } = event;
  const isCommitted = verdict.status === "committed";
  const operations = isCommitted ? event.effects : event.operations;
  const isUnresolvedPath = verdict.error?.code === "NOT_FOUND" && operations.length === 0;
  const emptyResolution = findEmptyResolution(event);
  const nodeIds = listMainNodes(operations);
  const [visibleCount, setVisibleCount] = useState(OPERATIONS_PER_PAGE);
  const reverts = useReply(event.transaction, async (id) => (isCommitted ? listReverts(id) : []));
  const [revert] = reverts.data ?? [];
  const isRedone = (reverts.data ?? []).length % 2 === 0;
  return (
    <article class="card transaction">
      <header>
        <Badge tone={emptyResolution?.tone ?? TONES[verdict.status]}>
          {emptyResolution?.badge ?? verdict.status}
        </Badge>
        {revert !== undefined && (
          <Badge tone="warning">{isRedone ? "reverted and redone" : "reverted"}</Badge>
        )}
        <h2>
          {metadata.label ?? "Transaction"} {metadata.businessKey}
        </h2>
        <span>
          by <b>{author}</b>
          {uploader !== author && ` (retried by ${uploader})`}, arrived{" "}
          <Timestamp value={event.timestamp} />
        </span>
        <code class="muted">{event.transaction}</code>
      </header>
      {!isCommitted && (
        <>
          <p>
            {explainFailure(verdict)}{" "}
            {event.resolution ? (
              <Outcome resolution={event.resolution} />
            ) : (
              !isUnresolvedPath && <InboxLink event={event} />
            )}
          </p>
          {verdict.conflict && <FailureSides refusal={event} />}
        </>
      )}
      {revert !== undefined && (
        <p>
          A later transaction has reversed it, except for any changes that it spared.{" "}
          <TransactionLink id={revert}>Open the revert</TransactionLink>
        </p>
      )}
      {reverts.error !== undefined && (
        <p class="muted">It is unknown whether it has been reverted. {reverts.error}</p>
      )}
      {verdict.firstCommitTimestamp !== undefined && (
        <p>
          A restore lost its first commit, at <Timestamp value={verdict.firstCommitTimestamp} />.
          {verdict.newFallbacks &&
            ` Unlike then, the operations ${verdict.newFallbacks.join(", ")} ran their fallbacks.`}
        </p>
      )}
      {nodeIds.slice(0, MAX_SHOWN_NODE_COUNT).map((id) => (
        <CurrentState key={[id, revert].join()} id={id} />
      ))}
      {operations.length === 0 ? (
        <p class="muted">
          {emptyResolution?.text ??
            (isCommitted
              ? "It changed no node, or its operations are past the retention period."
              : "The server does not have its operations.")}
        </p>
      ) : (
        <details>
          <summary>
            Operations ({operations.length.toLocaleString("en")})
            {nodeIds.length > MAX_SHOWN_NODE_COUNT && ", with links to its other nodes"}
          </summary>
          {operations.slice(0, visibleCount).map((operation, index) => (
            <OperationText key={index} operation={operation} isCommitted={isCommitted} />
          ))}
          {visibleCount < operations.length && (
            <button class="link" onClick={() => setVisibleCount(2 * visibleCount)}>
              Show more
            </button>
          )}
        </details>
      )}
      {isCommitted && operations.length > 0 && isAdministrator() && (
        <RevertAction
          transaction={event.transaction}
          isReverted={revert !== undefined}
          onRevert={reverts.reload}
        />
      )}
    </article>
  );
}

/** Describes a dismissal or retry that lists no effects, and returns undefined for any other event. */
function findEmptyResolution(event: TransactionEvent) {
  const { verdict, effects, resolves, metadata } = event;
  if (verdict.status !== "committed" || effects.length > 0) {
    return undefined;
  }
  const unapplied = {
    badge: "not applied",
    tone: "warning",
    outcome: "without any effect",
  } as const;
  // After the retention period, only the label identifies a dismissal, and `firstAttempt` a retry.
  if (metadata.label === "dismissal" || resolves.some(({ dismissed }) => dismissed)) {
    return { ...unapplied, text: "It dismissed a failed transaction, which was not applied." };
  }
  if (resolves.length > 0) {
    return { ...unapplied, text: "It retried a failed transaction, and changed no node." };
  }
  return event.firstAttempt === event.transaction ? undefined : PRUNED_RETRY;
}

/** The inbox lists work under the author of its first attempt. */
function InboxLink({ event }: { event: TransactionEvent }) {
  const author = useTransaction(event.firstAttempt).event?.author;
  const search = { author, businessKey: event.metadata.businessKey ?? undefined };
  return (
    <b>
      It waits in the <a href={formatAddress("inbox", search)}>inbox</a>.
    </b>
  );
}

function Outcome({ resolution }: { resolution: NonNullable<TransactionEvent["resolution"]> }) {
  const { transaction, author: resolver, commitTimestamp } = resolution.resolvedBy;
  const { event } = useTransaction(transaction);
  const result = event && ` ${findEmptyResolution(event)?.outcome ?? "and committed"}`;
  return (
    <b>
      <TransactionLink id={transaction}>
        {resolution.dismissed ? "Dismissed" : `Retried${result ?? ""}`}
      </TransactionLink>{" "}
      by {resolver}, <Timestamp value={commitTimestamp} />.
    </b>
  );
}

/** Returns the top nodes of the inserted subtrees, such as an order, or else the edited nodes. */
function listMainNodes(operations: Operation[]): string[] {
  const inserts = operations.filter(({ op }) => op === "insert");
  const insertedIds = new Set(inserts.map(({ id }) => id));
  const main =
    inserts.length > 0 ? inserts.filter(({ parent }) => !insertedIds.has(parent)) : operations;
  return [...new Set(main.flatMap(({ id, node }) => id ?? node ?? []))];
}
