# Downloads that are copied from stored bytes

## Problem

The download was 1.07 of a sync's 6.76 ms in a profile of `bench/measure-sync`. The goal was under a third of that. Counters in a temporary build gave what one sync does:

| Part | For each sync |
|---|---|
| Tasks | 71, of which 30 end at the table of last changes |
| Changed accounts | 32, with 93 records, 118 field writes and 10 ensured nodes: 25 KB |
| Stock counters | 8.4 KB |
| Accounts that enter the scope | 0.9, with 1.8 KB. The rep has opened most of them |
| Tables of links that are read again | 0.43 |
| Compression | 36 KB to about 8 KB, in 1.6 calls. The other 40 KB of the reply are a shared page of prices |

## Result

**The goal is missed: the download costs about four fifths of what it did.** Each column is one profile on a busy machine, where the same compression took 0.19, 0.23 and 0.27 ms.
So the later columns are scaled by that ratio, and prove no gain. Unscaled, their sums are 1.17 and 1.16 ms, of 8.46 and 8.53 for the whole sync.

| Part, ms | Before | With the first three changes | With all | Change |
|---|---|---|---|---|
| An account's records to changes | 0.21 | 0.15 | 0.12 | `AdditionCopier`: one pass, with no object for a field write and no lookup of a header |
| Listing the stock counters | 0.08 | 0.04 | 0.04 | The summary's updates are copied from one array |
| Accounts that enter the scope | 0.14 | 0.13 | 0.05 | `InsertedSubtree`, for large accounts. Then: a new account is sent from its records, and a walk derives the index once |
| Finding the records | 0.07 | 0.07 | 0.05 | None |
| Extending the summary | 0.07 | 0.08 | 0.07 | None |
| Links | 0.08 | 0.09 | 0.08 | None |
| Compression | 0.19 | 0.19 | 0.19 | None |
| Tasks, calls, cursor and frames | 0.23 | 0.25 | 0.22 | None |
| **Sum** | **1.07** | **0.98** | **0.81** | |

A further profile lacked only the copy of new accounts. Scaled likewise, its walks took 0.11 ms and its sum was 0.94. So that copy gains about 0.06 ms by itself, and the other 0.07 ms between the two sums is noise.

That workload's accounts are tiny. A reassigned account of the real size outweighs the rest of its download, so the walk was also measured alone: 300 accounts with 300 orders of 7 lines,
260 KB each, from RocksDB with empty caches in the heap. Six warm rounds took 6.7 to 8.3 ms of CPU for an account before `InsertedSubtree`, and 2.4 to 3.2 ms with it. Compressing one takes 0.85 ms.

## What stands in the way

No remaining frame but compression exceeds 0.05 ms. Most are first touches of memory: the chain of a partition's records, the records, the partition's head and the row of a balance, for 32 accounts.

| Idea | Why not |
|---|---|
| One task for a territory | The 71 tasks cost about 0.04 ms in all. The time is in the data that they read |
| Encoding a record for downloads when it is applied | One or two devices download it, so the work would only move to the shard's serial thread. The result of an `add` is not final then |
| A smaller hash table for zstd | A first run on captured chunks showed 69 instead of 84 µs. A longer one showed 61 and 62, so that was noise |
| zstd's level -1 | 50 instead of 62 µs for 20 KB, and 9% more bytes. On a link of 2 Mbit/s those take longer than the whole CPU of the download |
| One compression for all shards | It saves the fixed part of 0.6 calls, and sends the bytes between nodes uncompressed |
| Restoring the table of last changes after a restart | It would spare about 18 loads of unchanged accounts for each sync on that morning, but must first read every head of the shard |
| Leaving out the device's own writes | They are probably over half of the records, so this is the only large step left. Both SDKs would have to apply the server's effects to the replica themselves |

In a cold storm on 48 servers with 300 GB, before these changes, downloads were 5.8% of the nodes' CPU samples, and the servers were 84% idle. Nearly half of that was the walk of
accounts that entered a scope, mostly reading their records to derive the index.
