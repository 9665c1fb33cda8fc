# Why the storm's ratio to PostgreSQL fell

## Problem

The ratio was 1.76 at `659992bc`, which is a day older than release 0.3.0, and 1.44 in 0.4.0. The two figures come from different machines, and in the second run PostgreSQL
itself was a third slower. No run had put two releases side by side.

## Release 0.3.0 against `72cf84c0`

Three alternating runs with the profiler on, on 12 cores of an otherwise idle machine. Its host was contended in the third pair. Only the later commit has an archive.

```sh
NODE_JVM_OPTIONS=-Dnomadtree.warmUpSeconds=0 bench/run-nomadtree 0-11 12-31 connections=96,storm=true,duration=600,profile=cpu.collapsed
```

| | Syncs/s | CPU ms for each sync | p99 ms |
|---|---|---|---|
| `6f69a246` | 1,380, 1,335, 1,018 | 7.65, 8.08, 9.04 | 123, 130, 255 |
| `72cf84c0` | 1,144, 1,285, 900 | 9.52, 8.47, 10.04 | 178, 148, 209 |

The later commit was slower in each pair, by 17%, 4% and 12%. So there is a regression, of about the size of the fall. Neither PostgreSQL nor `659992bc` ran, and the steady workload was not repeated.

| ms of CPU for each sync, in the first two pairs | 0.3.0 | `72cf84c0` |
|---|---|---|
| RocksDB's compaction | 0 | 0.66 |
| Gets and seeks | 0.32 | 0.70 |
| The garbage collector | 0.14 | 0.16 |
| Compression of downloads, which is unchanged code | 0.61 | 0.65 |

## Cause

The archive's queue puts a copy of each entry into the write buffer. It is deleted before it reaches a file, but it takes room, so the buffers are flushed earlier. Records then leave
the heap sooner, and the stores reach the twelve runs of a merge within the storm. The log did not know of those flushes, and added its own.
One storm each on a busy machine, where only counts and shares mean something:

| | Flushes of one store | Gets for downloads, of the samples | Flushes that a full buffer started, of the samples |
|---|---|---|---|
| 0.3.0 | Not counted | 2.6% | 0.6% |
| `72cf84c0` with `no_archive=true` | 3 | 2.6% | 0.7% |
| `72cf84c0` | 7 | 3.1% | 1.3% |
| With both changes below | 5 | 2.4% | 1.9% |

Without the archive, one of the three stores was merged all the same, for 1.5% of the samples. The reason was not examined.
The benchmark starts with four runs in each store. A cluster that has been idle overnight has one, and would not merge within this storm.

**Wrong guesses:** RocksDB's statistics, which 0.3.0 lacked, are 0.26% of the samples. The caches have the same sizes in both releases.

## Changes

| Change | ms for each sync, before | After |
|---|---|---|
| The log is truncated behind any flush, and starts one only if there was none. Compaction: | 0, 0.26, 0.44 | 0, 0, 0 |
| A download takes what the `ChangeTail` still has. It had read all of a partition's records from the store once one was gone. `ChangeLog.read`: | 0.92, 0.70, 0.97 | 0.62, 0.62, 0.57 |
| All CPU | 16.8, 14.0, 14.9 | 15.0, 13.3, 15.1 |
| Syncs/s | 587, 747, 706 | 692, 778, 688 |

These are three alternating runs of `3c6aceca` and of both changes together. The profile separates them only roughly, since fewer flushes also save gets.
**The total shows no gain:** the two rows are about 4% of it, and the runs of one commit differ by more. The first change also only postpones a merge, by making the runs larger.
That machine's host was contended throughout, and unchanged code took about 1.4 times as long as above. So the two tables cannot be compared, and they exclude no regression between `72cf84c0` and `3c6aceca`.

**Not built:** a queue for the archive that refers to the Raft log. It would remove the copy, but the queue is replicated state that snapshots and splits carry, so it needs a new format.

## Features

`bench/time-features 1000 50000` ran behind each storm of the first table. The median of the 96 ratios is 1.04. 24 rows are over 20% slower, and 16 are that much faster.
The [delete and the history](slower-features.md) are repaired. This table has them, and each row above 1.2 whose ranges do not overlap. All are times on new JVMs.

| Row, nodes | 0.3.0, ms | `72cf84c0`, ms |
|---|---|---|
| delete: upload, 50,000 | 25, 41, 51 | 58, 25, 45 |
| history: 5,000 versions | 401, 307, 448 | 473, 446, 602 |
| inbox, 50,000 | 100, 93, 110 | 197, 193, 290 |
| inbox, 1,000 | 42, 48, 55 | 59, 63, 77 |
| sync of the orders, 1,000 | 73, 103, 154 | 186, 180, 188 |
| sync of the orders, 50,000 | 56, 67, 68 | 78, 91, 95 |
| snapshot read, 1,000 | 121, 129, 142 | 172, 163, 193 |
| move out of the scope: upload, 50,000 | 28, 21, 41 | 51, 46, 59 |
| move out of the scope: upload, 1,000 | 44, 31, 42 | 65, 55, 69 |
| move out of the scope: author's sync, 1,000 | 62, 64, 81 | 104, 88, 100 |
| move into the scope: upload, 1,000 | 27, 30, 38 | 46, 47, 50 |
| delete: upload, 1,000 | 35, 49, 60 | 71, 64, 92 |
| JSON: set one field, 1,000 | 25, 22, 32 | 34, 35, 40 |
| JSON: set one field, 50,000 | 18, 17, 24 | 26, 27, 32 |
| history: newest 100 versions, 50,000 | 9, 17, 19 | 20, 22, 27 |

The earlier entry explains the inbox, the snapshot read and the JSON write. The moves, the small delete and the sync of the orders were not profiled, and none of these rows was changed.
