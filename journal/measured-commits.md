# The commits behind the published figures

[Performance](../docs/reference/performance.md) has the figures of release 0.4.0. The cost of a sync, the archive's share and the short morning sync are from `c0070489`, which five small
fixes followed. The storm against PostgreSQL and the mirror's lag are from `1d7758dc`, which has the first three: a leak of stored totals, a delete's report, and a reverted change to compaction.

The storms with 300 GB and the runs on 3, 48 and 100 servers are from [`88b2c750`](three-runs-at-full-size.md#what-ran), and the former build beside them is `c0070489`.

[The figures of earlier builds](earlier-figures.md) come from these commits.

| Measurement | Commit |
|---|---|
| The cost of a sync | `56dd61d3` against `6f69a246` |
| Steady workload against PostgreSQL | `7dbfd1b8` |
| Storm against PostgreSQL | `659992bc` |
| A million simulation seeds; the independent check | `7dbfd1b8` |
| A full repricing; doubling during a storm | `517689f` |
| Download size | `517689f` and `e484101`, one run each |
| Backlogs, outages and sick nodes | Several; see [Congestion collapse](congestion-collapse.md) and the entry of each fault |
| Orders under heavy back-office activity | `4413cca` |
| [The download's round](download-round.md) | Its first step against `d4b56c7`, as `ef38f6b` before a rebase; the scan's profile at `4408ae2` and the disturbances at `64489a6`, likewise |
| Large inputs | `20d560d` |
| Large data | `ccbbe15e`, with [the changes for that run](where-the-time-goes.md); with 60 GB, `556ca196` |
| Scaling out; the morning sync | `9d1a947e` |
| A zone lost, on 12 servers | Nodes at `9d1a947e`, devices at `7dbfd1b8` |
| Cold data | `9d1a947e`; reassigned accounts `b7abfe3f` |
| Busy key account; repricing during a storm | `7f7c1545` |
| Outage | `fef66642` |
| Soak | `b7abfe3f`; with the old stored format `fef66642` |
| Other features | `7dbfd1b8` against `f144a83` |

## The cost of a sync against release 0.3.0

[Performance](earlier-figures.md#the-cost-of-a-sync) has the command and the machine. Each commit ran with its own simulator. The runs are in their
order, and none was left out. Each had 801,178 commits, 4,860 refusals and 0 violations.

| Commit | Server CPU s | CPU ms for each sync | Syncs/s | p50 and p99, s | Devices' CPU s | Wait for the host's CPUs in the whole run, s |
|---|---|---|---|---|---|---|
| `6f69a246` | 199.1 | 13.27 | 684.5 | 11.6, 20.7 | 220 | 42.8 |
| `56dd61d3` | 161.3 | 10.75 | 758.0 | 9.9, 18.6 | 229 | 92.5 |
| `6f69a246` | 180.1 | 12.01 | 758.3 | 10.7, 18.6 | 212 | 1.1 |
| `56dd61d3` | 140.5 | 9.37 | 972.7 | 7.8, 14.3 | 202 | 2.1 |
| `6f69a246` | 187.7 | 12.51 | 719.9 | 10.8, 19.7 | 210 | 32.1 |
| `56dd61d3` | 152.1 | 10.14 | 883.4 | 8.6, 15.8 | 218 | 14.3 |

The pairs' ratios of CPU are 0.81, 0.78 and 0.81, and the ranges do not overlap. Those of the rate are 1.11, 1.28 and 1.23, and the ranges touch. Only the second pair
had a quiet host. These runs do not say which change gained what.

`bench/measure-sync` is not comparable with this: it leaves out the JIT compiler and the first half of the storm, and its devices apply their replies later.

An earlier build of 0.4.0, `0e99824a`, had [no gain](archive.md#against-release-030).

## The cost of a sync in release 0.2.0

`saturation.json` ran on one machine of 8 cores, with the three nodes on five of them. Both releases had their warm-up and a resident heap, and the runs alternated. All had 0 violations.

| Release | Server CPU ms for each sync | Syncs/s |
|---|---|---|
| 0.1.0 | 23.9, 22.3, 16.6 | 163, 169, 241 |
| 0.2.0 | 11.4, 13.3, 8.7 | 280, 255, 386 |

The CPU is about half that of 0.1.0; the last pair was faster for both releases. The goal of 5 ms on 12 cores was not measured, and these figures **miss** it.

## The morning sync against the baseline

The [baseline](baseline.md), `8f5833f`, had a p99 of 1,448 ms and 2,813 CPU seconds on a busy
machine, so the ratios of 0.04 and 0.35 overstate the gain. Cut to 2,000 devices, on an idle machine, its
p99 was 105 to 113 ms.

## The cost of a sync in release 0.4.0

The runs are in their order, and none was left out. "Host wait" is the time that the machine's CPUs waited for the host's in the whole run.

| Commit | Server CPU s | Syncs/s | p50 and p99, s | Devices' CPU s | Host wait, s |
|---|---|---|---|---|---|
| `6f69a246` | 223.3 | 571.9 | 14.3, 25.0 | 249 | 125.4 |
| `c0070489` | 135.2 | 978.4 | 7.4, 14.2 | 207 | 6.0 |
| `6f69a246` | 202.0 | 667.7 | 11.8, 21.2 | 222 | 18.2 |
| `c0070489` | 138.7 | 977.9 | 7.5, 14.2 | 212 | 1.4 |
| `6f69a246` | 242.3 | 475.9 | 17.4, 30.3 | 264 | 360.3 |
| `c0070489` | 139.4 | 949.1 | 7.7, 14.6 | 213 | 3.0 |

The medians give 38% less CPU and 71% more syncs, but the contention fell on 0.3.0. So the manual compares with its best run, the quiet one above with 180.1 s.
The quiet run of `56dd61d3` there had 140.5 s and 973 syncs/s, so these runs show no gain since that commit.

## The short morning sync of release 0.4.0

`jq -s '.[0]*.[1]' bench/workloads/nordane.json FILE` merged this file into the workload. `c0070489` also had `-Dnomadtree.warmUpSeconds=20` in `cluster.jvmOptions`, and its default archive.

```json
{
  "cluster": {"cpuList": "0-11"},
  "tree": {"territoryCount": 3000, "warehouseCount": 3, "keyAccounts": [{"repCount": 50, "orderCount": 2000, "transactionShare": 0.2, "arrivalSeconds": 0}]},
  "fleet": {"deviceCount": 3000, "sqliteDeviceCount": 10, "firstSyncDeviceCount": 10, "processCount": 2},
  "backOffice": {"history": {"onlineOrderCount": 9000}, "storm": {"onlineOrderCount": 120}},
  "storm": {"seconds": 20, "faults": []}
}
```

| Commit | p50, p99 and max, ms | Server CPU s | Commits; refusals | Host wait, s |
|---|---|---|---|---|
| `8f5833f` | 501, 2,229, 6,664 | 210.1 | 166,865; 1,126 | 28.4 |
| `c0070489` | 27, 78, 564 | 53.0 | 166,925; 1,056 | 388.1 |
| `8f5833f` | 253, 937, 3,842 | 201.9 | 166,864; 1,127 | 39.1 |
| `c0070489` | 18, 46, 453 | 40.4 | 166,925; 1,056 | 5.0 |
| `8f5833f` | 78, 625, 1,414 | 188.8 | 166,864; 1,127 | 0.3 |
| `c0070489` | 18, 44, 525 | 39.1 | 166,925; 1,056 | 1.2 |

The host wait of `c0070489` includes [the archive's pairs](archive.md#paired-runs), which followed each run. The baseline has no warm-up, so its CPU includes more compilation.

## The storm against PostgreSQL in release 0.4.0

| System | Sweep: syncs/s with 64; 96 connections | Syncs/s | CPU ms for each sync | Busy cores | Host wait, s |
|---|---|---|---|---|---|
| PostgreSQL | 865; 806 | 626 | 14.73 | 9.2 | 62 |
| `1d7758dc` | | 894 | 9.91 | 8.9 | 258 |
| PostgreSQL | 1,118; 1,157 | 579 | 16.28 | 9.4 | 267 |
| `1d7758dc` | | 882 | 9.96 | 8.8 | 218 |
| PostgreSQL | 994; 1,116 | 620 | 16.13 | 10.0 | 167 |
| `1d7758dc` | | 977 | 10.04 | 9.8 | 234, with the mirror's run |

All checks passed. Both systems were far slower than [at `659992bc`](earlier-figures.md#storm), with medians of 1,678 and 953 syncs/s. The ratio fell from 1.76 to 1.44, and that of the CPU from 1.79 to 1.62.
The contended host and the archive may explain that, but no run separates them from a regression. [A later comparison](storm-regression.md) found one. The steady workload was not repeated.
