# Leases on the root's partition and the price list

## Problem

Each sync sent one scan to the root's leader and one to the price list's. On 48 servers the root's shard had 64% of all time in scans, and the rate was [52% of linear](one-large-fleet.md#scaling).
At 300 GB the price list's leader had [54%](where-the-time-goes.md#the-releases-run). The goal was that those leaders' calls grow with the nodes and the changes, not with the syncs.

[An earlier entry](hot-leaders.md#what-any-exact-design-needs) shows what any design needs if no promise may depend on a clock: a sync must hear from a node that the repricing has waited for.
It rejected marks on a quorum of shards as a second replication protocol.

**That guess was wrong: the mark exists already.** It is a shard's logged ceiling. If a lease says "unchanged through T", and the write first has the shards log a ceiling at T, then each later commit of theirs lies above T.
A sync's watermark is its commit's timestamp, so it is outside the lease, and the node asks the leader. Splits and new leaders carry ceilings anyway. Nobody has to know the holders, and nothing is revoked.

The same entry counted one call beyond the commit. A usual commit has two shards already, the territory's and the warehouse's, so that call is the prepare.

## Options

| Option | Outcome |
|---|---|
| Leases that only expire | Exact snapshots, but a node whose time is behind misses an acknowledged repricing. With the closing removed, the checker reports that in 4 of 40 seeds |
| Leaders push closed timestamps and pages | Not built. A push proves nothing about a sync that begins later, so each sync would wait for the next one. That is a shared confirmation with a longer wait |
| Leases that a write revokes at each holder | Not built. A repricing would usually take one round trip. But a silent holder can only be waited out by a clock, or fenced as below, so it is an addition to the chosen design |
| **Shared confirmations**: cached answers under leases, and a probe of the leader that runs during the upload and that concurrent syncs share | Built, and in [experiments](../experiments/shared-confirmations/README.md). A write needs no other shard |
| **Closed leases**: cached answers under leases, which a write closes on a quorum of shards | Chosen |

A write may skip any shards of which no two are without a common node, and a sync needs two such shards. Three dead nodes stop only shards that overlap, so a repricing survives them, and a dead copyset.
Both sides must mean the same shards, so a lease names the replica sets, and they are logged with it.

## Both designs in the simulation

One shard on each node, 2 to 4 ms for a round trip, a repricing every 10 s, and 20 s of virtual time. Each cell is one run with seed 1. *Before* is the same build with the use of leases removed.
The calls are all that reach the two shards.

| Calls a second | Before | Shared confirmations | Closed leases | Of those, scans |
|---|---|---|---|---|
| 24 nodes, 200 syncs/s | 404 | 493 | **96** | 10 |
| 24 nodes, 800 syncs/s | 1,594 | 1,650 | **112** | 27 |
| 48 nodes, 400 syncs/s | 796 | 988 | **213** | 19 |

The rest of the last design's calls are renewals: two a second from each node to each shard. Shared confirmations share almost nothing, because a probe takes two round trips and a node has a sync every 26 ms or more.
They would share more behind a saturated leader, as the batches of scans already do.

The faults ran with 24 nodes and 200 syncs/s. The waits are of the reps whose own shards have no replica on a faulty node. A holder fails 100 ms before the first repricing, and a leader between the two.
About 1% of all syncs take over 50 ms in every build, so a p99 between 50 and 90 ms is noise.

| Fault | A sync's p90; p99; maximum in ms: before | Shared confirmations | Closed leases | The two repricings in ms: before | Shared confirmations | Closed leases |
|---|---|---|---|---|---|---|
| None | 32; 75; 118 | 32; 52; 127 | 31; 84; 126 | 12, 12 | 627, 818 | 1,057, 730 |
| The price list's leader is paused for 100 of each 200 ms | 112; 128; 136 | 105; 120; 136 | **32**; 91; 133 | 116, 112 | 1,113, 915 | 776, 1,113 |
| It loses its power | 32; 367; 544 | 32; 216; 392 | 31; **85**; 123 | 12, 67 | 627, 894 | 1,057, 756 |
| It is paused for good | 32; 364; 545 | 32; 317; 489 | 32; **84**; 123 | 12, 61 | 627, 862 | 1,057, 673 |
| It is cut off | 32; 363; 528 | 32; 217; 389 | 31; **85**; 123 | 12, 66 | 627, 1,016 | 1,057, 951 |
| A holder loses its power | 32; 84; 122 | 31; 66; 132 | 31; 84; 126 | 14, 16 | 629, 738 | 1,056, 892 |
| A holder is paused | 32; 65; 120 | 31; 65; 121 | 31; 85; 126 | 18, 11 | 625, 835 | 1,053, 843 |
| A holder is cut off | 32; 62; 120 | 31; 57; 122 | 31; 84; 127 | 7, 18 | 627, 593 | 1,052, 899 |
| The three nodes of one shard are dead | 32; 65; 122 | 31; 58; 118 | 31; 70; 115 | 12, 18 | 624, 511 | 1,054, 566 |
| Four nodes are dead, and so two shards without a common node | 32; 65; 131 | 31; 68; 122 | 32; 84; 122 | 18, 15 | 631, 610 | **No verdict** |

Closed leases are the only design that takes the leaders out of a sync's path. A lease outlasted each election here.

## What it costs

- **A write to a leased partition waits for up to 1 s**, and makes every shard log a ceiling. A partition earns a lease with 200 scans for each write, so a warehouse or a busy key account gets none.
  A first lease lasts 0.5 s, and none begins within 250 ms of a write, so a series of writes waits once.
- **While two shards without a common node are down, such a write gets no verdict.** The leader cannot tell them from two shards that serve syncs behind a partition. Only a clock could end that wait.
  Syncs go on, with scans at the leader. The leader closes the leases that nobody renews, so an outage outside a storm has no such effect.
- Below about two syncs a second on each node, the renewals outnumber the scans that they replace. No sync waits for them.

## Real processes

`bench/measure-sync --devices 5000 --rate 200 --warm-up-seconds 5`, with 12 nodes, 48 shards, 20,000 products and 8 accounts in a territory, on one quiet machine of 32 cores. TLS, rules and the archive were on, and the storm had four repricings.
`72cf84c0` alternated with the same commit plus the leases, before the early probe below. All runs had 0 violations.

| For each sync | Before | Closed leases |
|---|---|---|
| Scans | 4.93 | **3.09** |
| Renewals; probes of a further shard | 0; 0 | 0.24; 0.09 |
| Messages: Raft; downloads; commits and others | 27.2; 7.4; 9.2 | 20.7; 4.0; 10.6 |
| CPU ms | 26.2, 21.5, 23.0 | 22.2, 22.2, 22.0 |
| p50 ms | 32.6, 25.3, 27.5 | 27.1, 26.9, 27.0 |
| p99 ms | 164, 46, 51 | 48, 49, 50 |

The Raft messages fell because each removed scan had confirmed a leader with five replicas. Renewals and probes explain only 0.6 of the 1.4 further messages on the commit channel; we did not find the rest.
**The times show no gain**: no leader is slow or saturated on that machine, and the host disturbed the first run. The gain in scaling needs separate servers, and these runs do not measure it.

Saturated, with 7,000 devices, 4 accounts in a territory and 384 syncs in progress, the final code alternated with itself without the use of leases. The measured half lasts under 3 s, on cold JVMs that share the 32 cores.

| | Without leases | With them |
|---|---|---|
| Scans for each sync | 4.73, 4.74, 4.82 | **2.87, 2.89, 2.87** |
| Syncs/s | 1,259, 1,478, 1,523 | 1,376, 1,416, 1,488 |
| CPU ms for each sync | 9.4, 8.5, 8.5 | 8.5, 9.3, 8.4 |
| p99 ms | 1,180, 761, 938 | 1,093, 1,344, 1,120 |

So the leases stay in use under saturation. The rate is unchanged within the runs' range. The median p99 is a fifth higher, also within that range; we did not look for a cause.

## The upload's calls to those shards

In those runs, a sync made under 0.02 calls that load prices, and 0.11 for [leases on ancestors](position-leases.md), before and after. In the simulation no prepare reached either shard.
An order is priced at its base, which the node's cache of prices answers without a lock. Both caches call once for each node and period, so nothing was changed there.

## What still calls those leaders

| Case | Calls |
|---|---|
| After a change | One scan from each node for each range of watermarks, and all scans for about 250 ms. A fleet whose watermarks lie between hundreds of different changes would miss most of the time. Appending the latest change to a cached answer would cure that, and was not built |
| A sync without an upload | A probe, which the concurrent syncs of a node share |
| A first sync, a changed scope, an answer of several pages | As before |
| Fewer than six nodes | As before. They have no two shards without a common node |

## Wrong guesses

- The first scripts for skewed time passed with the closing removed. They advanced the time of node 2, but the planner had moved the price list's leader to node 12 when it gave that shard five replicas.
- The probe of a further shard first began after the decision, and not at all between distant nodes. A fleet with `regional` placement, whose commits have one shard, then got nothing from its leases there. It now begins with the upload if the scope has no read quorum.
- Clearing each node's cache for an erasure is not enough: a node can finish its own rewrite before the price list's shard does, and an answer can be in flight. Leases now begin above the rewrite.
- If all scans of a round came from the cache, nothing would check a revoked subject whose home shard is down. One scan always goes to a leader.

## Planted bugs

Each fails at least one script of `PartitionLeaseScriptTest`: a write does not wait; it does not close; a new leader forgets the leases; a lease is extended beside a prepared write; a sync needs no read quorum;
an answer outlives a change, or an erasure's rewrite; an answer that followed a link is kept; all scans are local; leases are granted at cluster version 0.

`LeaseScenario` ran 3,000 fresh seeds on the final code, and 1,300 before the early probe, without a violation. Half of them have random faults. Four failed in the scenario itself, which read the clock of a stopped node, and pass now.
