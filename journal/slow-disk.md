# Moving leaderships off a slow disk

## Problem

One disk at 45 IOPS raised the median wait from 51 to 900 ms. A commit needs the leader's own fsync,
because the [rejoin rule](rejoin.md) relies on it, and most uploads write to a shard that the slow node
leads. Its heartbeats stayed timely and its CPU idle, so neither Raft nor the load balancer reacted. As a
follower the node costs nothing: it becomes a standby.

## Options

Only the last was built. The others were rejected for the reasons given, without a measurement.

| Option | Verdict |
|---|---|
| Commit on the two followers without the leader | It needs no transfer, but breaks the rejoin rule's premise that every committed entry is on the leader's disk |
| Report the latency to the metadata group, which changes the preferred leader | That group's leader can be the slow node, every node syncs each new map to its disk, and syncs must not depend on that group |
| A fixed limit for the latency | It fires on all nodes when all disks are slow, or in an import |
| Each leader compares its log latency with those in its followers' acks | Chosen |

- The latency is the median of five one-second means, so a single stall starts no transfer.
- The faster followers must be a majority. Otherwise the new leader waits for a slow disk as well, and
  a standby, which writes less and so looks fast, would get the leadership and then pass it on.
- The leadership returns after 30 s of normal latency, not 5, since a throttled disk can keep up with a
  follower's batches and not with a leader's commits.

## Results

`degraded-node.json` on three 4-core servers with TLS, 50 syncs/s. Each disk in turn was limited to 45
IOPS for 30 s, at which a log write took 135 ms. Both versions ran at the same time, on different
machines. Each cell has the three faults, in ms.

| Syncs that arrived | 0.1.0, p50 | p99 | Now, p50 | p99 |
|---|---|---|---|---|
| Without a fault | 54 | 90 | 50 | 84 |
| 0 to 5 s after the fault | 323, 411, 362 | 899, 1,526, 906 | 277, 519, 327 | 731, 1,425, 877 |
| 5 to 10 s | 341, 659, 339 | 1,388, 1,678, 789 | 59, 70, 41 | 121, 132, 67 |
| 10 to 29 s | 820, 621, 741 | 2,286, 1,718, 2,293 | 56, 47, 44 | 117, 107, 72 |

The new leaders served 3.0 to 3.8 s after each fault began. The checker found no violation in either run.
No such transfer happened in two saturated runs of 7.6 minutes, one of them with a node starved of CPU.
The data fitted in memory, so cold reads from the slow disk were not measured.
