# A budget for the locks of an attempt

## Problem

An attempt held all locks of its chunk through all of its rounds. In a model's stress test, 2,000 chained merges kept a warehouse and the feed waiting for 109 s,
and 6,000 pairs of a delete and an ensure for 14 s. Both also took quadratic time.

## The budget

| Option | Result |
|---|---|
| A timeout in milliseconds | A slow link or a busy machine would end ordinary attempts, and the simulation has no CPU time. The budget counts the guards' reads and the rounds instead |
| Evaluate without locks, and commit if the facts are unchanged | The effects contain their timestamps, and reads have passed those by then. One evaluation under the locks remains in any design |
| Learn the facts without any lock | Headers from different rounds can form a cycle, on which a guard would loop. Not built |
| **Learn them under shared partition locks** | Chosen. Headers are stable, and the participant needs no change. Moves and deletes by others in those partitions still wait |

A chunk that exceeds the budget is cut before its expensive transaction, so the orders around it release their locks. Only a single transaction is rehearsed.
One that fits in eight rounds, such as a repricing or a large delete, is never restarted. The first version rehearsed after two, and kept the last attempt's facts in the heap during the next.
A run of `ConcurrentEvaluationTest` on a starved machine then timed out. The runs below are of that version.

The first version cut before the first transaction that lacked a fact. In a long outbox of equally expensive ones that was always the first, so each attempt committed one:
4,000 pairs of a delete and an ensure took 6 s, and 6,000 were not done after 100 s. The scripts were too small to show it. A chunk without a dominant transaction is now halved.

## Chained merges

The IDs of a merge's copies depend on the merge before, so each merge took its own rounds, and each round evaluated everything again. An earlier patch predicted the copies in a class of its own.
Now every merge after the first *assumes* that its copies meet no namesake and have no history, asks for those facts, and goes on with the real code. A limit that is passed on assumed facts does not count.
If the assumption is wrong for every merge, the rounds remain, but in a rehearsal. `ChainedMergeScriptTest` now passes.

## Nested partitions

A delete takes two rounds for each level of nested partitions. The attempt after the rehearsal left out the subtrees, because a shard truncates them at 32 MiB in one answer.
So it took those rounds again, under exclusive locks, and every read by a path through the parent waited. It now asks for them at once if the rehearsal's facts had at most 4 MiB.
A larger delete still takes the rounds under its locks.

One node on a very busy machine, a delete of 10,000 levels in 100 nested partitions below the root, one run each:

| | The delete | Slowest read of another path |
|---|---|---|
| Before | 35.0 s | 15.9 s |
| After | 18.3 s | 0.16 s |

## Repeated reopening

The first guess was the guard of the delete alone. There were five scans or copies of the node's whole history for each operation:

| Place | Change |
|---|---|
| `FactHistory` listed all versions to find a recent one | It searches the last 4, 16, 64 ... headers |
| `OverlayIndex` indexed all headers again | Only the new ones |
| `NodeHistory.append` copied the list three times | A long list shares its array |
| `findCreationAfter` scanned from the start | From the end |
| `Rows.applyHeader` copied the cached block | A block past its size limit leaves the cache |

After the first two, the evaluation was 5% of the test's allocation, and the cached block 20%. Each chunk still reads the whole stored history once.

## Timeouts between regions

With 80 ms between three real nodes, 250 syncs a second and popular products that sell out, the median wait was 739 ms and the p99 5,962 ms (one run, busy machine).
The rounds were not the cause. A log of the blocked locks, from a run that also lacked CPU, showed this chain:

1. The last units of a product go to one upload at a time, and each holds its locks for four log rounds, or 320 ms.
2. The uploads behind it time out after 50 ms, abort, and lose their position in the queue. Their next attempt waits for their own abort.
3. A holder that waits on a second shard soon counts as in doubt, and fails those behind it.
4. The waiting attempts fill the coordinator's 32 slots, and stop the uploads of all other warehouses.

All three limits were tuned on loopback. They now grow with the shortest recent log round. A mean would also grow under overload, where [longer waits collapse](congestion-collapse.md).
`RegionStormScriptTest`, in virtual milliseconds:

| | p10 | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|---|
| Before | 416 | 432 | 1,488 | 4,688 | 6,720 |
| After | 416 | 424 | 856 | 1,336 | 1,640 |

The rest is three or four uploads in turn for each product that sells out. Granting the next lock when a finish is appended, and not when it is applied, would shorten a turn by a quarter. It was not built.

## One device against twelve others

Three real nodes on 8 cores of a very busy machine (load 80 to 220), one run each. Each transaction also takes stock that six of the other reps use. "Before" is the stress test of release 0.3.0.

| Outbox | Its time, before and now | Slowest rep of its warehouse, before and now | Unrelated reps now |
|---|---|---|---|
| 6,000 pairs of a delete and an ensure | Not recorded; 4.9 s | 14 s; 0.8 s | 0.3 s |
| 2,000 chained merges of 2 children | Not recorded; 1.2 to 1.8 s in three runs | 109 s; 0.5 to 1.4 s | Up to 0.5 s |
| 10 chained merges of 5,000 children | 12 s; 6.1 s | Not recorded; 3.9 s | 0.9 s |
| 30 of them, which pass the limit on effects | Not recorded; 9.0 s | 52 s; 2.9 s | 0.4 s |

The target of 0.5 s is missed. What remains are the evaluations of one large transaction under its locks.

## Three real nodes in three regions

The stress test's storm of 6,500 devices, with a delaying proxy between the nodes and 2,000 units of each product. One run on a busy machine (load 24 to 38), with 0 violations. The last column is that of release 0.3.0.

| Round trip, syncs a second | p50 ms | p99 ms | p99 before |
|---|---|---|---|
| 30 ms, 50 | 183 | 392 | 440 |
| 80 ms, 50 | 453 | 747 | 1,800 |
| 80 ms, 250 for 10 s | 854 | 3,696 | 4,700 |

The last row misses its target of 1 s. We suspect that products then sell out faster than the turns pass, but did not log the locks of this run. An earlier run at a load of 80, in which the nodes lacked CPU even without a delay, had a p99 of 17 s.
Two ideas remain: the earlier grant above, and letting a holder whose guards all fail into an `otherwise` share a counter with the one that passes.
