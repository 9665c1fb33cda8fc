# Rejoining with an old, empty or corrupt disk

## Problem

Raft assumes that a replica remembers its term, its vote and the entries that it acknowledged. A
restored backup, a new disk or a corrupt file breaks all three, and MicroRaft has no check. With the
rule below removed, 345 of 2,000 simulation seeds failed, for example by electing a leader that
lacked committed entries.

## Proving that a disk is current

| Option | Result |
|---|---|
| A marker in the data directory | It is restored together with the old disk |
| Treat every start as unproven | Safe, but two killed processes out of three would have to wait for the third |
| A counter in `/dev/shm` | A copy from another branch of the disk's history can have a higher counter |
| A random token for each group commit, in a mapped file in `/dev/shm` | Chosen. It costs one store instruction for each fsync |

The log holds the current and the previous token, because a process can die between the fsync and
the marker's update; that commit was never acknowledged. A failed proof starts a new epoch in the
log, and each group records the epoch in which it last rejoined. A second restart therefore does not
turn an unproven disk into a proven one.

## Rejoining

**Hearing from every other member** gives a floor for the term and one for the log. Without the log
floor, 318 of 2,000 seeds failed. Without the term floor none did, so a scripted test covers it: a
deposed leader must not commit through the replica that forgot the newer term.

This has a race if a leader can commit before its own fsync, as Raft allows. B answers without an
entry; then B and the replica's old ack commit it; then leader A crashes, loses it, and answers
without it. So our leader counts acks only up to its own durable index. The cost is that a slow disk
on the leader slows its group.

The best log can end in uncommitted entries that are later overwritten. A replica that is behind the
floor and has no leader therefore asks again.

**Catching up from a leader** was first planned as "a majority confirms the leader's term". That is
unsafe with five members: a candidate that holds the replica's forgotten vote need not be in that
majority, and can win later, while the replica votes again in the same term. Instead, the leader
commits a new entry while the replica is silent. Every later quorum includes a member with that
entry, which refuses the old candidate. With three members this path needs both others anyway.

## Corruption

A corrupt store is moved to quarantine, not deleted. A corrupt log makes all groups of the node rejoin.
A corrupt state store is rebuilt from the log if the log is complete; otherwise the replica discards
its log and rejoins.

At first, such a replica always kept the end of its discarded log as a floor. The simulation showed
a group of two that waited for ever, for an uncommitted entry that only the discarded log had held.
Now that floor is dropped if no other member reports a loss. If every member reports one, the group
waits for an operator, so that one bug that corrupts all replicas cannot start an empty shard.

We considered waiting whenever a majority has empty disks. That would also stop a shard whose
surviving replica has everything, and waiting recovers no data. The shard continues from the best
log, and the manual lists this as a limit. That was [a mistake](bugs/k3-two-empty-disks.md).

## The override

The override continues with the answers so far, and skips 1,000 terms, to pass those that the missing
members may have used. A member that returns can then hold committed entries that the group gave up.
MicroRaft would acknowledge them as matching. So each append carries the index at which its term
began, and a follower whose committed entries contradict it quarantines its state.

Release 0.4.0 [replaced the override with a restore, and added vouching](lost-majority.md).
