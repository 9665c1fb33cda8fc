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

[Performance](../docs/reference/performance.md#faults-and-heavy-neighbors) has the current figures, of commit 8f532d85. Most targets are missed. All figures here are single runs on an idle
machine of 32 cores, with other changes between the commits, so they show no gain of one change by itself.

| Finding | Evidence | Change |
|---|---|---|
| A node at 70% load took waits for its own threads as a starved host, and used the timeout of 1.8 s | The election came about 2 s after a pause, and 0.5 s after it with the change. Slowest sync with flapping: 3.0 s, then 1.0 s | `StarvationMeter` counts only lasting waits of a process that gets little CPU |
| Each upload of a cold node waited for its own load of prices, with 8,192 further ones | 30,000 devices in 60 s: the first second waited 10.7 s, then 1.5 s. The p99 fell from 5.8 to 0.94 s. The later run also had a whole warm-up and deferred heads | Waiting loads are combined, and prefetch 1,024 |
| The heads of a bulk load were all due 60 s later | Waits rose from 0.1 to 2.5 s without a fault. After a restart they took 19% of the workers | Heads wait while a shard is busy |
| A stopping node gave all seven leaderships to one cold follower, whose warm-up went on | Its log. The slowest sync was 6.7 s | The leaderships are spread, and the warm-up pauses for real work. Not measured alone |
| A new leader kept inherited locks for 250 to 500 ms | Reading the code | It asks their coordinators at once. Not measured alone |

**Wrong guess.** A second wave of slow syncs, 1 to 3 s after each failover, looked like a timer in the server, whose cores were idle. A log of slow calls showed none after the first second.
The devices' four cores had no idle time at all. With twenty, the slowest sync at a kill fell from 3.0 to 1.0 s, and with seven the saturated rate of three smaller nodes was 792 instead of 421.
The 421 also had a contended host. The drills now print the devices' CPU.

**What stands in the way.**

| Miss | Cause | What it would take |
|---|---|---|
| A kill, a pause or a stop costs 0.7 to 1.3 s | A follower has no caches. Every sync scans the price list, whose new leader needs 0.25 to 0.4 s on one thread to summarize its changes (`NetChanges`). A pause adds 0.5 s of detection. The backlog then drains at 30% of the capacity | Followers that keep the summary and the pages of the few partitions that all devices read |
| The second step of a rolling restart, 9.6 s | We infer that it is the JIT compiler: the drill limits the warm-up to 25 s, which gave about 3,000 of 20,000 sample syncs, and that node then takes half of the load | A run with whole warm-ups, which needs a storm of about 5 minutes |
| A restart of all nodes, 16 s | About 5 s until the nodes lead. In the next 12 s, all cores were busy, and the compilers had 37% of them | [Compiled code in the JDK's cache](jvm-warm-up.md#starting-without-a-warm-up) |
| Two of twelve nodes stop 99% of the syncs | The log shows prepares that are blocked by attempts in doubt, and scans that time out behind them, on all shards. The dead shards had been coordinating orders, whose locks on the warehouses remain | A decision that survives its coordinator's shard, or a download that can leave out a partition |
| Large merges and the repricing | Not profiled. Downloads of a partition wait for a prepared commit in it | A shorter time between the prepare and the finish |

The drill of the new tablets failed for lack of heap in the simulator, and was not repeated after that was raised. No saturated hour was run.
The drill of the lost region passed its check once, at 150 syncs/s and a load average of 130. Its waits were 40 s before the fault, and it had nine changes of leader where the fault explains three.

**The rolling upgrade.** `bench/check-rolling-upgrade` passed once, with 7,500 devices at 50 syncs/s and 0 violations. The machine was overloaded, so its waits of up to 37 s say nothing, and the last restart
ended after the storm. With a second build that writes its formats at once, syncs stalled for minutes and the drill did not end within 10; the logs were not examined.

Earlier runs with TLS, rules and the archive, on nine cores of a shared machine:

| Run | Result |
|---|---|
| 150 syncs/s, load average about 50, before the changes for restarts and overload. The checker passed | Slowest sync: 1.05 s at a pause of 4 s; 0.27 s when the leaderships returned; 0.22 s at a SIGTERM; 0.68 s when that node opened its port. No needless election |
| 250 syncs/s with a flapping node, load average 200 | Groups on running nodes also changed their leaders. It was stopped before its verdict |
| 200 syncs/s, load average about 90. The checker passed | The median was 2.4 s and the slowest 18.6 s, so the run shows overload and not the faults |

## Tests that changed

`FailoverTest` and `IdleGroupTest` required a leader to survive a pause of 1.4 s, which contradicts the target. It must now survive 250 ms, a blocked scheduler for 1.2 s,
and pauses of 800 ms while all nodes stall. Followers are still paused for 1.4 s. Their limits for a failover fell from 1 s and 3 s to 100 and 550 ms.
