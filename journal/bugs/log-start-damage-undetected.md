# Damage at the start of the log emptied a shard

`cluster/log_start_damage_undetected`. Found by a model's testing of the cluster area.

## How it showed

With one replica and a damaged first sector of the only segment, the node served 0 of 30 acknowledged orders
without a warning, and truncated the intact records.

## Cause

`SharedLog` ignored the marker if the log had no record. By reading, damage anywhere in the last segment also
passed for a torn write after a reboot, when no marker exists.

## Fix

A log without a record is a loss if the marker has been written or another store exists. Recovery also
searches the rest of the last segment for a record whose checksum follows from the header before it. Such a
record proves that the damaged one had been durable. The log then reports the loss, and keeps a copy of the
segment.

## The last record

After a reboot, damage to the last record, or to the header before it, still looked like a torn write.
That could lose an acknowledged commit without a warning. On real files (`RocksCluster`), one byte of the last of 21 acknowledged entries was
inverted, and the marker deleted. A group of one replica then led with 20 entries, and with 21 without the damage. A group of three
kept all 21, because a rebooted node rejoins, and another holder had the entry. So every holder of the commit must lose it.
`SegmentedLogTest.keepsOrReportsACompletedCommitWhoseRecordIsTheLastAndIsDamaged` was expected to fail.

No change of the recovery alone can fix it. A commit is one write and one sync. Let a power loss leave the bytes B of an unacknowledged
write, and let damage turn the same write into B after its acknowledgement. After the reboot both disks are equal, and neither has a marker. So a sole
replica either continues in both cases, and loses the commit, or waits for an operator in both, which is after an ordinary power loss.

So each commit now also syncs its end position to another file, `LogEndMarker`, before it is acknowledged. That reports the loss, and does not prevent it.
It also reports a truncated or missing last segment. A torn marker is ignored, because its record is durable.

Writing the marker without a sync was not chosen: a power loss would drop it, and damage is likeliest then.
`recoversTheStateBeforeOrAfterATornCommit` tears a commit after it has completed, so it now also restores the earlier marker.

## Cost

Each start reads the unused part of one segment, at most 32 MiB. The time was not measured.

The second sync was measured with a shortened `ReplicationBenchmark` and entries of 256 bytes, in three alternating runs on a busy machine.
Its effect on a whole cluster was not measured.

| | Without the marker | With it |
|---|---|---|
| Median latency of one entry at a time, ms | 1.73, 1.06, 0.89 | 2.30, 1.30, 1.15 |
| Entries/s with 64 at a time | 29,786, 42,618, 38,797 | 24,035, 26,563, 21,739 |

## Test

`RejoinTest.waitsForAnOverrideIfTheOnlyLogIsErased` and
`SegmentedLogTest.reportsALossAndKeepsTheSegmentIfIntactRecordsFollowTheDamage`.

A second model's testing killed a sole replica 16 times under load, without its sync marker: with a missing, empty, zeroed, torn or old end marker, a copied directory, and upgrades
from 0.2.0 and 0.1.0. It also failed the marker's write with `ENOSPC` on three nodes at once. Every restart served all acknowledged commits, and a damaged last record was reported.
