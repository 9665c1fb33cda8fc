# Backup, restore and epochs

## The problem

A backup must be one snapshot of all shards, verdicts included, taken while they commit, fail over
and split. It must restore into a cluster of another shape. Afterwards devices hold bases, cursors
and verdicts from a history that no longer exists, and must resend lost work exactly once.

## What is copied

Only the last option was built. The others were rejected by reasoning, without measurements.

| Option | Why not |
|---|---|
| A RocksDB checkpoint of each shard | Different moments, with in-doubt attempts. It needs access to the nodes' disks, and the same shards on restore |
| An export of the live tree | Without history and last writers, an upload with an older base gets no verdict |
| Replaying the change index | Pruning removes its beginning |
| **The stores' records up to a timestamp, by placement key range** | Chosen. Every tree record names its commit, so the filter is one comparison |

- **Sealing.** Each shard first logs a ceiling and waits for every attempt that holds locks at or
  below the timestamp. A coordinator need not hold a lock itself, so its own gate proves nothing
  about its verdicts. Its participants unlock only after the decision is logged, so no page is read
  before all shards are sealed.
- **Chunks.** The timestamp can lie between two verdicts of one decision. The chunk is cut there,
  which changes its key, so a restore derives the index entries instead of copying them.
- **Pins** have no versions. One that is read after the timestamp can have passed the base of a
  lost commit, and with it the recorded grants that authorize the resend. They are read first.
- **No state on the server.** A position is a store key, valid for any part of a range. A response
  that covers less than was asked is how the command learns of a shard or a split.

The restore goes through the Raft logs, which is slower than building data directories but needs no
access to the machines. The target must be created for it: an empty cluster with the old keys would
otherwise accept devices in epoch 1 before the restore began.

## Epochs

- **Random, not a counter.** Restoring one backup twice would give the same number to two histories.
- **Bases are clamped** to the last timestamp that the base's epoch shares with the current one.
  The transaction's bytes do not change, so its ID still deduplicates. A base from a clock that ran
  ahead needs no special case.
- **Devices carry the lineage.** After a second restore of one backup, the cluster has never heard
  of the epoch between. Base 0 would be safe, but would refuse every edit of an existing field.
- **Failed stays failed.** The first design resent refused transactions like any other. With the
  conflicting commit lost, one then commits beside the order that the rep entered again.
- **Lost commits count as pending.** If a resent move is now refused, the delete of its old parent
  must fall with it, although the move had committed when the delete was made.
- **The horizon lags one backup.** If devices dropped all that the newest backup holds, a corrupt
  newest backup would lose a day.

## Wrong guesses

- A failed transaction and its retry could share a chunk. `Resolve` reads stored verdicts only, so
  the retry was `invalid`. A transaction that had failed now ends its chunk.
- The first simulation of restores passed 300 seeds with sealing switched off: it took its timestamp
  from a read of the whole tree, which had already waited. With a probe instead, and uploads in
  progress, it finds that defect.
- That simulation at first demanded a backup while nodes stayed broken. In every stuck seed that
  was inspected, replicas rightly waited for such a node, so the faults now end after 100 attempts.
- The launcher's default of the C1 compiler alone, used for the figures below, looked like the reason
  for 10 s of client CPU. Alternating runs of the 99 MB backup gave 8.4, 8.1 and 7.6 s with it, and
  8.6, 7.6 and 7.3 s with C2 (load average 89). C2 stays for long runs, with no gain shown at this
  size.

## Measurements

Three nodes with TLS and the command shared 20 cores with other builds (load average 45 to 58), so
the times are upper bounds. The data came from the fleet simulator with 2,000 devices: 113,036
transactions, and 399 MB in each node's data directory, Raft log included.

| Run | Size | Time |
|---|---|---|
| Backup during the storm, with a heap of 128 MB. A leader was killed at about the same time; the checker found 0 violations | 77 MB | 6 s |
| Backup after the storm, three runs | 99 MB | 5.4, 6.1 and 6.1 s |
| Restore into 3 nodes and 6 shards, two runs | 77 MB | 11.0 and 11.9 s |
| Restore into 4 nodes and 9 shards, after a first run was killed, with one node killed | 77 MB | 16.4 s |

After the last run, the export of all 751,120 nodes equalled the source's at the backup's timestamp
byte for byte, as did the listing of the 48,034 transactions.

## Larger clusters

One command moves all bytes, so its streams and its CPU limit a large cluster. It now runs four streams for each node instead of eight
in all. In a restore, 55% of its samples compressed again what it had just decompressed, so a page that belongs to one shard now goes as it is,
and stays compressed on its way to the leader. On three servers of 4 cores with TLS, one run each:

| 3.7 GB of CSV | Backup | Restore | The restore command's CPU |
|---|---|---|---|
| Old data path | 4.07 GB in 52 s | 127 s | 154 s |
| New data path, and pages as they are | 2.76 GB in 31 s | 82 s | 59 s |

A backup in parts, written by several machines, was not built: the parts need one timestamp and one end of the restore.

The first fleet that synced with a restored cluster had 83,320 violations. The simulator had not recorded the epoch of a download, so the
checker took every commit of the new epoch for a lost one. With that recorded, the same kind of run has none.
