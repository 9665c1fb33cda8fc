# The commits behind the published figures

[Performance](../docs/reference/performance.md) states the latest figure of each measurement. They come from these commits.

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

[Performance](../docs/reference/performance.md#the-cost-of-a-sync) has the command and the machine. Each commit ran with its own simulator. The runs are in their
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
