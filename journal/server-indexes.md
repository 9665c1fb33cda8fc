# Indexes on the server

Indexes are designed and not built. The design comes from reading; nothing in it was measured. It is settled here because the storage layout must allow it.

The goal is a declared index over a path pattern and a field, exact at a snapshot. An account by phone among 2 million, or a page of the orders on hold, should take under 50 ms,
and two indexes should add at most 5% to a sync's CPU.

| Option | A commit | A query |
|---|---|---|
| Global: entries are sharded by value | Gains a participant for each index, with its locks, log entries and messages | Asks one shard |
| Built from the feed | Pays nothing | Waits for the feed, and needs a store of its own, with replication, splits and restores |
| **Local: each shard indexes its partitions when it applies a record** | Writes two keys for a changed value | Asks every server once, for all of its shards |

We choose local indexes. A sync touches few shards, so one more participant would exceed the 5%, and queries are rare beside syncs.

- An entry's key is the index, the value, the node and the inverted timestamp. It says whether the node took or lost the value. A query at a snapshot keeps the newest entry of each node at
  or below it, and passes the shard's read gate as any read does.
- A shard cannot know a node's path, since a move of an ancestor on another shard changes it. So a shard indexes each node that has the field, and the query checks the pattern, the grants
  and that the node is live, at the snapshot. A move or a delete of a subtree then writes no entry. The price is a field name that is common outside the pattern.
- The declaration is versioned as rules are. After a shard has applied it, it fills the index from its partitions in the background, and logs the timestamp from which the index is complete.
- Entries derive from records, so backups and the archive omit them. After a split each half drops the entries of the other, as it does with the lists of transactions.
  Pruning and [erasure](erasure.md) delete a version's entries together with it.

## Demands on the storage layout

- A replica can read the values of given fields from a record without unpacking all of its nodes.
- A replica learns a field's previous value without a disk read: from the record, or from the partition's resident header.
