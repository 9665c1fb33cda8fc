# One record for each commit: cold reads and stored bytes

**Not merged.** The code is in [experiments/storage-records](../experiments/storage-records/README.md).
[Partitions as logs](partition-logs.md) later built the derivation that this attempt left out.

## Problem

A cold sync made 84 disk reads, an import took 1.4 bytes for each byte of CSV, and storage took 2.75 ms of
CPU for each sync. The goals were 10 reads, 0.5 bytes and 0.8 ms. [The spike](../experiments/storage-spike)
reached the first two with one record for each commit and a resident header, but for a fixed schema.

## Method

The patch's `bench/time-storage` drives `ShardState` on real stores from one thread, and checks the answers.

- **Cold:** 200 territories of 25 accounts with 150 KB each, and 60 days of orders. A sync validates 25 orders and
  downloads 50 accounts. Each block that RocksDB's cache lacks counts as a disk read, so the figures are higher than
  the cluster's 84. One run of each variant, on a busy machine; the counts repeated within 1% where a run was repeated.
- **Uploads:** 45,000 uploads of the comparison, on an 8-core node, alternating, three runs each.

## Cold reads and bytes

| Variant | Stored for each CSV byte | Reads to validate, after a restart | Reads to download | ms for all nodes of a territory |
|---|---|---|---|---|
| Before | 1.35 | 85 | 171 | 55, 62, 64 |
| Large blocks compressed, and a pointer for every block but a partition's top one | 0.72 | 43 | 169 | 65 |
| That, with the change journal | 0.72 | 36 | 1.2 | 88 |
| Pointers only for large blocks, with the journal (the patch) | 0.72 | 71 | 1.6 | 75 |
| The same, once the preload has ended | | 1.9 | 0.7 | |

The preload moves reads and does not remove them: it made 90 for each territory, in 3.6 ms. The journal covered 40
days here, and would cover about four on a full shard, so more accounts would stay cold. Without a restart, the old
layout already needed only 37 reads on the second morning. The journal changes nothing that validation reads, so
its fall from 43 to 36 is unexplained.

The uploaded transactions are 0.33 of the 0.72 bytes, until pruning removes their operations. So 0.5 is missed
within the retention period. On blocks of 60 KB, zstd's levels 1, 3 and 9 gave 0.307, 0.299 and 0.294, at 187, 145 and 24 MB/s.
Flushes and compaction of the import fell from 19 to 28 s to under 5 s, and its encoding rose by 1 to 5 s.

## CPU

In µs for each upload. The sum is the reads, one leader, two followers, and three flushes and compactions.

| Variant | Flush | Compaction | Sum | KB stored |
|---|---|---|---|---|
| Before | 231, 180, 219 | 141, 146, 140 | 1,482, 1,333, 1,421 | 20.2 |
| A pointer for every block, with the journal | 166, 187, 196 | 160, 167, 165 | 1,315, 1,428, 1,452 | 16.7 |
| That, with uncompressed flushes | 162, 172, 195 | 177, 164, 164 | 1,367, 1,348, 1,429 | 29.4 |

**Nothing was gained.** The patch itself writes the same keys for an order as before, and was not replayed.

## Wrong guesses, and what was not built

| Option | Finding |
|---|---|
| A pointer for each order | It only postpones the second copy until pruning, and each order of a first sync costs another lookup |
| No LZ4 in flushes | It was 29% of a flush's profile, but the larger files cost as much |
| One location record for each upload | Not built. The ID filter has up to 1% false positives, and each would scan all records of that store |
| Deriving blocks, edges and versions from a partition's records | Not built. A cold read then costs the partition's history, and pruning has to write most of those keys after all: by count, 6 writes for each order instead of 9. A short benchmark would hide them |
