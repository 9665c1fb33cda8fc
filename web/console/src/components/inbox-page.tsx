import type { AddressQuery } from "../address.js";
import { isAdministrator, requestJson } from "../api.js";
import { explainFailure, REASON_LABELS } from "../explanations.js";
import { useAction, type Notice } from "../hooks.js";
import { useListing } from "../listing.js";
import type { InboxPage as InboxReply, ResolutionReply } from "../replies.js";
import { BulkActions } from "./bulk-actions.js";
import { MissingShardsBanner, NoticeBanner, Pager, ReplyState, SearchForm } from "./controls.js";
import { RefusalCard, type Resolver } from "./refusal-card.js";

const PAGE_SIZE = 20;

export function InboxPage({ query }: { query: AddressQuery }) {
  const filter = { author: query.author, businessKey: query.businessKey, reason: query.reason };
  const { data, error, isLoading, isEmpty, reload, missingShards, startSearch, paging } =
    useListing<InboxReply>(
      "/v1/inbox",
      PAGE_SIZE,
      ({ transactions }) => transactions.length,
      filter,
    );
  const { runAction, isRunning, notice } = useAction(reload);
  const resolveRefusal: Resolver = (action, request, onReply) =>
    runAction(async () => {
      const reply = await requestJson<ResolutionReply>(`/v1/inbox/${action}`, request);
      onReply?.(reply);
      return describeResolution(reply);
    });
  return (
    <>
      <div class="page-heading">
        <h1>Inbox</h1>
        <SearchForm
          labels={{ author: "Exact device name", businessKey: "Business key" }}
          values={query}
          buttonText="Search"
          onSearch={startSearch}
        >
          <select key={query.reason} name="reason" aria-label="Reason">
            <option value="">Any reason</option>
            {Object.entries(REASON_LABELS).map(([reason, label]) => (
              <option key={reason} value={reason} selected={reason === query.reason}>
                {label}
              </option>
            ))}
          </select>
        </SearchForm>
      </div>
      <NoticeBanner notice={notice} />
      <ReplyState data={data} error={error} />
      <MissingShardsBanner shardIds={missingShards} />
      {isEmpty && <p class="card empty">No unresolved transaction was found.</p>}
      <fieldset class="stack" disabled={isRunning || isLoading}>
        {!isEmpty && data && isAdministrator() && (
          <BulkActions key={JSON.stringify(filter)} filter={filter} runAction={runAction} />
        )}
        {data?.transactions.map((refusal) => (
          <RefusalCard key={refusal.transaction} refusal={refusal} onResolve={resolveRefusal} />
        ))}
      </fieldset>
      <Pager {...paging} />
    </>
  );
}

function describeResolution({ verdicts, resolution, conflicts = [] }: ResolutionReply): Notice {
  const outcome = resolution?.dismissed ? "dismissed" : "retried";
  if (resolution && verdicts[0]?.status !== "committed") {
    const author = resolution.resolvedBy.author ?? "Someone else";
    return { text: `${author} had already ${outcome} the transaction.`, isError: true };
  }
  const failure = verdicts.find(({ status }) => status !== "committed");
  if (failure) {
    const subject = resolution ? "The retry committed, but a dependent transaction" : "The request";
    return { text: `${subject} failed. ${explainFailure(failure)}`, isError: true };
  }
  if (conflicts.length > 0) {
    const text = resolution
      ? "The retry committed, but a dependent transaction has conflicts, and stays in the inbox."
      : "Nothing was applied. The card lists the conflicts of the retry.";
    return { text, isError: true };
  }
  const text = resolution?.dismissed ? "The transaction is dismissed." : "The retry committed.";
  return { text, isError: false };
}
