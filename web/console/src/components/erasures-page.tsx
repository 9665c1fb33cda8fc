import { useState } from "preact/hooks";
import { formatAddress, openAddress, type AddressQuery } from "../address.js";
import { formatTarget, isAdministrator, requestJson } from "../api.js";
import { formatTime } from "../format.js";
import { useAction, useReply } from "../hooks.js";
import type { Erasure, ErasurePlan, ErasureReport, LaggingStore } from "../replies.js";
import {
  Badge,
  ErrorBanner,
  NodeLink,
  NoticeBanner,
  ReplyState,
  TransactionLink,
} from "./controls.js";

/** The list of erasures, or with `query.id` the report of one. `query.node` fills the form. */
export function ErasuresPage({ query }: { query: AddressQuery }) {
  return (
    <>
      <div class="page-heading">
        <h1>Erasures</h1>
      </div>
      {query.id === undefined ? (
        <>
          {isAdministrator() && <ErasureForm node={query.node ?? ""} />}
          <ErasureList />
        </>
      ) : (
        <Report id={query.id} />
      )}
    </>
  );
}

function ErasureForm(props: { node: string }) {
  const [input, setInput] = useState({ node: props.node, fields: "", reason: "" });
  const { runAction, isRunning, notice } = useAction(() => undefined);
  const erase = async () => {
    const fields =
      input.fields.trim() === "" ? undefined : input.fields.split(",").map((name) => name.trim());
    const request = { node: input.node.trim(), fields, reason: input.reason };
    const plan = await requestJson<ErasurePlan>("/v1/erasures/create", {
      ...request,
      dryRun: true,
    });
    const current = plan.currentFields.join(", ") || "none";
    if (
      confirm(
        `Erase ${describeTarget(plan)} of ${plan.path}? Its current fields: ${current}. This cannot be undone.`,
      )
    ) {
      // The path can have another node by now.
      const { id } = await requestJson<ErasureReport>("/v1/erasures/create", {
        ...request,
        node: plan.node,
      });
      openAddress(formatAddress("erasures", { id }));
    }
    return undefined;
  };
  const labels = {
    node: "Path or node ID",
    fields: "Fields, or empty for the subtree",
    reason: "Ticket",
  };
  return (
    <>
      <NoticeBanner notice={notice} />
      <form
        class="search"
        onSubmit={(event) => {
          event.preventDefault();
          runAction(erase);
        }}
      >
        {(["node", "fields", "reason"] as const).map((name) => (
          <input
            key={name}
            aria-label={labels[name]}
            placeholder={labels[name]}
            required={name !== "fields"}
            value={input[name]}
            onInput={({ currentTarget }) =>
              setInput((former) => ({ ...former, [name]: currentTarget.value }))
            }
          />
        ))}
        <button disabled={isRunning}>Erase</button>
      </form>
    </>
  );
}

function ErasureList() {
  const { data, error } = useReply<{ erasures: Erasure[]; count: number }>("/v1/erasures");
  return (
    <>
      <ReplyState data={data} error={error} />
      <section class="card">
        <table>
          <thead>
            <tr>
              <th>Ticket</th>
              <th>State</th>
              <th>Erases</th>
              <th>Requested</th>
            </tr>
          </thead>
          <tbody>
            {data?.erasures.map((erasure) => (
              <tr key={erasure.id}>
                <th>
                  <a href={formatAddress("erasures", { id: erasure.id })}>{erasure.reason}</a>
                </th>
                <td>
                  <StateBadge erasure={erasure} />
                </td>
                <td>
                  <Target erasure={erasure} />
                </td>
                <td>{describeRequest(erasure)}</td>
              </tr>
            ))}
          </tbody>
        </table>
        {data?.count === 0 && <p class="empty">Nothing has been erased.</p>}
        {data && data.count > data.erasures.length && (
          <p class="empty">
            These are the newest of {data.count}. The command erasures list prints all.
          </p>
        )}
      </section>
    </>
  );
}

