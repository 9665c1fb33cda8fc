# Keeping the rate level, and cold reads

## Problem

A saturated cluster with pruning had lost 43% in half an hour, and that run had never been repeated on [heads and segments](heads-and-segments.md).
`bench/measure-endurance` now does it in one command. Its devices carry 50 random accounts each, so with caches of 256 MiB nearly every order loads a head and evicts another.

The runs here shared a machine with a load of 50 to 160, and had no archive. Their rates prove nothing, so the causes come from the shares in profiles of the first and the last 20 s.

## Compaction became quadratic

In the first run, of 240 s, a sync went from 11.9 to 23.9 ms of CPU, and compaction from 2.5 to 8.5 ms of that. Each store had 25 to 27 sorted runs, and rewrote one growing
run every 15 s.

[The rule](storage-cpu.md#compaction) merged ten neighbors of similar size. One flush of 1.7 MB among those of 7 MB separated its neighbors for good. Once such remains had
reached the limit of runs, RocksDB's fallback merged the newest ten, whatever their sizes.

**Wrong guess:** that three tiers of nine runs exceed the limit. A model, which ingests 2,400 small files into RocksDB, did not show that with equal files.
It reproduced the fault once every eighth file had a random smaller size:

| Rule | Bytes rewritten for each flushed one: first 200 flushes; last 600 | Mean runs at the end |
|---|---|---|
| 10 of similar size, with equal flushes | 1.3; 2.5 | 14 |
| 10 of similar size | 4.1; 87.7 | 28 |
| 6 of similar size | 2.0; 62.4 | 30 |
| 8, none above the sum of the newer ones | 2.0; 2.6 | 8 |
| **12, likewise** | 1.5; 2.5 | 11 |
| 16, none above 1.3 times that sum | 1.8; 3.7 | 11 |

A first test of the wider merge hung: RocksDB's fallback also needs `min_merge_width` runs above `max_read_amp`, which flushes had to wait for before they could add them. One limit now derives from the other.

## The leader fell behind with heads

The second run, of 360 s, kept 94% of its rate, but a sync still went from about 13 to over 19 ms. Each eviction of a dirty partition stored a head of about 2 KB, several times its
new record. When the queue of evictions overflowed, loads needed a seek through all runs: 2.3 ms of each sync at the end, and almost none at first.

- Each replica now lists up to eight records after a head, so a load needs gets.
- An evicted head is stored once it lacks four records, or if it has new rows and the queue is short.

In a third run, of 360 s at a load of over 100, the seeks were gone. The gets that replace them took 1.0 ms of a sync at first and 2.0 ms at the end, and compaction 2.0 and 4.8 ms.
Its intervals had 11 to 23 ms for each sync, and the last third had 98% of the first third's rate. The last profile had a merge of all runs.

## On an idle machine

One run of 240 s at `7eed5dca`, with the archive, 12 cores for the nodes and a retention of 120 s, kept **72%**. The busy machine's 94% and 98% were therefore no evidence.

| End of the interval, s | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 | 200 | 220 | 240 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Syncs/s | 900 | 1,096 | 1,128 | 1,082 | 714 | 603 | 830 | 934 | 933 | 711 | 525 | 857 |
| CPU ms for each | 12.9 | 9.5 | 10.0 | 10.4 | 15.6 | 16.2 | 12.2 | 11.6 | 11.2 | 15.0 | 18.8 | 10.5 |

The stored bytes fell after each of the two dips, so those are probably merges of all runs, with zstd, on all replicas at once. The first third had none. Between the dips the rate still fell by a seventh.
That run had no profile. Two runs of `measure-cold-data 1000` behind it, one with reassigned accounts, reached their time limit before they printed figures.

`bench/time-features 50000` ran there three times each, alternating with release 0.3.0. The median of the 51 rows' ratios was 1.03, but 14 rows were over 20% slower. [Another entry](slower-features.md) has their causes.

| Row, median ms | 0.3.0 | `7eed5dca` |
|---|---|---|
| delete: upload | 55 | 1,264 |
| history: 5000 versions | 389 | 3,058 |
| JSON: delete the subtree | 1,342 | 2,997 |
| diff: one node changed | 12.4 | 19.7 |
| move out of the scope: upload | 45 | 71 |
| inbox: 500 refusals | 145 | 212 |
| JSON: set one field | 21 | 31 |
| `nomadtree --version` | 540 | 739 |
| snapshot read; before the repricing | 651; 429 | 861; 574 |
| JSON: insert every node; read the subtree | 1,414; 808 | 1,825; 981 |
| move within the scope: upload; author's sync | 47; 34 | 59; 43 |

## Merges of all runs stopped the writes

A profiled run of 220 s, on 9 cores of a busy machine, had dips to 489 and 554 syncs/s from about 700. RocksDB's log showed a merge of all runs in each, of 22 to 37 s. Such merges took 26 of a store's 45 s of compaction.
During one of them the store reached 33 runs, at which flushes wait. That has two causes, and both grow with the store:

- The 12 to 22 inputs of the merge counted toward the limit of 32. The newer runs then had too little room to reach a merge of twelve.
- The stores of a node grow alike, so they merge all runs at the same time. On 4 cores, three such merges took all threads.

No run of a few minutes shows that, so a model did. It ingests 3,600 small files into each of three RocksDB databases, about an hour's flushes. It delays each merge by its input bytes, at the ratio of speeds in that log. One run each:

| Rule | Cores | Flush periods without writes; the longest stall | Mean runs in the last sixth; maximum | Bytes rewritten for each flushed one |
|---|---|---|---|---|
| Before | 12 | 629; 448 | 16; 33 | 4.3 |
| Before | 4 | 921; 345 | 16; 33 | 3.8 |
| **The inputs of running merges do not count, and merges into the oldest run have a pool of one thread** | 12 | 1; 1 | 24; 53 | 3.8 |
| The same | 4 | 0; 0 | 22; 50 | 3.7 |

A period was about 0.85 s, so the writes would have stopped for six minutes. The two changes were not measured separately. The price is more runs while a long merge lasts. The filters of about twelve runs were 4% of the profile.

One run of 360 s at `49ed8fc2`, on an idle machine as above, kept **99.7%** in its last third, and passed the check. The code before the change did not run beside it.

| End of the interval, s | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 | 200 | 220 | 240 | 260 | 280 | 300 | 320 | 340 | 360 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Syncs/s | 895 | 859 | 911 | 831 | 886 | 698 | 628 | 861 | 831 | 855 | 696 | 658 | 938 | 954 | 1,036 | 733 | 707 | 698 |
| CPU ms for each | 12.7 | 12.8 | 12.4 | 13.8 | 12.8 | 16.5 | 14.7 | 13.1 | 13.4 | 12.7 | 13.9 | 15.2 | 11.1 | 10.3 | 11.0 | 13.3 | 13.7 | 11.9 |

**The rate still swings,** from 628 to 1,036, and the ratio depends on where the dips fall. The first third was also slower than in the run that kept 72%, at 847 against 1,041 for that run's first minute, so the ratio proves no gain.
In most dips the p99 was 0.6 to 1.4 s and the nodes used 8 to 10 of their 12 cores. That suggests a wait for the one disk of all three nodes, which was not measured.

| Not built | Reason, from the first profile |
|---|---|
| A rate limit for compaction | A limit that lets the small merges keep up is twice the speed of one large merge, so it would not slow that |
| A low priority for the thread | An erasure's merge runs there too, and would starve on a busy node |
| Blocks of 4 or 8 KiB | Gets were a quarter of the samples, and half of that is loading a block. But a territory's heads would need two to four times the cold reads |

**Wrong guess:** that heads and segments make a sync dearer as accounts grow. One node with an eighth of the accounts ran for 900 s, to 145 orders for each account, as after 19 minutes at full size.
Without compaction, a sync took 12.1 ms in the first fifth and 11.6 ms in the last. Only folds and pruning grew, from 1.5 to 1.8 ms. The machine was busy, and the check of that run's answers was not awaited.

## Other costs

| Change | Reason |
|---|---|
| Heads wait for a quiet shard, at most 15 minutes | They followed a sync by a minute. In `measure-sync` the entries for heads and segments had about 35 KB for each sync, as much as its commit. The work is moved out of the peak, and is not removed |
| Pruning hashes a canonical transaction as it is stored | Parsing and serializing it again took 9% of one profile. The reader's test of the encoding had accepted any order inside metadata, and is now exact |
| A fold reads a counter's previous value from the newest segment that has it | It had read a page of every segment for each counter, so its cost grew with a warehouse's history. In a unit test, the gets of 50 folds had doubled with twice the history |
| The preload of heads pauses after a step that waited for the disk | After a zone's loss at 300 GB, scans at new leaders waited for up to 19 s, and several preloads shared their three threads. Whether that was the cause is not known, and the gain was not measured. The files are already opened without read-ahead. Another suspect remains: one scan builds a busy partition's summary of changes, with a cold read for each changed block, while that partition's other scans wait on all but one of the threads |
| A stored head folds a tail of 16 KiB | A third of the cold reads loaded whole tails of imported rows, to list the children of a reassigned account |

## Cold reads

The disk's own counter includes other programs, so `measure-cold-data` now counts the blocks that RocksDB's cache lacked. That is an upper bound for the disk reads. One run each, with 4 imports:

| | Territories | Blocks for a cold sync | KiB from the disk | CPU ms: cold; warm |
|---|---|---|---|---|
| With the merge of idle stores | 300 | 17.1 | 277 | 24.7; 16.4 |
| And the folds of 16 KiB | 500 | 9.2 | 176 | 22.9; 16.1 |

More territories alone also lower the count, so the two rows do not isolate the folds. In the second, the calls to RocksDB took 2.8 ms of a sync, or 0.3 ms for each block on that virtual
disk. Heads were a third of them, recent records a quarter, and links, the price list and the device's record a fifth. Stages that read nothing were about 17% slower than in the warm storm, which is the machine's noise.

Later runs, also one each on a busy machine, with 4 imports and no violation:

| | Territories | Bytes of an account | Caches, MiB | Blocks for a cold sync | CPU ms: cold; warm | Stored for each CSV byte |
|---|---|---|---|---|---|---|
| A fifth of the accounts reassigned | 500 | 150 KB | 178 | 18.0 | 23.0; 17.8 | 0.421 |
| None reassigned | 500 | 150 KB | 178 | 9.8 | 20.5; not valid | 0.426 |
| A small fleet | 60 | 150 KB | 128 | 19.0 | 30.0; 17.0 | 0.433 |
| That with ten times the history (`ACCOUNT_BYTES`) | 60 | 1.5 MB | 214 | 18.3 | 23.5; 15.0 | 0.381 |

The second row's warm storm read 12 blocks for each sync instead of about one, probably for a compaction. The CPU of 60 syncs is too noisy to compare. No change explains why the stored bytes are below 0.467. In the first row's profile, gets took 3.3 ms more than in the warm storm, of which the kernel had 0.7 ms and decompression 0.5 ms.

## Not built

| Idea | Finding |
|---|---|
| Rows in the heap of every replica | A resident account takes about 2 KB, so three times the heap, and the 0.3 ms of each sync that update rows would be paid three times. A new leader instead preloads heads, and needs no seek for those that are dirty |
| No read at all on a shard's scheduler | An escrow lock reads its counter there when a second attempt shares it. That was 1 of 1,663 samples of the schedulers in a cold storm. An erasure's rewrite and the start of a leader read there too |
| Fewer keys for a sync | A flush spends 0.2 of its 0.55 ms in LZ4, 0.12 in the rest of RocksDB, 0.06 in JNI and 0.12 in sorting. No single part of applying a record is above 0.07 ms |

The storage share of a warm sync was to be halved, and **was not**. In one busy-machine profile of `measure-sync` before and one after, applying took 0.85 ms both times, flushes 0.55 and 0.76 ms,
and folds 0.21 and 0.27 ms, of 6.8 and 7.2 ms. Neither window had heads or a compaction, so it could not show the changes above.

## An hour on separate machines

Does the saturated rate stay level for an hour? The development machine's disk cannot hold three replicas for that long, so it runs on three servers and a client.

It ran once, with commit `61f7ceb7`, which had the flushes that are withdrawn below, so it is **not the released code**. Each node was pinned to one core, because a higher rate would have filled its 24 GB.
They had three shards, TLS, 256 MiB of caches, a retention of 120 s and no archive, and served 96 connections.

| Minutes | 1 to 10 | 11 to 20 | 21 to 30 | 31 to 40 | 41 to 50 | 51 to 60 |
|---|---|---|---|---|---|---|
| Syncs/s | 182 | 139 | 137 | 133 | 110 | 110 |
| Stored MiB at the end | 2,758 | 3,549 | 4,271 | 4,499 | 5,484 | 5,774 |

The last five minutes had 118 syncs/s and the first five 180, which is **66%, and misses the goal of 95%**. Single minutes ranged from 74 to 233, and the slowest of 488,014 syncs took 4.1 s, so no write stalled for long.
The cause of the fall was not profiled. **The check of the answers has no result:** it had not ended when the machines had to be released.

## The flushes during a merge are withdrawn

With them, `LibraryFaultTest` found 73 files in a store whose compaction hung, against its limit of 48: the inputs of running merges no longer counted. That bound protects reads, and the gain existed only in a model,
so the change is now [an experiment](../experiments/flushes-during-merges/README.md). A merge of all runs can therefore still stop a saturated store's writes. Builds from `7f589ee8` to `c0070489` had it.

## Twenty-five minutes with two profiles

`CACHE_MIB=128 ARCHIVE=none bench/measure-endurance 28-30 31 1500` ran once at `72cf84c0`, which is after 0.4.0. It kept **69%**, so **the goal is still missed**. The cores were shared, and the machine's load
varied between 80 and 190, so the rates prove little. The check of the answers was not awaited.
The first profile of 90 s began at the start of the measurement, and the second after 20 minutes.

| | First five minutes | Last five |
|---|---|---|
| Syncs/s | 107 | 74 |
| CPU ms for each, by minute | 21 to 26 | 30 to 38 |
| Stored MiB | 760 to 1,000 | 2,200 to 2,500 |
| Retained history, s | 260 to 294 | 345 to 397 |
| RocksDB's seeks, of one node's Java samples | 17% | 22% |
| Its gets | 16% | 14% |
| Folds, heads and pruning | 8% | 8% |
| Compaction threads, of the nodes' CPU | 14% | 13% |

Two things stand in the way:

- **Seeks are the only large share that grew.** Most of them load a dirty partition. The rows of dirty partitions [now have a limit](bugs/dirty-partitions-exhaust-heap.md), of about 24,000 for each node here, against 200,000 accounts.
  While any marker lacks a row, no new row lists its records, so nearly every such load seeks. A seek reads a block of each sorted run that has the partition. This cost is new since 0.4.0, and so does not explain the earlier hour.
  The default caches hold 1.4 million rows.
- **Merges of all runs get longer.** The longest merge of a store took about 35 s before the measurement, 55 to 85 s in its first five minutes, and 60 to 115 s later. A sync took up to 41 ms in the slowest minutes.
  The stores grow alike, so these merges cluster, and the ratio depends on how many a window has.

| Not built | Reason |
|---|---|
| The timestamps of the records in the stored marker | Each replica would get the marker when it applies a record, on the shard's scheduler. One such get for each load is 3.5% of the samples, and the listed records need gets too |
| A larger share for the rows | It would fit this benchmark, and take the heap that small nodes lack |
| Full merges at different times on each store | It would level the minutes, and leave the CPU of the merges as it is |

[The field catalog](field-catalog.md) came after this run. It concerns only partitions with over 4 MiB of index. Its effect on this workload was not measured.
