# The latency of a commit: fsyncs, Raft messages and rounds

## Problem

A sync waits for three Raft rounds in turn: prepare, decision and finish. `bench/run-nomadtree` at
`9282ed7`, on an idle machine, one run of 10 s for each column and two for 32 connections:

| Connections | 1 | 4 | 12 | 32 | 96 |
|---|---|---|---|---|---|
| Syncs/s | 105 | 276 | 640 | 773, 975 | 890 |
| p50 ms | 9.1 | 13.8 | 17.3 | 38.1, 28.9 | 92.3 |
| Server cores in use, of 12 | 1.7 | 4.0 | 7.4 | 10.3, 9.9 | 11.0 |

So CPU sets the rate, and latency wastes a sixth of the cores. Three times PostgreSQL with 32
connections means 6.7 ms for a sync, which is less than one takes alone.

## The log appended for its first gigabyte

`SegmentedLog` reuses files because an overwrite needs no sync of the file system's journal. We took
that for the normal case. A loaded cluster had 620 MB of log and had never reused a file: three
groups retain 128 MiB each, and a few records of the idle metadata group held the first segment until
the log spanned twice its live bytes.

One write and `fdatasync` of 12 KB on ext4, two runs of 300 on a busy machine:

| File | Wall ms | CPU ms | Kept |
|---|---|---|---|
| Appended | 1.38, 0.91 | 0.29, 0.24 | |
| Filled with zeros in writes of 4 KiB | 0.82, 0.53 | 0.17, 0.15 | |
| Filled in writes of 256 KiB | 0.37, 0.42 | 0.11, 0.11 | yes |
| The same, with `O_DIRECT` | 0.39, 0.69 | 0.10, 0.15 | |
| The same, with `O_DIRECT` and `O_DSYNC` in one call | 0.38, 0.50 | 0.10, 0.11 | |

`SpareFiles` fills the next file in the background while the log grows, which took 0.9% of the CPU in
one profile. An oldest segment that is nearly empty is now copied forward at once, so that reuse begins
sooner. The gain for a whole sync was not measured by itself.

## Switches

Each switch was set at random for every 250 ms of a 40 s run on an idle machine
([experiments/replication-switches](../experiments/replication-switches/README.md)). The figures are
changes in percent. Their standard error is about 4, and 1.3 for the rate with 2 connections.

| Variant | Rate, 32 connections, two runs | CPU for each sync there | Rate, 2 connections | CPU there | Kept |
|---|---|---|---|---|---|
| Entries are streamed, without waiting for the last ack | +4.8, +8.9 | −2.4, −6.5 | +1.8 | −2.1 | yes |
| A follower that the majority does not need gets batches | +2.4, −5.6 | −0.6, +6.0 | −1.3 | −8.8 | yes |
| The log's thread runs the replica's next task | −4.1, +6.1 | +5.4, −8.6 | +2.0 | −7.4 | no |
| The peer event loop runs the replica's tasks | −4.3, −11.2 | +0.8, +6.0 | −0.5 | +0.2 | no |
| A replica's task always wakes a worker | +3.7, 0.0 | −1.7, +0.2 | +2.1 | −0.4 | no |
| So does a commit or download task | −11.4, −1.7 | +9.2, +2.9 | +4.8 | −4.2 | no |
| Each node pinned to 4 cores; one run on a busy machine | −5.3 | −3.4 | | | no |

MicroRaft sends one message with entries at a time. Streaming sends 36% more messages and is still
faster, because an entry no longer waits for another entry's fsync on the follower.

Batches for a *standby* remove 30% of the messages and 27% of the fsyncs at a low load, which is where
Nordane's storm and every shard of a large cluster run. They gain nothing at saturation, so a batch ends at
16 entries. The cost is one wait of up to 25 ms when the other follower stalls; the standby then
overtakes it and takes its place. A fork or a membership change goes to all followers at once:
`ForkTest` showed that a late fork entry leaves the new shard with one copy fewer.

Running tasks on the log's thread would let one cold read stop the fsyncs of all shards, for no clear gain.

