# A download without a round of its own

## Problem

After its verdicts, a sync probed the shards that the upload had missed, and then scanned every shard of its
cursor, those of the ancestors included. Two syncs in three arrived at a node that had to forward the upload. A first
sync or a changed scope probed every shard. On the comparison's workload, scans, compression, planning, tokens and HTTP
took 19.8% of the CPU. The goal was a third of that, and no call to the root or the top directories.

## Calls between nodes for one sync

From `SyncMessageScriptTest`, with one shard for each node. The rep carries a territory, a warehouse, a key
account and the price list, and writes the first two. Each of those, their three directories and the root have a shard of
their own, as far as there are enough. The rep is at its home leader in both columns; elsewhere the upload is one more
call. A call is two messages. A probe, and a scan of a shard outside the commit, also share a round of Raft heartbeats.

| Sync | 3 nodes | 12 nodes | 48 nodes |
|---|---|---|---|
| With an upload | 6 → 4 | 14 → 6 | 14 → 6 |
| Without one | 4 → 4 | 13 → 8 | 13 → 8 |
| First | 4 → 5 | 18 → 21 | 54 → 21 |
| With a changed scope | 5 → 6 | 16 → 15 | 52 → 15 |

The 6 calls are a prepare, a finish and four scans. The pass that finds a new scope's shards costs more than probing all of
them below about 15 shards. We kept one path for all sizes.

## The watermark

[request-cpu.md](request-cpu.md) rejected a probe inside the scan: a shard cannot tell the commits that were acknowledged
before the sync from later ones, so under load nearly every scan would be repeated. That holds for the shard's clock, but the promise
is only about commits in scope. The scan now objects only if a *scanned partition* has a commit above the watermark. The
watermark is then a few milliseconds old, and the busy partitions are usually on the commit's own shards, which need no check.

A sync without an upload has no such recent timestamp, and a download cannot start again after its first page. Both
still probe first.

A first sync that probed only its own shards got a lower watermark than before, and a script's blind `set` outside the scope
was then refused because of an older commit. That is allowed, but a needless refusal, so a new store starts at the cluster's time.

## One message or two

| Option | Outcome |
|---|---|
| The scan inside the Finish call, answered in its reply | Not built. The verdicts would wait for a cold scan, or for 3 s behind another commit's locks. A Finish also bypasses the range check of a split |
| The tasks inside the upload, so that any node's sync gains | Not built. The download's bytes would cross the network twice |
| **The scan as a call of its own, sent by the task that sends the Finish** | Chosen. The transport puts both in one write, the read gate already makes the scan wait, and each has its own reply |

## The root and the top directories

**This goal is missed by one call.** The sync above read three directories' leaders and now reads only the root's, which answers from its
table of last changes without leaving the shard's thread. With a single top directory it is that directory's leader instead.

A rename of `/territories` that was acknowledged before a sync must be visible in it, and only two shards know of it. So either the
sync hears from one of them after it began, or the rename has told the sync's shards before it was acknowledged.

| Option | Outcome |
|---|---|
| A lease in time | The promises would depend on clocks |
| A lease in timestamps | It keeps the cut consistent, but a sync below the lease would miss an acknowledged rename |
| The rename writes a mark on every shard | Not built. It removes the call, but renames then wait for any dead shard, which no guarantee allows for today |
| **One witness for as many edges as possible** | Chosen |

The price list's leader cannot be avoided for the same reason, and it gets at least the same calls, so the third option would not
raise the limit of the cluster. Authorization still reads a directory's headers when a node's cache is older than the upload's base.

## Compression

Orders of the comparison, 39 KB in all, on one warm core of a busy machine; the best of 15 runs.

| | µs | Bytes |
|---|---|---|
| Level 1, six frames | 99 | 9,688 |
| **Level 1, one frame** | 85 | 8,818 |
| Level -1, one frame | 76 | 10,013 |
| Level -7, one frame | 57 | 14,827 |

A lower level buys little time with many bytes on a mobile link, so the level stays. A shard returns up to 16 KiB uncompressed, and the
node that serves the device compresses those results together. A smaller hash table and a longer minimum match changed nothing.
