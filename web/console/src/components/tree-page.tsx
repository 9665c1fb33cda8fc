import { useLayoutEffect, useState } from "preact/hooks";
import { formatTreeAddress, openAddress, reloadAddress, type AddressQuery } from "../address.js";
import type { Query } from "../api.js";
import { parseTimeMillis, toUnixMillis } from "../format.js";
import { useNodePage } from "../node-pages.js";
import type { TreeNode } from "../replies.js";
import { ErrorBanner, LoadingOverlay, ReplyState, SearchForm } from "./controls.js";
import { NodeDetail } from "./node-detail.js";
import { TimeSlider } from "./time-slider.js";

const PAGE_SIZE = 100;

/** What all rows of the tree share. */
interface View {
  /** The snapshot's timestamp, or an ISO 8601 instant. */
  readonly at: string;
  readonly selectedId?: string;
  readonly select: (id: string) => void;
}

/**
 * The address holds the page's state. Its query has `at`, the `selected` node's ID, and the
 * history's `field` and `author`.
 *
 * @param props.top a path or a node ID
 */
export function TreePage(props: { top: string; query: AddressQuery; horizon: bigint }) {
  const { top, query } = props;
  const latest = useNodePage({ node: "/", depth: 1, limit: PAGE_SIZE });
  // Only a new reply tells whether a time after the loaded snapshot is still in the future.
  const isAfterLatest =
    latest.data !== undefined &&
    parseTimeMillis(query.at ?? "") > toUnixMillis(latest.data.timestamp);
  useLayoutEffect(() => {
    if (isAfterLatest) {
      latest.reload();
    }
  }, [query.at]);
  if (!latest.data) {
    return <ReplyState error={latest.error} />;
  }
  const { timestamp, nodes } = latest.data;
  const isTimeValid = query.at === undefined || !Number.isNaN(parseTimeMillis(query.at));
  const at = (isTimeValid && !isAfterLatest ? query.at : undefined) ?? timestamp;
  const updateQuery = (changes: AddressQuery) =>
    openAddress(formatTreeAddress(top, { ...query, ...changes }));
  const creationMillis = nodes.map(({ validFrom }) => toUnixMillis(validFrom ?? timestamp));
  return (
    <>
      <div class="page-heading">
        <h1>Tree</h1>
        <SearchForm
          labels={{ node: "Path or node ID" }}
          values={{ node: top === "/" ? "" : top }}
          buttonText="Open"
          onSearch={({ node = "" }) => reloadAddress(formatTreeAddress(node, { at: query.at }))}
        />
      </div>
      {!isTimeValid && (
        <ErrorBanner
          text={`The address has the time "${query.at}", which is neither a timestamp nor an ISO 8601 instant. The page shows the latest snapshot.`}
        />
      )}
      <TimeSlider
        at={at}
        creationMillis={Math.min(...creationMillis)}
        horizonMillis={toUnixMillis(props.horizon)}
        latestTimestamp={timestamp}
        onChange={(chosen) => {
          updateQuery({ at: chosen });
          if (chosen === undefined) {
            latest.reload();
          }
        }}
      >
        {(shownAt) => (
          <Subtree
            key={top}
            top={top}
            at={shownAt}
            query={query}
            onChange={updateQuery}
            latestTimestamp={timestamp}
            isLatestLoading={latest.isLoading}
          />
        )}
      </TimeSlider>
    </>
  );
}

function Subtree(props: {
  top: string;
  at: string;
  query: AddressQuery;
  latestTimestamp: string;
  isLatestLoading: boolean;
  onChange: (changes: AddressQuery) => void;
}) {
  const { top, at, query } = props;
  const { data, error, isLoading } = useNodePage({ node: top, at, depth: 0 });
  const node = data?.nodes[0];
  const selected = query.selected ?? node?.id;
  const select = (id: string) => props.onChange({ selected: id });
  return (
    <div class="browser">
      <LoadingOverlay isLoading={isLoading || props.isLatestLoading} data={data} />
      <section class="card tree" aria-label="Nodes">
        <ErrorBanner text={error} />
        {data && !node && <p class="empty">{top} does not exist at this time.</p>}
        {node && (
          <ul>
            <Row
              node={node}
              view={{ at, selectedId: selected, select }}
              label={top.startsWith("/") ? top : undefined}
              isTop
            />
          </ul>
        )}
      </section>
      {data && <NodeDetail {...props} key={selected ?? top} node={selected ?? top} />}
    </div>
  );
}

function Row(props: { node: TreeNode; view: View; label?: string; isTop?: boolean }) {
  const { node, view } = props;
  const [isExpanded, setIsExpanded] = useState(props.isTop ?? false);
  const label = props.label ?? node.name ?? `(${node.id})`;
  return (
    <li>
      <div class="row" aria-current={node.id === view.selectedId}>
        <button
          class="expander"
          aria-label={`Children of ${label}`}
          aria-expanded={isExpanded}
          onClick={() => setIsExpanded(!isExpanded)}
        />
        <button
          class="name"
          onClick={() => {
            view.select(node.id);
            setIsExpanded(true);
          }}
        >
          {label}
        </button>
      </div>
      {isExpanded && (
        <ul>
          <ChildRows
            parentId={node.id}
            query={{ node: node.id, at: view.at, depth: 1 }}
            view={view}
          />
        </ul>
      )}
    </li>
  );
}

/** One page of children, and on request the next. */
function ChildRows({ parentId, query, view }: { parentId: string; query: Query; view: View }) {
  const { data, error, isLoading } = useNodePage({ ...query, limit: PAGE_SIZE });
  const [showsNextPage, setShowsNextPage] = useState(false);
  const pageToken = data?.nextPageToken ?? undefined;
  return (
    <>
      <ErrorBanner text={error} />
      {data && <LoadingOverlay isLoading={isLoading} data={data} />}
      {data?.nodes
        .filter(({ id }) => id !== parentId)
        .map((node) => (
          <Row key={node.id} node={node} view={view} />
        ))}
      {pageToken !== undefined &&
        (showsNextPage ? (
          <ChildRows parentId={parentId} query={{ pageToken }} view={view} />
        ) : (
          <li>
            <button class="link" onClick={() => setShowsNextPage(true)}>
              Show more
            </button>
          </li>
        ))}
    </>
  );
}
