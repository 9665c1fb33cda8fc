# The new data path, as a whole

## Problem

Tuning had ended level with PostgreSQL ([roofline](roofline.md)), and the [spike](../experiments/engine-spike) was four times as fast. The goal was three times,
which is about 2.1 ms of CPU for each sync. **The rebuilt path takes about 4 ms, and misses it.**

| Step | Entry |
|---|---|
| One record for each partition and commit | [partition-logs.md](partition-logs.md) |
| Requests as indexed bytes | [indexed-requests.md](indexed-requests.md) |
| The download on the commit's messages | [download-round.md](download-round.md) |
| Batches of uploads | [upload-batches.md](upload-batches.md) |
| Workers that own the sockets | [worker-pool.md](worker-pool.md) |

## Gains

The comparison's steady workload on 12 cores of an idle machine. Each pair of rows ran alternately on one machine, and different pairs on different
machines. The nodes served 25 to 30 s of syncs on another tree first.

| Commit | Has | Seconds | Syncs/s | CPU ms for each sync | p99 ms |
|---|---|---|---|---|---|
| `c3e09b0` | The old path | 30 | 1,497, 1,591, 1,681 | 7.09, 6.66, 6.29 | 168, 142, 137 |
| `ef38f6b` | All steps but storage | 30 | 2,151, 2,122, 2,024 | 4.86, 4.87, 5.20 | 102, 97, 90 |
| `ef38f6b` | The same, under a profiler | 45 | 1,832, 2,077, 2,071 | 5.65, 5.04, 5.06 | 125, 93, 93 |
| `8d5d791` | Storage too, under a profiler | 45 | 2,315, 2,269, 2,305 | 4.37, 4.40, 4.38 | 81, 83, 84 |
| `f144a83` | The last release, with 64 connections | 25 | 1,495, 1,591, 1,612 | 6.94, 6.53, 6.47 | 95, 86, 83 |
| `659992bc` | Further work on each step | 25 | 2,231, 2,438, 2,391 | 4.45, 4.01, 4.10 | 85, 77, 84 |

The other rows used 96 connections. The ratios of the medians are 1.33, 1.11 and, against the release, 1.50. `8f5833f` was not run again.

Against PostgreSQL, `7dbfd1b8` gave 2.66 in the steady workload ([every run](earlier-figures.md#steady-workload)). PostgreSQL was not bound by
its CPU there, and the ratio of the CPU for each sync was 1.71, close to the storm's 1.76. We take that for the real figure.

## Each stage beside the spike

One profile of `8d5d791`, at 4.37 ms. The spike's figures are by thread, so the rows match only roughly.

| Stage | Share | ms | The spike, of 1.34 |
|---|---|---|---|
| HTTP, tokens, reading the upload and the device's record | 11.7% | 0.51 | 0.38, with the next row |
| Scans, planning downloads, and all zstd | 16.9% | 0.74 | |
| Planning, decoding facts, evaluating and encoding the decision | 11.8% | 0.52 | 0.11 |
| Locks, reading facts, loading partitions, and applying on three replicas | 16.1% | 0.70 | 0.15 |
| Flushes and compaction | 10.4% | 0.45 | 0.47 |
| Peer sockets, Raft, schedulers and parking | 16.1% | 0.70 | 0.16 |
| The log | 4.7% | 0.21 | 0.08 |
| Garbage collection | 7.6% | 0.33 | 0.01 |
| The JIT compiler; other | 5.0% | 0.22 | |

Only flushes and compaction reached the spike's cost. The servers used 10 of their 12 cores.

## Wrong guesses

- We took storage for the largest gain, from its 42% of a profile. It gave 11%. A partition that is not in memory must now be loaded from its records,
  and a benchmark of under a minute contains little of the compaction that the records save.
- We expected the profile to have peaks again once the large structures were replaced. No class has more than 5%.

## What is left

- Facts and guards still work on objects, and effects are copied on their way to the log. Garbage collection alone is a quarter of the spike's whole cost.
- A saturated run with pruning loses 40% in 30 minutes, mostly to seeks for partitions that are not in memory. That is the next bottleneck.
- Large partitions, and all that an earlier release wrote, keep the keyed layout. So the old storage path is not deleted.
- A transaction holds its locks while it is evaluated. Only evaluating a large one before it takes its locks would keep a repricing from stalling the storm.
