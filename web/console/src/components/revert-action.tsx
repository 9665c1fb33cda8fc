import { useState } from "preact/hooks";
import { requestJson } from "../api.js";
import { useAction } from "../hooks.js";
import type { RevertResult } from "../replies.js";
import { ErrorBanner, NodeLink } from "./controls.js";
import { OperationText } from "./operation-text.js";

/** Reverses a committed transaction, after a dry run that the user confirms. */
export function RevertAction(props: {
  transaction: string;
  isReverted: boolean;
  onRevert: () => void;
}) {
  const { transaction } = props;
  const [result, setResult] = useState<RevertResult>();
  const { runAction, isRunning, notice } = useAction(() => undefined);
  const sendRequest = (dryRun: boolean) =>
    runAction(async () => {
      const body = { transaction, dryRun, plan: dryRun ? undefined : result?.plan };
      const [reply] = (await requestJson<{ results: RevertResult[] }>("/v1/revert", body)).results;
      setResult(reply);
      if (reply?.revert) {
        props.onRevert();
      }
      return undefined;
    });
  const awaitsConfirmation =
    result?.outcome === "planChanged" || (result?.outcome === "reverted" && result.revert === null);
  return (
    <section class="revert" aria-label="Revert">
      <ErrorBanner text={notice?.text} />
      {result && <ResultText result={result} />}
      <div class="buttons">
        {result === undefined && !props.isReverted && (
          <button disabled={isRunning} onClick={() => sendRequest(true)}>
            Revert…
          </button>
        )}
        {awaitsConfirmation && (
          <>
            <button onClick={() => setResult(undefined)}>Cancel</button>
            <button class="primary" disabled={isRunning} onClick={() => sendRequest(false)}>
              Confirm
            </button>
          </>
        )}
      </div>
    </section>
  );
}

function ResultText({ result }: { result: RevertResult }) {
  const { outcome, revert, message, operationCount, operations, sparedCount, spared } = result;
  const counts = `Operations: ${operationCount}. Spared changes: ${sparedCount}.`;
  const summaries = {
    reverted: `${revert === null ? "Dry run" : "Reverted"}. ${counts}`,
    alreadyReverted: "It has already been reverted.",
    planChanged: `Nothing was reverted, because the tree has changed. New dry run. ${counts}`,
    unchanged: `Nothing is left to revert. ${counts}`,
    failed: `It cannot be reverted: ${message ?? ""}`,
  };
  return (
    <>
      <p>
        <b>{summaries[outcome]}</b>
      </p>
      {operations.map((operation, index) => (
        <OperationText key={index} operation={operation} isCommitted={revert !== null} />
      ))}
      <OmittedCount count={operationCount - operations.length} noun="operations" />
      {spared.map(({ node, path, field, reason }, index) => (
        <p key={index}>
          Spares{" "}
          <NodeLink id={node}>
            <code>{path}</code>
          </NodeLink>{" "}
          {field}: {reason}
        </p>
      ))}
      <OmittedCount count={sparedCount - spared.length} noun="spared changes" />
    </>
  );
}

function OmittedCount({ count, noun }: { count: number; noun: string }) {
  return count > 0 ? (
    <p>
      <b>
        Further {noun} that are not listed: {count}.
      </b>
    </p>
  ) : null;
}
