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
