import { useState } from "preact/hooks";
import { formatAddress } from "../address.js";
import { explainFailure } from "../explanations.js";
import type { Operation, TransactionEvent } from "../replies.js";
import { Badge, Timestamp, TransactionLink } from "./controls.js";
import { CurrentState } from "./current-state.js";
import { OperationText } from "./operation-text.js";
import { FailureSides } from "./refusal-card.js";

const TONES = { committed: "good", refused: "warning", invalid: "bad" } as const;
const MAX_SHOWN_NODE_COUNT = 3;
const OPERATIONS_PER_PAGE = 100;

/** A transaction's verdict, what became of a failed one, and its nodes as they are now. */
export function TransactionCard({ event }: { event: TransactionEvent }) {
  const { author, uploader, metadata, verdict } = event;
  const isCommitted = verdict.status === "committed";
  const operations = isCommitted ? event.effects : event.operations;
  const nodeIds = listMainNodes(operations);
  const [visibleCount, setVisibleCount] = useState(OPERATIONS_PER_PAGE);
  return (
    <article class="card transaction">
      <header>
        <Badge tone={TONES[verdict.status]}>{verdict.status}</Badge>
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
            {explainFailure(verdict)} <Outcome event={event} />
          </p>
          {verdict.conflict && <FailureSides refusal={event} />}
        </>
      )}
      {nodeIds.slice(0, MAX_SHOWN_NODE_COUNT).map((id) => (
        <CurrentState key={id} id={id} />
      ))}
      {operations.length === 0 ? (
        <p class="muted">It changed no node, or its operations are past the retention period.</p>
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
    </article>
  );
}

function Outcome({ event: { resolution, author, metadata } }: { event: TransactionEvent }) {
  if (!resolution) {
    const search = { author, businessKey: metadata.businessKey ?? undefined };
    return (
      <b>
        It waits in the <a href={formatAddress("inbox", search)}>inbox</a>.
      </b>
    );
  }
  const { transaction, author: resolver, commitTimestamp } = resolution.resolvedBy;
  return (
    <b>
      <TransactionLink id={transaction}>
        {resolution.dismissed ? "Dismissed" : "Retried and committed"}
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
