# Stored bytes

## Problem

A replica stored 0.84 to 1.1 bytes for each byte of CSV, whose text compresses to a third. The goal was 0.45.

A throwaway program read one replica's files after `measure-cold-data 200`, with 13 imports and the fleets' own work. It compressed each kind of key in
blocks of 16 KiB with zstd. The figures are for each CSV byte.

| Kind | Before | With shared fields |
|---|---|---|
| Records | 0.52 | 0.52 |
| Stored transactions | 0.40 | 0.05 |
| Archive entries that were uploaded after their flush | 0.12 | 0.08 |
| Heads, about ten versions of each | 0.09 | 0.09 |
| Decisions that ended after their flush | 0.04 | 0.00 |
| Segments, transaction IDs, links and listings | 0.02 | 0.01 |

So a row was stored twice, a fifth of the bytes waited for a compaction, and IDs and index entries did not matter.

## The second copy

| Option | Finding |
|---|---|
| Prune an import's operations at once | The feed and the mirror would lack the rows |
| Remove the copy in a later pass | The replaced value stays until both are in one compaction |
| Fetch the fields from any shard when a transaction is read | Every reader of transactions would become a distributed read |
| Compress the transaction with the records as a dictionary | An erasure or a sweep of one record makes all of it unreadable |
| **Omit the fields that a record on the same shard has** | The archive has both in one entry, so its entries shrink too |

Three things change a record, and each now deals with the transactions first: an erasure redacts them, pruning replaces them with hashes, and a split writes
the fields back that it is about to lose. A reader checks afterwards that the transaction is still the same, which proves that its records were.

The importer's batches had covered about four territories on different shards. A batch of 16 KiB now ends where its territory does.

A backup has the whole transaction, because a restore can put its records on another shard. So a backup takes 0.70, and a restored cluster stores both copies until pruning.

## What each step gained

One run each, on a busy machine.

| Step | Territories; imports | Directly after the import | After 50 idle seconds |
|---|---|---|---|
| Before | 200; 13 | 1.11 | |
| Shared fields | 200; 13 | 0.60 | |
| A merge with zstd when the node is idle | 300; 4 | 0.59 | 0.455 |
| [Another rule for compaction](level-rate.md), deferred heads, and segments for tails of 16 KiB | 500; 4 | 0.485 | 0.467 |

After the merge in the third row, compressed blocks were 0.37, the rest of the records 0.07, and everything else 0.01.

## What stands in the way

The blocks have a mean of 10 KB, and zstd's levels 1, 3, 6 and 12 reduce them to 0.364, 0.356, 0.353 and 0.345, the last at 8 MB/s. So the level stayed at 1.
Only a dictionary would go much lower. It would hold samples of values, which an erasure has to reach, and it was not built.
