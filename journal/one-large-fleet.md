# One fleet of 400,000 devices

## Problem

The run with 300,000 devices had ten trees and no verdict. The checker needed about 190 KB of one heap for each device, and one thread. The coordinator loaded,
administered and audited the whole tree alone. A simulated device held 225 KB, and took about as much CPU in the storm as the servers did.

## Questions for separate machines

1. Does one tree with 400,000 devices and 10 million accounts get through load, storm, audit and check, and how long does each take? One machine has neither
   the memory nor the cores beside the servers.
2. How does one fleet's saturated rate grow from 3 to 12 and 24 servers, with and without regions, and which node saturates first? Nodes that share cores cannot show that.

## The checker

| Option | Judgment |
|---|---|
| Smaller objects in one heap | By estimate 60 KB for each device, so 24 GB, and still 17 minutes on one thread. It changes every class of the model |
| Independent connected components | There is one: neighboring reps share territories, and all share prices, stock and key accounts |
| Each part replays the skeleton, without other parts' orders | 10 million accounts in every part |
| Partial digests, summed over the parts | Allows one read of the whole tree, but sends every observation to every part, and changes the checks of replicas and freshness |
| Parts by file, with foreign commits applied unchecked (kept) | The guards, the cause search and the replica checks run unchanged. Only the choice of a part's nodes is new |

A part must have every node that a guard can read. Instead of following each guard, `PartPlan` joins whatever a move, merge or live reference connects, and everything below
a delete. A history that restructures its top levels therefore has one component, which costs memory and is still right. Histories with restores or retries need attempts
from other files, and are checked whole.

The first plan kept the simulator as it was. But each of its clerks and loaders worked all over the tree, and its audit read all of it, so their part would have been the
whole model. Hence each device process now has a region. A recorded listing of `/territories` has the same problem, so the audit compares that listing with the workload instead.

`PartitionedCheckerTest` records a run with three regions, and compares the results of both checks. It then forges verdicts and replicas. It has no forgery that needs a
deleted `spread` node or a live reference, because the workload makes neither.

**A false violation.** With imported archives, the server reported a deleted account's rows as unobserved, and the model, which lacks them, did not expect that. The checker
was not loosened. The loader now puts one modeled node below the depth that devices carry.

The five violations of `measure-cold-data` at `11d7d249` had this cause, and came before the fix. Each read `unobserved 0`, which is the index of an operation, not a count.
A clerk carries no rows below `archive`, so its delete discards facts that its hash lacks, and the contract requires the verdict to list it. Merges were suspected wrongly:
a merge moves the contact with its archive, and discards none of it. These runs had 50 accounts with imported rows, and `SimulateCommandTest` now has a smaller one.

| Modeled node below `archive` | Deletes | Merges | Violations |
|---|---|---|---|
| No | 1 | 0 | 1 |
| No | 0 | 5 | 0 |
| Yes | 5 | 5 | 0 |

`measure-cold-data` then passed with 50 territories, 9 deletes and 9 merges.

## The devices

| Change | Effect | Runs |
|---|---|---|
| Buffer the reply, and apply it after the storm | 13.8 to 4.4 ms of device CPU in the storm, with TLS | One each, of 6,000 and 8,000 devices, on a busy machine. The second also has the next row |
| ParallelGC in a closed loop | ZGC had taken 33% of a device process's CPU | One profile |
| Compress the outbox and the small partitions while offline | The live heap of 2,000 devices fell from 498 to 150 MB, price list included | One heap histogram each |
| Loaders and clerks clone the price list | Each had downloaded all 100,000 prices | Not measured |

The review's harness captured requests with a patched SDK, and replayed them on copies of a data directory. That broke with each change of a stored format, and checked only
that verdicts arrived. Buffering replies keeps the real SDK, its TLS sessions and the whole check, at the cost of preparing the fleet in each run: about 70 of its 120 s.

A first version divided the nodes' CPU by the replies that the coordinator had seen. On a busy machine those lagged by 9%. It now divides by the nodes' own count of syncs.

## Results on separate machines

