# Moving leaderships off a slow machine

## Problem

At [full size](where-the-time-goes.md#the-releases-run), one of 30 servers served 161 of the slowest 300 syncs. It had an ordinary share of the work, but each kind of its threads took 4 to 6 times as long as on
the others. Its cores were not 90% busy and its disk was fast, so neither the [load balancer](load-balancer.md) nor the [rule for slow disks](slow-disk.md) acted.

## Options

Only the last was built. The others were rejected for the reasons given, without a measurement.

| Signal | Judgment |
|---|---|
| The time of the calls that a node serves | It is what a sync waits for, but depends on the shard: a warehouse's leader waits for locks, and the price list's reads more. The slowness would follow the shard from node to node, and a node without leaderships could not show its recovery |
| CPU time for each request | The same, and it needs requests, so it would move leaders in the morning's first minute |
| The round trip of pings | It mostly measures the distance, so a remote region would lose its leaders |
| The time that the host steals | That server lost only 18% to its host |
| **The time of a fixed task, plus the wait for a core** | It is the same work on every node, and needs no load. It does not see a slow network |

The task is one loop over 256 KiB. Hashing was rejected because some processors have instructions for it, and parsing a message because its time depends on what the JVM has compiled.

| Rule | Reason |
|---|---|
| Three times the median of the other hosts | Healthy machines of that run differed by up to a factor of 2 |
| The median of a minute, without the warm-up | A collection or a compaction moves nothing |
| At most one node in ten, and only to followers that are at most 75% busy | The two other nodes of its copyset get half as many leaderships again |
| It stays slow for 10 minutes | Without leaderships, a starved node waits less for a core |

## Results

**The rule is not in the product**, but in [experiments](../experiments/slow-node-balancer/README.md). It made the right decisions in the simulation, which sets the measured time, and no gain in the p99 was measured.

It then failed on 100 separate servers of 2 cores. While one shard was saturated by a load, the rule flagged four nodes in turn as they led that shard: 2.6 to 3.1 ms, against a median of 0.9.
The wait for a core measures the node's own load, so the slowness did follow the shard. With the load balancer's moves, that shard changed its leader 20 times in 10 minutes, and each change restarted two snapshots.

The task's CPU time alone would not follow the shard, but it misses the time that a host takes. That was not tried.
