# Erasure

Erasure is not built. This entry says why, and what it must cover.

The goal is one command that removes a subtree's values from the tree, its history, stored transactions, the feed, devices and later backups,
with a receipt. A receipt for an erasure that missed one copy is a false statement to the person who asked for it, and is worse than no command. The
stored format changed in this release, and the remaining time did not suffice to cover and test each copy below. So no part of it was built.

## Where a value lives

This list is from reading the code.

| Copy | What an erasure needs |
|---|---|
| A partition's records, packs, checkpoint and stored index | A logged rewrite that every replica applies alike. Blocks are packed and can be compressed, and a record also holds operands and previous values |
| Nodes that were once in the subtree, and what a merge copied out of it | A rule for which of them count |
| Stored transactions, on the home shard of each author | A scan of all shards. A failed transaction has no node in the tree that leads to it. Observed values and business keys hold values too. The content hash must stay, so that a resend still gets its verdict |
| A decision that a participant has yet to apply | Waiting for it |
| RocksDB files, the write buffer, segments of the shared Raft log, spare files and snapshots in transit | A flush, a compaction and a truncation on each replica, also on one that is down when the command runs |
| The caches of rows, pages, steps and sources of copies | Eviction on every node |
| A device's replica, its query indexes and its retained transactions | A full download into a new file, and a rewrite of the outbox that keeps resends after a restore valid |
| Work that arrives later, and resends after a restore | A rule that erases it on arrival |
| An earlier backup | A list of erasures that is kept outside that backup, and that the restore repeats |

## What exists

A `delete` removes a subtree from the current tree and from replicas. Pruning removes old field versions and the operations of committed transactions after
the retention period. Neither is an erasure: headers with their names are never pruned, and failed transactions keep their payload.
