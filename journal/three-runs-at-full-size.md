# Three runs at full size, after the leases

## Questions for separate machines

Four changes were measured only on one machine or in the simulation: leases on the root's partition and the price list, preloaded prices, downloads that wait by key, and leaders that leave slow machines.
No one machine holds these sizes, and nodes that share cores hide which of them saturates first.

1. With 300 GB on 30 servers, what are the p50 and p99 of 30,000 syncs in 600 s, of 40,000 in 60 s, and of those with a zone cut off? Where does their time go now?
2. Do 400,000 devices on 100 servers have a p99 of 250 ms from the first second, and do the audit and the check pass?
3. What share of linear does the saturated rate reach from 3 to 48 servers, and what limits it now?

## The results

| Run | Before | Now | Target |
|---|---|---|---|
| 300 GB, 30,000 devices in 600 s: p50; p99 | 41; 294 ms | 76; 283 ms | 40; 100 ms: **missed** |
| 40,000 in 60 s: p99 | 346 ms | **949 ms** | 150 ms: **missed** |
| The same with a zone cut off | 311 ms | **2,025 ms** | 300 ms: **missed** |
| 400,000 devices on 100 servers, from the first second: p99 | 24,383 ms | 292 ms | 250 ms: **missed** |
| Saturated rate from 3 to 48 servers | 52% of linear | 65 to 71% | 80%: **missed** |

The cold start and the shared leaders are gone from the profiles. The storms with 300 GB are **slower** than before, on machines whose hosts took three to six times as much of their time.

## What ran

