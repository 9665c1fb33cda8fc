import type { AddressQuery } from "../address.js";
import { formatTarget } from "../api.js";
import { formatAge, formatTime } from "../format.js";
import { useReply } from "../hooks.js";
import { useListing } from "../listing.js";
import type { DevicePage, TransactionPage } from "../replies.js";
import { MissingShardsBanner, Pager, ReplyState, SearchForm } from "./controls.js";
import { TransactionCard } from "./transaction-card.js";

const PAGE_SIZE = 10;

/** Finds transactions of any verdict, newest first. */
export function TransactionsPage({ query }: { query: AddressQuery }) {
  const { author, businessKey } = query;
  const search = { author, businessKey, id: query.id?.toLowerCase(), order: "newest" };
  const { data, error, isEmpty, missingShards, startSearch, paging } = useListing<TransactionPage>(
    "/v1/transactions",
    PAGE_SIZE,
    ({ transactions }) => transactions.length,
    search,
  );
  const criteria = Object.entries({
    "device name": author,
    "business key": businessKey,
    ID: query.id,
  })
    .flatMap(([label, text]) => (text === undefined ? [] : `the ${label} “${text}”`))
    .join(" and ");
  return (
    <>
      <div class="page-heading">
        <h1>Transactions</h1>
        <SearchForm
          labels={{
            author: "Exact device name",
            businessKey: "Business key",
            id: "Transaction ID",
          }}
          values={query}
          buttonText="Search"
          onSearch={startSearch}
        />
      </div>
      <ReplyState data={data} error={error} />
      <MissingShardsBanner shardIds={missingShards} />
      {author !== undefined && <LastSync subject={author} />}
      {isEmpty && (
        <p class="card empty">
          {criteria === ""
            ? "No transaction has arrived."
            : `No transaction has exactly ${criteria}. Check the spelling and letter case. If they are right, it can still be in the outbox of a device that has not synced since.`}
        </p>
      )}
      {data?.transactions.map((event) => (
        <TransactionCard key={event.transaction} event={event} />
      ))}
      <Pager {...paging} />
    </>
  );
}

function LastSync({ subject }: { subject: string }) {
  const { data } = useReply<DevicePage>(formatTarget("/v1/devices", { subject }));
  const millis = Date.parse(data?.devices[0]?.lastSyncTime ?? "");
  return data ? (
    <p class="muted">
      {Number.isNaN(millis)
        ? `No sync of ${subject} is recorded.`
        : `The last recorded sync of ${subject} was at ${formatTime(millis)} (${formatAge(millis)}).`}
    </p>
  ) : null;
}
