import { useState } from "preact/hooks";
import { formatAddress, type AddressQuery } from "../address.js";
import { formatTarget, isAdministrator, type Query } from "../api.js";
import { useReply } from "../hooks.js";
import { useNodePage } from "../node-pages.js";
import type { HistoryPage, Version } from "../replies.js";
import { AttachForm } from "./attachment-controls.js";
import {
  Badge,
  ErrorBanner,
  FieldTable,
  FieldValue,
  LoadingOverlay,
  NodeLink,
  ReplyState,
  SearchForm,
  Timestamp,
  TransactionLink,
} from "./controls.js";
import { DeletedNode } from "./deleted-node.js";

const PAGE_SIZE = 20;

/**
 * A node's fields in the snapshot `props.at`, and its versions that match `props.query`.
 *
 * @param props.node an ID, or a path that does not exist in that snapshot
 */
export function NodeDetail(props: {
  node: string;
  at: string;
  query: AddressQuery;
  latestTimestamp: string;
  onChange: (changes: AddressQuery) => void;
}) {
  const { at, latestTimestamp, query } = props;
  const { data, error, isLoading } = useNodePage({ node: props.node, at, depth: 0 });
  const snapshot = data?.timestamp ?? "";
  // A link can name a commit that followed the loading of the page.
  const to = snapshot > latestTimestamp ? snapshot : latestTimestamp;
  const history = useReply<HistoryPage>(
    formatTarget("/v1/history", { node: props.node, to, limit: 1 }),
  );
  if (history.isNotFound) {
    return null;
  }
  const id = history.data?.node;
  const node = data?.nodes[0];
  const parentId = node?.parent === node?.id ? undefined : (node?.parent ?? undefined);
  const { field, author } = query;
  return (
    <div class="detail">
      {data && <LoadingOverlay isLoading={isLoading} data={data} />}
      <section class="card" aria-label="Fields">
        <header>
          <h2>{node?.name ?? history.data?.path ?? "Node"}</h2>
          <code class="muted">{id}</code>
          {parentId !== undefined && (
            <NodeLink id={parentId} timestamp={query.at}>
              Parent
            </NodeLink>
          )}
          {id !== undefined && isAdministrator() && (
            <a href={formatAddress("erasures", { node: id })}>Erase…</a>
          )}
        </header>
        <ErrorBanner text={error ?? history.error} />
        {history.data?.erased && <p class="empty">Its earlier fields and names are erased.</p>}
        {history.data?.erasedFields && (
          <p class="empty">Earlier values are erased: {history.data.erasedFields.join(", ")}.</p>
        )}
        {node && Object.keys(node.fields).length === 0 && <p class="empty">It has no fields.</p>}
        {node && <FieldTable fields={node.fields} />}
        {node && isAdministrator() && (
          <AttachForm
            key={node.id}
            node={node.id}
            onCommit={(timestamp) => props.onChange({ at: timestamp })}
          />
        )}
        {data && history.data && !node && (
          <Absence history={history.data} snapshot={snapshot} isPath={props.node.startsWith("/")} />
        )}
      </section>
      <section class="card" aria-label="History">
        <header>
          <h2>History</h2>
          <SearchForm
            labels={{ field: "Field", author: "Author" }}
            values={query}
            buttonText="Filter"
            onSearch={props.onChange}
          />
        </header>
        {id !== undefined && (
          <Versions
            key={JSON.stringify([field, author])}
            query={{ node: id, to, field, author }}
            snapshot={snapshot}
            onJump={(timestamp) => props.onChange({ at: timestamp })}
          />
        )}
      </section>
    </div>
  );
}

/** Says why the snapshot lacks a node that has a history. */
function Absence(props: { history: HistoryPage; snapshot: string; isPath: boolean }) {
  const { snapshot } = props;
  const {
    node,
    path,
    versions: [lastVersion],
  } = props.history;
  const earlier = useReply<HistoryPage>(
    formatTarget("/v1/history", { node, to: snapshot, limit: 1 }),
  );
  const byId = useNodePage({ node, at: snapshot, depth: 0 });
  if (lastVersion?.change === "deleted" && lastVersion.timestamp <= snapshot) {
    return <DeletedNode id={node} deletion={lastVersion} />;
  }
  if (earlier.isLoading || byId.isLoading) {
    return <ReplyState />;
  }
  if (earlier.data && byId.data?.nodes[0]) {
    return (
      <p class="empty">
        At this time it was at{" "}
        <NodeLink id={node} timestamp={snapshot}>
          {earlier.data.path}
        </NodeLink>
        .
      </p>
    );
  }
  return (
    <p class="empty">
      It does not exist at this time.{" "}
      {props.isPath && (
        <>
          The last node with this path is <NodeLink id={node}>{path}</NodeLink>.
        </>
      )}
    </p>
  );
}

/**
 * One page of versions, and on request the next. Those after `props.snapshot` are dimmed. A filter
 * can leave a page empty, and the next one then follows at once.
 */
function Versions(props: {
  query: Query;
  snapshot: string;
  onJump: (timestamp: string) => void;
  followsVersions?: boolean;
}) {
  const { query, followsVersions = false } = props;
  const { data, error } = useReply<HistoryPage>(
    formatTarget("/v1/history", { ...query, limit: PAGE_SIZE }),
  );
  const [showsNextPage, setShowsNextPage] = useState(false);
  const nextTo = data?.nextTo ?? undefined;
  const isEmpty = data?.versions.length === 0;
  return (
    <>
      <ErrorBanner text={error} />
      {isEmpty && nextTo === undefined && !followsVersions && (
        <p class="empty">
          No {(query.field ?? query.author) === undefined ? "" : "matching "}version is within the
          retention period.
        </p>
      )}
      {data?.versions.map((version) => (
        <div
          key={version.timestamp}
          class={version.timestamp > props.snapshot ? "version later" : "version"}
        >
          <button
            class="link"
            title="Show the tree at this commit"
            onClick={() => props.onJump(version.timestamp)}
          >
            <Timestamp value={version.timestamp} />
          </button>
          <VersionChanges version={version} />
        </div>
      ))}
      {nextTo !== undefined &&
        (showsNextPage || isEmpty ? (
          <Versions
            {...props}
            query={{ ...query, to: nextTo }}
            followsVersions={followsVersions || !isEmpty}
          />
        ) : (
          <div class="version">
            <button class="link" onClick={() => setShowsNextPage(true)}>
              Show older versions
            </button>
          </div>
        ))}
    </>
  );
}

function VersionChanges({ version }: { version: Version }) {
  const { change, author, path, previousPath, fields } = version;
  const isUpdate = change === "updated";
  return (
    <div>
      <Badge tone={change === "deleted" ? "bad" : isUpdate ? "neutral" : "good"}>{change}</Badge> by{" "}
      <b>{author}</b>, in <TransactionLink id={version.transaction}>a transaction</TransactionLink>
      {path !== previousPath && (
        <p class="code">{[previousPath, path].filter((each) => each !== null).join(" → ")}</p>
      )}
      {isUpdate &&
        Object.entries(fields).map(([name, { before, after }]) => (
          <p key={name}>
            {name}: <FieldValue value={before} /> → <FieldValue value={after} />
          </p>
        ))}
    </div>
  );
}
