import { useState } from "preact/hooks";
import type { AddressQuery } from "../address.js";
import { requestJson } from "../api.js";
import type { Notice } from "../hooks.js";
import type { BulkPage, BulkResult } from "../replies.js";
import { TransactionLink } from "./controls.js";

const MAX_LISTED_RESULTS = 20;

const ACTIONS = {
  retry: { label: "Retry all", verb: "committed" },
  skip: { label: "Retry all without conflicting writes", verb: "committed" },
  dismiss: { label: "Dismiss all", verb: "dismissed" },
};

type Action = keyof typeof ACTIONS;

interface Summary {
  action: Action;
  through?: string;
  resolvedCount: number;
  unresolvedCount: number;
  skippedCount: number;
  firstResults: BulkResult[];
}

/** Applies an action to all entries that match `filter`, after a dry run that the user confirms. */
export function BulkActions(props: {
  filter: AddressQuery;
  runAction: (action: () => Promise<Notice | undefined>) => void;
}) {
  const { filter, runAction } = props;
  const [dryRun, setDryRun] = useState<Summary>();
  const hasFilter = Object.values(filter).some(Boolean);
  const startDryRun = (action: Action) =>
    runAction(async () => {
      setDryRun(undefined);
      setDryRun(await runPages(action, { ...filter, dryRun: true }));
      return undefined;
    });
  const applyAction = ({ action, through }: Summary) =>
    runAction(async () => {
      setDryRun(undefined);
      const summary = await runPages(action, { ...filter, through });
      return { text: describeSummary(summary, "were"), isError: summary.unresolvedCount > 0 };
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
      {dryRun && (
        <>
          <p>
            <b>Dry run.</b> {describeSummary(dryRun, "would be")}
          </p>
          {dryRun.firstResults.map((result) => (
            <ResultLine key={result.transaction} result={result} />
          ))}
          <div class="buttons">
            <button onClick={() => setDryRun(undefined)}>Cancel</button>
            <button
              class="primary"
              disabled={dryRun.resolvedCount === 0}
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

/** Follows the pages of `/v1/inbox/bulk`, and keeps only counts and the first results. */
async function runPages(action: Action, request: object): Promise<Summary> {
  const summary: Summary = {
    action,
    resolvedCount: 0,
    unresolvedCount: 0,
    skippedCount: 0,
    firstResults: [],
  };
  let after: string | null | undefined;
  while (after !== null) {
    const body = { action, through: summary.through, ...request, after };
    const page = await requestJson<BulkPage>("/v1/inbox/bulk", body);
    for (const result of page.results) {
      const isResolved = result.outcome === "committed" || result.outcome === "dismissed";
      summary.resolvedCount += Number(isResolved);
      summary.unresolvedCount += Number(result.outcome === "unresolved");
      summary.skippedCount += result.skipped.length;
    }
    summary.firstResults = [...summary.firstResults, ...page.results].slice(0, MAX_LISTED_RESULTS);
    summary.through = page.through;
    after = page.nextAfter;
  }
  return summary;
}

function describeSummary(summary: Summary, tense: "were" | "would be"): string {
  const { action, resolvedCount, unresolvedCount, skippedCount } = summary;
  const skips = action === "skip" ? ` Skipped operations: ${skippedCount}.` : "";
  return `Transactions that ${tense} ${ACTIONS[action].verb}: ${resolvedCount}.${skips} Left in the inbox: ${unresolvedCount}.`;
}
