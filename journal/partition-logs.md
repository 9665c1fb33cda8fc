# Partitions as logs

## Problem

An order wrote five keys for the tree on each of three replicas: its record, block, edge and two field versions.
Flushes, compaction, applying and reading took 3.5 ms of an 11 ms sync on 6 cores of a virtual machine.
[An earlier attempt](storage-records.md) kept those keys and gained no CPU. The goals were a third of that CPU, 10 disk
reads for a cold sync, 0.5 stored bytes for each byte of CSV, and a level rate under pruning.
[The architecture](../docs/internals/architecture.md#storage) describes the result. **None of the four is fully met.**

## Options

Only the first was built. The others were rejected by counting keys and reads.

| Option | Finding |
|---|---|
| **Logs up to 512 KiB, and the old keys beyond** | One key for each order, and one tombstone when it is packed. The old format is the form of a large partition, so an upgrade only marks the existing partitions |
| Fold each log into the old keys after a few records | Writes the same keys later, and deletes too |
| Index segments for each partition, merged by the leader | Also helps large partitions, but is a second LSM tree, whose merges go through the Raft log |
| A header written with each commit, as in the spike | Two keys and about 1 KB more for each order. A checkpoint after 32 records is a sixteenth of that |
| A zstd dictionary for small records | 0.25 ms for each sync in the spike, against 0.19 ms for RocksDB's LZ4 in a flush and a merge here. With a dictionary, zstd-jni also wrote corrupt frames when it bound to the symbols that rocksdbjni exports |
| One key for the IDs of an upload | Each false positive of the ID filter would scan the store's uploads, which grow without limit |

A replica decides by itself whether a partition is a log, from replicated state alone. A timestamp up to which each
partition was indexed would have differed between replicas, since each upgrades at another position of the Raft log.

## CPU

`bench/run-nomadtree` on an 8-core virtual machine, with 6 cores for the servers. A part is its share of the profile times
the run's CPU, in µs for each sync over three replicas.

The builds with and without the new storage ran alternately, with 48 connections for 100 s, and all runs checked their answers.
Each run includes a merge, and no pruning. The preload runs before the measurement, and accounts for about 110 µs of the facts.

| | Before | After |
|---|---|---|
| Syncs/s | 508, 616, 674 | 854, 910, 779 |
| p99 ms | 228, 205, 184 | 135, 121, 134 |
| Server CPU, ms | 9.74, 8.90, 8.16 | 6.17, 5.97, 6.74 |
| Compaction | 748, 583, 550 | 356, 330, 413 |
| Flush | 694, 864, 791 | 389, 380, 384 |
| Apply, with checkpoints | 596, 568, 547 | 432, 412, 447 |
| Facts | 674, 613, 553 | 344, 332, 369 |
| Reads of downloads | 345, 322, 306 | 218, 212, 241 |
| Storing and finding transactions | 311, 278, 297 | 194, 189, 211 |
| **These parts** | 3,368, 3,228, 3,044 | 1,933, 1,855, 2,065 |
| Garbage collection | 1,013, 977, 818 | 319, 320, 364 |

The spike's flush and compaction took 470 µs on another machine, with 26 keys for each sync. We write about 55, by count.

| Step | Effect by itself. Each is from one profile before and one after |
|---|---|
| Logs, in a run of 60 s | Flush 860 → 471, apply 608 → 460. Facts **rose** from 716 to 970, because the first use of a log made two lookups that found nothing, and read its record twice |
| Checkpoint keys in the ID filter, and no search for packs without one | The first use of logs 446 → 161, of which a longer run explains about half |
| Device record and last transaction in memory | Gets of an upload 181 → 51 |
| Reusing the write buffers' arrays | Garbage collection 985 → 386 under pruning, together with the pacing below. Not measured alone |
| Direct I/O for compaction | 395 → 282. Not kept: every merged file would leave the page cache, and some file systems refuse it |
| Direct I/O for flushes | 390 → 387. Not kept |

A new page of the page cache costs about 17 µs on that machine, so a third of a flush and of a merge is allocation.
The uploads are over a third of the flushed bytes, and half of the keys locate transactions.

## Pruning

`bench/soak` for 330 s with a retention period of 60 s, one run each. Both checked their answers.

| Passes over the partitions | Syncs/s in each 30 s | Pruning, µs for each sync in the last 120 s |
|---|---|---|
| Eight for each retention period | 688, 754, 607, 562, 584, 551, 519, 488, 449, 546, 491 | 2,790, of which the tree 2,290 |
| The same, pausing for seven times the work | 636, 763, 731, 536, 752, 691, 721, 783, 638, 671, 595 | 920, of which the tree 310 |

**Wrong guess:** that packing was the cost. Reading every partition's records in each pass cost more. The pauses let the
tree's pruning fall behind by up to four retention periods, so the second run ended with work left: 4.6 GB against 4.4.
Replacing the operations of uploads with their hash costs 470 to 580 µs, mostly for parsing them, and did not change.

## Cold reads and bytes

`measure-cold-data` with 300 territories, three imports and caches of 128 MiB, one run each. The old layout had 196 reads
and about 1.35 bytes.

| Variant | Disk reads for a sync | CPU ms, cold and warm | Stored for each CSV byte |
|---|---|---|---|
| Logs, and zstd on blocks of over 2 KiB | 121 | 62, 26 | 0.81 |
| With the preload, and recent blocks derived from their own records | 74 | 43, 29 | 0.82 |
| The same with 100 territories, and no other fleet between the restart and the storm | 11.5 | | 0.82 |

So the goal is near only while the logs stay in memory. With 1,000 territories and 13 imports, and other fleets that
evict the logs, a sync made 107 reads. Loading a log seeks the records after its checkpoint, and a seek reads a block of every
sorted run that has the partition. Skipping it needs durable knowledge that a checkpoint is current, which is not built.

**Wrong guess:** that only old nodes need the derived index. A download reads the headers of the nodes whose fields changed,
and two thirds of the cold reads derived a whole account for that.

An upload is stored beside its effects until it is pruned. Both are compressed about as well, which is why 0.5 is missed.

## Other features

`bench/time-features` is unwarmed, and the same row varied by a factor of two between runs. Three causes of slower rows
were found and fixed: a traversal that cached no block of an indexed partition, a transaction of 100,000 inserts whose index
was derived twice, and followers that tracked writes for caches that they lack. Before the last two fixes, two alternating runs
against `f144a83` still had slower rows, in ms: a snapshot read of 4,000 nodes 173 to 183 against 73 to 81, their deletion
167 to 174 against 33 to 59, and a history of 10,000 versions 460 to 493 against 364 to 408. Those builds differ in more than
storage.

## Upgrade

The comparison's loaded cluster, written with the old keys (200,000 accounts, 1.7 GB on three nodes), was copied and started
in 9 s. A run of 15 s on it passed its checks, at 547 syncs/s: its partitions stay indexed, and gain nothing. A kill during the
first start was not tested. The markers are one atomic write.
