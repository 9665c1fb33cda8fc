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

## Cold nodes and uneven takeovers

Flight recordings of the drills, with the stages of each sync in steps of 150 ms, showed these causes. No change was measured alone.

| Finding | Evidence | Change |
|---|---|---|
| Devices return to yesterday's home node, so a restarted node served a third of the storm, cold | Its warm-up reached 108 samples in 26 s on two contended cores. After the next node's stop, syncs waited for 35 s | It refuses each subject once, and campaigns last |
| The first real failover discards compiled code | 60 deoptimizations on each node in 3 s, against 15 otherwise; 180 on a node that had only run samples | The scratch nodes restart in turn. A later recording still had about 100 on each node, after a warm-up of only 25 s |
| A node that takes over has no prices, and the price list's new leader no pages of them | `SourceReader` had 23% of that leader's samples, and uploads waited 100 to 250 ms for 2 s | The leader reads 20 pages a second. Cached ones are not limited |
| A new leader preloads all heads | 16% of a node's samples in the first 1.5 s | 640 heads a second while the shard is written |
| One node won all elections | In both pauses of a run, one survivor led four of six shards. We infer that a collection's pause makes a follower the standby in all groups | The winner passes a group to its deputy before it serves. In the next run, both pauses ended with three shards on each node |
| All devices of a failed node went to the next URL | Reading the code | Half of them go down the list |

| Way to keep devices from a cold node | Judgment |
|---|---|
| A closed port for the whole warm-up | The cheapest for devices, but for 90 s the node has no status and no metrics, and fails liveness probes |
| Refusing all syncs | It locks out a device with one URL |
| A header that says that the device has other URLs | It needs both SDKs, and does nothing for released ones |
| **Refusing each subject once (chosen)** | A handshake and 20 to 40 ms for each device of that node |

Making the deputy the follower that is no standby would need no second election. It was not built: the standby follows the acks, and a preference would make the two change roles with each batch.

In `FailoverStormScriptTest`, where no work takes time, the slowest sync of six kills or stops fell from 505 to 260 virtual ms once blocked reads asked the coordinators about their attempts.
The rest is the read ceiling. At a pause it was 440 to 595 ms.

The next runs had TLS, rules and the archive, three nodes of 3 cores, and a first warm-up of 25 s. Two drills ran side by side on an idle machine of 32 cores, so the devices had only 5 to 9.
The rates are 70% of the saturated ones of commit 8f532d85; that of two regions is an estimate. All runs passed the checker. Times are in ms, and each figure is one run.

| Drill | Syncs/s | Without the last two changes | With them | Goal |
|---|---|---|---|---|
| Rolling restart: the slowest at the takeover; until the second node has restarted | 466 | 615; 532 | | 500: missed. It was 9,647 with a warm-up of 25 s, so the drill has changed too |
| Paused leader, slowest | 466 | 1,543 | 1,759, with a recording | 1,000: missed |
| Flapping leader, slowest | 466 | 2,441 | 1,391, with a recording | 1,000: missed |
| Repricing, p99 | 554 | 1,251 | 2,727, with a recording | Twice 77: missed |
| 80 ms between regions: p50; p99 | 250 | | 292, 304, 325; 577, 608, 609 | 400; 1,000: met in three runs |
| A lost region: the slowest in 5 s; p50 and p99 afterwards, against a p99 of 235 before | 280 | | 1,580; 169 and 922 | |
| 5,000 new tablets: the others' p99; the slowest tablet | 554 | | 1,141; 61,818 | Twice 122: missed |
| Restart of all: first reply; 80% of the rate | 554 | | 10,900; 32,000 | 10,000: missed |

The takeover came in the ramp's last second. The host was contended during the last three rows and the last two runs between regions.

**Seven cores are too few for the devices.** In the recording of the pause, the servers had worked off their queues 1.8 s after the fault, and then answered in 30 to 50 ms. Yet devices that arrived
in the next three seconds waited up to 1.4 s, of which the SDK's wait for the paused node's handshake explains 0.55 s. So the rows with a fault or a burst overstate the waits. The drills now have whole warm-ups too.

**What stands in the way.**

