# A stale copy with its sync marker voted

`known/k4_stale_copy`, K4. Found by a model's testing of the known area.

## How it showed

Node 2 started from an earlier copy of its directory and of its marker, and elected a leader with node 3,
which had missed an order. Node 1 then quarantined the only copy of that order, and the cluster was healthy.

## Cause

The disk was compared only with a marker on the same machine.

## Fix

Each message between replicas carries the *stamp* of the sender's disk, which is the number and random ID of
its run with its count of commits, and the latest stamp that the sender has seen of the target. Nodes store
their peers' stamps. A node that is shown a stamp that its disk lacks begins a new epoch before it acts on the
message, and so rejoins. The node itself compares, so a delayed message causes no false alarm. A counter alone
would not do: the copy passes it after a few restarts. Followers exchange no messages, so each run is
announced to all voters.

A disk that is proven old at its start also counts as [incomplete](k3-two-empty-disks.md), so two of them wait
for the operator (`waitsIfAPeerProvesTwoDisksOldAfterAReboot`).

A quarantined store now raises the alert `StoreQuarantined`.

## What remains

If no running peer has heard from the node since the copy was made, the running nodes have exactly the state
of a correct history. No protocol can tell the two apart without waiting for all members after every restart.

In the expected failure of `RejoinTest`, node 3 is down while nodes 1 and 2 commit. Node 1 stops, and node 2 returns to
the disk and memory that it had before those commits. Compare a run in which nodes 1 and 2 were only killed at the time of
the copy. Nodes 2 and 3 have the same bytes in both runs, and exchange the same messages. The second run must serve,
because a majority runs and has lost nothing, so the first does too. Only a counter outside the machine would differ.

The same holds for a majority on old disks. Node 3 stops, and the disks of nodes 1 and 2 are copied. In one run the two then commit, and reboot from
the copies. In the other they lose power at the time of the copies, and reboot. All three disks are equal in both runs, and both markers are gone. The second run is a plain power loss,
after which the shard has to serve.

A model's reading found two narrower gaps that this argument does not cover. Both are closed. Each node now sends its stamp once a
second to the voters that have only an older one, so followers see each other's state. The other was an
[old copy after a start with an empty disk](old-copy-after-empty-start.md). A model's testing found a third, [after several starts](old-copy-after-several-starts.md).

## Cost

Two stamps in each Raft message, and one more fsync on each peer when a node starts. Up to one notice a second for each peer. Speed was not measured.

## Test

`RejoinTest.rejoinsIfAPeerProvesBothTheDiskAndTheMarkerStale`, and `rejoinsIfOnlyTheOtherFollowerHasSeenALaterStateOfTheSameRun`, which failed without the notices.

A second model's review found that the argument under "What remains" holds. Evidence from devices or from nodes outside the shard would narrow the gap, but they can be absent in both runs.

Expected to fail, in `RejoinTest`: `keepsTheEntriesThatAStaleCopyLacksIfNoRunningPeerHasSeenALaterState` and `waitsWithTwoOldDisksAlthoughNoPeerHasSeenALaterState`.
