# Records, heads and segments

## Problem

A cold sync made 75 to 194 disk reads, and four fifths of them loaded a partition. [Partitions as logs](partition-logs.md) stored a
checkpoint, but nothing said whether records followed it, so each load made a seek, and a seek reads a block of every sorted run that has the
partition. A partition above 512 KiB had a second layout, with five keys for an order on each replica and caches of its own. Values lived
in records, packs, checkpoints and index keys, all of which a backup and an [erasure](erasure.md) had to understand.

[The architecture](../docs/internals/architecture.md#storage) describes the result.

## Options

Only the last row of each table was built. The others were rejected by counting reads and bytes.

| How a load learns that it needs no seek | Finding |
|---|---|
| A list of the records after the checkpoint | An account gets a commit every three days, so the listed records lie in as many runs, and each get is a disk read |
| A head in each commit's log entry | About 2 KB for each account, which is more than its records, and it is paid during the morning's peak |
| Each replica updates resident heads, as in the spike's layout F | Three times the CPU and memory, and a follower must read its disk when it applies a record beyond the memory limit |
| **The leader writes heads back later, and a marker says that one is stale** | A follower writes one empty key when a partition becomes dirty. A busy partition pays for one head a minute |

| The index of a large partition | Finding |
|---|---|
| Keys in RocksDB | The second layout |
| One level of pages, rewritten in place | Block keys are random, so each order rewrites a page |
| **Immutable segments, merged by size up to a limit** | The limit makes each merge one log entry, so no merge has to survive a change of leader |

| What replaces expired records | Finding |
|---|---|
| Index entries | A second form of the truth. A backup without a snapshot misses entries that a merge moves behind its position |
| **The same records without their replaced field writes** | A backup, an erasure and a rebuild read records only, and the index can point to a block instead of copying it |

One record for each partition and upload was not built. Uploads under a shared lock interleave by timestamp, so a merged record could not be
found by the range of timestamps that a download asks for. It would save about 37 keys of a sync, and no bytes.

## The migration

Replicas upgrade at different positions of the log, and the leader's heads and segments point to record keys, so all replicas must have the same
records first. Each therefore applies the earlier entries as their release did (`LegacyApplier`), up to an entry that the first new leader logs. The
leader then converts packs and index keys through the log, while the shard refuses requests. Serving during the conversion would have kept a
read path for both old layouts.

`bench/check-upgrade` passed from `11d7d249`, with 37 MB of CSV and three killed starts, and its restore with a third of that. Whether a kill
hit the conversion itself is not known; `RandomTreeTest` interrupts it between entries. The script's comparison of exports had included the header's
timestamp, which a restore now raises. The speed of the conversion was not measured.

A small, pruned cluster of 0.3.0 was upgraded too: three nodes with a fleet's work, an import and random edits of all kinds, pruned with a retention of 4 s, and then edited further.
All nodes were killed four times, 0.1 to 0.5 s after a shard had logged the start of its conversion, and all three shards still converted at the fifth start.
The export of 32,096 lines was identical. So were 616 histories, the inbox, and snapshots, diffs and feed events below, at and above the horizon. The cursors at the
ends of feed pages differed, but both continued with the same events. `check-upgrade` does not prune: 0.3.0's horizon trails by a minute whatever the retention, so a first, shorter attempt had pruned nothing.

## Cold reads

`measure-cold-data` with caches of 128 MiB, one run each, on 8 cores of a machine with a load of 20 to 300. The disk is shared, so its counts are upper bounds, and
the CPU figures are only indications. The runs after the first had no merges and no archived accounts: with them the checker reported five
verdicts of the back office. Those verdicts were right, and the [workload has been fixed](one-large-fleet.md).

| Layout | Territories | Imports | Bytes of an account | Disk reads, cold | CPU ms: cold; warm | Stored for each CSV byte |
|---|---|---|---|---|---|---|
| Before | 300 | 4 | 150 KB | 92.9 | 45.6; 27.6 | 0.99 |
| After | 300 | 4 | 150 KB | 19.4 | 30.4; 22.8 | 0.96 |
| After, with caches of 356 MiB | 1,000 | 4 | 150 KB | 13.8 | 27.8; 24.4 | 0.84 |
| After | 300 | 2 | 150 KB | 15.5 | 36.5; 31.4 | 0.98 |
| After | 100 | 4 | 150 KB | 24.9 | 34.8; 25.9 | 1.13 |
| After | 100 | 4 | 1.5 MB | 30.9 | 38.9; 29.1 | 0.83 |

Fewer syncs share the first reads of the price list, which probably explains the higher counts of 100 territories. The warm-up fleet evicts the cold heads in these runs.
A stored head had 1.75 KB, of which 1.4 KB were rows. The samples in `pread` of the run with two imports were 29% heads, 25% tails for the first
download of a reassigned account, 15% recent records, 9% blocks of the price list and 4% links.

The stored bytes did not change, and cannot reach 0.45 this way: the stored upload and the records each take over 0.3 until pruning.

In one profile of `bench/measure-sync` with 5,000 devices, flushes took 4.3% of the nodes' CPU, updating the leaders' partitions 2.6%, adding records on three replicas
1.3%, and folds 1.5%. It has no counterpart from before the change. The long saturated run and `bench/time-features` were not repeated.

## Failures and wrong guesses

- **Segments held copies of large values, and a step of pruning held each record that it rewrote.** Setting photos of 1 MB to null ended a node
  in `SmallHeapTest`. A value above 1 KiB now stays in its record, and the earlier records count toward the step's limit.
- **Each head that was written back also pruned its partition, and merged all of its segments.** By count, a retention of two minutes would then cost more than the syncs, and more
  as accounts grow. Only a paced pass now prunes a partition that is still written.
- **A tail that exceeded the cache was derived once for each concurrent reader.** That is the probable cause of one OutOfMemoryError with 24 commits of 10 MB in one partition.
  Readers now share it. [Both now have a budget](read-memory.md#large-commits-on-a-heap-of-256-mb).
- **Rows kept 256 bytes of earlier versions.** A download reads a stock counter at a watermark 300 ms old, so nearly each sync derived the warehouse's tail. They now keep two seconds.
- A partition that was read during a restore stayed in the cache, and its eviction would have stored a head without the restored records. A partition now names its tree.
- A deleted node keeps its ID, parent and name, because work with a base below the horizon still gets a verdict that names the delete. Removed edges also stay, for
  names that forward and for `expectChildren`, but in pages of their own. A listing of one child among 19,999 deleted ones makes under 10 gets.
