# Failover in under a second

## Problem

A paused leader cost the slowest sync 3.3 s. Reading a sync's path showed five waits, each of which alone exceeded or filled the target of 1 s.

| Wait | Before | Now |
|---|---|---|
| The followers' heartbeat timeout, for each group | 1.8 s | 0.4 s for a silent node. It stays 1.8 s for a silent group on a node that answers |
| The first pre-vote waited for a tick, and a refused one for its timeout | 0.1 s, and 0.3 s | At once |
| The router asked for the leader only after its node had been silent | 1 s | 0.25 s |
| A new leader holds its verdicts until the time reaches the logged read ceiling, also after a planned transfer | 0.5 to 1 s | 0.15 to 0.3 s |
| A device's idle timeout at the paused node | 3 s | It asks another node after 0.3 s |

## Detecting by node

A lower timeout for each group was not tried: a shard's scheduler is busy for over 400 ms in a large commit, and its heartbeats wait there. A ping is answered by the thread
that polls the sockets, so only a whole process looks failed. Pings go out only after 150 ms of silence, so they add no message to a healthy cluster.

An accrual detector, which adapts to a peer's past gaps, would give a flapping node ever longer timeouts. This one adapts only to its own stalls, as Lifeguard does,
and to how long its threads wait for a core. The latter was added after tests had failed at a load average of 170; that false suspicions caused this is an inference.

**Wrong guesses.** That an election could simply start at the hint. The ticks' phases had kept the two followers apart, and a closed connection reaches both at once.
They now take turns by log and rank. A replica yields only once, or a member that can send but not receive would hold the others back for ever.
And the turn first used the election timer, which MicroRaft's next tick replaced: 1 of 20 seeds then took 266 ms instead of under 100.

A replica first shared another's suspicion after 200 ms of silence. But a quiet leader that is healthy can be silent for 260 ms, so a member that kept asking for pre-votes deposed it.
The leader must now also have missed a ping.

## The device

| Option | Judgment |
|---|---|
| A shorter idle timeout | It fails on weak links, and under overload it repeats the uploads |
| Send the sync to a second node as well | Twice the work, exactly when the cluster is slow |
| Probe both nodes from the device | A busy node's slow handshake looks like a failure |
| **Ask a second node, which holds the question for 2.5 s (chosen)** | No false alarm without the cluster's agreement. It costs one more connection for a sync of over 0.3 s that is not queued. It needs the nodes' own addresses |

## Restarts

A restarted follower's first syncs took up to 0.68 s, so it now opens its port only after 300 sample syncs. The warm-up ended only when a rate over 10 s showed real uploads, and
competed with a backlog until then. It now ends after 100 uploads. Neither gain was measured. The AOT cache was [tried before](jvm-warm-up.md#starting-without-a-warm-up), and not again.

## Measurements

**No run on an idle machine exists yet, so the targets are not shown.** `bench/measure-failover` has the workloads. Its runs with TLS, rules and the archive, on nine cores of a shared machine:

| Run | Result |
|---|---|
| 150 syncs/s, load average about 50, before the changes for restarts and overload. The checker passed | Slowest sync: 1.05 s at a pause of 4 s; 0.27 s when the leaderships returned; 0.22 s at a SIGTERM; 0.68 s when that node opened its port. No needless election |
| 250 syncs/s with a flapping node, load average 200 | Groups on running nodes also changed their leaders. It was stopped before its verdict |
| 200 syncs/s, load average about 90. The checker passed | The median was 2.4 s and the slowest 18.6 s, so the run shows overload and not the faults |

## Tests that changed

`FailoverTest` and `IdleGroupTest` required a leader to survive a pause of 1.4 s, which contradicts the target. It must now survive 250 ms, a blocked scheduler for 1.2 s,
and pauses of 800 ms while all nodes stall. Followers are still paused for 1.4 s. Their limits for a failover fell from 1 s and 3 s to 100 and 550 ms.
