# Keeping the load balancer, and stopping its needless transfers

## Problem

In a healthy soak of 15 minutes, leaders changed 51 to 77 times and the rate fell from 410 to 325
syncs/s. On 48 servers the balancer had [shown no gain](scale.md). It had to earn its place or go.

All runs below had three 4-core servers on separate machines, six shards, TLS, and
[a closed loop](../experiments/load-balancer/README.md) of 96 connections unless stated. Machines differ
in speed, so only figures of one cluster compare. The runs lasted 8 to 9 minutes, not 15.

## The cause of the changes

Version 0.1.0 changed leaders 8 times in 7.6 minutes. Each followed a decision of the balancer, and no
heartbeat timed out. That is fewer than reported, on another workload and other machines.

Saturated healthy nodes average 72 to 81% CPU, around the threshold of 80%. The balancer acted on one
reading, averaged over about 2 s, and on a difference of 10 points. Replaying the machines' CPU use in
113 intervals of 5 s shows how often each rule finds a source and a receiver:

| Busy, difference, duration | Healthy, balancer on | Healthy, off | Healthy, one node 12 points busier | One node starved |
|---|---|---|---|---|
| 80%, 10, 5 s (like 0.1.0) | 66 | 60 | 80 | 110 |
| 80%, 25, 5 s | 11 | 5 | 30 | 95 |
| 80%, 10, 10 s | 28 | 28 | 53 | 108 |
| 80%, 25, 10 s | 3 | 0 | 13 | 87 |
| 90%, 25, 10 s (chosen) | 0 | 0 | 4 | 87 |
| 90%, 25, 15 s | 0 | 0 | 2 | 81 |

With the chosen rule, a healthy cluster changed no leader in 7.6 minutes.

## Does it earn its place?

The balancer was switched every 50 s, and the first 15 s of each phase were dropped. A starved node
shared its machine with six busy loops. The figures are syncs/s of each phase.

| Cluster | On | Off | Gain |
|---|---|---|---|
| Healthy, old rule | 687, 755, 680, 611, 630 | 682, 592, 640, 652, 588 | 7%, within the spread |
| One node starved, old rule | 481, 484, 488, 458, 530 | 372, 374, 414, 275, 306 | 40% |
| The same with 6 connections | 150, 155, 159, 154, 142 | 113, 118, 130, 135, 140 | 19% |
| One node starved, new rule | 498, 466, 638, 398 | 410, 367, 370, 385 | 31% |

It stays, for nodes that are short of CPU. It does nothing for a [slow disk](slow-disk.md), which
leaves the CPU idle. The new rule gives up whatever the 7% were, and was not run on many servers.

## On the new engine

Two clusters as above ran at the same time for 14 minutes, near `28a9b3b0`.

| Cluster | Result |
|---|---|
| Healthy | No leader changed. The rate in periods of 150 s was 729, 715, 754, 708, 656 and 659 syncs/s |
| One node starved, balancer on | 658, 680, 716, 746, 681, 686 and 685 syncs/s |
| The same, off | 542, 592, 545, 753, 715 and 572 |

The gain is 12%, and two phases without the balancer were as fast as with it. It stays.

A second cause of leader changes showed on servers of 2 cores: [a busy CPU looked like a slow disk](worker-pool.md#what-went-wrong).
Version 0.1.0 moved no leadership for a slow disk, so that cannot explain its soak.

## The falling rate

The leader changes are not its cause. From the first to the last two full phases after the warm-up, the
rate went from 774 to 713 syncs/s with the balancer on, and from 731 to 672 on a cluster with it off: 8%
in both. The stores grow throughout, so more compaction and more sorted runs are the likely cause. That
was not profiled. The later run with the new rule did not fall at all in 7.6 minutes.

## A lost measurement

The first campaign counted no leader changes, because only the nodes' standard output was collected,
and not `node.log`. The counts above are from the second.
