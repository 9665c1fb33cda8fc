import { useAddress, useReloadCount, type Address } from "../address.js";
import { ApiError, signOut } from "../api.js";
import { formatError } from "../../../site-support/errors.js";
import { findHorizon, listProblems, useOverview, type Overview } from "../overview.js";
import { ClusterPage } from "./cluster-page.js";
import { Badge, ErrorBanner } from "./controls.js";
import { DevicesPage } from "./devices-page.js";
import { ErasuresPage } from "./erasures-page.js";
import { FindPage } from "./find-page.js";
import { InboxPage } from "./inbox-page.js";
import { SignInPage } from "./sign-in-page.js";
import { TransactionsPage } from "./transactions-page.js";
import { TreePage } from "./tree-page.js";

const PAGE_TITLES = {
  cluster: "Cluster",
  transactions: "Transactions",
  tree: "Tree",
  find: "Find",
  devices: "Devices",
  inbox: "Inbox",
  erasures: "Erasures",
};

/** The navigation around the page that the address names. */
export function Shell() {
  const address = useAddress();
  const reloadCount = useReloadCount();
  const { overview, error } = useOverview();
  if (error instanceof ApiError && [401, 403].includes(error.status)) {
    return <SignInPage error={`The token was rejected: ${error.message}`} />;
  }
  return (
    <>
      <header class="top-bar">
        <img src="icon.svg" alt="" />
        <strong>nomadtree</strong>
        <nav>
          {Object.entries(PAGE_TITLES).map(([name, title]) => (
            <a key={name} href={`#/${name}`} aria-current={name === address.pageName && "page"}>
              {title}
            </a>
          ))}
        </nav>
        {error === undefined ? (
          overview && <HealthBadge overview={overview} />
        ) : (
          <Badge tone="bad">Disconnected</Badge>
        )}
        <button onClick={signOut}>Sign out</button>
      </header>
      <main>
        <ErrorBanner text={error === undefined ? undefined : formatError(error)} />
        {overview && (
          <Page
            key={reloadCount}
            address={address}
            overview={overview}
            isStale={error !== undefined}
          />
        )}
      </main>
    </>
  );
}

function Page(props: { address: Address; overview: Overview; isStale: boolean }) {
  const { pageName, path, query } = props.address;
  const searchKey = JSON.stringify({ ...query, after: undefined });
  switch (pageName) {
    case "transactions":
      return <TransactionsPage key={searchKey} query={query} />;
    case "tree":
      return (
        <TreePage
          key={query.node ?? path}
          top={query.node ?? path}
          query={query}
          horizon={findHorizon(props.overview)}
        />
      );
    case "find":
      return <FindPage key={searchKey} query={query} />;
    case "devices":
      return <DevicesPage key={searchKey} query={query} />;
    case "inbox":
      return <InboxPage key={searchKey} query={query} />;
    case "erasures":
      return <ErasuresPage key={searchKey} query={query} />;
    default:
      return <ClusterPage overview={props.overview} isStale={props.isStale} />;
  }
}

function HealthBadge({ overview }: { overview: Overview }) {
  if (overview.shards.slice(1).some(({ leader }) => !leader)) {
    return <Badge tone="bad">A shard has no leader</Badge>;
  }
  return listProblems(overview).length > 0 ? (
    <Badge tone="warning">Degraded</Badge>
  ) : (
    <Badge tone="good">Healthy</Badge>
  );
}