**Wrong guesses.** We expected thread handoffs to be the cost, since a sync has about 40. Removing a
third of the wake-ups changed nothing, and under load the event loop became the queue. We also expected
three JVMs to suffer from sharing each core's caches, and pinning them did not help.

## Fewer rounds

These were compared by reasoning, and none was built.

| Design | Critical path | Why not |
|---|---|---|
| Today | 2 calls and 3 Raft rounds; 5 entries on 3 shards | |
| Staged decision, as in CockroachDB's parallel commits: lock without logging, then log all writes at once | 3 calls and 2 rounds; 6 entries | It trades one fsync for a call and an entry, while CPU is the limit. Recovery must tell a finished attempt from one that was never staged, so participants keep a record of each |
| The same, and the leader applies before it logs the finish | 3 calls and 1 round | A leader's state is then ahead of its log, which snapshots and splits rely on |
| Locks only in the coordinator's decision | 2 calls and 2 rounds; 3 entries | A new leader must ask every coordinator what it holds, so one shard without a majority stops the others |
| The verdict before the finish is logged | 2 calls and 2 rounds for the verdict | Promise 1 needs every touched shard, and the download waits for the finish anyway |

With one shard there is no two-phase commit at all, and the rate was the same
([event-scheduling.md](event-scheduling.md#the-shard-count)). That bounds what any of these can gain.

## Witnesses

All designs above change the recovery of the commit. The round trips that they save are those of the acks: a leader waits for a follower, and then tells
a node that has such a follower itself. With three voters, that node knows the commit once it has synced an entry that the leader has synced too.

| Round trips | Before | With witnesses |
|---|---|---|
| The prepare's answer counts | 2 | 1 |
| The finish is appended | 3.5 | 1.5 |
| The locks are released | 4.5 | 2.5 |
| The reply has the download | 5 | 3 |

No entry, state or recovery step is new. A node without a replica of the other shard, and a group of five, take five round trips as before.

- **A lost disk.** The first draft argued that the follower's ack would have committed the entry. But a leader can offer, lose its disk, and rejoin while
  the append is in transit. It then votes for a log without the entry, and a dead leader would never have counted that ack. So a rejoin request closes the witness.
- **Reads at the coordinator.** A participant can now apply before the home shard does. A lookup of the transaction then has to wait, so a confirmation includes the offered entries.
- **Only between regions.** An offer makes a standby sync each entry. Below a log round of 15 ms there is none. A network of 2 ms would gain too, but the log round cannot tell it from a busy disk.
- **Seeds.** A third of the `full` seeds now have 20 ms between the nodes. With witnesses forced on in all scenarios, 1,110 further seeds passed.

## The last units of a product

A sale whose every line is certain to fall back writes nothing, and names no write. It now shares the counter with any other sales, and passes those that wait.
Sales that can still succeed do not pass: one that needs nearly all of the stock would starve.

`RegionStormScriptTest`, in virtual milliseconds:

| | p10 | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|---|
| [Before](lock-budget.md#timeouts-between-regions) | 416 | 424 | 856 | 1,336 | 1,640 |
| Witnesses | 248 | 256 | 416 | 720 | 912 |
| And shared fallbacks | 248 | 256 | 280 | 568 | 712 |

Three real nodes behind a delaying proxy, with 6,500 devices, 10,000 products, and neither TLS nor rules. One run of each version on a busy machine, with both changes together:

| Round trip, syncs a second | p50 ms before | After | p99 ms before | After |
|---|---|---|---|---|
| 0 ms, 50 | 11 | 11 | 17 | 20 |
| 30 ms, 50 | 168 | 137 | 900 | 194 |
| 80 ms, 50 | 438 | 361 | 720 | 487 |
| 80 ms, 250 for 10 s | 478 | 384 | 1,889 | 581 |

The median gained one round trip and not two, because the download still confirmed the leader of the price list after the decision.

With rules and 100,000 products, the first run of `bench/measure-failover distant-regions` had a median of 16 s, and no sync ended in its first 15 s. A node loaded the prices that
it lacked for one upload at a time, a round trip each, while those uploads held their locks. With one load for all waiting uploads, the median was 356 ms and the p99 605 ms.
That run prefetched 32 pages of prices with each load, and its first 8 s, which are not counted, had waits of up to 3.4 s.

Three later runs had 4 pages for each load, and the changes of the next section. Their medians were 6,387, 373 and 4,704 ms, and their p99 22,015, 2,466 and 7,234 ms.
The machine's load was 105 to 156, other work shared the nodes' cores, and the cores of the devices and the proxy were 89 to 95% busy. So they neither confirm the first figures
nor exclude a regression. All runs passed the checker.

## Prices beside the first round

On 48 servers, each node serves a sync a second, and its cache of prices never fills. A storm there had 12,000 further rounds for 31,729 decisions, and about 11,000 calls to the price list's shard.
Only the evaluation knows the paths, and so which rules apply. But the names of a copy's fields need no path, so an upload now starts that load beside its first round.
It does so only within 16 uploads of a miss, since a warm cache would pay for each lookup twice. Nothing waits for it, so a shard that no rule needs cannot delay the upload.

The load itself took two round trips, because it read at the present, which needs a logged ceiling. It now reads at the last logged timestamp.
An upload with an uncached price in `RoundTripScriptTest` takes 3 round trips with both changes, and 4 with either alone. The gain on real servers has not been measured.

## A window for batches

The goal was to cut the peers, Raft, the log and the scheduling from 1.7 to 0.7 ms of a sync. **It is missed.** In one profile of `bench/measure-sync` on a busy machine, they were 23.7% of the CPU:

| Part | Share |
|---|---|
| The record's write and fsync; the end marker's; filling spare files, which ends once the log reuses its own | 2.4%; 1.7%; 1.8% |
| Writing, polling and reading the sockets; TLS | 2.9%; 1.9% |
| Parking and waking | 2.5% |
| MicroRaft | 0.8% |
| Framing and parsing | 1.5% |
| All other methods, none above 0.4% | 8% |

So replacing MicroRaft would gain little, and half of the cost follows the number of fsyncs, writes and wake-ups. [A window](../experiments/batch-window/README.md) should lower those.
One saturated run on a busy machine, with 7 to 17 periods for each variant:

| Delay of the log; of the sockets | Log commits for each sync | CPU ms for each sync: mean; median |
|---|---|---|
| None | 1.14 | 9.16; 8.68 |
| 4 ms; none | 0.62 | 8.70; 8.58 |
| 2 ms; 2 ms | 0.73 | 8.97; 8.50 |
| 6 ms; 4 ms | 0.52 | 8.61; 8.57 |

Half of the fsyncs are worth 1 to 6% of the CPU, and by arithmetic cost a sync 10 to 30 ms. The wait matters more, so there is no window.

## Why a commit keeps its second fsync

With one durable write, recovery cannot tell a torn last record, which nobody has acknowledged, from an acknowledged one that was damaged. These were compared by reasoning:

| Design | Why not |
|---|---|
| The marker in the record's fsync | After a power loss it can be on the disk without the record. Two such replicas would count as lost, and their shard would need a restore |
| The marker synced later, or only by the next record | Under load, the last acknowledged record is always uncovered at a power loss. Its damage on one replica, with the loss of the other, would then drop a commit silently |
| Each record twice in one write | It survives one damage, as today. But the doubled bytes should cost about what the marker does |

## Reads behind prepares

A read waited for each holder whose locks were older than its timestamp. But a holder that has not been answered yet will get a higher proposal, so only answered ones count now.
A read at or below the shard's last commit also needs no logged ceiling. Medians of `RoundTripScriptTest`, with 80 ms between the nodes:

| | Before | After |
|---|---|---|
| A sync alone, after the ceiling's lead had been shortened to 300 ms | 6 round trips | 420 ms |
| Beside a sale of the same product every 40 ms | 535 ms | 438 ms |
