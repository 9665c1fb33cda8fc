# What the fixes of 0.5.0 cost

Each table has three alternating runs of two commits, in the order in which they ran, on a virtual machine with 32 cores that ran nothing else.
Each table had a machine of its own, so figures can be compared only within a table. The fixes were not measured one by one.

## A sync with production settings

`bench/measure-sync --devices 5000`. Every run had 0 violations. This workload has no key whose orders take turns, and its three nodes use no [leases on shared partitions](partition-leases.md).

| Commit | CPU ms for each sync | Syncs/s | p99 ms |
|---|---|---|---|
| 224fa856, release 0.4.0 | 8.98, 7.28, 7.57 | 1,404, 1,673, 1,556 | 218, 125, 136 |
| 83dd6cd6 | 8.33, 7.69, 7.80 | 1,415, 1,722, 1,589 | 149, 111, 143 |

The median CPU is 3% higher, which is within the range of the earlier release, so neither a cost nor a gain is shown. The same command, after the later fixes:

| | 224fa856, release 0.4.0 | 45292849 |
|---|---|---|
| CPU ms for each sync | 9.24, 7.94, 7.45 | 7.25, 7.87, 7.41 |
| The JIT compiler's, besides | 1.59, 1.30, 1.77 | 1.45, 1.58, 1.62 |
| Syncs/s | 1,355, 1,444, 1,572 | 1,760, 1,516, 1,616 |
| p50 ms | 62.1, 59.3, 56.8 | 53.8, 58.7, 54.8 |
| p99 ms | 229, 148, 132 | 102, 142, 149 |
| Allocated MB for each sync | 2.07, 2.09, 2.11 | 2.02, 2.00, 1.98 |
| Context switches for each sync | 27.6, 23.9, 25.1 | 26.5, 27.2, 27.9 |
| KB written to disk for each sync | 573, 513, 528 | 564, 555, 567 |

**No cost is shown.** The median CPU is 7% lower, but the ranges overlap, so no gain is shown either. Only the allocation differs beyond the ranges: it is 4% lower.

## The storm

The storm had taken 8.5 to 10 ms for each sync at `72cf84c0`, and 14 to 17 ms at a later commit, but [on different machines](storm-regression.md). Here both ends ran on one, with the profiler on. Every run passed its verification.

```sh
NODE_JVM_OPTIONS=-Dnomadtree.warmUpSeconds=0 bench/run-nomadtree 0-11 12-31 connections=96,storm=true,duration=600,profile=cpu.collapsed
```

| | 72cf84c0 | 45292849 |
|---|---|---|
| CPU ms for each sync, with the JIT compiler | 11.40, 10.29, 9.73 | 9.00, 9.78, 9.04 |
| Of that, RocksDB's compaction | 0.26, 0.64, 0.71 | At most 0.01 in each |
| Of that, `RocksStore` with its native calls | 1.07, 1.07, 0.78 | 0.68, 0.75, 0.70 |
| Of that, `Chunks`, which compresses downloads and is unchanged | 0.85, 0.74, 0.74 | 0.73, 0.77, 0.71 |
| Syncs/s | 886, 1,027, 1,106 | 1,161, 1,048, 1,177 |
| p50 ms | 103, 87, 81 | 79, 87, 78 |
| p99 ms | 199, 189, 170 | 141, 160, 144 |
| Seconds that the cores waited for the host, over the whole run | 145, 22, 5 | 18, 36, 7 |

**There is no regression since `72cf84c0`:** the 14 to 17 ms did not recur. The p99, the compaction and the store's calls are lower beyond the ranges, which fits the two changes of that entry.
The ranges of the total CPU and of the rate overlap, and the host was contended in the first run, so no gain is claimed for them. The compaction may only be postponed beyond this storm of 30 s.
Release 0.3.0 and PostgreSQL did not run, so this does not show that the regression against 0.3.0 is gone.
