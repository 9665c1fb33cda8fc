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

## A longer warm-up for batches

On the new data path, the compiler still had 12% of the samples in `saturation.json`: many methods now run once for each batch, and
two to six sample clients rarely form one. With 12 clients and 20,000 syncs instead of 6,000, it had 9%, and a sync took 11.4 ms instead
of 13.6. That is one run each, and the second build had other gains too; the compiler's own time fell from 1.7 to 1.0 ms for each sync.
Three nodes on five cores now warm up in 138 s instead of 106, and the scratch files reach 622 MB.

## Starting without a warm-up

The goal was 80% of the speed within 10 s, after which the scratch nodes could be deleted, and the full rate
within 5 s of a restart into a backlog. **Both are missed, and the warm-up stays.**

`bench/run-nomadtree` with `restart=true,interval=5,connections=96` kills three nodes on six cores, so each JVM has two, and starts them under a
warm client. Warm nodes gave about 600 syncs/s. These runs were on the old data path, one after the other, and
the two runs of the default show the machine's drift. The cache was trained by the warm-up, which took 64 s and gave 90 MB.

| Option | Syncs/s in the 5 s up to 5, 10, ... 40 s |
|---|---|
| Default | 0, 45, 151, 208, 274, 314, 419, 626 |
| Default, 25 minutes later | 0, 37, 133, 202, 244, 270, 334, 457 |
| AOT cache with classes and method profiles | 0, 81, 157, 212, 269, 365, 372, 551 |
| … with a pre-touched heap | 0, 68, 122, 199, 300, 349, 365, 558 |
| … with `AOTCompileEagerly` instead | 0, 9, 41, 66, 99, 112, 146, 175 |
| … with C1 only instead | 27, 262, 254, 250, 258, 268, 311, 320 |
| C1 only | 0, 217, 322, 296, 338, 385, 420, 398 |
| A pre-touched heap | 0, 40, 144, 203, 261, 337, 408, 516 |
| 12 compiler threads from the start | 0, 0, 71, 169, 249, 303, 370, 458 |
| Tier 4 thresholds at 30% | 0, 54, 140, 176, 228, 250, 324, 369 |
| Tier 3 and tier 4 thresholds at 3 to 7 times | 0, 54, 150, 194, 248, 258, 295, 362 |
| `Tier3DelayOn=1`, so that C1 profiles less while C2 is busy | 0, 34, 119, 168, 206, 242, 251, 336 |
| Half the inlining again, in both compilers | 0, 17, 119, 193, 251, 253, 325, 365 |
| C2 without escape analysis and most loop optimizations | 0, 26, 109, 145, 194, 262, 269, 332 |

The arithmetic shows why no option can work. C1's code reaches two thirds of the speed, so 80% needs C2. In the first 20 s
of syncs, C2 had 32% of the samples and C1 9%, and a JVM used about 70 CPU seconds before it reached 80%. On four cores, 10 s are 40
CPU seconds. JDK 25's cache holds profiles but no compiled methods, so it saves the loading of classes, about a second,
and none of the compilation. That second is not worth a training run for each build and JDK, so the nodes have no cache.

C1 alone serves twice as much in the first 20 s, and a third less for ever. A running JVM cannot switch from it to both
compilers. Measure again when a JDK's cache holds compiled code.

**Wrong guesses:** that replayed profiles would let C2 start at once and end sooner, and that more compiler threads would
shorten the ramp. They only delayed the first sync.

## The collector and the heap's pages

The collector took 8 to 10% of the CPU, and page faults 2 to 4%. Runs of `bench/run-nomadtree` with 96 connections on six cores drifted by more than that
within minutes, so the shares of the profile decide. Pauses are those of three nodes in a whole run. Each figure is one run.

| Old data path | GC % | Faults % | Pauses; mean ms | CPU ms for each sync |
|---|---|---|---|---|
| Before | 8.2, 8.3 | 2.1, 2.9 | 564, 553; 30, 27 | 9.24, 9.16 |
| Parallel collector, 1 GiB young | 15.7 | 3.2 | 1,257, of which 12 full; 22 | 9.81 |
| Pre-touch | 5.8, 5.3 | 0.8, 0.9 | 312, 299; 23, 24 | 9.28, 9.14 |
| … tenuring after one collection, pauses of 100 ms | 4.5 | 0.8 | 208; 27 | 9.18 |
| … two GC threads, pauses of 60 ms | 4.7 | 1.0 | 279; 36 | 9.46 |
| … a heap of 5 GiB, whose caches are twice as large | 3.8 | 0.8 | 239; 24 | 8.17 |

