# The change feed: read the stored decisions, and fence each page

## Problem

An ERP must take every order exactly once and in commit order, through leader changes and splits.
A commit may not write anything more for it. Timestamps are drawn before a decision is logged, so a
shard can store timestamp 12 while 11 is still in flight: a reader that passes 12 loses 11 for ever.

## Options

| Option | Verdict |
|---|---|
| An outbox record with each commit | Not built: a second copy of every transaction on the sync path |
| A Raft index for each shard in the cursor | Not built: no order across shards, and a split invalidates it |
| Page through `/v1/transactions/find` | Has the gap above |
| Merge the shards' stored chunks by timestamp, behind a fence (chosen) | No new write; the cursor is an epoch and a timestamp |

The fence has two parts. The read gate's logged ceiling keeps this leader and its successors from
drawing a timestamp at or below the page's end. The reader then waits for the attempts that were
already running. The gate alone does not do: it waits for lock holders, and an upload need hold no
lock on its home shard. With the wait removed, `FeedFaultTest` failed on its first run.

The price is that the feed needs every shard, which any total order does.

## Paths and grants

Stored operations have node IDs only, and an ERP needs to know whose order it is. Headers are never
pruned, so each page loads those of its nodes' ancestors, and replays each transaction's own
inserts and moves over them. The same paths decide what a reader with narrow grants sees.

Wrong guess: replaying the moves of *failed* transactions too. A refused "move X here, then expect
its field" would have shown X to a reader who never had it. Review found it, not a test.

## Online transactions

A resend is translated on a later base, so its operations differ from the first copy's and the
usual content check says `ID_REUSED`. The hash of the JSON request therefore travels in the
transaction's metadata. A table of idempotency keys would have needed its own commit and retention.

## Timings

The first run of `bench/time-features` (load average 10 to 20) took 3.9 s to insert 100,000 nodes,
7.7 s to set a field of each by path, 3.5 s for their diff, 1.7 s for a feed of 10,000 orders and
0.4 s for 10,000 versions. The worst gap was the paths: one shard call each, 16 at a time.

They are now read in batches of 2,000 for each level of the tree. Alternating on two clusters at a
load average near 70, one request with 100,000 sets took 20.0, 14.5, 11.2 and 11.1 s before, and
9.5, 7.3, 4.2 and 2.0 s after.

The next gap is the diff, which scans the changes again for each page so that it can order them by
ID without keeping state. A page token could hold the scan's tasks instead, but a download reports a
node more than once.

## Against other products

