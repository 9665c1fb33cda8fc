# Relaying around a failed link

## Problem

With the link between two nodes cut, each still has a majority with the third, so no leader changes and
`cluster status` looks healthy. But a coordinator on one cannot reach a participant on the other. The
third node kept naming the unreachable leader, and `ShardRouter` kept sending to it directly.

## Options

Only the last was built. The others were rejected for the reasons given, without a measurement.

| Option | Verdict |
|---|---|
| Move a leadership | Every pair of shards can share a commit, so one of the two nodes must give up all of its own. It still cannot reach the other's shards for the devices that it serves |
| Let `ShardRouter` forward calls through a follower | It repairs only calls. Each node's replicas of the other's shards fall behind, and a node that is cut from the metadata leader is declared dead |
| Send every slow call through a relay as well | It doubles the traffic when the cluster is overloaded |
| Relay below all protocols, in the transport | Chosen. `Transport` already allows loss and reordering, so no protocol changes |

The connections' own keep-alive takes 5 s, and the simulation has none. Having heard from a peer proves
only one direction. So receivers acknowledge: two small messages a second for each peer that is in use,
and none for an idle one. A route changes only when a relay has returned an ack and the direct link has
not, so a dead or paused peer changes nothing.

The reply's direction would need another 1.5 s to notice the cut, if it had no other traffic. So a node
that receives a relayed message probes at once.

## Results

`degraded-node.json` on three 4-core servers with TLS, 50 syncs/s. Each link in turn dropped all packets
for 15 s. Both versions ran at the same time, on different machines. Each cell has the three faults, in ms.

| Syncs that arrived | 0.1.0, p50 | Maximum | Now, p50 | Maximum |
|---|---|---|---|---|
| From 1 s before to 5 s after the cut | 1,804, 1,071, 2,121 | 19,575, 18,563, 18,836 | 75, 72, 75 | 1,579, 1,515, 1,641 |
| 5 to 15 s after it | 832, 1,074, 1,242 | 13,161, 12,127, 13,282 | 65, 57, 71 | 143, 112, 333 |

The median without a fault was 50 ms. The nodes relayed after 0.9 to 1.5 s, and sent directly again 2 s
after the repair. No leader changed, and the checker found no violation.

The relay shifted every seed of the deterministic simulation. One script then failed, because it had
relied on two randomly placed nodes sharing a shard; the server's verdict was right.
