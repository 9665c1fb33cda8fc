# Warming up the JVM, and its options

## Problem

A storm at 8 a.m. follows a quiet night, and a restarted or new node follows none at all. The JIT compiler
was 56% of the CPU in the first 15 s of new JVMs, and 20% in a saturated storm of `nordane.json` even after
its load and history phases. When a cluster doubled, the new leaders raised the p99 from 160 ms to 2 s.

## Options

| Option | Judgment |
|---|---|
| An AOT cache with method profiles | JDK 25 stores no compiled code, so the compiler still has all its work. It needs a training run for each build and JDK. [Measured earlier](event-scheduling.md#the-jit-compiler), only on a warm JVM |
| Sample syncs against the real shards | They would write to the customer's data, and a follower has no shard to lead. Not built |
| One scratch node with in-memory storage | Its classes would enter the type profiles instead of RocksDB's, Netty's and the followers'. Not built |
| The Java SDK as the sample client | A simulated device costs as much CPU as the server does, and its code would be compiled too. Not built |
| Three scratch nodes in the process, with real sockets, files and TLS (kept) | The same classes as in production. Three nodes make each method hot three times as fast |

An earlier entry rejected a warm-up because it would delay every restart. So it runs beside the real node,
and only two things wait for it: voluntary leadership transfers, through a flag in Raft's acknowledgements,
and readiness. A node that leads is ready regardless, or a restart of all nodes would leave a load balancer
without a target. A failure in a scratch node ends the warm-up instead of halting the process.

It ends after 6,000 syncs, once the compiler is nearly idle. In one run on a busy machine, the compiler had
used 87 s by then, and only 8 s more at 10,800.

## Measurements

A fifth of `nordane.json` without faults, on an idle machine at `420113b`: 20 s at 50 syncs/s, then 10 s at
500. The CPU time is that of the nodes' 12 cores. **Each row is one run.**

| Variant | At 50/s: CPU ms for each sync; p50; p99 | At 500/s: CPU ms; p99 of the first and the last 5 s |
|---|---|---|
| Before | 45.5; 19; 92 | 22.4; 639, 580 |
| Less inlining | 34.2; 20; 75 | 20.0; 452, 521 |
| … with the warm-up | 22.5; 14; 50 | 16.6; 208, 117 |
| … with ZGC instead | 31.9; 19; 65 | 20.4; 302, 179 |
| … with generational Shenandoah instead | 40.0; 22; 73 | 22.2; 326, 505 |
| … with G1 regions of 8 MiB and marking at a fixed 60% instead | 30.8; 18; 55 | 17.8; 173, 138 |

**Inlining.** `FreqInlineSize=120`, `InlineSmallCode=1000` and `MaxInlineLevel=9` halved the compiler's time
for 6,000 sample syncs, from 87 to 43 s (one run each). In the steady comparison workload, alternately on
warm nodes, they gave 1,309, 1,354 and 1,422 syncs/s against 1,362, 1,380 and 1,371: no clear loss.

**G1.** The collector was 19% of the saturated storm. **Wrong guess:** that thousands of uploads in flight
survived its collections. The logs showed two other causes. G1 had shrunk the heap from 2,560 MiB to as little as
1,152, because an initial size is no minimum. And its adaptive threshold had fallen below the live data, so every
large array started another marking cycle. The heap now keeps its size, and the threshold is fixed.

With the whole heap and a threshold of 55%, the young generation grew until survivors found no room: three of six
steady runs had a full collection of 154 to 243 ms. The threshold is now 50% and the reserve 25%. ZGC has no
pauses, but needed 15% more CPU at 500 syncs/s than the tuned G1, and had no better p99.

## Costs

- About 180 CPU seconds and 300 MB of scratch files at each start. On 12 cores that three nodes share, it takes 30 s.
- Nodes on one machine compete: a restarted node warms up on the cores that the others need for a storm.
- Local clusters have it off, because most of them live for seconds.
