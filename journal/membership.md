# Moving replicas, and the cluster map

## Problem

Groups had fixed members, and every node derived the shard map from its configuration. Adding,
draining and replacing nodes needs a map that changes, and Raft membership changes that stay sound
with the [rejoin rule](rejoin.md), which asks "every other member" of a group whose members a replica
with an old disk does not know.

## Who changes the members

| Option | Result |
|---|---|
| MicroRaft's `changeMembership` | Rejected after reading 0.9's source, for the reasons below. Not built |
| Remove first, then add (3, 2, 3 voters) | Avoids four voters, but a failure in between stops the shard until the node returns |
| Our own configuration entries, from which MicroRaft's member list is set | Chosen |

MicroRaft's own changes have three problems for us:

- With a committed list of four voters it commits on two. A follower can hold the uncommitted removal
  of D from an earlier term. A later leader commits on itself and D; that follower then wins with the
  fourth node, as two of three, without the entry.
- It refuses a founding member as a learner, so a node could never get a shard back.
- Its list lives in its snapshots, and ours are empty.

MicroRaft uses true majorities while a list is uncommitted, so `RaftMembers` sets each list twice and
leaves the second copy uncommitted. A learner needs no log entry: it is only a follower that the
leader sends entries to.

## Rejoining a group that has moved

A replica asks the voters of the latest committed configuration that it knows, and those of the
pending one in the best log. Each answer carries both, and the map supplies a committed one, so the
chain leads from any old disk to the current members. The map matters for a node that was removed and
added again: its log is empty, but its answer names a configuration that is newer than its removal. So
deleted replicas need no tombstones in the protocol.

Three rules came from counterexamples on paper:

| Rule | Without it |
|---|---|
| A leader sends a configuration only after its own fsync | In a group of two, the follower is elected with the new node, commits, and loses its disk; the old leader answers without knowing that node |
| A leader steps down when the map changes its voters | A deposed leader counts old acks of its learner as a majority of the new voters |
| A configuration records the version of the targets that it was made for | A leader with an old map promotes a node that has already deleted its replica |

`RandomMovesTest` retargets a group of 1, 2, 3 or 5 replicas under all faults, with maps that arrive
up to 3 s late and are lost with the disk. Its first 1,500 seeds had 3 failures, all one bug: a single
voter commits and evicts entries before its flush, and then read them from the disk for its new
learner.

Random faults are weak here: with MicroRaft's commit on two of four, or without the version of the
targets, all of 1,000 seeds still passed. `MoveTest` therefore scripts both cases.

With the final code, 6,000 further seeds of that test passed, and 4,000 of the whole simulation, with
3,882 splits, 6,711 moved shards and 2,137 drained nodes.

## The map

Each entry of the metadata group is the whole map. Its leader only states targets, and never talks a
move through its steps, so a new leader has nothing to recover, and a move ends without it.

| Way to spread the map | Result |
|---|---|
| Nodes ask the metadata group | A node with an empty disk knows only the founding nodes, which can all be gone |
| Nodes exchange version numbers | That node cannot answer a sender whose address it lacks |
| Each node sends its whole map to a random peer once a second, besides the leader's broadcast | Chosen. The cost for each node does not depend on the number of peers |

## Wrong guesses

- We wanted a cluster of one node to grow to three replicas, and it did. Seed 389 of the simulation
  then emptied the disk of the drained founder, which founded its groups again and led them beside the
  real ones: one voter needs nobody's answer. The replica count now cannot change from or to 1.
- A delayed duplicate of `add-node` was thought harmless. After that node has been drained, it
  registers the address again, as a node that stays `JOINING`. It gets no replica, and `drain` removes it.
- The planner first moved any replica, often the leader's. A new node then led about 5 s after its
  start, with a cold JVM. When we doubled three nodes during a storm of 10 syncs/s, on a machine with a
  load average near 90, syncs waited up to 6.8 s. It now moves followers, and leaders last. A
  second run, with twice the data and a load average near 55, waited at most 0.36 s during the
  snapshots, and 2.0 s when the three cold nodes began to lead; its maximum before was 0.1 to
  0.2 s in most intervals of 2 s. The two runs differ in too much to state a gain.
- `drain` accepted a dead node without replicas at any time. 4 of 6,000 seeds never settled; in the two that we
  examined, that node was the only destination of another drain. The check of the remaining nodes now covers it.
- Readiness required every replica to vote, so a drain would have made all receiving nodes unready.

## A new voter that counted as lost

A leader promoted a learner whose match index had reached the commit index. But a rejoin can hear of a longer, uncommitted log, and the learner stays incomplete until it has that.
One old disk then made two lost replicas of three, and the shard needed a restore (`RandomRebootsTest`, seed 22151). An ack now says whether its sender has caught up. It is sent only
once the log is durable, so it also proves that this is saved. `RandomRebootsTest` accepts no waiting group any more, and passed seeds 22,000 to 24,999.

## Five replicas for shared shards

Two failed nodes in the copyset of the root or the price list stalled 65 to 100% of the syncs of twelve nodes.

| Which shards get five replicas | Judgment |
|---|---|
| Those that an operator names | An unsafe default |
| Those with a partition that many syncs scan | It works at any depth, but the replicas would move during the first storm, and caches hide the scans |
| **Those with the root and its children, up to 16 (chosen)** | Known after the import. A list deeper in the tree is missed |

A shared shard is outside the copysets' statistics and the replica counts, as the metadata group is. Otherwise its replicas would connect the sets, and the balancing would dissolve them.
Three replicas in the home set and two elsewhere would need one move less, but would not survive the loss of that set. The cost of the second follower for a commit was not measured.

The root's leader first listed its children also during a restore. Seed 2 of `ArchiveScenario` then restored a tree that lacked a node of the root's partition, and passed without that read.
A restore ends by replacing the tree's caches, and assumes that nothing has read them; `LogPreloader` waits for the same reason.

## The cluster version

With one step, a follower could log an entry of a new format before it has saved the map that forbids its former release. A rollback would then replay that entry and drop its unknown fields.
Comparing versions in the handshake does not close that gap, because a replay needs no peer. So the version rises in two steps, and becomes active only after every node has reported it as saved.
No format depends on it yet. The simulation tests the agreement; an upgrade between two real builds under load has not been run.
