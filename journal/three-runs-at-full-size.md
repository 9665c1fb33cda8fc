# Three runs at full size, after the leases

## Questions for separate machines

Four changes were measured only on one machine or in the simulation: leases on the root's partition and the price list, preloaded prices, downloads that wait by key, and leaders that leave slow machines.
No one machine holds these sizes, and nodes that share cores hide which of them saturates first.

1. With 300 GB on 30 servers, what are the p50 and p99 of 30,000 syncs in 600 s, of 40,000 in 60 s, and of those with a zone cut off? Where does their time go now?
2. Do 400,000 devices on 100 servers have a p99 of 250 ms from the first second, and do the audit and the check pass?
3. What share of linear does the saturated rate reach from 3 to 48 servers, and what limits it now?

## What ran

Each run was made **once**, with commit `88b2c750`, TLS, rules and an archive in SeaweedFS. They ran at the same time, on disjoint virtual machines of [the earlier kind](where-the-time-goes.md#the-earlier-run),
whose processors differ by a factor of 2 or more, and whose traffic passes a tunnel on their own cores. The sizes are the earlier runs', but the machines are not, so **no difference is the measured gain of a change**.

That commit still had [the rule for slow machines](slow-nodes.md), which these runs caused to be removed. It also lacks the later probe for a lease's read quorum during the upload, and the later changes to the log's truncation.

Only the run with 300 GB had a feed consumer. One consumer would have needed 20 minutes for the 400,000 devices, and would have burdened 3 servers more than 48.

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