function Report({ id }: { id: string }) {
  const { data, error, reload } = useReply<ErasureReport>(
    formatTarget("/v1/erasures/report", { id }),
  );
  const { runAction, isRunning, notice } = useAction(reload);
  const expireArchive = () => {
    if (
      confirm(
        "Delete all that the archive has from before this erasure? No restore can then go back that far.",
      )
    ) {
      runAction(() => requestJson("/v1/erasures/expire-archive", { id }).then(() => undefined));
    }
  };
  if (!data) {
    return <ReplyState error={error} />;
  }
  const {
    movedNodes,
    ensuredNames,
    merges,
    duplicates,
    retiredStores,
    lostStores,
    bucketVersions,
  } = data.notCovered;
  return (
    <>
      <NoticeBanner notice={notice} />
      <ErrorBanner text={data.error ?? undefined} />
      <section class="card" aria-label="Report">
        <header>
          <h2>{data.reason}</h2>
          <StateBadge erasure={data} />
          <button onClick={reload}>Refresh</button>
        </header>
        <table>
          <tbody>
            <tr>
              <th>Erases</th>
              <td>
                <Target erasure={data} />
              </td>
            </tr>
            <tr>
              <th>Requested</th>
              <td>{describeRequest(data)}</td>
            </tr>
            {data.pending.map(({ copy, message, nodes, stores, transactions }) => (
              <tr key={copy}>
                <th>Pending: {copy}</th>
                <td>
                  {message}
                  {nodes?.map((node) => (
                    <p key={node.id}>
                      Node {node.id}: {node.waitingFor}
                    </p>
                  ))}
                  <Stores stores={stores} />
                  <Transactions ids={transactions} />
                  {copy === "archive" && isAdministrator() && (
                    <p>
                      <button disabled={isRunning} onClick={expireArchive}>
                        Expire the archive
                      </button>
                    </p>
                  )}
                </td>
              </tr>
            ))}
            <tr>
              <th>Not covered</th>
              <td>
                Backups in directories, standby clusters, exports, and copies by feed consumers.
                <Nodes title="Moved, merged or copied out" ids={movedNodes} />
                <Nodes title="The names of ensured nodes" ids={ensuredNames} />
                {merges.length > 0 && <p>The duplicates of these merges:</p>}
                <Transactions ids={merges} />
                <Nodes title="These duplicates" ids={duplicates} />
                {retiredStores.length > 0 && <p>These retired stores:</p>}
                <Stores stores={retiredStores} />
                {lostStores.length > 0 && <p>These stores, whose records a restore has lost:</p>}
                <Stores stores={lostStores} />
                {bucketVersions && <p>The versions of deleted objects in the archive's bucket.</p>}
              </td>
            </tr>
          </tbody>
        </table>
      </section>
    </>
  );
}

function Nodes({ title, ids }: { title: string; ids: string[] }) {
  return ids.map((id) => (
    <p key={id}>
      {title}: <NodeLink id={id}>{id}</NodeLink>
    </p>
  ));
}

function Transactions({ ids = [] }: { ids?: string[] }) {
  return ids.map((id) => (
    <p key={id}>
      <TransactionLink id={id}>{id}</TransactionLink>
    </p>
  ));
}

function Stores({ stores = [] }: { stores?: LaggingStore[] }) {
  return stores.map(({ subject, homeKey, lastSyncTime }) => (
    <p key={homeKey}>
      <a href={formatAddress("devices", { subject })}>{subject}</a>
      {lastSyncTime !== null && `, last synced ${formatTime(Date.parse(lastSyncTime))}`}
    </p>
  ));
}

function Target({ erasure }: { erasure: Erasure }) {
  return (
    <>
      {describeTarget(erasure)} of <NodeLink id={erasure.node}>{erasure.node}</NodeLink>
    </>
  );
}

function describeRequest({ time, author }: Erasure): string {
  return `${formatTime(Date.parse(time))} by ${author}`;
}

function StateBadge({ erasure }: { erasure: Erasure }) {
  return <Badge tone={erasure.state === "erased" ? "good" : "warning"}>{erasure.state}</Badge>;
}

function describeTarget({ fields, nodeCount }: Pick<Erasure, "fields" | "nodeCount">): string {
  return fields
    ? `the fields ${fields.join(", ")}`
    : `the whole subtree (${nodeCount} ${nodeCount === 1 ? "node" : "nodes"})`;
}
