import { useState } from "preact/hooks";
import { isAdministrator } from "../api.js";
import { useEndedNode } from "../ended-node.js";
import { explainFailure } from "../explanations.js";
import type { Operation, Refusal, ResolutionReply } from "../replies.js";
import { Badge, FieldValue, NodeLink, Timestamp } from "./controls.js";
import { LaterWriteList } from "./later-writes.js";
import { OperationText } from "./operation-text.js";
import { RetryConflicts } from "./retry-conflicts.js";

const OPERATIONS_PER_PAGE = 100;

export type Resolver = (
  action: "retry" | "dismiss",
  request: object,
  onReply?: (reply: ResolutionReply) => void,
) => void;

/** The newest attempt of failed work, beside the operation that it conflicts with. */
export function RefusalCard({ refusal, onResolve }: { refusal: Refusal; onResolve: Resolver }) {
  const { transaction, author, metadata, verdict, operations } = refusal;
  const [skip, setSkip] = useState<number[]>([]);
  const [replacement, setReplacement] = useState("");
  const [trial, setTrial] = useState<ResolutionReply>();
  const [consent, setConsent] = useState<number[]>([]);
  const endedNode = useEndedNode(refusal, findFailedOperation(refusal));
  const redirects = endedNode !== null && replacement !== "" ? { [endedNode]: replacement } : {};
  const conflicts = trial?.conflicts?.filter((each) => each.transaction === transaction) ?? [];
  const hasNewerValue = conflicts.some((each) => each.operationIndex === verdict.operationIndex);

  // A consent covers only the snapshot that the card shows, and only with the same amendments.
  const retry = () =>
    onResolve(
      "retry",
      { transaction, skip, redirects, ...(consent.length > 0 && { consent, base: trial?.base }) },
      (reply) => {
        setTrial(reply);
        setConsent([]);
      },
    );
  const clearTrial = () => {
    setTrial(undefined);
    setConsent([]);
  };
  const changeSkip = (indexes: number[]) => {
    setSkip(indexes);
    clearTrial();
  };
  return (
    <article class="card refusal">
      <header>
        <Badge tone={verdict.status === "refused" || verdict.waiting ? "warning" : "bad"}>
          {verdict.waiting ? "waiting" : verdict.status}
        </Badge>
        <h2>
          {metadata.label ?? "Transaction"} {metadata.businessKey}
        </h2>
        <span>{explainFailure(verdict)}</span>
      </header>
      <FailureSides refusal={refusal} />
      {verdict.conflictingIndexes && (
        <p>
          Work that had followed it has written the same data. Skip or allow each of the operations{" "}
          {verdict.conflictingIndexes.join(", ")}.
        </p>
      )}
      {verdict.foundValue !== undefined && !hasNewerValue && (
        <p>
          A retry overwrites <FieldValue value={verdict.foundValue} />
        </p>
      )}
      {operations.length === 0 && (
        <p>The server does not have its operations, so it can only be dismissed.</p>
      )}
      {operations.length > (verdict.waiting ? 0 : 1) && (
        <OperationList refusal={refusal} skip={skip} onSkip={changeSkip} />
      )}
      {conflicts.length > 0 && (
        <RetryConflicts
          conflicts={conflicts}
          operations={operations}
          consent={consent}
          onConsent={setConsent}
        />
      )}
      {operations.length > 0 && <LaterWriteList transaction={transaction} />}
      {isAdministrator() && (
        <footer>
          {endedNode !== null && !verdict.waiting && (
            <label>
              Instead of <NodeLink id={endedNode}>the deleted node</NodeLink>, use
              <input
                placeholder="Path or node ID"
                onInput={(event) => {
                  setReplacement(event.currentTarget.value.trim());
                  clearTrial();
                }}
              />
            </label>
          )}
          <button
            onClick={() =>
              confirm(`Dismiss this transaction of ${author}? It will never be applied.`) &&
              onResolve("dismiss", { transaction })
            }
          >
            Dismiss
          </button>
          {operations.length > 0 && (
            <button
              class="primary"
              disabled={conflicts.some(
                (each) => each.allowsConsent && !consent.includes(each.operationIndex),
              )}
              onClick={() =>
                confirm(
                  "Apply this transaction, and those that depend on it, to the current tree?",
                ) && retry()
              }
            >
              Retry{skip.length > 0 && ` without ${skip.length} of its operations`}
            </button>
          )}
        </footer>
      )}
    </article>
  );
}

/** The failed operation beside the committed one that it conflicts with. */
export function FailureSides({ refusal }: { refusal: Refusal }) {
  const { transaction, author } = refusal;
  const failed = findFailedOperation(refusal);
  return (
    <div class="sides">
      <section class="failed" aria-label="Failed operation">
        <h3>
          Sent by <b>{author}</b>, <Timestamp value={refusal.timestamp} />
        </h3>
        {failed && <OperationText operation={failed} />}
        <code class="muted">{transaction}</code>
      </section>
      <Conflict refusal={refusal} />
    </div>
  );
}

function findFailedOperation({ operations, verdict }: Refusal): Operation | undefined {
  return operations.find(({ operationIndex }) => operationIndex === verdict.operationIndex);
}

function Conflict({ refusal: { verdict, conflictOperation } }: { refusal: Refusal }) {
  const { conflict } = verdict;
  return conflict ? (
    <section class="committed" aria-label="Conflicting operation">
      <h3>
        Committed first by <b>{conflict.author}</b>, <Timestamp value={conflict.commitTimestamp} />
      </h3>
      <OperationText
        operation={
          conflictOperation ?? {
            ...conflict,
            node: conflict.node ?? undefined,
            transaction: undefined,
          }
        }
      />
      <code class="muted">{conflict.transaction}</code>
    </section>
  ) : (
    <section class="muted">No committed operation conflicts with it.</section>
  );
}

function OperationList(props: {
  refusal: Refusal;
  skip: number[];
  onSkip: (indexes: number[]) => void;
}) {
  const { refusal, skip, onSkip } = props;
  const [visibleCount, setVisibleCount] = useState(OPERATIONS_PER_PAGE);
  const { operationIndex: failedIndex, conflictingIndexes = [failedIndex] } = refusal.verdict;
  const visible = refusal.operations.filter(
    ({ operationIndex }) =>
      operationIndex < visibleCount || conflictingIndexes.includes(operationIndex),
  );
  return (
    // The retry of an invalid transaction can run all operations with the administrator's grants.
    <details open={refusal.verdict.status === "invalid"}>
      <summary>All {refusal.operations.length.toLocaleString("en")} operations</summary>
      {visible.map((operation) => {
        const index = operation.operationIndex;
        const others = skip.filter((each) => each !== index);
        return (
          <div key={index} class={conflictingIndexes.includes(index) ? "listed failed" : "listed"}>
            <label>
              <input
                type="checkbox"
                disabled={!isAdministrator()}
                checked={skip.includes(index)}
                onChange={(event) =>
                  onSkip(event.currentTarget.checked ? [...others, index] : others)
                }
              />
              Skip {index}
            </label>
            <OperationText operation={operation} />
          </div>
        );
      })}
      {visible.length < refusal.operations.length && (
        <button class="link" onClick={() => setVisibleCount(2 * visibleCount)}>
          Show more
        </button>
      )}
    </details>
  );
}
