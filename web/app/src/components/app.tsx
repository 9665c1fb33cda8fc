import { foldSearchText, NomadtreeError, type SyncStatus } from "@nomadtree/sdk";
import { useRef, useState } from "preact/hooks";
import { formatError } from "../../../site-support/errors.js";
import { useRoute } from "../../../site-support/route.js";
import { useOrphanedDrafts } from "../drafts.js";
import { formatMoney } from "../format.js";
import {
  SyncStateContext,
  useAutoSync,
  useCurrentMonth,
  useLiveQuery,
  useOutbox,
  useSession,
} from "../hooks.js";
import { listPhotoSaves } from "../photo-saves.js";
import { listAccounts, sumMonth, type Account } from "../sales.js";
import { hasExpiredToken } from "../session.js";
import { AccountPage } from "./account-page.js";
import { OrderPage } from "./order-page.js";
import { OutboxPage } from "./outbox-page.js";
import { PhotoFailures } from "./photo.js";

const CONNECTION_LABELS: Record<SyncStatus["state"], string> = {
  connecting: "Connecting",
  online: "Online",
  offline: "Offline",
  failed: "Not syncing",
};

/** The routes are `#/accounts/ID`, `#/accounts/ID/order` and `#/outbox`. */
export function App({ onSignOut }: { onSignOut: () => void }) {
  const status = useAutoSync();
  const accounts = useLiveQuery(listAccounts);
  const drafts = useOrphanedDrafts(accounts);
  const [section, accountId, subpage] = useRoute();
  const startAccount = useStartAccount(accounts);
  const account = section ? accounts.find(({ id }) => id === accountId) : startAccount;
  const AccountContent = subpage === "order" ? OrderPage : AccountPage;
  return (
    <SyncStateContext.Provider value={status.state}>
      <div class={section ? "app has-page" : "app"}>
        <TopBar status={status} draftCount={drafts.length} onSignOut={onSignOut} />
        <AccountList accounts={accounts} selected={account} />
        {/* A new element for each route resets the scroll position. */}
        <main key={[section, accountId, subpage].join("/")}>
          <a class="back" href="#/">
            ‹ Accounts
          </a>
          {section === "outbox" ? (
            <OutboxPage accounts={accounts} drafts={drafts} />
          ) : account ? (
            <AccountContent key={account.id} account={account} />
          ) : (
            <p class="empty">
              {accounts.length > 0
                ? "This account is no longer on your tablet."
                : "No accounts yet. They arrive with the first sync."}
            </p>
          )}
        </main>
      </div>
    </SyncStateContext.Provider>
  );
}

/** Returns the first account, and keeps it even if a download changes the order of `accounts`. */
function useStartAccount(accounts: Account[]): Account | undefined {
  const selectedId = useRef<Account["id"] | undefined>(undefined);
  const account = accounts.find(({ id }) => id === selectedId.current) ?? accounts[0];
  selectedId.current = account?.id;
  return account;
}

function TopBar(props: { status: SyncStatus; draftCount: number; onSignOut: () => void }) {
  const { status, draftCount, onSignOut } = props;
  const session = useSession();
  const { pending, photos, failures, notices } = useOutbox();
  const photoSaves = listPhotoSaves(session.repName);
  const attentionCount = failures.length + draftCount;
  const isAllCommitted =
    pending.length + photos.length + photoSaves.length + attentionCount === 0 &&
    notices.every(({ state }) => state === "committed");
  const confirmSignOut = () => {
    const question =
      "Sign out? All accounts are removed from this tablet until you sign in again with a network.";
    const unsentCount = new Set([
      ...pending.map(({ id }) => id),
      ...photos.map(({ transaction }) => transaction),
    ]).size;
    const unsentText = `\n\n${unsentCount} saved on this tablet will reach the office only after that.`;
    if (confirm(question + (unsentCount > 0 ? unsentText : ""))) {
      onSignOut();
    }
  };
  return (
    <header class="top-bar">
      <img src="icon.svg" alt="" />
      <strong>Nordane Sales</strong>
      <span class={`connection ${status.state}`} role="status">
        {CONNECTION_LABELS[status.state]}
      </span>
      <a class="outbox-summary" href="#/outbox">
        {attentionCount > 0 && (
          <span class="badge refused">
            {attentionCount} {attentionCount === 1 ? "needs" : "need"} attention
          </span>
        )}
        {pending.length > 0 && <span class="badge saved">{pending.length} saved on tablet</span>}
        {photos.length > 0 && (
          <span class="badge saved">
            {photos.length} {photos.length === 1 ? "photo" : "photos"} to send
          </span>
        )}
        {photoSaves.some(({ failure }) => failure === undefined) && (
          <span class="badge saved">Saving a photo</span>
        )}
        {notices.length > 0 && (
          <span class="badge saved">
            {notices.length} {notices.length === 1 ? "notice" : "notices"}
          </span>
        )}
        {isAllCommitted && <span class="badge committed">All committed</span>}
      </a>
      <span class="rep-name">{session.repName}</span>
      <button onClick={confirmSignOut}>Sign out</button>
      {status.state === "failed" && <SyncFailure error={status.error} />}
      <PhotoFailures />
    </header>
  );
}

function SyncFailure({ error }: { error: unknown }) {
  const { repName } = useSession();
  const isRejected = error instanceof NomadtreeError && error.code === "UNAUTHENTICATED";
  return (
    <p class="error" role="alert">
      {isRejected
        ? `Your sign-in ${hasExpiredToken(repName) ? "has expired" : "is invalid"}. Open a new sign-in link.`
        : `Cannot sync: ${formatError(error)}.`}{" "}
      Your work stays saved on this tablet.
    </p>
  );
}

function MonthlyTotal() {
  const month = useCurrentMonth();
  const { count, total } = useLiveQuery((reader) => sumMonth(reader, month), [month]);
  return (
    <p class="monthly-total">
      This month: <b>{formatMoney(total)}</b> in {count} {count === 1 ? "order" : "orders"}
    </p>
  );
}

function AccountList({ accounts, selected }: { accounts: Account[]; selected?: Account }) {
  const [search, setSearch] = useState("");
  const words = foldSearchText(search).split(" ");
  const matches = accounts.filter(({ title, city }) =>
    words.every((word) => foldSearchText(`${title} ${city}`).includes(word)),
  );
  return (
    <nav aria-label="Accounts">
      {/* Before the first download, a total would lack even the orders in the outbox. */}
      {accounts.length > 0 && <MonthlyTotal />}
      <input
        type="search"
        aria-label="Search accounts"
        placeholder="Search accounts"
        value={search}
        onInput={(event) => setSearch(event.currentTarget.value)}
      />
      {matches.map(({ id, title, city }) => (
        <a key={id} href={`#/accounts/${id}`} aria-current={id === selected?.id}>
          <strong>{title}</strong>
          <small>{city}</small>
        </a>
      ))}
      {accounts.length > 0 && matches.length === 0 && <p class="empty">No account was found.</p>}
    </nav>
  );
}