From their documentation: Couchbase Sync Gateway's
[changes feed](https://docs.couchbase.com/sync-gateway/current/changes-feed.html) is ordered,
replayable and access-controlled, and lists changed documents. Its users will expect a checkpoint,
long polling and a filter, which are here, and webhooks, which are not. With
[PowerSync](https://docs.powersync.com/handling-writes/write-path/overview) and
[Replicache](https://doc.replicache.dev/byob/dynamic-pull) the back office owns the database and
queries it directly. Here it has subtree reads and the feed, and no query language.

## From stored bytes to the reply

One consumer added 5.6 ms of CPU to a sync of 53 events, and the goal is 1 ms. The table has one profile of `bench/measure-sync --feed` for each build, on a
busy machine whose host was slower during the first. It counts only stacks in the feed's code, in ms for each sync, without sockets, TLS and garbage collection.

| Part | Before | After | Change |
|---|---|---|---|
| The shards read their chunks | 1.25 | 0.34 | A chunk was decompressed and parsed about three times: for the keys, for the page, and for the next page's keys. `ChunkCache` keeps it, and `EncodedTransaction` finds the timestamps without parsing |
| Parsing the transactions | 0.92 | 0.18 | Twice into protobuf messages, and now once with the coordinator's `TransactionReader` |
| Paths and JSON | 1.85 | 0.66 | One generator for the page, in place of a tree and a generator for each event. `StableLocations` shares escaped paths between events |
| Headers | 0.68 | 0.25 | An `ensure` states its node's position, so half of the lookups are gone |
| All, with the rest | 4.94 | 1.60 | |

A commit with a move, a merge, a fallback or a redirect still becomes a message first. Both kinds then go through the same locator and writer.

| Option | Why not |
|---|---|
| Shards send the compressed chunks, in one round | The node needs each shard's first timestamp, so it would hold a chunk of every shard. The keys bound a page's memory at any shard count |
| A JSON writer without Jackson | The whole writer is 0.4 ms, and much of that is cache misses on the decoded page |
| Headers cached between pages | A filtered feed does not see the moves that would invalidate them |

The benchmark had also counted the consumer's last wait of 4 s, in which the leaders stored their heads. That overstated the cost, and the wait is gone.

### A waiting reader started rounds of the archive

Each request first asked for an urgent round up to the present, even if its cursor was minutes behind. On 48 servers with 192 shards a round took 0.37 s, and
rounds ran three times a second instead of twice. Each logs a ceiling on every shard, which was most of the cluster's log entries at 50 syncs a second. A waiting
reader now takes what is archived, and otherwise waits for an ordinary round. Under load an event can arrive up to 0.5 s later. This was not measured at that size again.

### Whole runs

`bench/measure-sync` on 12 cores of an idle machine, alternately. The second build also has the other changes between the two commits.

| CPU ms for each sync | `addcaa23` | `e35f12a3` |
|---|---|---|
| Nodes, without a consumer | 8.16, 6.60, 7.25 | 7.74, 10.87, 10.01 |
| Devices in those runs | 6.01, 5.49, 5.47 | 5.90, 7.56, 6.79 |
| Nodes, with a consumer | 14.17, 12.02, 14.17 | 9.10, 9.03, 12.86 |
| Allocated MB, without and with it | 2.36; 5.85 to 6.37 | 2.04; 3.58 to 3.64 |

The consumer added 5.4 to 6.9 ms before, which includes the benchmark's last wait. Afterwards the differences were 1.4, −1.8 and 2.9 ms, so the host's contention exceeds what is
measured. **These runs show no gain for a sync without a consumer**, and do not exclude a loss: the devices' CPU rose less than the nodes' in the two slow runs.

## Rounds, slices and copies

Beside a storm of 500 syncs a second on 12 busy cores, a page of 8,900 events, which is 0.34 s of commits, took 0.25 to 1.1 s until its first byte. Its thread ran for
about 0.12 s of that. The rest was eight rounds in sequence: the archive's gate, the lists, the load, up to three for headers, and two that look for an erased name in `path`.
The first guess had been the archive's gate. A reader that is behind waits 0 to 44 ms there.

| Change | By itself |
|---|---|
| The archive and the feed share a fence, which remembers what it has closed | No round of a page of archived verdicts waits for a running attempt. Before, the lists and the load each waited for the slowest attempt of any shard. Shown by a script, and not timed |
| A list has at least a shard's first four chunks | With 192 shards, a page of 2,000 asked each shard for 24 keys, and one upload has 53. So every shard with a part of the page cut it short. In the simulation, a page of 32 uploads on 12 nodes took 236 calls, and now takes 205, with one round of lists |
| Up to four slices, and no copy of the text before the socket's | A replay of 212,372 stored events waited 3.4 s in all for first bytes, and then 2.3 to 3.3 s, on a busy machine. The replies have the same hash. Beside the idle cluster after a storm, a page takes 55 to 100 ms |

The first two can explain the 4,600 events a second on 48 servers, but that size did not run again.

Four slices for each request would let a consumer that catches up take all of a small node, so a request gets at most half of the cores, and one while syncs wait for a core.

### What is left of the CPU

The target of 1 ms for each sync is **missed**. In one profile of `bench/measure-sync --indexes --feed` on busy cores, the feed's code took 1.46 ms, against 1.60 ms in the profile above.
The slices save no CPU. That run allocated 3.35 MB for each sync, and earlier runs with only the indexes 2.27 MB, so the consumer adds 1.1 MB in place of 1.6.

| Part | ms |
|---|---|
| Writing 83 KB of JSON | 0.38 |
| The shards seek, read and decompress their chunks, for the lists and for the load | 0.27 |
| Decoding the transactions and verdicts | 0.28 |
| Headers, on the shards and on the node | 0.21 |
| Paths | 0.16 |
| The rest | 0.16 |

No method has over 3% of the replay's profile. Removing a third needs a smaller reply, which changes the API: an event has about 600 bytes before its first effect,
and each effect repeats its whole path. The other way is to store the paths with the commit, which every sync would pay for, with or without a consumer.
