# Regions, and balancing by weight

## Problem

A rep's two territories and its warehouse were `spread`, so an upload wrote three random shards, usually in three copysets. It needed a two-phase commit, and failed if any of them did.
Balancing counted replicas, whatever their size or load. An import coordinated all its transactions on the shard of their common parent.

## Regions

| Option | Judgment |
|---|---|
| `near` below a region node | It exists, but gives a whole region one 32-bit prefix. A split of a large region would then separate each territory from half of its accounts |
| A group name whose hash is the key's prefix | Needs no region node, so `/stock` and `/territories` could stay. But an export cannot recover the name from an ID, and each API needs a parameter |
| The server moves partitions that commit together | A key is part of a node's ID, so this needs a directory of partitions on every node |
| A fourth placement, which keeps the parent's upper 16 bits (kept) | One more value in each API. Exports derive it from the IDs. The server only prefers those boundaries in a split |

**Rejected after writing it:** aligning the founding shards with regions. A node computes the founding map again at each start, so existing clusters would have got other ranges.
A founding boundary cuts one region in 65,536 for each shard, which only costs that region the gain.

On 24 separate servers, regions lowered a sync's calls from 15.0 to 5.3, its messages from 47 to 17 and its CPU from 18.2 to 14.2 ms, in one run each. The calls that remain go to the
shared shards, so the busiest node's share rose from 2.6 to 6.2 times the mean. [Performance](earlier-figures.md#scaling-out) has all rows.

## Balancing

Weighing the planner's counts would have changed each of its rules, and their proof of rest. `WeightBalancer` instead exchanges the target lists of two shards, which changes no count, copyset or zone.
An exchange copies two shards where a move copies one. The requests are a mean over a day, because a storm is over before a shard has moved. That mean is in the controller's
memory, so a new leader of the metadata group ignores load for an hour.

In `WeightBalancerTest`, one of four copysets has 2.9 times the mean, and ends at or below 1.25. `WeightBalanceScriptTest` runs an exchange on simulated nodes, beside commits.

## Imports

A transaction's home key now lies beside the last partition that it creates. The first one keeps its key, because a later run looks it up before planning. No node ID contains a home key,
so resumed and repeated imports get the same IDs. The effect on an import's speed was not measured.
