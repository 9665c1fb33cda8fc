# The download of a territory

## Problem

A usual sync downloads two territories, a warehouse, a key account and the price list. That took 2.2 ms in one profile of `bench/measure-sync` on a busy machine.

| Part | ms | Change |
|---|---|---|
| Seeking a territory's links in RocksDB | 0.26 | `LinkTable`: one cached array with the versions, for any pair of watermarks |
| Headers of the written nodes' parents | 0.16 | None is read if the partition has one top, and the range only creates nodes |
| Values of stock counters at a watermark some 100 ms old | 0.18 | The rows keep two seconds of versions |
| Reading and unpacking records | 0.26 | |
| The rest of the warehouse's summary and page | 0.26 | A counter's header is reused |
| Accounts that entered the scope | 0.19 | |
| Compression | 0.12 | |
| Tasks, calls, cursor and frames | 0.8 | |

A second profile, with the new storage layout and on a far busier machine, gave 1.56 ms. **The goal of about 0.6 ms is missed.** Each figure is one run, so
only the frames attribute a gain to a change:

| Part, ms | Before | After |
|---|---|---|
| Links | 0.26 | 0.11. A table is read again after any change in its partition, or a collision in the table of last changes |
| Headers of parents | 0.16 | 0.07, for the partition's head and for newly ensured nodes |
| The warehouse's summary and page | 0.44 | 0.23 |

There is still one task for each account. What remains is flat, and mostly the first touch of each record.

## Not built

| Idea | Why not |
|---|---|
| A second record for each territory and commit, ready to copy | It writes each order twice on three replicas, and a move of an account would have to rewrite it. Unpacking is 0.04 ms |
| The links in the cursor | 1.2 KB in each direction, and a second path for large directories |
| A summary that adds up the counters itself | Pruning removes replaced writes while a summary is extended, and one missed addition would stay wrong |
| Omitting the device's own writes | Both SDKs would have to derive the server's effects. An approximation gained nothing measurable |

## The calls to the root and the price list

The goal was no call to either leader in a usual sync. **It is missed: each still gets one small scan.**
A watermark covers every commit in scope that was acknowledged before the sync began, whatever the clocks do. So the sync must hear from the price list's
shard after it began, or each repricing must reach all nodes before it is acknowledged, and then waits for any dead one.

| Option | Outcome |
|---|---|
| The leases on positions that commits use | They keep the snapshot exact. But a node whose time is behind would get a watermark below an acknowledged rename, which the checker rejects. They cover no prices |
| Leases on a partition's fields | The same, and each change of a price would wait for seconds |
| Leaders push closed timestamps | The same gap, and a sync waits for the next push |
| One call at a time for each node, shared by its syncs | Exact, but it adds up to a round trip, and saves nothing below hundreds of syncs a second on each node |

At 400,000 devices in ten minutes, each of the two leaders gets 670 such calls a second. The leases are the way on if the contract comes to allow that
a sync misses a commit that was acknowledged within the nodes' clock error before it.
