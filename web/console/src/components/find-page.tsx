import { useEffect } from "preact/hooks";
import { formatAddress, reloadAddress, type AddressQuery } from "../address.js";
import { isAdministrator, requestText } from "../api.js";
import { useAction, useReply } from "../hooks.js";
import { useCursors } from "../listing.js";
import { hasAmbiguousBounds, loadMatchPage } from "../match-pages.js";
import type { Index, IndexList } from "../replies.js";
import {
  Badge,
  FieldTable,
  NodeLink,
  NoticeBanner,
  Pager,
  ReplyState,
  SearchForm,
  Timestamp,
} from "./controls.js";

const BUILD_POLL_MILLIS = 500;
const CONDITION_LABELS = {
  equals: "Equals",
  prefix: "Starts with",
  min: "From",
  max: "To",
  path: "Below the path",
};
const VALUE_TYPES = ["text", "number", "boolean", "reference"];
const DEFINITION_LABELS = {
  name: "Index name",
  path: "Path pattern",
  field: "Indexed field",
  roles: "Roles (optional)",
  expose: "Exposed fields (optional)",
};

/** Queries the server indexes, and lists, creates and drops them. */
export function FindPage({ query }: { query: AddressQuery }) {
  const { data, error, reload } = useReply<IndexList>("/v1/indexes");
  const { runAction, isRunning, notice } = useAction(reload);
  useEffect(() => {
    const isBuilding = data?.indexes.some(({ state }) => state === "building");
    const timer = isBuilding ? setTimeout(reload, BUILD_POLL_MILLIS) : undefined;
    return () => clearTimeout(timer);
  }, [data]);
  const index = data?.indexes.find(({ name }) => name === query.index);
  const sendChange = (action: string, body: object, text: string) =>
    runAction(async () => {
      await requestText(`/v1/indexes/${action}`, { ...body, version: data?.version });
      return { text, isError: false };
    });
  const createIndex = ({ name, path, field, roles, expose }: Record<string, string>) =>
    sendChange(
      "create",
      { name, paths: [path], field, roles: splitList(roles), expose: splitList(expose) },
      `Created ${name}.`,
    );
  const dropIndex = (name: string) => {
    if (confirm(`Drop ${name}? Its queries fail until it is created and built again.`)) {
      sendChange("drop", { name }, `Dropped ${name}.`);
    }
  };
  return (
    <>
      <div class="page-heading">
        <h1>Find</h1>
        {data && data.indexes.length > 0 && (
          <SearchForm
            labels={CONDITION_LABELS}
            values={query}
            buttonText="Search"
            onSearch={(values) => reloadAddress(formatAddress("find", values))}
          >
            <select name="index" aria-label="Index">
              {data.indexes.map(({ name }) => (
                <option key={name} selected={name === query.index}>
                  {name}
                </option>
              ))}
            </select>
            <select name="type" aria-label="Type">
              <option value="">Any type</option>
              {VALUE_TYPES.map((type) => (
                <option key={type} selected={type === query.type}>
                  {type}
                </option>
              ))}
            </select>
          </SearchForm>
        )}
      </div>
      <NoticeBanner notice={notice} />
      {query.index !== undefined && data && (
        // The key repeats the query when its index is dropped, replaced or ready.
        <Matches key={JSON.stringify([index])} query={query} />
      )}
      <ReplyState data={data} error={error} />
      {data && (
        <fieldset class="card" disabled={isRunning}>
          <header>
            <h2>Indexes</h2>
          </header>
          <IndexTable list={data} onDrop={dropIndex} />
          {isAdministrator() && (
            <SearchForm labels={DEFINITION_LABELS} buttonText="Create" onSearch={createIndex} />
          )}
        </fieldset>
      )}
    </>
  );
}

function splitList(text = ""): string[] {
  return text
    .split(",")
    .map((item) => item.trim())
    .filter(Boolean);
}

function Matches({ query }: { query: AddressQuery }) {
  const { cursors, setCursors } = useCursors();
  const pageToken = cursors.at(-1);
  const search = { ...query, after: undefined };
  const { data, error } = useReply(JSON.stringify([search, pageToken]), () =>
    loadMatchPage(search, pageToken),
  );
  return (
    <>
      <ReplyState data={data} error={error} />
      {data && (
        <section class="card" aria-label="Matches">
          <header>
            <h2>
              Matches at <Timestamp value={data.timestamp} />
            </h2>
            {hasAmbiguousBounds(query) && (
              <span class="muted">
                First the numbers, then the texts, which are compared character by character.
              </span>
            )}
          </header>
          <table>
            <tbody>
              {data.matches.map(({ id, path, fields, hasMoreFields }) => (
                <tr key={id}>
                  <th>
                    <NodeLink id={id}>{path}</NodeLink>
                  </th>
                  <td>
                    <FieldTable fields={fields} />
                    {hasMoreFields && (
                      <p class="empty">
                        It has further fields.{" "}
                        <NodeLink id={id} timestamp={data.timestamp}>
                          Show all
                        </NodeLink>
                      </p>
                    )}
                  </td>
                </tr>
              ))}
            </tbody>
          </table>
          {data.matches.length === 0 && (
            <p class="empty">
              {data.nextPageToken !== null
                ? "This page has no match, but the next can have some."
                : pageToken
                  ? "No further node matches."
                  : "No node matches. The search is exact, also in letter case."}
            </p>
          )}
        </section>
      )}
      <Pager cursors={cursors} setCursors={setCursors} nextAfter={data?.nextPageToken} />
    </>
  );
}

function IndexTable({ list, onDrop }: { list: IndexList; onDrop: (name: string) => void }) {
  if (list.indexes.length === 0) {
    return <p class="empty">The cluster has no index. A search by value needs one on its field.</p>;
  }
  return (
    <table>
      <thead>
        <tr>
          <th>Name</th>
          <th>Nodes</th>
          <th>Field</th>
          <th>Shows without a grant</th>
          <th>State</th>
          <th />
        </tr>
      </thead>
      <tbody>
        {list.indexes.map((index) => (
          <tr key={index.name}>
            <th>{index.name}</th>
            <td>
              <code>{index.paths.join(", ")}</code>
            </td>
            <td>{index.field}</td>
            <td>{describeExposure(index)}</td>
            <td>
              {index.state === "ready" ? (
                <Badge tone="good">ready</Badge>
              ) : (
                <Badge tone="warning">
                  built on {index.readyShardCount} of {list.shardCount} shards
                </Badge>
              )}
            </td>
            <td class="actions">
              {isAdministrator() && <button onClick={() => onDrop(index.name)}>Drop</button>}
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}

function describeExposure({ roles, expose }: Index): string {
  return roles.length === 0 ? "–" : `${["path", ...expose].join(", ")} to ${roles.join(", ")}`;
}
