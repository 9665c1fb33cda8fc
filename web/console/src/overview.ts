/** Polls the cluster's overview, and derives each node's and each shard's state from it. */
import { fromJsonString } from "@bufbuild/protobuf";
import type { ReplicaStatus } from "@nomadtree/sdk/generated/nomadtree/v1/api_pb";
import {
  ClusterNode_State,
  type ClusterNode,
  type ClusterShard,
} from "@nomadtree/sdk/generated/nomadtree/v1/cluster_pb";
import {
  OverviewResponseSchema,
  type OverviewResponse,
  type TrafficSample,
} from "@nomadtree/sdk/generated/nomadtree/v1/overview_pb";
import { useEffect, useState } from "preact/hooks";
import { createNoAnswerError, requestText } from "./api.js";
import { updateTimeCorrections } from "./format.js";

export const HISTORY_SECONDS = 900;

const POLL_INTERVAL_MILLIS = 1000;

/** As in the alert ArchiveLagging. */
const MAX_ARCHIVE_LAG_MILLIS = 10_000n;

/** A node waits 2 seconds for its peers. A poll continues after this time, but is reported. */
const OVERDUE_MILLIS = 4000;

/** Each poll repeats these seconds, which fills in a node that missed an earlier poll. */
const OVERLAP_SECONDS = 5;

export interface Shard {
  readonly placement: ClusterShard;
  /** By node ID, of the nodes that answered. */
  readonly replicas: ReadonlyMap<number, ReplicaStatus>;
  /** The replica that serves in the highest known term. */
  readonly leader?: ReplicaStatus;
  readonly commitIndex: bigint;
}

export interface Archive {
  /** Undefined if no node that answered has an archive. */
  readonly location?: string;
  /** The highest of all shards. */
  readonly lagMillis: bigint;
  readonly queuedBytes: bigint;
}

export interface Overview {
  readonly nodes: readonly { readonly member: ClusterNode; readonly isUp: boolean }[];
  /** The first is the metadata group. */
  readonly shards: readonly Shard[];
  readonly samples: readonly TrafficSample[];
  readonly archive: Archive;
}

/** Returns the last overview, and the error if the last poll failed or this one is overdue. */
export function useOverview(): { overview?: Overview; error?: unknown } {
  const [state, setState] = useState<{ overview?: Overview; error?: unknown }>({});
  useEffect(() => {
    let overview: Overview | undefined;
    let successMillis = -Infinity;
    const poll = async () => {
      const overdueTimer = setTimeout(
        () => setState({ overview, error: createNoAnswerError() }),
        OVERDUE_MILLIS,
      );
      try {
        const elapsedSeconds = Math.ceil((Date.now() - successMillis) / 1000);
        const seconds = Math.min(HISTORY_SECONDS, Math.abs(elapsedSeconds) + OVERLAP_SECONDS);
        const text = await requestText("/v1/cluster/overview", { seconds });
        const reply = fromJsonString(OverviewResponseSchema, text, { ignoreUnknownFields: true });
        reply.statuses.forEach((status) => updateTimeCorrections(status.timeCorrections));
        overview = createOverview(reply, overview?.samples ?? []);
        successMillis = Date.now();
        setState({ overview });
      } catch (error) {
        setState({ overview, error });
      }
      clearTimeout(overdueTimer);
      setTimeout(() => void poll(), POLL_INTERVAL_MILLIS);
    };
    void poll();
  }, []);
  return state;
}

/** Returns one phrase for each reason why the cluster is not healthy. */
export function listProblems(overview: Overview): string[] {
  const { nodes, shards } = overview;
  const silentNodes = nodes.filter(({ isUp }) => !isUp);
  return [
    ...silentNodes.map(({ member }) => `Node ${member.id} does not answer`),
    ...shards.flatMap(({ placement: { id }, leader, replicas }) => {
      const name = id === 0 ? "The metadata group" : `Shard ${id}`;
      return [
        ...(leader ? [] : [`${name} has no leader`]),
        ...(leader?.awaitsRestore ? [`${name} awaits a restore`] : []),
        ...(leader?.failingTasks ?? []).map(
          (task) => `${name}: ${task.name} keeps failing: ${task.error}`,
        ),
        ...[...replicas]
          .filter(([, replica]) => replica.waitingFor !== "" && !replica.isTransitional)
          .map(([nodeId, replica]) => `${name} on node ${nodeId} waits for ${replica.waitingFor}`),
      ];
    }),
    ...listArchiveProblems(overview),
  ];
}

function listArchiveProblems({ shards, archive }: Overview): string[] {
  const statuses = shards.flatMap(({ leader }) => leader?.archive ?? []);
  const stopReason = statuses.find((status) => status.stopReason !== "")?.stopReason;
  if (stopReason) {
    return [`The cluster has stopped: ${stopReason}`];
  }
  const error = statuses.find((status) => status.error !== "")?.error;
  return [
    ...(archive.lagMillis > MAX_ARCHIVE_LAG_MILLIS
      ? [`The archive is ${archive.lagMillis / 1000n} s behind${error ? `: ${error}` : ""}`]
      : []),
    ...(statuses.some(({ needsBase }) => needsBase)
      ? ["The archive is incomplete until the next base backup has finished"]
      : []),
  ];
}

function createArchive({ statuses }: OverviewResponse): Archive {
  const shards = statuses.flatMap(({ replicas }) =>
    replicas.flatMap(({ archive }) => archive ?? []),
  );
  return {
    location: statuses.find(({ archiveLocation }) => archiveLocation !== "")?.archiveLocation,
    lagMillis: findMaximum(shards.map(({ lagMillis }) => lagMillis)),
    queuedBytes: shards.reduce((sum, { queuedBytes }) => sum + queuedBytes, 0n),
  };
}

function createOverview(reply: OverviewResponse, earlier: readonly TrafficSample[]): Overview {
  const firstSecond = reply.samples[0]?.unixSecond ?? Infinity;
  return {
    nodes: (reply.map?.nodes ?? [])
      .filter(({ state }) => state !== ClusterNode_State.REMOVED)
      .map((member) => ({
        member,
        isUp: reply.statuses.some(({ nodeId }) => nodeId === member.id),
      })),
    shards: (reply.map?.shards ?? []).map((placement) => createShard(placement, reply)),
    samples: [
      ...earlier.filter(({ unixSecond }) => unixSecond < firstSecond),
      ...reply.samples,
    ].slice(-HISTORY_SECONDS),
    archive: createArchive(reply),
  };
}

function createShard(placement: ClusterShard, { statuses }: OverviewResponse): Shard {
  const replicas = new Map<number, ReplicaStatus>();
  for (const { nodeId, metadataReplica, replicas: hosted } of statuses) {
    const replica =
      placement.id === 0 ? metadataReplica : hosted.find(({ shardId }) => shardId === placement.id);
    if (replica) {
      replicas.set(nodeId, replica);
    }
  }
  const all = [...replicas.values()];
  const term = findMaximum(all.map((replica) => replica.term));
  return {
    placement,
    replicas,
    leader: all.find((replica) => replica.serving && replica.term === term),
    commitIndex: findMaximum(all.map((replica) => replica.commitIndex)),
  };
}

/** Returns the timestamp above which every shard has its history, or 0. */
export function findHorizon({ shards }: Overview): bigint {
  return findMaximum(shards.map(({ leader }) => leader?.horizon ?? 0n));
}

function findMaximum(values: bigint[]): bigint {
  return values.reduce((maximum, value) => (value > maximum ? value : maximum), 0n);
}
