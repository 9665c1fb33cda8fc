# A shard continued after a majority had lost its disks

`known/k3_two_empty_disks`, K3. Found by a model's testing of the known area.

## How it showed

Node 3 was down during a commit, and nodes 1 and 2 returned with empty data directories. The shard continued
from the log of node 3, without the order, and `cluster status` exited with 0.

## Cause

A rejoin round waited only if every member knew of a rollback, and an empty log did not count as one. [The
earlier argument](../rejoin.md#corruption) was that waiting recovers no data. It does if the directory is an
unmounted volume.

## Fix

A replica is *incomplete* from an empty or rolled-back disk until it has caught up, and that survives
restarts. `RejoinRound` ends only if the incomplete voters are no majority. A replica that discarded a corrupt
store knows where its log ended, and counts only if the best log is shorter. The exception is the first start:
all logs are empty, nobody knows of a loss, and no map says that the shard has had a leader.

A start on the empty directory used to overwrite the sync marker, after which the real disk would have counted
as rolled back. The marker now changes only with a replica's write, so mounting one volume ends the wait.

The first version stopped a group at the seeds 10050 and 22330 of `RandomFaultsTest`. By reading, a replica reported
that it had caught up before that was durable, so the test could destroy the next disk too early. The report now waits
for the sync.

## Cost

A shard with two lost disks now needs `force-rejoin`, even if the third replica has everything. `GroupRecord`,
`MemberState` and `ClusterShard` have new fields. Speed was not measured.

## Test

`RejoinTest.waitsForTwoUnmountedDisksAndContinuesOnceOneIsBack`.
`continuesIfTheIntactLogCoversThoseOfTwoCorruptReplicas` guards against a needless wait.
