import { ClusterNode_State } from "@nomadtree/sdk/generated/nomadtree/v1/cluster_pb";
import { formatMebibytes } from "../format.js";
import { listProblems, type Archive, type Overview, type Shard } from "../overview.js";
import { Badge } from "./controls.js";
import { TrafficPlots } from "./traffic-plots.js";

const MAX_LISTED_PROBLEMS = 8;

/** Replies from different nodes are not simultaneous, so a smaller lag means nothing. */
const MIN_VISIBLE_LAG = 100n;

export function ClusterPage({ overview, isStale }: { overview: Overview; isStale: boolean }) {
  const problems = isStale ? [] : listProblems(overview);
  const unlistedCount = problems.length - MAX_LISTED_PROBLEMS;
  return (
    <>
      {problems.length > 0 && (
        <p class="banner warning">
          {problems.slice(0, MAX_LISTED_PROBLEMS).join(". ")}.
          {unlistedCount > 0 && ` And ${unlistedCount} more.`}
        </p>
      )}
      <TrafficPlots samples={overview.samples} />
      {isStale ? (
        <p class="card empty">The state of the nodes and shards is unknown.</p>
      ) : (
        <>
          <ArchiveCard archive={overview.archive} />
          <div class="topology">
            <NodeTable overview={overview} />
            <ShardTable shards={overview.shards} />
          </div>
        </>
      )}
    </>
  );
}

function ArchiveCard({ archive: { location, lagMillis, queuedBytes } }: { archive: Archive }) {
  return (
    <p class="card archive">
      <strong>Archive</strong>{" "}
      {location === undefined ? (
        <>
          <Badge tone="warning">none</Badge> A restore loses the imports, JSON transactions and
          revocations since the last backup.
        </>
      ) : (
        <>
          {(Number(lagMillis) / 1000).toFixed(1)} s behind, {formatMebibytes(queuedBytes)} queued{" "}
          <span class="muted">{location}</span>
        </>
      )}
    </p>
  );
}

function NodeTable({ overview: { nodes, shards } }: { overview: Overview }) {
  return (
    <section class="card">
      <table>
        <caption>Nodes</caption>
        <thead>
          <tr>
            <th>Node</th>
            <th>Address</th>
            <th>State</th>
            <th class="number">Leads</th>
          </tr>
        </thead>
        <tbody>
          {nodes.map(({ member: { id, host, apiPort, zone, state }, isUp }) => (
            <tr key={id}>
              <th>{id}</th>
              <td>
                {host}:{apiPort} <span class="muted">{zone}</span>
              </td>
              <td>
                <Badge tone={isUp ? "good" : "bad"}>{isUp ? "up" : "no answer"}</Badge>{" "}
                {state !== ClusterNode_State.ACTIVE && (
                  <Badge tone="warning">{ClusterNode_State[state].toLowerCase()}</Badge>
                )}
              </td>
              <td class="number">
                {shards.slice(1).filter(({ leader }) => leader?.leaderNodeId === id).length}
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </section>
  );
}

function ShardTable({ shards }: { shards: readonly Shard[] }) {
  return (
    <section class="card">
      <table>
        <caption>Shards</caption>
        <thead>
          <tr>
            <th>Shard</th>
            <th>Leader</th>
            <th>Replicas</th>
            <th class="number">Term</th>
            <th class="number">Log index</th>
            <th class="number">Size</th>
            <th class="number">Uploads/s</th>
          </tr>
        </thead>
        <tbody>
          {shards.map((shard) => (
            <ShardRow key={shard.placement.id} shard={shard} />
          ))}
        </tbody>
      </table>
    </section>
  );
}

function ShardRow({ shard }: { shard: Shard }) {
  const { placement, leader } = shard;
  const dataLeader = placement.id === 0 ? undefined : leader;
  const nodeIds = [...new Set([...placement.voterNodeIds, ...placement.targetNodeIds])];
  const hasVoterStatus = placement.voterNodeIds.some((nodeId) => shard.replicas.has(nodeId));
  return (
    <tr>
      <th title={`First key ${placement.firstKey.toString(16).padStart(16, "0")}`}>
        {placement.id === 0 ? "metadata" : placement.id}{" "}
        {placement.parentShardId !== 0 && (
          <Badge tone="warning">splits from {placement.parentShardId}</Badge>
        )}
      </th>
      <td>{leader ? `Node ${leader.leaderNodeId}` : <Badge tone="bad">none</Badge>}</td>
      <td class="replicas">
        {nodeIds
          .sort((left, right) => left - right)
          .map((nodeId) => (
            <ReplicaBadge key={nodeId} shard={shard} nodeId={nodeId} />
          ))}
      </td>
      <td class="number">{leader?.term.toLocaleString("en")}</td>
      <td class="number">{hasVoterStatus && shard.commitIndex.toLocaleString("en")}</td>
      <td class="number">{dataLeader && formatMebibytes(dataLeader.storedBytes)}</td>
      <td class="number">{dataLeader?.uploadsPerSecond}</td>
    </tr>
  );
}

function ReplicaBadge({ shard, nodeId }: { shard: Shard; nodeId: number }) {
  const replica = shard.replicas.get(nodeId);
  if (!shard.placement.voterNodeIds.includes(nodeId)) {
    return <Badge tone="warning">{nodeId} joins</Badge>;
  }
  if (!replica) {
    return <Badge tone="bad">{nodeId} down</Badge>;
  }
  if (!shard.placement.targetNodeIds.includes(nodeId)) {
    return <Badge tone="warning">{nodeId} leaves</Badge>;
  }
  if (replica.waitingFor !== "") {
    return <Badge tone="warning">{nodeId} waits</Badge>;
  }
  const lag = shard.commitIndex - replica.appliedIndex;
  return lag >= MIN_VISIBLE_LAG ? (
    <Badge tone="warning">{`${nodeId} lags by ${lag.toLocaleString("en")}`}</Badge>
  ) : (
    <Badge tone={replica === shard.leader ? "good" : "neutral"}>{nodeId}</Badge>
  );
}
