# Figures of earlier builds

The manual publishes only figures of the released code. These are the ones that it had before, as they stood there. [Their commits](measured-commits.md) are listed.

[The cost of a sync](#the-cost-of-a-sync), [Faults and heavy neighbors](#faults-and-heavy-neighbors), [Large data](#large-data-on-separate-machines), [Scaling out](#scaling-out) and [Indexes and the SQL mirror](#indexes-and-the-sql-mirror) are from
development builds of release 0.4.0. **All other sections have figures of release 0.2.0 or earlier**, unless they say otherwise. That includes the comparison
with PostgreSQL, the storms on three separate servers, cold data and the long saturated run.

The default machine is virtual, with 32 AMD EPYC cores and 128 GB.
Three nodes with three durable replicas share 12 of its cores, without TLS, and every run checks its
answers. Every run is listed. [bench/README.md](../bench/README.md) describes the tools, and
[the journal](measured-commits.md) names the commits.

*Separate servers* are virtual machines with AMD EPYC cores, TLS and three replicas; [bench/scale](../bench/scale/README.md) has the
commands. Their network is a user-space tunnel that takes the machines' own CPU, with a round trip of at least 2 ms. Their processors
differ by up to a factor of 2.

## The cost of a sync

With TLS, rules and an encrypted [archive](../docs/operations/archive.md) in a local directory, a sync takes **10.1 ms** of the nodes' CPU, and 12 cores serve **883 syncs/s**.
That is 19% less CPU and 23% more syncs than release 0.3.0, which ran without a backup. These are medians of three alternating runs. The goal of 4 ms is **missed**.

| Release | Server CPU ms for each sync | Syncs/s | p99 s |
|---|---|---|---|
| 0.3.0 | 13.3, 12.0, 12.5 | 685, 758, 720 | 20.7, 18.6, 19.7 |
| 0.4.0 | 10.8, 9.4, 10.1 | 758, 973, 883 | 18.6, 14.3, 15.8 |

```sh
./nomadtree simulate --workload bench/workloads/saturation.json --workload bench/workloads/production.json --report report.json
```

Each run had 15,000 syncs, 801,178 commits, 4,860 refusals and 0 violations. The CPU is the report's `serverCpuSeconds` divided by the syncs. It covers all three nodes
and the whole storm, with the JIT compiler, after a warm-up of up to 45 s. The data was written just before the storm, so it is warm.
All devices arrive within 1 s and 96 sync at a time, so the p99 is the time to drain that backlog.

The machine ran nothing else, but its host was contended in some runs, most of all in the first of 0.4.0. These runs do not isolate the archive's own cost, and cover
neither `holdSyncs` nor S3.

### With a feed consumer

Three runs each of `taskset -c 12-31 bench/measure-sync --server-cores 0-11`, without and with `--feed`. They count the second half of 8,000 syncs, without the JIT compiler.

| | Server CPU ms for each sync | Syncs/s | Allocated MB |
|---|---|---|---|
| No consumer | 7.7, 10.9, 10.0 | 1,174, 797, 637 | 2.0 |
| One consumer | 9.1, 9.0, 12.9 | 1,303, 1,212, 814 | 3.6 |

The machine's host was contended, so the runs differ by more than the consumer costs. In a profile on a busy machine, the feed's own code took 1.6 ms of a sync. The goal of 1 ms is **missed**.

## Against PostgreSQL

nomadtree handles **2.66** times the syncs of a tuned PostgreSQL in the steady workload, and **1.76** times in the storm. Both are
ratios of the medians of three alternating rounds. The steady ratio flatters nomadtree, because PostgreSQL left half of its cores idle in those
rounds. By CPU for each sync, the ratios are 1.71 and 1.79. The goal of 3 times is **missed** by every measure;
[the journal](engine.md) shows where the time goes.

### Steady workload

| System | Connections | Syncs/s | p99 ms | CPU ms for each sync |
|---|---|---|---|---|
| nomadtree | 96, 96, 96 | 2,484, 1,531, 2,259 | 79, 217, 87 | 4.0, 5.6, 4.4 |
| PostgreSQL 18 | 96, 64, 64 | 838, 1,078, 850 | 697, 334, 469 | 7.6, 5.7, 7.8 |

The rounds' own ratios are 2.96, 1.42 and 2.66. PostgreSQL used about 6.5 cores in the first and the third, and we did not measure what it
waited for. On another machine it reached 1,330 to 1,372 syncs/s for 5 s. In the second round, the nodes' clocks jumped by up to 74 s, perhaps
because the machine was paused. That can have affected either system.

An open loop then offered both systems 90% of PostgreSQL's steady rate in that round: 755, 971 and 766 syncs/s.

| System | p99 ms |
|---|---|
| nomadtree | 42, 59, 44 |
| PostgreSQL 18 | 149, 10,049, 35 |

The goal of half of PostgreSQL's p99 is met by the median, and **missed** in the third round.

```sh
# One round; it was run three times.
ROUND_COUNT=1 CONNECTION_COUNTS=32/64/96 SWEEP_SECONDS=3 OPEN_LOOP_SECONDS=15 \
  NODE_JVM_OPTIONS=-Dnomadtree.warmUpSeconds=0 bench/compare-postgres steady
```

In each round, PostgreSQL ran first. A sweep of 3 s at each connection count selected each system's best. The steady phase lasted 120 s, and the
open loop 15 s. The nodes' [warm-up](../docs/operations/operations.md#warm-up) was off; they served 15 s of syncs on another tree before the sweep.

Against release 0.1.0, in runs of 25 s, the rate is 1.50 times as high: 2,231, 2,438 and 2,391 syncs/s against 1,495, 1,591 and 1,612.

### Storm

Each of 30,000 devices syncs once, from the initial snapshot. PostgreSQL had 64 connections and nomadtree 96, without a sweep. The
nodes' warm-up was off, and they served 15 s of syncs on another tree first. The systems alternated.

| System | Syncs/s | p99 ms | CPU ms for each sync |
|---|---|---|---|
| nomadtree | 1,678, 1,630, 1,721 | 113, 112, 109 | 6.5, 6.7, 6.3 |
| PostgreSQL 18 | 953, 921, 982 | 219, 204, 216 | 11.6, 12.0, 11.3 |

```sh
bench/postgres/run.sh 15 0-11 12-31 connections=64,duration=5 connections=64,storm=true,duration=600
NODE_JVM_OPTIONS=-Dnomadtree.warmUpSeconds=0 bench/run-nomadtree 0-11 12-31 connections=96,storm=true,duration=600
```

## The morning sync

`nordane.json` ran in full, with 30,100 devices and six shards, on three separate servers of 4 cores. One node was killed halfway, and started again. Each row is one run.

| Storm | p50 ms | p99 ms | max ms | Nodes' CPU ms for each sync | Violations | Goal |
|---|---|---|---|---|---|---|
| 600 s | 43 | 107 | 2,229 | 34.7 | 0 | **Missed** |
| 60 s | 2,798 | 11,058 | 12,407 | 13.8 | 0 | **Missed** |

In the 600 s storm, the p99 without first syncs was 95 ms before the kill and 278 ms in the 14 s around it. Its CPU includes the idle cost and the restarted node's compilation. In the 60 s storm, the servers completed 451 of the 500 syncs a second, and
were already behind before the kill.

## Faults and heavy neighbors

These figures are from a development build of 0.4.0, with TLS, rules and the archive. [`bench/measure-failover --server-core-count 9`](../bench/README.md#measure-failover) ran three nodes of
3 cores each, beside a second such cluster on the other half of an idle machine and on the same disk. Saturated, three nodes served 792 syncs/s and two 667. The drills ran at 70% of that.
**Each row is one run**, unless it lists two. All had 0 violations, and no election without a fault.

| Event | Syncs/s | Normal p99 ms | Result, in ms | Goal |
|---|---|---|---|---|
| A leader is paused for 4 s | 466 | 76, 45 | Slowest 2,363, 1,289 | 1,000: **missed** |
| A leader is paused five times | 466 | 76, 45 | Slowest 1,997, 835 | 1,000: **missed** in one run |
| Rolling restart, the first node | 466 | 57 | Slowest 745 | 500: **missed** |
| … the second, after a warm-up of only 25 s of the first | 466 | 57 | Slowest 9,647 | 500: **missed** |
| 100,000 prices change in one transaction, the next 10 s | 554 | 74 | p99 897 | Twice the normal: **missed** |
| 500 and 2,000 chained merges, which take 0.6 and 0.9 s | 554 | 102 | Slowest of its warehouse 406 and 644; of others 103 and 194 | 500: **missed** for 2,000 |
| 10 chained merges of 5,000 children, 6.4 s | 554 | 102 | Warehouse 4,303; others 1,449 | 500: **missed** |
| 1,500 and 6,000 pairs of a delete and an ensure, 1.0 and 2.4 s | 554 | 102 | Warehouse 449 and 367; others 91 and 123 | 500: met |
| The feed beside those five outboxes | 554 | | Slowest 589, 925, 5,012, 603, 601 | 500: **missed** |
| One token floods uploads; a second also floods reads | 554 | 65 | p99 87; 99 | Twice the normal: met |
| 30,000 devices in 60 s, alone on the machine with 4 cores a node. One node is killed halfway | 500 | 53 | p99 812, slowest 1,027 | p99 of 250: **missed** |

The next rows had 12 cores for the nodes and only 4 for the devices. That was too few, so their waits include the simulator's own.

| Event | Syncs/s | Result | Goal |
|---|---|---|---|
| All nodes are killed and started at once | 454 | First reply after 10.8 s, 80% of the rate after 16.3 s | 10 s: **missed** |
| Two of twelve nodes in one copyset are killed | 322 | 99% of the syncs waited for over 3 s, although 29% had accounts there | Only those wait: **missed** |
| 5,000 new tablets within 5 s | 454 | No valid result: the devices lacked heap, and the others' p99 was 51 s | Twice the normal: not shown |

The loss of one of [three regions](../docs/guides/three-regions.md) has no figure from an idle machine. With 30 ms between them, two regions served 543 syncs/s.
[The journal](failover.md#earlier-measurements) has the causes of the misses.

With release 0.2.0 on three separate servers of 4 cores, one busy key account (`busy-key-account.json`) raised the p99 from 44, 46 and 50 ms to 69, 62 and 54.

## Cold data

`WEEK_COUNT=4 measure-cold-data 500` runs three nodes of a development build of 0.4.0 on one machine. Its 12,500 accounts have 150 KB each: 1.87 GB of CSV, against 178 MiB of caches
in each node. The stores are evicted from the page cache each second. The CPU excludes the JIT compiler. It is one run on a busy machine, with 0 violations.

| Measure | Result | Goal |
|---|---|---|
| Blocks that a cold sync reads from files | 9.2 | 10 |
| CPU ms of a cold and a warm sync | 22.9; 16.1 | 1.5 more: **missed** |
| Stored bytes for each CSV byte: directly after the import; after 50 idle seconds | 0.49; 0.47 | 0.45: **missed** |

Reassigned accounts and longer histories have not been measured on this layout.

## A long saturated run

`bench/measure-endurance 0-11 12-19 240` saturated three nodes of a development build of 0.4.0 on an idle machine, with the archive and a retention of 2 minutes. A replica grew from 1.4 to 3.1 GiB,
against 256 MiB of caches. It is one run of 206,513 syncs, and its check **passed**.

| Seconds | 1 to 80 | 81 to 160 | 161 to 240 |
|---|---|---|---|
| Syncs/s | 1,052 | 770 | 757 |

The last third has 72% of the first one's rate, so the goal of 95% is **missed**. The rate swings between 525 and 1,128 syncs/s. The whole hour has not been run.

## Large data on separate machines

The run [`nordane`](../bench/scale/README.md#where-the-time-goes) has 2 million accounts with 300.4 GB of CSV, TLS, rules, an archive in an S3 store on 15 machines, and a feed consumer.
It ran once, on a development build of 0.4.0, with 48 servers of 4 cores and 16 GiB in three zones, and 192 shards. Their hosts took 8 to 13% of their CPU time.
[The journal](where-the-time-goes.md) shows where the time goes.

| Step | Result | Goal |
|---|---|---|
| Import by 12 machines of 8 cores, with its generation, before the archive was on | 635 s (473 MB/s). 1.2 million rows were compared with an export, and were equal | |
| Stored by a replica for each CSV byte, with the logs | 0.53 bytes | |
| Base backup | 214 GB in 322 s, from a restart of all nodes | 15 minutes: met |
| Restore of that base and of the storms' log, into the same archive | 786 s. The exports of three territories were equal. A restored node took twice the disk space | 15 minutes: met |
| Start of all nodes, until the last had warmed up | 141 s | |

The page caches were emptied before each storm, and the nodes were restarted before the first. The waits leave out first syncs.

| Storm | p50 ms | p99 ms | max ms | Nodes' CPU ms; packets; disk reads for each sync | Goal for the p99 |
|---|---|---|---|---|---|
| 30,000 devices in 600 s | 66 | 208 | 856 | 152; 440; 27 | 100: **missed** |
| 40,000 in 60 s | 74 | 659 | 1,824 | 36; 90; 16 | 250: **missed** |
| The same, with a zone cut off halfway | 174 | 14,668 | 31,065 | 38; 97; 20 | 500: **missed** |

The servers were at least 64% idle. With all 40,000 at once they completed up to 3,800 syncs a second, until the simulator ran out of heap. The checker found 0 violations in 8.4 million commits, but the final audit did not run.
The feed consumer read 4,600 events a second, and so kept up only with the first storm.

A later build ran once on 48 other servers with **60 GB**. Its p99 was 1,696 ms for 40,000 devices in 60 s (619 ms from 5 s on), and 2,316 ms with a zone cut off. All 40,000 at once took 18.4 s.
Its check **failed** with 5 violations of promise 4. The clients' clocks differed by twice what the checker allows, which is the likely cause, but it is unconfirmed.

## Scaling out

These runs used separate servers, a development build after 0.4.0, rules and **no archive**. Each is one run of one fleet on one tree. The hosts took up to half of
the machines' CPU time. [The journal](one-large-fleet.md#results-on-separate-machines) has the causes of the misses.

A server has 2 cores, four shards, 2,500 devices and 64 syncs in progress, and a territory has 10 accounts. All runs had 0 violations.

| Placement | Servers | Saturated syncs/s | Of linear | Syncs/s of the whole storm | Nodes' CPU ms for each sync | Calls; messages for each sync | Busiest node over the mean: calls; CPU |
|---|---|---|---|---|---|---|---|
| `spread` | 3 | 345 | | 294 | 13.0 | 9.8; 23.0 | 1.11; 1.04 |
| `spread` | 12 | 944 | 68% | 545 | 18.1 | 14.6; 43.7 | 1.77; 1.45 |
| `spread` | 24 | 1,822 | 66% | 993 | 18.2 | 15.0; 47.4 | 2.58; 1.24 |
| `regional` | 3 | 558 | | 398 | 9.7 | 4.5; 8.6 | 1.83; 1.05 |
| `regional` | 12 | 1,460 | 65% | 875 | 13.1 | 5.0; 14.1 | 3.32; 1.29 |
| `regional` | 24 | 2,424 | 54% | 1,149 | 14.2 | 5.3; 17.0 | 6.19; 1.37 |

The goal of 80% of linear is **missed**. The whole storm includes its start, when 12 or 24 cold nodes took about 20 s to load the price list from one leader.

### 400,000 devices

On twelve servers of 4 cores, with 48 shards, 10 million accounts and no warm-up, 400,000 devices and 1,333 new ones synced within 600 s, with 1.003 requests for each sync.

| Arrivals | p50 ms | p99 ms | max ms |
|---|---|---|---|
| All | 103 | 2,663 | 9,142 |
| From 30 s on | 102 | 606 | 2,920 |

The goal of a p99 of 250 ms, which is for 100 servers, is **missed** on these twelve. The checker found 0 violations in 23.5 million commits, in 11 minutes on 8 cores.
The audit's comparisons of the inbox and of the list of territories have **no result**, because the servers were released first.

## Indexes and the SQL mirror

Commit 8418e1f3, with three nodes and six shards on one idle machine with 32 AMD EPYC cores. Each range covers three runs, and every answer was checked.

`bench/time-indexes` has 2 million accounts and 400,000 orders, of which 20,000 are on hold. It sends one query at a time, without TLS or other load. Building both indexes took 26 to 32 s.

| Query, in ms | p50 | p99 | Slowest |
|---|---|---|---|
| An account by phone | 3.6–4.8 | 13–15 | 91–152 |
| The same after a restart of all nodes | 5.8–7.2 | 29–33 | 239–358 |
| A page of 100 orders on hold | 6.7–9.2 | 20–23 | 28–35 |
| The same after the restart | 10–12 | 26–35 | 41–64 |

`bench/measure-mirror --devices 10000` mirrors accounts, orders and lines into PostgreSQL 18.6 on the same machine, during 20 s at 500 syncs a second.
In one run the lag had a median of 2.1 s and a maximum of 4.3 s, so **the target of 2 s is missed**. A new copy of the 1.2 million rows took 44 s.

## Attachments

Milliseconds of three consecutive runs of `bench/time-attachments RELEASE_DIRECTORY --jvm-option=-Xmx256m`, with a development build of 0.4.0. Three nodes and the client
share 12 cores of a busy machine, on loopback without TLS, and the archive is a local directory. An upload includes its transaction, and a command includes the start of its JVM.
The Java program has a heap of 64 MB.

| | 10 KB | 3 MB | 100 MiB |
|---|---|---|---|
| Java SDK, save | 80, 7, 5 | 20, 14, 13 | 259, 232, 224 |
| Java SDK, upload | 77, 34, 29 | 136, 93, 102 | 2,103, 2,207, 1,942 |
| Java SDK, download | 46, 8, 7 | 55, 24, 23 | 704, 806, 716 |
| TypeScript SDK in Node.js, save | 16, 4, 4 | 68, 60, 67 | 1,903, 1,689, 1,818 |
| TypeScript SDK, upload | 44, 34, 37 | 121, 98, 98 | 1,943, 1,938, 2,197 |
| TypeScript SDK, download | 9, 8, 7 | 103, 76, 92 | 1,976, 2,084, 2,057 |
| JSON API with curl, upload | 267, 544, 143 | 278, 181, 184 | 1,520, 1,375, 1,289 |
| JSON API, download | 28, 23, 22 | 113, 37, 42 | 465, 450, 384 |
| `attachments put` | 1,720, 1,617, 1,824 | 1,954, 1,770, 2,004 | 6,441, 5,839, 5,906 |
| `attachments get` | 1,083, 982, 948 | 1,035, 1,186, 1,249 | 3,876, 3,651, 3,663 |

[The journal](attachments.md#measurements) has single trials of the console, S3 and weak links.

## The TypeScript store

A development build of 0.4.0, on a **busy** machine with 32 cores at a load of 40 to 75 for Node.js, and about 130 for Chromium. `npm run bench-manager -- node` or `chromium`, in `web/`, generates a
manager's 50 territories with 6.9 million nodes, and applies them without a server. Each of three runs then starts a new process, with the files in the page cache.
Its orders stay pending, so the runs open with 0, 100 and 200 of them. No debugger is attached to Chromium.

| Measure | Node.js 20 | Chromium 156 |
|---|---|---|
| Opening, and listing a territory. The target is 1 s | 31, 112, 144 ms | 1.04, 2.17, 2.25 s: **missed** |
| Memory after that. The target is 200 MB | 70–79 MB | 85–119 MB above a blank page |
| Memory after reading 100 accounts and placing 100 orders | At most 167–176 MB | 139–153 MB |
| All 1,848 lines of an account, median | 63–66 ms | 117–126 ms |
| An order of four random products, median | 5–6 ms | 38–42 ms |
| Applying the first download | 78 s, in 151 MB | 371 s, with 262 MB afterwards |
| On disk | 2.0 GB | 2.4 GB |

## Other features against release 0.1.0

`bench/time-features` ran three times for each release, alternating, on one machine of 8 cores. Over its 102 rows, the geometric mean of the times is **1.08** times that of 0.1.0. The largest regressions, in ms:

| Operation | Nodes | 0.1.0 | 0.2.0 |
|---|---|---|---|
| Local commit of a delete | 1,000 | 5, 4, 4 | 55, 58, 56 |
| Local commit of a delete | 100,000 | 12, 11, 11 | 1,546, 1,665, 1,521 |
| Insert every node through JSON | 1,000 | 184, 239, 154 | 241, 595, 349 |
| Set a field of every node by path through JSON | 1,000 | 169, 183, 139 | 287, 232, 545 |
| The author's sync after a create | 100,000 | 1,870, 2,782, 2,230 | 3,513, 3,334, 3,235 |
| Upload of a repricing of 1% | 100,000 | 37, 53, 74 | 100, 98, 106 |
| Upload of a move within the scope | 100,000 | 38, 28, 25 | 41, 57, 62 |

Six more rows are over 1.2 times slower. The delete's time is the cost of this release's new delete rule.

## Measured before the present data path

These runs have not been repeated. Those of the last four sections also predate the present validation rules.

### Backlogs, outages and sick nodes

These runs used three separate 4-core servers with TLS and six shards. Each figure is one run unless several are
listed. [The journal](congestion-collapse.md) has the method, and says which runs the checker covered.

| Backlog of 30,000 devices | Syncs/s | Saturated rate | Requests for each sync | Goal of 90% |
|---|---|---|---|---|
| Java, arriving in 5 s (`backlog.json`) | 443, 407 | 421, about 385 | 1.00, 1.02 | Met |
| TypeScript, arriving in 10 s (`backlog.ts`) | 1,072 | 1,177 | 1.72 | Met; the SDK's probe rule has changed slightly since |

| Outage (`outage.json`) | Full rate after | Drained in | Goal of 5 s |
|---|---|---|---|
| Warm nodes paused for 3 minutes | Under 5 s | 22 s | Met |
| Cold nodes paused for 3 minutes | 8 s | 26 s | **Missed** |
| 24,000 TypeScript devices, nodes paused for 45 s | 9 s | About 26 s | **Missed** |

Request counts leave out failed connects, of which the warm pause had 6.2 for each sync.

| Disturbance | p99 ms | p99 ms without it |
|---|---|---|
| 1,500 stalled readers (`slow-readers.json`) | 133 | 120 |
| 1,500 readers at 250 kbit/s, none of which was cut off | 97 | 120 |
| One disk at 45 IOPS, from 10 s on (`degraded-node.json`) | 72 to 117 in three phases | 84 |

While one link between nodes was cut for 15 s, the longest sync took 1.6 s.

### Orders under heavy back-office activity

3,000 devices place 35,528 orders while 1% of the accounts are merged, 10% are reassigned, 2% are put
on hold, 5% of the products sell out and every price changes. One run each, with 0 violations and no
stock below 0.

| Workload in `bench/workloads` | Orders committed | Others |
|---|---|---|
| `back-office.json`, with `merge` and `otherwise` | 100%; 352 were forwarded | None |
| `back-office-plain.json`, without them | 78.8% | 7,520, all in the inbox |

### A full repricing

Devices sync at 50 a second, each with 25 orders, first without and then with a change of all 100,000
prices to download (523 KiB). Three rounds of 750 devices in each phase, after two rounds of warm-up,
while tests ran on the machine's other cores.

| | Rounds | Goal |
|---|---|---|
| Server CPU of the first download, which encodes the delta | 540, 1,220, 390 ms | |
| Server CPU for each later device, without → with the delta | 43.7 → 47.8, 40.1 → 41.9, 42.1 → 39.4 ms | |
| The difference, as a share of the first download | At most 0.8% | 5%: met |
| p99 wait for verdicts, without → with the delta | 38 → 40, 50 → 37, 52 → 45 ms | At most doubled: met |

```sh
bench/time-repricing 0-11 12-15
```

On nine nodes with `bench/workloads/shared-price-list.json`, the price list's leader sent its peers 29.2, 30.0
and 29.2 MB for 1,510 syncs, and a median node 3.3 MB. [The journal](shared-pages.md) has the method
and its CPU.

### Download size

Bytes received, over those of the net change in one zstd frame. Two runs of `bench/time-features`.

| Download | 1,000 prices | 100,000 prices |
|---|---|---|
| First sync | 1.01, 1.02 | 0.99, 0.99 |
| All prices changed | 1.01, 1.01 | 0.98, 0.98 |
| 1% changed | 1.78, 1.73 | 1.01, 1.01 |

The goal of 1.2 is met, except that it is **missed** for ten changed prices: that reply has 330 bytes, about
140 more than its changes, because every reply ends with a signed cursor.

### Large inputs

Through the Java SDK with SQLite stores, on a new three-node cluster with TLS that shares all 32 cores
with the devices. Nothing is warmed up. Three runs.

| A price list of 100,000 entries | ms |
|---|---|
| Upload that creates it, as the cluster's first commit | 2,346, 2,703, 2,789 |
| Upload that reprices it | 1,086, 1,035, 1,236 |
| Upload that moves it; that deletes it | 50, 52, 51; 320, 352, 292 |
| Snapshot read | 920, 1,046, 985 |
| First sync | 616, 653, 823 |
| Download of the repricing | 754, 768, 764 |
| Download of a move within a partition; between partitions | 21, 18, 23; 1,613, 1,686, 1,683 |
| Download of the delete | 338, 339, 339 |

| The first 3,000 invoices of UCI's Online Retail data set, 23 lines on average | ms |
|---|---|
| Durable local order, median of 1,000; maximum | 0.5, 0.6, 0.5; 15, 18, 20 |
| Sync of 25 orders, median of 40; maximum | 70, 70, 70; 189, 193, 194 |
| Upload of 2,000 orders | 1,578, 1,509, 1,781 |
| Download of all orders by another device | 615, 559, 656 |

```sh
INVOICE_FILE=online_retail.csv.gz bench/time-features 100000
```

### Doubling during a storm

Six separate servers of 4 cores with 12 shards grew to twelve, at 50 syncs/s. This run is smaller than full
size: 24,080 devices in 480 s, and about 9 GB for each copy of the data. It had 0 violations.

| Arrivals | p50 ms | p99 ms | max ms |
|---|---|---|---|
| The 75 s before the nodes joined | 71 | 131 | 1,250 |
| The 62 s until the first had warmed up | 72 | 134 | 339 |
| The 307 s from the first replica's move to the last leader's | 85 | 193 | 787 |
| The 36 s after that | 79 | 147 | 698 |

The goal of twice the normal p99 is met, with 1.5 times. In windows of 15 s, the p99 was at most 240 ms while
replicas moved, and 349 ms when six leaders moved at once.

## The Java SDK alone

The device alone, without a network: one thread in a new JVM, three runs on each of four idle virtual
machines with 8 AMD EPYC cores. Their processors differ in speed.

| Measure | Best | Worst |
|---|---|---|
| A durable order of 12 operations, with 4,000 to 5,000 pending: p50 | 0.35 ms | 0.55 ms |
| The same: p99 | 0.9 ms | 1.8 ms |
| The first order after a restart, which replays 5,000 pending orders | 0.38 s | 0.74 s |
| A transaction of 100,000 `set` operations | 0.6 s | 1.1 s |
| A first sync of 500,000 nodes | 239,000 nodes/s | 116,000 nodes/s |
| A download of 100,000 new prices, in random order | 1.5 s | 3.0 s |

## A slow disk and a failed link

On three 4-core servers with TLS, at 50 syncs/s with a normal p99 of 84 ms, and with each fault
[three times](../bench/scale/README.md#measure-a-slow-disk-and-a-failed-link):

| Fault | Longest wait of a sync | p99 in the rest of the fault |
|---|---|---|
| One disk is limited to 45 IOPS | 0.8–1.6 s | 72–117 ms, from 10 s on |
| One link drops all packets | 1.5–1.6 s | 100–172 ms, from 5 s on |

## The checker

A generated history of 294,000 orders of 14 operations and 6,000 refusals (320 MB, no replicas) took 17 to 20 s with `-Xmx6g` on 4 cores of a busy machine. Saving a delete of 100,000 nodes took about 1.5 s in Java, and a transaction of 100,000 operations delayed others by about 2 s on three nodes that shared 5 cores.
