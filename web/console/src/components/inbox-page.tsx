import type { AddressQuery } from "../address.js";
import { isAdministrator, requestJson } from "../api.js";
import { explainFailure } from "../explanations.js";
import { useAction, type Notice } from "../hooks.js";
import { useListing } from "../listing.js";
import type { BaseLostReply, InboxPage as InboxReply, ResolutionReply } from "../replies.js";
import { NoticeBanner, Pager, ReplyState, SearchForm } from "./controls.js";
import { RefusalCard, type Resolver } from "./refusal-card.js";

const PAGE_SIZE = 20;
const BASE_LOST_PAGE_SIZE = 200;

export function InboxPage({ query }: { query: AddressQuery }) {
  const { data, error, isLoading, isEmpty, reload, startSearch, paging } = useListing<InboxReply>(
    "/v1/inbox",
    PAGE_SIZE,
    ({ transactions }) => transactions.length,
    { author: query.author, businessKey: query.businessKey },
  );
  const { runAction, isRunning, notice } = useAction(reload);
  const resolveRefusal: Resolver = (action, request, onReply) =>
    runAction(async () => {
      const reply = await requestJson<ResolutionReply>(`/v1/inbox/${action}`, request);
      onReply?.(reply);
      return describeResolution(reply);
    });
  const hasLostBase = data?.transactions.some(({ verdict }) => verdict.error?.code === "BASE_LOST");
  return (
    <>
      <div class="page-heading">
        <h1>Inbox</h1>
        <SearchForm
          labels={{ author: "Exact device name", businessKey: "Business key" }}
          values={query}
          buttonText="Search"
          onSearch={startSearch}
        />
      </div>
      <NoticeBanner notice={notice} />
      <ReplyState data={data} error={error} />
      {isEmpty && <p class="card empty">No unresolved transaction was found.</p>}
      <fieldset class="stack" disabled={isRunning || isLoading}>
        {hasLostBase === true && isAdministrator() && (
          <button onClick={() => runAction(retryBaseLost)}>
            Retry all work that a restore left waiting
          </button>
        )}
        {data?.transactions.map((refusal) => (
          <RefusalCard key={refusal.transaction} refusal={refusal} onResolve={resolveRefusal} />
        ))}
      </fieldset>
      <Pager {...paging} />
    </>
  );
}

async function retryBaseLost(): Promise<Notice> {
  let committedCount = 0;
  let remainingCount = 0;
  let after: string | null | undefined;
  while (after !== null) {
    const request = { after, limit: BASE_LOST_PAGE_SIZE };
    const page = await requestJson<BaseLostReply>("/v1/inbox/retry-base-lost", request);
    committedCount += page.verdicts.length;
    remainingCount += page.remaining.length;
    after = page.nextAfter;
  }
  const text = `Committed: ${committedCount}. Still waiting: ${remainingCount}.`;
  return { text, isError: remainingCount > 0 };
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
