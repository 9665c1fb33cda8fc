# Storage layout, write buffer and hot state

## Problem

At `e065259` a sync of `bench/run-nomadtree` took 29.7 ms of CPU with the profiler on a busy machine.
RocksDB had 9.1 ms of that: memtable inserts 2.6, flushes 1.1, compaction 0.7, seeks 4.0 and gets 0.6.
An upload is about 130 keys on each of three replicas, and a sync made about 100 seeks. The time of
both is cache misses: in the skip list for an insert, and in filter, index and block for a seek.

## Method

The tables of CPU are from one profile each, on 12 cores of a machine whose other 20 ran builds and
tests. Totals vary by about 20% there, and other changes landed between the runs, so each change is
judged by its own frames. The figures are ms for each sync, over all replicas.

## A record for each node, or for each transaction and partition

Both layouts ran alternately at `58a0327` with six shards, for 15 s each, on that busy machine.

| Layout | Syncs/s | p99 ms | CPU ms for each sync |
|---|---|---|---|
| Blocks of up to 32 nodes of one transaction and partition (kept) | 642, 639, 608 | 100, 105, 112 | 14.6, 14.9, 15.6 |
| [One record for each node](../experiments/record-per-node/README.md) | 377, 368, 374 | 222, 193, 207 | 26.6, 27.3, 28.6 |

An order with five lines is two keys instead of twelve, and one check for a reused ID instead of six.
Seeks took 0.5 against 1.9 ms, because one block also serves an account's balance and notes. The gap in
compaction, at most 0.2 against 4.5 ms, overstates the difference: the packed layout's first compaction
fell outside the 15 s. A record for each node would read less for a single cold node of a large block,
which we did not measure.

## Writes

| Option | Result | Kept |
|---|---|---|
| RocksDB's memtable, with insert hints | Write 2.65, flush 1.12 | no |
| Our own append-only buffer, sorted at the flush and ingested as a file | Write 0.17, flush 1.51 | yes |
| … loading the new file into the page cache by mapping it, not by reading it | Flush 0.89 | yes |
| Applying a write from its bytes, without protobuf objects | Apply 0.88 → 0.71 | yes |
| Universal compaction with its default merge rule; idle machine, 45 s, alternating | 961, 955, 988 syncs/s against 908, 1,015, 917 | later, [with another rule](storage-cpu.md) |
| RocksDB's hash memtables | Not built: each ordered cursor (feed, pruning, snapshot) would copy and sort the table | |
| A block that only points into the change record, which holds the same nodes | Not built. It would save a third of the flushed bytes, but a cold block costs a second read, and pruning would have to write the block after all | |

The buffer links each record into a chain for its key prefix and one for its first byte. A follower
never reads, so it pays one cache miss for each key until the flush. RocksDB's files now change only at
a flush, so its iterators are pooled.

The buffers are in the heap, because a cursor can then keep one alive without reference counts.

**Wrong guesses.** We expected arrays without pointers to cost the collector nothing. Each 4 MB array
is a humongous allocation, which started a marking cycle whenever the heap was above G1's threshold:
collection rose from 1.1 to 2.4 ms until the heap was sized for it
([event-scheduling.md](event-scheduling.md)). And we expected decoding to be most of the apply path.
Removing it gained a fifth; the rest is first touches of the entry, the hash tables and new memory.

## Reads

| Change | Before | After |
|---|---|---|
| The latest change records stay in the heap, chained by partition | Finding a partition's first change 1.16 | 0.06 |
| A block holds its nodes' newest field versions. Apply writes them through, and one seek loads those of the following nodes | Reading fields 2.17 | 0.25 |
| Revocations in the heap | 0.14 | 0 |
| Downloads read change records in place | Planning and copying 0.37 | 0.33 |

The direct-mapped cache of fields that this replaced could not help: each of the 1.5 million notes is
edited once in 60,000 syncs, so nearly every lookup was a first one. The account's block is the unit
that repeats.

Blocks no longer keep decoded headers, which were seven objects for each node. The caches were divided
among the replicas, on the assumption that half of them lead; they are now one budget for the node.

What remains is the first read of each account, about 0.5 ms in these short runs, and 50 gets that
prove transaction and node IDs unused, also about 0.5 ms. We did not load accounts ahead when a node
becomes leader: that helps only a data set that fits in memory, as the benchmark's does and Nordane's
does not.

A cached header can be newer than a reader's cursor. The creator of a node locks none of its fields
or names, so a participant could see the node and miss what the same commit wrote below it. We found
that by reading. A reader now ignores every block that was cached after its cursor was opened.