[Performance](earlier-figures.md#scaling-out) has the figures, of commit `75bc951a`. The runs had no archive, because the machines share no directory.

**The first bottleneck** is the start of a storm. Each cold node loaded the whole price list from one leader, and 12 or 24 nodes completed about 10 syncs/s for 20 s. Commit
`f8e2bc9c` lets that leader answer all nodes with the same pages; the runs were not repeated. After the start, each sync of the 400,000 made about one scan of the root's shard
and one of the price list's, so those nodes' calls grow with the fleet.

| Phase of the run with 400,000 devices | Time | Note |
|---|---|---|
| Load of 10 million accounts | 281 s | The loaders of a region shared one subject, which the nodes paced. Each now has its own |
| Last syncs and history | 501 s | |
| Offline work | 89 s | |
| Storm | 600 s | 18.7 ms of node CPU, 11.3 calls and 37.2 messages for each sync |
| Audit of the regions | At most 4 minutes | |
| Listing of about 145,000 inbox entries | About 8 minutes | With the default page size. The audit now asks for 1,000 entries; its time was not measured |
| Check of 31 parts, 17 GB, with a heap of 29 GB | 681 s | 0 violations in 23,487,418 commits, 145,489 refusals and 863,128 replicas. A first attempt ran out of disk |

The nodes' `verdicts_total` was 0.13% above the history's counts, for commits and refusals alike. Repeated requests probably explain that; it was not confirmed.

**What failed.** The servers were released for the budget before the coordinator reported its comparisons of the inbox and of the list of territories. `PartitionedChecker`
then ran on the copied histories. An attempt to count traffic with 48 nodes on one machine of 8 cores never became stable: starved nodes took their links for failed, relayed, and lost leaderships.
A second attempt, with commit `3b01d227`, heaps of 320 MB and 12 cores of a busy machine, loaded its data, but completed none of 1,000 syncs in the storm's first 85 s. It was stopped.

The cause was no bug of the server. The line `storm:` precedes the counts of the idle cluster, of live updates and of a waiting consumer, and only then does the first device arrive. On an otherwise idle machine of 8 cores
that took 50 s with 12 nodes and 74 s with 48. The 48 nodes then had a load average of up to 235, and needed 80 s for the 20 s of syncs. The tool now prints what it waits for.
Starved nodes make their own load worse: each sync there came with 641 calls for the token endings, which ask more shards while none answers, and with 11,108 relayed messages or probes. Its causes were [found later](bugs/starved-nodes-multiply-messages.md).
[48 separate servers](where-the-time-goes.md) serve 667 syncs/s at 35% of their CPU.

On such a machine, 1,024 shards started on 12 heaps of 512 MB in 25 s, with 165 MB live on the fullest, and passed the check of 1,000 syncs. With the archive, a sync there took 110 packets against 62 with 48 shards,
and one `/v1/transact` 1,035 calls, because its reply waits for a round over all shards.

## 48 and 100 servers

Both runs were [repeated later](three-runs-at-full-size.md), with leases and preloaded prices.

Two questions were still open, and one machine can answer neither: its 48 nodes starve each other.

1. What share of linear does one fleet's saturated rate reach from 3 to 48 servers, once the nodes are warm, and which node limits it?
2. Do 400,000 devices of one tree sync within 600 s on 100 nodes with a p99 of 250 ms, and do the audit and the check pass?

Both ran once, with commit `c9822971`, TLS and rules, and without an archive. A server had 2 cores, a heap of 4 GiB and four shards, and had warmed up. The machines are virtual, their processors differ by up to a factor of 2,
and their traffic passes a tunnel on their own cores.

### Scaling

Each cluster had 1,500 devices and 32 syncs in progress for each server, and three storms on one tree. All five passed the audit and the check with 0 violations. The share of linear compares the best storms.

| Servers | Saturated syncs/s of the three storms | Of linear | Nodes' CPU ms; messages for each sync, in the third | Busiest node over the mean: calls; CPU |
|---|---|---|---|---|
| 3 | 246, 272, 312; on three others 272, 277, 293 | | 11.2; 24 | 1.2; 1.05 |
| 12 | 759, 747, 900 | 74% | 19.7; 38 | 2.5; 1.14 |
| 24 | 1,155, 1,508, 1,740 | 72% | 19.1; 38 | 3.3; 1.18 |
| 48 | 1,855, 2,507, 2,323 (with the profiler) | **52%** | 18.5; 45 | 8.2; 1.15 |

**The goal of 80% is missed.** The step from 3 to 12 servers nearly doubles the messages, because a sync's shards no longer share nodes. At 48, the download was 380 of a sync's 510 ms on the servers, and the root's shard had 64% of all time in scans.
Each sync has to hear from that leader. Its scans were under 5% of its samples, but it had an ordinary node's load too, and its host took 18% of its time. The servers were 25% idle on average, so a perfect balance would give about 70%.

A node now combines its scans of a slow shared shard into batches, which was not run at this size. We did not move the root's leader's other leaderships away: they can go only to the two other nodes of its copyset, which would then be the busiest.

### 400,000 devices

All 400,000 devices and 1,333 new ones synced within 600 s on 100 servers with 400 shards, which were 76% idle. A sync took 30 ms of the nodes' CPU and 119 packets.

| Arrivals | p50 ms | p99 ms | max ms |
|---|---|---|---|
| All | 39 | **24,383** | 38,175 |
| The first 10 s | 25,154 | 31,568 | 38,175 |
| From 45 s on | 39 | 133 | 775 |

**The goal of 250 ms is missed, by the first 45 s alone.** The rules compare each order line with its price, and no node had checked an upload yet. So each filled its cache from the price list's leader, in 13,800 calls.
That server sent about 1.6 GB with both cores busy, and every download's scan of the price list waited behind them. The balancer moved the shard after 20 s, to a node whose caches were cold, and the stall began again.

The earlier fix had let the leader read each page once, but it still sent each 100 times. The pages are now compressed, and a leader reads at most 20 a second. **Neither was run at this size.** Each node now [preloads the prices](source-preloading.md) instead.

| Phase | Time | Note |
|---|---|---|
| Start and warm-up | 207 s | |
| Load of 10 million accounts | 525 s | All loaders subscribe to `/territories`, so they got one home shard. Its participants asked it 859,000 times about 11,000 slow uploads |
| Last syncs, history and offline work | 458 s | |
| Audit | 358 s | A page of the inbox [read too many keys](shard-fan-out.md#pages-on-many-shards) |
| Check of 33 parts, 17 GB and 9 GB of copies | 711 s | 0 violations in 23,487,442 commits, 145,480 refusals, 863,386 replicas and 404,798 reads |

**The comparisons of the inbox, of the lowest stock and of the list of territories have no result, again.** The audit ran, but the check then filled the coordinator's disk, and the report is written last. The check was repeated on the kept histories, which
include the audit's reads of the whole tree. The coordinator now prints the audit's result first.
