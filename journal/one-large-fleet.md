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

[Performance](../docs/reference/performance.md#scaling-out) has the figures, of commit `75bc951a`. The runs had no archive, because the machines share no directory.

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
Starved nodes make their own load worse: each sync there came with 641 calls for the token endings, which ask more shards while none answers, and with 11,108 relayed messages or probes. That is open.
[48 separate servers](where-the-time-goes.md) serve 667 syncs/s at 35% of their CPU.

On such a machine, 1,024 shards started on 12 heaps of 512 MB in 25 s, with 165 MB live on the fullest, and passed the check of 1,000 syncs. With the archive, a sync there took 110 packets against 62 with 48 shards,
and one `/v1/transact` 1,035 calls, because its reply waits for a round over all shards.