| Miss | Measurement | What it would take |
|---|---|---|
| A pause | The election ends after 0.5 s. For the next 1.2 s the two nodes served about 470 syncs/s, no more than the arrivals, while their compilers were busy | Whole warm-ups, which are not measured. A device waits 0.55 s for a paused node's handshake, also after the failover |
| The repricing | Downloads waited 0.45 s on average at the read gate, while one thread evaluated and applied 100,000 writes. The summary, its page and a collection of 123 ms took about as long again. The goal allows about 0.25 s in all | A commit that becomes visible only after it is applied and summarized. Its timestamp would have to lie ahead without advancing the shards' clocks |
| A restart of all nodes | 5.7 s until all shards lead, and 5 s more until the first reply. Each node started its scratch nodes in those 5 s, which it now delays. The gain is not measured | [Compiled code in the JDK's cache](jvm-warm-up.md#starting-without-a-warm-up). An empty node's start takes 7.5 CPU seconds on a busy machine, 3 of them on the main thread. The class cache was not measured again |
| New tablets | Not profiled. The others' waits were long only during the 5 s of arrivals | A run with enough cores for the devices |

## With whole warm-ups and preloaded prices

Commit `c6aceb8a` ran once on an idle machine of 32 cores, with 4 for each node and 20 for the devices. Every node now [holds the prices](source-preloading.md) before it takes over. The cores and the
warm-ups differ from the table above too, so **no gain of one change is shown**. Both runs passed the checker.

    bench/measure-failover --timeline --saturated-rate TWO_OF_THREE_NODES=666,THREE_NODES=792 pauses full-restart

| Drill | Syncs/s | Result in ms | Goal |
|---|---|---|---|
| Paused leader, slowest | 466 | 736, with a p99 of 55 before | 1,000: met |
| Flapping leader, slowest | 466 | 945 | 1,000: met |
| Restart of all: first reply; 80% of the rate | 554 | 7,700; 21,300 | 10,000: missed |

After the pause, the slowest sync of each second stayed at 600 ms until the node resumed. That fits the SDK's wait of 0.55 s for a paused node's handshake.
After the restart of all, the rate at 10 s was 40% of the arrivals, and the slowest sync waited 33 s. That fits the [ramp of the JIT compiler](jvm-warm-up.md#starting-without-a-warm-up), for which no option was found. Neither run was profiled.

## Earlier measurements

These are of commit 8f532d85. All figures here are single runs on an idle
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

A kill, a pause or a stop then cost 0.7 to 1.3 s, of which the price list's new leader needed 0.25 to 0.4 s to summarize its changes. Two of twelve nodes stopped 99% of the syncs, behind the locks of attempts in doubt.

The drill of the new tablets failed for lack of heap in the simulator, and was not repeated after that was raised. No saturated hour was run.
The drill of the lost region passed its check once, at 150 syncs/s and a load average of 130. Its waits were 40 s before the fault, and it had nine changes of leader where the fault explains three.

**The rolling upgrade.** `bench/check-rolling-upgrade` passed once, with 7,500 devices at 50 syncs/s and 0 violations. The machine was overloaded, so its waits of up to 37 s say nothing, and the last restart
ended after the storm. With a second build that writes its formats at once, the drill first waited for ever for a healthy cluster. It now fails at the second restart,
and names the old node that halted at a message that it could not parse. A second run of the upgrade itself, at a load average of 130, failed after the finalization: one node had read no message
of the new format. The storm had ended by then, which probably explains it, and the drill now says so. It has not been repeated on an idle machine.

Earlier runs with TLS, rules and the archive, on nine cores of a shared machine:

| Run | Result |
|---|---|
| 150 syncs/s, load average about 50, before the changes for restarts and overload. The checker passed | Slowest sync: 1.05 s at a pause of 4 s; 0.27 s when the leaderships returned; 0.22 s at a SIGTERM; 0.68 s when that node opened its port. No needless election |
| 250 syncs/s with a flapping node, load average 200 | Groups on running nodes also changed their leaders. It was stopped before its verdict |
| 200 syncs/s, load average about 90. The checker passed | The median was 2.4 s and the slowest 18.6 s, so the run shows overload and not the faults |

## Tests that changed

`FailoverTest` and `IdleGroupTest` required a leader to survive a pause of 1.4 s, which contradicts the target. It must now survive 250 ms, a blocked scheduler for 1.2 s,
and pauses of 800 ms while all nodes stall. Followers are still paused for 1.4 s. Their limits for a failover fell from 1 s and 3 s to 100 and 550 ms.
