# Erasure

Erasure is designed and not built. This entry says what it must cover, and what it demands of the storage layout and the archive.
The design comes from reading; nothing in it was measured.

The goal is one command that removes a subtree's values from the tree, its history, stored transactions, the feed, devices and later backups,
with a receipt. A receipt for an erasure that missed one copy is a false statement to the person who asked for it, and is worse than no command. The
stored format changed in 0.2.0, and the time did not suffice to cover and test each copy below. So that release has no part of it.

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
| The archive's queue, segments and bases, and entries of an [index](server-indexes.md) | See below |
| An earlier backup | A list of erasures that is kept outside that backup, and that the restore repeats |

## What exists

A `delete` removes a subtree from the current tree and from replicas. Pruning removes old field versions and the operations of committed transactions after
the retention period. Neither is an erasure: headers with their names are never pruned, and failed transactions keep their payload.

## Options

| Option | For | Against |
|---|---|---|
| A key for each partition, destroyed by the erasure | Old files and backups need no rewrite | `--fields` needs a key for each field. A stored transaction spans partitions and lives on another shard. The keys need backups of their own, which then need the rewrite. Devices hold plain text. Every cold read pays for a second lookup |
| Delete, and wait for pruning and the archive's retention | No new mechanism | Failed transactions, names and last versions are never pruned. The date of completion is the longest retention |
| **Mask at once, rewrite in the background** | Exact for fields. An ordinary sync pays one check of an empty set | Each kind of copy needs its rewrite, and a proof |

We choose the last. One function, `redact(erasures, bytes)`, exists for each of three encodings: a partition's record, a stored transaction and an
archive entry, which consists of the other two. Everything else derives from those, and is derived again.

## Design

1. **An erasure is a transaction.** Its operation locks the subtree as a delete does, and writes a marker to each of its partitions: the timestamp
   E, the nodes and the field names. The nodes are those in the subtree at E, those that ended inside it, and those that were merged into one of them. A node that
   was moved out earlier is not among them, and the dry run lists it. The root's shard lists all erasures, without values.
2. **The marker masks at once.** Each read of a version at or below E returns the value `erased`. The present version becomes `erased` by an ordinary write, so downloads,
   the feed and a mirror carry it without a special case. Erasing a whole node also replaces its name with its ID.
3. **Each shard rewrites.** The leader logs "redact partition P through E", and each replica rewrites that partition's records itself. A scan of the shard's
   stored transactions follows, shared by all pending erasures. A redacted transaction loses its content hash, because a phone number can be guessed from it; any upload with its
   ID then gets its verdict. Each replica then flushes, compacts the ranges, truncates its log, and reports E as *purged*.
4. **The archive** gets a new base, and earlier segments and bases are redacted in place. For that, a segment proves its own integrity, and a manifest does not hold its hash. A restore
   takes the newest list of erasures, also for an earlier cut, and applies it before it opens. A backup in a directory is outside the cluster's reach: the report names its date as pending,
   and its restore accepts the list as a file.
5. **Work with a base below E** is redacted on arrival where it names an erased field, and is then judged as usual. An insert below a wholly erased node is refused and keeps its payload,
   because it can be an order. The report lists it as pending until a person resolves it.
6. **A device** that downloads a marker redacts its retained transactions, and replaces its files. Its next sync acknowledges E. The report lists the devices that carried the subtree and have not.

## Demands on the storage layout

- A partition's records can be rewritten one by one, by each replica, with the same result. Headers, images and index entries derive from them.
- A compression dictionary holds field names only. One that was trained on records would be another copy of their values.
- No key outside a partition holds a value, except an index entry. The lists by business key use a keyed hash.
- One enum declares each key prefix with its policy for backups, splits and erasure, so that a new prefix cannot be forgotten. The proof decodes every stored file by that enum.
