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

## The scan

| Change | Its part of a profile before it | After |
|---|---|---|
| One buffer for a scan; pages of 32 inserted records in place of 128 | Scans and their compression: 14.0% of the comparison's CPU | 11.8%, with 2% more bytes in a reply |
| No ancestry lookup for nodes that the same step inserts | An order's `set` of its total made the scan derive the account's index. Ancestry took 3.1% in `saturation.json` | Not measured by itself |
| A summary's fields in sorted arrays | 0.6% to walk a key account's tree map | Not measured by itself |
| Cached results on the shard's scheduler | On 12 nodes of 2 cores, downloads waited 5 to 15 s after their verdicts. The price list had one permit, which passed through the queue with the lowest priority | A script shows that such a scan needs no bulk task. The run was not repeated for this change alone |

A flag for partitions whose nodes never moved or ended would save every ancestry lookup. We dropped it, because one deleted order line
would clear it for good.

## Result

**The goal of a third is missed: this part costs about three fifths of what it did.** The comparison's steady workload with 96 connections, on 6
server cores of a shared virtual machine whose speed varied by a third between runs. One profile for each column, in ms for each sync.
The last column also has the new storage, commit and network code.

| | Before | One round | With the first change of the scan |
|---|---|---|---|
| Scans | 0.76 | 0.62 | 0.58 |
| Compression | 0.34 | 0.27 | 0.20 |
| Planning, cursor and sending the calls | 0.46 | 0.22 | 0.18 |
| HTTP and admission | 0.38 | 0.26 | 0.21 |
| Token and request decoding | 0.16 | 0.19 | 0.09 |
| **Sum** | **2.09** | **1.56** | **1.25** |
| Whole sync | 10.56 | 9.09 | 6.58 |

The spike's HTTP threads, with token, parsing, transcoding and compression, take 0.38 ms on another machine. What remains here is flat: the first
touch of each record and of each partition's rows misses the caches, and half of the HTTP figure is the reply's system call.

The first step by itself, with home routing and one round, **showed no clear gain in the whole**. Old and new ran alternately:

| Workload | Before | After |
|---|---|---|
| Comparison, syncs/s | 584, 397, 460 | 568, 376, 360 |
| Comparison, CPU ms for each sync | 9.2, 12.9, 11.6 | 9.1, 12.5, 13.3 |
| Comparison, p50 and p99 ms | 147 and 410; 220 and 534; 192 and 434 | 73 and 530; 115 and 776; 99 and 862 |
| `saturation.json` on new processes: syncs/s, CPU seconds | 170, 119 | 192, 112 |
| A tenth of `nordane.json` in 60 s on new processes: p99 ms, CPU seconds | 189, 145 | 177, 146 |

At that commit a node could have 8 uploads in flight to a shard, so home routing cut a shard's limit from 24 to 8. That is the likely cause of the
long tail and of the lower rate. The coordinator's batches have since replaced that window.

With those batches, one short pair of runs gave 970 syncs/s at the home leaders and 580 at arbitrary nodes (5.8 and 9.6 ms). That is far more
than the saved calls explain, so the machine's noise is probably in it. It needs repeating.

## Disturbances

One run each, with 5 server cores and 3 for the devices. All passed the checker.

| Disturbance | The others' p99 ms | Without it | Goal of twice |
|---|---|---|---|
| 1,000 first syncs of the price list within 1 s, 3.4 GB in all (`storm.readers`) | 138 | 92 | Met |
| A busy key account (`busy-key-account.json`) | 110 | 76 | Met |
| A repricing of 100,000 entries in a storm of 60 s (`mid-storm-repricing.json`) | 1,287 | 92 | **Missed** |
| 1,000 new simulated tablets within 1 s | 8,452 | 92 | Unknown: the device processes were up to 8 s late |

The repricing stalls every download for about 1.7 s. Its timestamp is fixed before its evaluation, so each later watermark includes it, and waits
until it is evaluated, logged, applied and encoded. Dating a large commit ahead would let watermarks pass the first two of those steps. We did not build
it: the p99 of such a short storm needs a stall below 0.6 s.

## Planted bugs

| Bug | Failing seeds of 400 | Script that fails |
|---|---|---|
| A scan never objects to a later commit | 4 | |
| No check of a header | 175 | |
| No check of an edge | 106 | |
| A scan does not confirm its leadership | 0 | `SyncMessageScriptTest` |
| A page leaves before all checks | 0 | `AnchorScriptTest` |
