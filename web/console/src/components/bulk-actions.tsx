import { useState } from "preact/hooks";
import type { AddressQuery } from "../address.js";
import { requestJson } from "../api.js";
import type { Notice } from "../hooks.js";
import type { BulkPage, BulkResult } from "../replies.js";
import { TransactionLink } from "./controls.js";

const PAGE_SIZE = 1000;
const LISTED_RESULT_STEP = 100;

const ACTIONS = {
  retry: { label: "Retry all", verb: "committed" },
  skip: { label: "Retry all without conflicting writes", verb: "committed" },
  dismiss: { label: "Dismiss all", verb: "dismissed" },
};

type Action = keyof typeof ACTIONS;

interface Run {
  action: Action;
  results: BulkResult[];
}

/** Applies an action to all entries that match `filter`, after a dry run that the user confirms. */
export function BulkActions(props: {
  filter: AddressQuery;
  runAction: (action: () => Promise<Notice | undefined>) => void;
}) {
  const { filter, runAction } = props;
  const [dryRun, setDryRun] = useState<Run>();
  const [changedResults, setChangedResults] = useState<BulkResult[]>([]);
  const hasFilter = Object.values(filter).some(Boolean);
  const startDryRun = (action: Action) =>
    runAction(async () => {
      setDryRun(undefined);
      setChangedResults([]);
      setDryRun({ action, results: await loadDryRun(action, filter) });
      return undefined;
    });
  const applyAction = (shown: Run) =>
    runAction(async () => {
      setDryRun(undefined);
      const results = await confirmDryRun(shown);
      setChangedResults(results.filter(isUnresolved));
      const run = { ...shown, results: [...results, ...shown.results.filter(isUnresolved)] };
      return { text: describeRun(run, "were"), isError: run.results.some(isUnresolved) };
    });
  return (
    <section class="card bulk" aria-label="Bulk actions">
      <div class="buttons">
        {(Object.keys(ACTIONS) as Action[]).map((action) => (
          <button
            key={action}
            disabled={action !== "retry" && !hasFilter}
            onClick={() => startDryRun(action)}
          >
            {ACTIONS[action].label}…
          </button>
        ))}
        {!hasFilter && <span class="muted">Search first to skip or dismiss in bulk.</span>}
      </div>
      {changedResults.length > 0 && (
        <>
          <p>
            <b>These entries have changed since the dry run, and stay in the inbox.</b>
          </p>
          <ResultList results={changedResults} />
        </>
      )}
      {dryRun && (
        <>
          <p>
            <b>Dry run.</b> {describeRun(dryRun, "would be")}
          </p>
          <ResultList results={dryRun.results} />
          <div class="buttons">
            <button onClick={() => setDryRun(undefined)}>Cancel</button>
            <button
              class="primary"
              disabled={!dryRun.results.some(isResolved)}
              onClick={() => applyAction(dryRun)}
            >
              Confirm
            </button>
          </div>
        </>
      )}
    </section>
  );
}

function ResultList({ results }: { results: BulkResult[] }) {
  const [listedCount, setListedCount] = useState(LISTED_RESULT_STEP);
  return (
    <>
      {results.slice(0, listedCount).map((result) => (
        <ResultLine key={result.transaction} result={result} />
      ))}
      {results.length > listedCount && (
        <div class="buttons">
          <b>Further entries that are not listed: {results.length - listedCount}.</b>
          <button onClick={() => setListedCount(listedCount + LISTED_RESULT_STEP)}>
            List more
          </button>
        </div>
      )}
    </>
  );
}

function ResultLine({ result }: { result: BulkResult }) {
  const { transaction, author, businessKey, outcome, skipped, message } = result;
  return (
    <p>
      <TransactionLink id={transaction}>{businessKey ?? transaction}</TransactionLink> by {author}:{" "}
      {message ?? outcome}
      {skipped.length > 0 && `, without the operations ${skipped.join(", ")}`}
    </p>
  );
}

function isResolved({ outcome }: BulkResult): boolean {
  return outcome === "committed" || outcome === "dismissed";
}

function isUnresolved({ outcome }: BulkResult): boolean {
  return outcome === "unresolved";
}

async function loadDryRun(action: Action, filter: AddressQuery): Promise<BulkResult[]> {
  const results: BulkResult[] = [];
  let page: BulkPage | undefined;
  do {
    const position = { through: page?.through, after: page?.nextAfter, limit: PAGE_SIZE };
    const body = { action, ...filter, ...position, dryRun: true };
    page = await requestJson<BulkPage>("/v1/inbox/bulk", body);
    results.push(...page.results);
  } while (page.nextAfter !== null);
  return results;
}

/** Sends the attempts that the dry run would resolve, with the operations that it would skip. */
async function confirmDryRun({ action, results: shown }: Run): Promise<BulkResult[]> {
  const confirmed = shown
    .filter(isResolved)
    .map(({ transaction, skipped }) => ({ transaction, skipped }));
  const results: BulkResult[] = [];
  while (results.length < confirmed.length) {
    const entries = confirmed.slice(results.length, results.length + PAGE_SIZE);
    results.push(...(await requestJson<BulkPage>("/v1/inbox/bulk", { action, entries })).results);
  }
  return results;
}

function describeRun({ action, results }: Run, tense: "were" | "would be"): string {
  const skippedCount = results.reduce((count, { skipped }) => count + skipped.length, 0);
  const skips = action === "skip" ? ` Skipped operations: ${skippedCount}.` : "";
  return `Transactions that ${tense} ${ACTIONS[action].verb}: ${results.filter(isResolved).length}.${skips} Left in the inbox: ${results.filter(isUnresolved).length}.`;
}
