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

`bench/time-features 50000` ran there three times each, alternating with release 0.3.0. The median of the 51 rows' ratios was 1.03, but 14 rows were over 20% slower. **Their causes were not examined.**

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

## Not built

| Idea | Finding |
|---|---|
| Rows in the heap of every replica | A resident account takes about 2 KB, so three times the heap, and the 0.3 ms of each sync that update rows would be paid three times. A new leader instead preloads heads, and needs no seek for those that are dirty |
| No read at all on a shard's scheduler | An escrow lock reads its counter there when a second attempt shares it. That was 1 of 1,663 samples of the schedulers in a cold storm. An erasure's rewrite and the start of a leader read there too |
| Fewer keys for a sync | A flush spends 0.2 of its 0.55 ms in LZ4, 0.12 in the rest of RocksDB, 0.06 in JNI and 0.12 in sorting. No single part of applying a record is above 0.07 ms |

The storage share of a warm sync was to be halved, and **was not**. In one busy-machine profile of `measure-sync` before and one after, applying took 0.85 ms both times, flushes 0.55 and 0.76 ms,
and folds 0.21 and 0.27 ms, of 6.8 and 7.2 ms. Neither window had heads or a compaction, so it could not show the changes above.