| New data path | GC % | Faults % | Pauses; mean ms | CPU ms for each sync |
|---|---|---|---|---|
| Before | 9.6 | 4.3 | 867; 32 | 7.10 |
| Young generation of at least 30% | 8.0 | 4.9 | 238; 51 | 6.97 |
| Pre-touch | 5.4 | 0.6 | 356; 22 | 5.99 |
| **Both (chosen)** | 4.5 | 0.7 | 246; 25 | 6.41 |
| … marking at 60%, a reserve of 10%, tenuring after two collections | 4.1 | 0.5 | 233; 25 | 7.11 |
| ZGC with pre-touch | 10.3 | 0.8 | | 7.56 |

A collection copies the syncs in progress, whatever the young generation's size. Promotion into untouched pages made the pauses
miss their goal, so G1 shrank the young generation and only paused more often. The gain is that of a node's first minutes: once
it has used its whole heap, pre-touching changes nothing. Local clusters leave it off, because a test would hold 7.5 GiB.
The last G1 row gives up the reserve that prevents full collections, for 0.4%. The default heap stays, so that a node fits in 4 GB.

Two clusters then ran at the same time on the same cores, which cancels the drift. CPU ms for each sync, in two pairs each:

| Option | On | Off | Kept |
|---|---|---|---|
| Transparent huge pages | 7.55, 7.18 | 7.63, 7.65 | Yes |
| Compact object headers | 7.81, 8.18 | 7.91, 8.17 | Yes: no gain in CPU is shown, and objects are smaller |

**Wrong guess:** that the parallel collector's cheaper barriers would win. One unpaired run without huge pages was 9% faster than
its neighbors, which was drift.

## An election during the first upload

At a load average near 300, `WarmUpTest` failed with "shard 1 has no reachable leader". The sample devices repeated a sync after `UNAVAILABLE`, and the upload of the sample tree did not, so one election
ended the warm-up. That upload is now repeated too. The cause comes from reading: it is the only request outside the devices' loop.

## Deoptimization at the start of a storm

In `bench/measure-sync --warm-up-seconds 45`, a node discards about 700 compiled methods while the tree is loaded, and 100 more in the storm's first seconds. Later, only 4% of the
samples are in code of the interpreter or C1. One run of each option on a busy machine, with 8,000 syncs. The HTTP threads, which are mostly native code, show the host's speed.

| Option | Compiler, ms for each sync: first 800; all | Workers' CPU over that of the HTTP threads |
|---|---|---|
| Default | 9.4; 1.9 | 5.4 |
| `PerMethodTrapLimit=2` | 8.7; 1.6 | 5.4 |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 5.1; 0.8 | 5.9 |

Without speculation the compiler saves about 8 CPU seconds once, and the workers lose about 0.5 ms on every sync. That is a loss beyond 16,000 syncs, so the defaults stay.

## Samples with production settings

The log of compilations showed that a storm compiled the rules, the sources of copies and the archive for the first time, and discarded the guards that had never met them. The samples had no rules,
no archive and no observed values. They now have all three, and also resends, changed scopes, sold-out stock and amendments, and most go to their home node.

With `bench/measure-sync --devices 15000 --warm-up-seconds 45` on a busy machine, the compiler took 0.91 ms for each sync before, in one run, and 4.8 ms in the storm's first tenth. In six runs afterwards
it took 0.54 to 0.70 and once 0.98, and 1.3 to 1.7 and once 3.1 in the first tenth. A sample costs more, so a slow machine completes fewer within a limit.
About 350 methods of a node are still compiled in a storm, two thirds of them for the first time.

## Pauses below saturation

On 100 servers that were 76% idle, a young collection took 66 ms at the median, and a sync's p99 was 132 ms. Does a smaller young generation shorten the pauses and the tail at such a load?
A busy machine's scheduling delays are longer than the pauses, so this needs separate machines.

Three clusters of three servers with 4 cores and a heap of 6 GiB each took 10,000 syncs in 150 s, at the same time. Each row is one run, with the ranges over its servers.

| Options | Pauses of a server | Median ms | Longest | Sum | A sync's p50; p99 |
|---|---|---|---|---|---|
| The default | 4 to 6 | 36 to 45 | 45 to 82 | 161 to 242 | 35; 139 |
| `-XX:G1NewSizePercent=5 -XX:MaxGCPauseMillis=15` | 10 to 15 | 12 to 14 | 15 to 18 | 140 to 189 | 29; 143 |
| … and `-XX:MaxTenuringThreshold=1` | 11 to 13 | 12 to 14 | 16 to 18 | 135 to 162 | 33; 61 |

So below saturation a pause does grow with the young generation, probably by the cache entries that were added since the last one, and the sum stays the same. **No gain in the p99 is shown:**
two runs had stalls of over 0.6 s that were no pauses, and a sync on three servers meets few pauses. The default stays, because it was chosen at saturation. The sizing guide names the second row for large heaps.
