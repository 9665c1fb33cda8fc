# Fewer packets between nodes

## Problem

From 3 to 48 servers a sync grew from 39 to 113 packets. At a few syncs a second for each shard nothing shares a packet,
and one entry could take eight Raft messages: the entry and then its commit index, each with an ack, for the follower and
again for the standby. Each direction had its own connection, so each message also caused a TCP ACK. Every group sent
40 heartbeats and acks a second, however idle.

## Changes

| Change | Instead of | Cost |
|---|---|---|
| Both directions use the connection that the lower node ID opened | One for each direction | The other stays open. It proves which process has the peer's address, so a stale copy of a node gets no messages |
| A commit index waits for entries or the heartbeat | A message after 25 ms | A follower applies up to 200 ms later |
| A standby gets entries with the heartbeat, or when a commit stalls for 25 ms | A batch every 25 ms | Its log is up to 100 ms behind |
| All groups of a node tick together | A timer for each group | The groups of a failed leader tend to go to the same follower |
| One message for each peer lists the idle groups | Heartbeats for each group | About 10 bytes for each group in that message |
| Relay acks wait up to 100 ms for another message, and clock readings get none | Two packets a second for each pair | A cut link that carries only clock readings is found at its first other use |
| [Copysets](../docs/operations/scaling.md#copysets) | A ring, which growth scatters | Two nodes send all replicas of a dead one |

For idle groups we considered a heartbeat with only the node's identity, and one with a hash of its idle groups. With the first, a
lost message can leave a follower idle without a leader. With the second, one difference wakes every group. The list costs a few
bytes, and repairs each group by itself. `IdleGroupTest` has the same 60 messages a second for 3 groups and for 300.

`RejoinTest` had expected a follower to apply an entry within 50 ms. It now requires its snapshot to have ended at the same instant,
and the last entries within 200 ms. A model's review found that as strict for its subject. `SlowDiskTest` showed an older race:
when all disks slowed down at once, the leader's median could rise before its followers'. They now also report their last second.

## Counts

24 nodes with 96 shards on one machine, without TLS, and 2,400 syncs of `create-workload saturation` at 60 a second. One run each.
The second column also has the download on the commit's messages, and devices that sync at their home leader.

| | Before | `ef38f6b4` | Without acks for clock readings |
|---|---|---|---|
| Packets/s of the idle cluster | 13,780 | 5,894 | 5,045 |
| Packets for each sync, in all | 391 | 177 | 171 |
| The same, above the idle rate | 156 | 76 | 84 |
| Disk flushes for each sync | 21.7 | 18.9 | 16.7 |
| Server CPU seconds, with C1 only | 153 | 89 | |

Each node had only 2.5 syncs a second, so these are upper bounds for a busy cluster. A sync made 9.7 calls, and 11 appends with
entries. The other 23 appends were heartbeats of groups that were not idle. Of the idle cluster's 2,500 messages a second,
1,470 are clock readings. Fewer would make the readings less simultaneous, so they stay.

On 12 saturated servers of 2 cores with TLS, a sync took 48 packets, against 75 in [the earlier campaign](scale.md), and on 3 servers 27 against 39.

The copysets' gain was not measured by itself. By reasoning it is small against the founding ring, in which a node also streams to one
peer and from one, and larger against a cluster that has grown.

## Copysets

| Option | Verdict |
|---|---|
| Change the founding map of all clusters | A node with an empty disk derives that map, and would found a second, empty group. So new clusters state their sets in `node.json` |
| Move an existing cluster into sets | It copies much of the data, for no need of the operator's |
| Strict sets, which one added node joins | By estimate four times the fewest moves |
| **Prefer a whole set when a move is due anyway** | Chosen. Growth by multiples of three gives exact sets with the fewest moves, up to 99 nodes in the tests |

After a dead node of 12 was replaced, 4 of 48 shards stayed between two sets. Allowing moves that leave the balance as it is
reduced that to 2, but cost extra moves in growth, and was dropped.

## An older limit that more seeds showed

`RandomMovesTest` elected two leaders in one term at seeds 1301 and 5253, and at seed 2221 before these changes. In the two that we
traced, a group of two had moved. Both nodes of its first configuration then got an empty or old disk, with an old map, within a
second, and founded the group again. No node that they asked knew better. The manual states this limit. Removing it would take a map that a
majority of all nodes confirms before such a replica starts. That was not built.

## Quiet groups

At 48 nodes and 50 syncs/s, a sync still took 116 Raft messages. Each of its entries woke a group for a second, which is 40 heartbeats and acks. A group is now idle after two ticks, the list of idle
groups carries the commit index, and a follower that owes no ack gets a heartbeat only after 200 ms. `IdleGroupTest` counts under 4.5 messages for a sparse entry.

MicroRaft's ring buffer had 34,000 slots, or 137 KB for each replica, and kept 4 MiB of committed entries. It now has 5,200, and each tick evicts what the followers have.

## Starting 1,024 shards

Twelve nodes with heaps of 512 MB used about 60 MB each, but on 8 cores of an overloaded machine, they were still electing leaders after 150 s. Thread dumps and the code showed three costs that grow with the shards:

| Cost | Change |
|---|---|
| A placement was computed by a pass over all shards, for each replica four times a second, and for each rejoin request | Once for each map |
| Each rejoining replica asked every silent witness ten times a second | Twice a second |
| A call to all shards asked three nodes for each unknown leader, 20 times a second | 64 shards in each sweep |

The start was not repeated after these changes, and the packets at 48 nodes were not counted again.

## The fixed cost

On 48 separate servers at 50 syncs/s, a sync took 440 packets, and the target is 45. `FixedTrafficScriptTest` counts the messages that each idle node of 48 sends in a second, with 192 shards and an archive.
The simulation places replicas in a ring, so a node has four Raft peers instead of a copyset's two.

| Messages | Before | After | Change |
|---|---|---|---|
| Clock readings | 62.8 | 3.8 | Two requests a second while nothing changes. A node that sees a clock change says so in its requests, and all read at the former rate for 10 s |
| Reports and the map | 20.6 | 5.9 | Once a second to the five hosts of the metadata group, and at once after a change of a leader or a configuration |
| Relay acks | 18.0 | 13.7 | Fewer reports to acknowledge |
| Raft | 42.5 | 42.4 | None. The heartbeats bound the time to detect a failure |
| **All** | **143.9** | **65.8** | |

The earlier objection to fewer clock readings was that they would be less simultaneous. A steady clock's old reading is still true, and a step already needed readings that are later than its first sign.

**A slow answer made a node ask all shards for the token endings** within 300 ms, once a second, and each slow call then caused queries for its leader. So overload fed itself.
It now asks four, and others only once none of those has a leader. The cost: behind a silent partition that hides all four, the first answer takes 2.6 s instead of 0.3 s.

**The target cannot be met at this size.** It allows each of 48 nodes 47 packets a second. A sync alone takes 53 at saturation, where most messages share a packet, and the heartbeats of one copyset are 20 more. These were not built:

| Option | Estimated gain, of 440 | Why not |
|---|---|---|
| Queue a relay ack on receipt, so that it shares the reply's packet | 40 | It changes when a link is suspected |
| A ceiling that lasts several rounds of the archive | 30 | A new leader starts at the ceiling, so each failover would take that much longer |
| One Raft group for each copyset | Most of the rest | A shard could no longer move or split by itself |

The fixed cost was 4% of those servers' cores, so it limits neither the rate nor the wait.
