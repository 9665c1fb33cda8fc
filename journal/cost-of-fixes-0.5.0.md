# What the fixes of 0.5.0 cost a sync

`bench/measure-sync --devices 5000` ran alternately at both commits, on a machine with 32 cores that ran nothing else. Every run had 0 violations.

| Commit | CPU ms for each sync | Syncs/s | p99 ms |
|---|---|---|---|
| 224fa856, release 0.4.0 | 8.98, 7.28, 7.57 | 1,404, 1,673, 1,556 | 218, 125, 136 |
| 83dd6cd6 | 8.33, 7.69, 7.80 | 1,415, 1,722, 1,589 | 149, 111, 143 |

The median CPU is 3% higher, which is within the range of the earlier release, so neither a cost nor a gain is shown. The fixes were not measured one by one, and
this workload has no key whose orders take turns.
