import { requestJson } from "../api.js";
import { explainFailure } from "../explanations.js";
import { useAction, useListing, type Notice } from "../hooks.js";
import type { InboxPage as InboxReply, ResolutionReply } from "../replies.js";
import { NoticeBanner, Pager, ReplyState, SearchForm } from "./controls.js";
import { RefusalCard } from "./refusal-card.js";

const PAGE_SIZE = 20;

export function InboxPage() {
  const { data, error, isLoading, isEmpty, reload, startSearch, paging } = useListing<InboxReply>(
    "/v1/inbox",
    PAGE_SIZE,
    ({ transactions }) => transactions.length,
  );
  const { runAction, isRunning, notice } = useAction(reload);
  const resolveRefusal = (action: "retry" | "dismiss", request: object) =>
    runAction(async () => describeResolution(await requestJson(`/v1/inbox/${action}`, request)));
  return (
    <>
      <div class="page-heading">
        <h1>Inbox</h1>
        <SearchForm
          labels={{ author: "Exact device name", businessKey: "Business key" }}
          buttonText="Search"
          onSearch={startSearch}
        />
      </div>
      <NoticeBanner notice={notice} />
      <ReplyState data={data} error={error} />
      {isEmpty && <p class="card empty">No unresolved transaction was found.</p>}
      <fieldset class="stack" disabled={isRunning || isLoading}>
        {data?.transactions.map((refusal) => (
          <RefusalCard key={refusal.transaction} refusal={refusal} onResolve={resolveRefusal} />
        ))}
      </fieldset>
      <Pager {...paging} />
    </>
  );
}

function describeResolution({ verdicts, resolution }: ResolutionReply): Notice {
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
  const text = resolution?.dismissed ? "The transaction is dismissed." : "The retry committed.";
  return { text, isError: false };
}