Each run was made **once**, with commit `88b2c750`, TLS, rules and an archive in SeaweedFS. They ran at the same time, on disjoint virtual machines of [the earlier kind](where-the-time-goes.md#the-earlier-run),
whose processors differ by a factor of 2 or more, and whose traffic passes a tunnel on their own cores. The sizes are the earlier runs', but the machines are not, so **no difference is the measured gain of a change**.

That commit still had [the rule for slow machines](slow-nodes.md), which these runs caused to be removed. It also lacks the later probe for a lease's read quorum during the upload, and the later changes to the log's truncation.

Only the run with 300 GB had a feed consumer. One consumer would have needed 20 minutes for the 400,000 devices, and would have burdened 3 servers more than 48.

## 300 GB on 30 servers

The data, the servers' size and options, and the limits are those of [the last such run](where-the-time-goes.md#the-releases-run). Twelve machines ran the devices, and 20 imported.
The nodes were restarted before the first storm, which began about a minute after their warm-up. Their page caches were emptied before each storm.

| Phase | Took | Limit | 50%, 90% and the last finished after | A sync: p50; p99; maximum | Nodes; other CPU; disk; stolen; idle | The idle time waits for | Why the last were last |
|---|---|---|---|---|---|---|---|
| Import | 682 s | 72 s over 30 links | Importers: 646, 665, 682 s | | Not recorded | | Not recorded. Near the end, all importers slowed down together, and the archive was 172 s behind |
| 30,000 in 600 s | 600 s | 20 ms for a sync | Syncs: 301, 540, 600 s | 76; 283; 1,081 ms | 5; 6; 1; 13; 79% | Arrivals and round trips | No server or second stands out. Prepare and finish take 5 and 4 times their mean |
| 40,000 in 60 s | 60 s | The same | Syncs: 30, 54, 60 s | 121; 949; 2,270 ms | 17; 9; 3; 20; 52% | Round trips to starved servers | Slower machines: the three servers of one copyset lost 64, 54 and 52% to their hosts. Two of them served 31% of all time in scans |
| The same, with a zone cut off after 29 s | 60 s | 0.7 s more for a third of the shards | Syncs: 31, 54, 60 s | 118; 2,025; 3,823 ms | 17; 10; 3; 16; 57% | Scans at one server | The fault and a slower machine: one server of that copyset then led 11 of its 12 shards, and served 58% of all time in scans |

| Part of a sync: the mean of all, and of the slowest 1%, in ms | 600 s | 60 s | Zone |
|---|---|---|---|
| Connecting, TLS and the transfer | 25; 75 | 35; 84 | 34; not valid |
| Forwarding, the coordinator's queue, planning | 3; 17 | 4; 35 | 6; 29 |
| Prepare | 22; 115 | 44; 292 | 45; 222 |
| Evaluate | 2; 5 | 3; 11 | 3; 7 |
| Log the decision | 9; 34 | 15; 72 | 16; 58 |
| Finish | 19; 85 | 38; 181 | 35; 133 |
| Download, after the finish | 10; 50 | 36; 535 | 87; 2,041 |
| The whole wait | 89; 380 | 173; 1,209 | 225; 2,496 |
| Nodes' CPU for each sync, in ms; messages; packets; disk reads | 105; 149; 231; 15 | 30; 57; 67; 7 | 30; 78; 66; 5 |

The cell that is not valid came out at 7 ms, below its three round trips, probably because a repeated request counts its stages twice.

The check **passed**: 0 violations in 6,207,252 commits, 34,903 refusals and 161,074 replicas. The feed was complete and in order.
The audit found all 329 failed orders in the inbox, and 1.2 million imported rows equaled an export. No node logged an error.

| What stands in the way | Measurement |
|---|---|
| **The hosts take the servers' cores**, and a sync waits for the slowest of its servers | They took 13, 20 and 16%, against 2, 7 and 3% in the last run, and up to 64% of one server. In the two storms without a fault, the decision's one log round took 9 and 15 ms, against 5 and 7. Prepare and finish grew by about the same factor |
| A copyset of three slow machines has nowhere to move its leaders | The rule for slow machines emptied one of the three during the second storm, and so loaded the other two. After the cut, one of those remained |
| A new leader reads its shards from the disk | In the four seconds after its elections, that server's cores waited for the disk half of the time. Its scans took 0.5 to 0.9 s on average and up to 2.9 s, of which the read gate was 0.1 s. They did so again 20 s later, while its host took half of its time |
| At 50 syncs/s the leases save no calls | 63,402 renewals replaced at most two scans for each of 30,133 syncs. No sync waits for a renewal |

All shards had new leaders within 3 s of the cut. The p99 was 775 ms before it, 2,915 ms for the arrivals of the next 6 s, and 874 to 3,053 ms in the later intervals.
The price list's shard had at most 6% of the time in scans in the second storm, against 54% before.

**This run cannot show that the code has not become slower.** The nodes' CPU, messages and packets for each sync are within 12% of the last run's or below, which speaks for the machines as the cause.
But the three runs may also have taken each other's cores on shared hosts, and the rule for slow machines made the worst server worse. Only both builds, alternating on the same servers, would tell. That was not run.

## 400,000 devices on 100 servers

A server had 2 cores, a heap of 4 GiB and four shards, as [before](one-large-fleet.md#400000-devices). The archive and the profiler are new. The storm began 60 s after the devices' offline work, with empty page caches.
No node had checked an order of a rep, but each had had the time to [preload the prices](source-preloading.md). A storm directly after a restart was not run.

| Arrivals | Syncs | p50 ms | p99 ms | max ms |
|---|---|---|---|---|
| All | 400,000 | 63 | **292** | 1,730 |
| The first second | 665 | 101 | 425 | 687 |
| 1 to 2 s | 671 | 73 | 487 | 646 |
| 2 to 5 s | 2,005 | 72 | 271 | 411 |
| 5 to 10 s | 3,321 | 69 | 431 | 695 |
| 10 to 45 s | 23,324 | 60 | 284 | 843 |
| From 45 s on | 370,014 | 63 | 289 | 1,730 |

**The stall at the start is gone**: the first 10 s had a median of 25 s before. But the steady state is slower than that run's 39 and 133 ms, and 1.5% of the syncs took over 250 ms.

Half, 90% and all had finished after 300, 540 and 600 s. The servers' cores were 12% in the nodes, 12% in other processes, 2% waiting for the disk, 12% stolen and 63% idle.
A sync took 35 ms of the nodes' CPU and 113 packets, against 30 and 119 before. Its limit is 20 ms.

| Part of a sync, in ms | Connecting | Forwarding and planning | Prepare | Evaluate | Decision | Finish | Download | All |
|---|---|---|---|---|---|---|---|---|
| Mean | 26 | 2 | 18 | 2 | 7 | 16 | 6 | 78 |
| The slowest 1% | 78 | 22 | 144 | 9 | 33 | 96 | 54 | 435 |

| What stands in the way | Measurement |
|---|---|
| Round trips between starved machines | A log round had a median of 4.4 ms and a p99 of 39. The two servers with the most slow syncs, 5% of them each, lost 27 and 29% to their hosts, and the median server 10% |
| Young collections | 1,133 pauses with a median of 65 ms and a p99 of 244. The [smaller young generation](jvm-warm-up.md#pauses-below-saturation) was not set |
| The balancers move leaders during the storm | 90 changes. At second 330 one map moved 46 at once, for a reason that we did not find, and that second has 166 of the slowest 4,000 |

The root's shard served 10,686 scans and the price list's 60,899, instead of one for each sync. Their leaders still have four to five times the mean calls: about 190 renewals a second each,
and at the root 440 requests a second for the archive's rounds. Both grow with the cluster, not with the syncs.

The audit **passed**, for the first time at this size: the lowest stock was 0, all 2,112 failed orders were in the inbox, and the list of territories was complete.
So did the check: 0 violations in 23,487,437 commits, 145,487 refusals, 863,386 replicas and 404,798 reads. The audit took 656 s, and the check 986 s.

### The load overwhelmed one shard

All loaders have one home shard, as before. This time the load of 10 million accounts took 632 s instead of 525, and showed three weaknesses. All ended by themselves within three minutes of the load's end.

| What happened | Measurement |
|---|---|
| Its participants flooded it with questions about slow uploads | One leader answered 1,074,474 of them for 8,269 uploads |
| Its leader changed 20 times in 10 minutes, by the load balancer and [the rule for slow machines](slow-nodes.md) | Each change restarted the snapshots to two of its five replicas, which were behind for about 9 minutes. The cluster's status stayed healthy |
| The archive fell behind | It reported that this shard did not answer in time. Its queue reached 2.5 GB, and its lag 187 s |

## From 3 to 48 servers

A server had 2 cores, a heap of 4 GiB, four shards, 1,500 devices and 32 syncs in progress, as [before](one-large-fleet.md#scaling). The archive is new. The third storm ran with the profiler.

| Servers | Saturated syncs/s of the three storms | Nodes' CPU ms; messages for each sync | Busiest node's calls over the mean | Nodes; other CPU; disk; stolen; idle, in the third | Check |
|---|---|---|---|---|---|
| 3 | 283, 258, 234 | 12.6 to 16.2; 25 to 27 | 1.2 | 44; 17; 1; 21; 17% | 0 violations in 763,404 commits |
| Three others | 236, 226, 184 | 13.2 to 15.8; 23 to 24 | 1.5 | 43; 21; 2; 16; 19% | The same |
| 48 | 2,702, 2,943, 2,543 | 16.7 to 19.5; 35 to 39 | 2.6, 1.9, 2.1 | 40; 25; 2; 14; 19% | 0 violations in 12,206,070 commits |

All three audits passed. The best storm of 48 servers is **65% of linear** against the better three, and 71% against the mean of both clusters' best storms. The earlier 52% was counted in the second way.
Against that run's three servers, which were faster and had no archive, it would be 61%. **The goal of 80% is missed.**

**The shared leaders no longer limit the rate.** In the third storm, the root's shard served 2,160 scans for 72,000 syncs, and no shard had over 10% of the time in scans, where the root's had 64%.

| What stands in the way | Measurement, in the third storm |
|---|---|
| A sync's shards no longer share nodes, so it costs more | 25.6 ms of all CPU and 52 packets, against 16.5 and 22.0 ms and about 30 packets on three servers. The idle share is the same. By CPU alone, that allows 64 to 86% |
| Two servers have twice the mean calls, and downloads queue there | One served 34% of all time in scans. The download was 212 of a sync's 446 ms on the servers, against 59 and 106 ms on three |
| The rule for slow machines made those two | It had emptied five servers. Their leaderships can go only to the two others of their copysets, and the four busiest servers were such neighbors. We did not run without the rule |
| The device machines may have limited the last quarter | They were 32% idle and lost 23% to their hosts. 90% of the syncs had ended after 25 s, and the last after 33 s, which the servers answered in 50 ms. The rate is that between the quartiles |

## For the next run

- Measure what the hosts take before loading any data. A copyset of three starved machines had the largest share in two of the five figures.
- The coordinator of 400,000 devices needs more than one disk of 24 GB: 17 GB of histories, and the copies that the parts exchange. Links put two thirds of those on a second disk.
- The step `start` waits until every shard has its preferred leader. After the restart, one slow node did not take its leaderships back, so we ended the wait once all nodes were warm.
