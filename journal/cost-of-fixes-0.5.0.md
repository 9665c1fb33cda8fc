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

The same again, with [the heap's account](heap-account.md), the bound on a prepare's facts and the proof of pins:

| | 224fa856, release 0.4.0 | aaab7020 |
|---|---|---|
| CPU ms for each sync | 9.22, 7.36, 7.71 | 7.16, 7.49, 7.89 |
| Syncs/s | 1,391, 1,694, 1,490 | 1,802, 1,624, 1,568 |
| p50 ms | 60.5, 52.7, 61.4 | 52.1, 56.6, 59.1 |
| p99 ms | 194, 139, 141 | 106, 119, 135 |

No cost is shown. The ranges of the CPU and the rate overlap. The p99 is lower in all three pairs, but the ranges are only 4 ms apart.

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

## Features

`taskset -c 0-11 bench/time-features 1000 50000`, on new JVMs. The median of the 96 ratios is 0.94. The ranges do not overlap in 16 rows: 12 are faster, and 4 slower.
With three runs a side, chance alone separates about 5 rows in each direction, so a small difference in one row shows nothing.

- **Faster:** the upload of a large delete, the JSON delete, the long history and the command's start, which were [repaired](slower-features.md).
- **Slower:** the local commit of a delete of 50,000 nodes, by 43% or 350 ms, which [a second comparison](#the-local-commit-of-a-large-delete) did not confirm. Its upload is 1,040 ms faster. The other three rows lose 3 to 12 ms, each at only one of the two sizes.

The table has every run, in ms. The last column marks the rows whose ranges do not overlap.

| Row | Nodes | 224fa856, release 0.4.0 | 45292849 | Ratio of the medians | |
|---|---|---|---|---|---|
| start a new cluster | | 3264, 3333, 3479 | 3276, 3256, 3150 | 0.98 | |
| nomadtree --version | | 511, 495, 594 | 320, 290, 313 | 0.61 | faster |
| nomadtree cluster status | | 969, 1025, 1018 | 961, 954, 949 | 0.94 | faster |
| create: local commit | 1,000 | 195, 222, 217 | 192, 196, 200 | 0.90 | |
| create: upload | 1,000 | 631, 882, 823 | 913, 763, 724 | 0.93 | |
| create: author's sync | 1,000 | 332, 348, 458 | 204, 338, 217 | 0.62 | |
| snapshot read | 1,000 | 165, 157, 188 | 167, 173, 112 | 1.01 | |
| first sync | 1,000 | 155, 209, 335 | 180, 124, 167 | 0.80 | |
| sync without changes | 1,000 | 91.5, 18.8, 89.3 | 84.7, 25.9, 76.2 | 0.85 | |
| reprice all: local commit | 1,000 | 99.5, 89.8, 116 | 90.1, 116, 104 | 1.05 | |
| reprice all: upload | 1,000 | 128, 157, 148 | 136, 135, 112 | 0.91 | |
| reprice all: author's sync | 1,000 | 71.0, 99.0, 89.9 | 96.5, 71.6, 72.1 | 0.80 | |
| reprice all: other device's sync | 1,000 | 28.5, 28.9, 48.4 | 38.6, 34.8, 33.3 | 1.20 | |
| reprice 1%: local commit | 1,000 | 3.1, 3.0, 3.5 | 3.9, 2.8, 2.9 | 0.94 | |
| reprice 1%: upload | 1,000 | 33.8, 28.8, 36.7 | 19.5, 28.0, 26.4 | 0.78 | faster |
| reprice 1%: author's sync | 1,000 | 21.1, 19.8, 20.6 | 20.2, 17.3, 21.2 | 0.98 | |
| reprice 1%: other device's sync | 1,000 | 22.2, 21.4, 20.3 | 17.0, 14.3, 16.4 | 0.77 | faster |
| snapshot read before the repricing | 1,000 | 69.7, 92.8, 61.4 | 79.8, 96.8, 55.3 | 1.14 | |
| durable local order, median of 101 | 1,000 | 2.7, 2.2, 2.8 | 2.2, 2.2, 2.3 | 0.81 | |
| durable local order, maximum | 1,000 | 12.4, 9.6, 11.2 | 13.7, 14.9, 14.0 | 1.25 | slower |
| sync of those orders | 1,000 | 163, 181, 167 | 199, 116, 181 | 1.08 | |
| move within the scope: local commit | 1,000 | 5.6, 8.7, 6.6 | 7.6, 6.1, 4.9 | 0.92 | |
| move within the scope: upload | 1,000 | 58.8, 52.2, 58.8 | 54.1, 38.2, 53.7 | 0.91 | |
| move within the scope: author's sync | 1,000 | 38.5, 40.9, 47.5 | 36.6, 33.5, 32.9 | 0.82 | faster |
| move within the scope: other device's sync | 1,000 | 16.7, 21.9, 16.8 | 21.9, 19.5, 15.7 | 1.16 | |
| move out of the scope: local commit | 1,000 | 1.9, 2.4, 2.6 | 2.2, 1.7, 1.7 | 0.71 | |
| move out of the scope: upload | 1,000 | 45.1, 61.8, 68.3 | 54.5, 49.5, 42.2 | 0.80 | |
| move out of the scope: author's sync | 1,000 | 107, 81.3, 91.8 | 76.4, 97.0, 67.1 | 0.83 | |
| move out of the scope: other device's sync | 1,000 | 25.4, 23.0, 21.1 | 20.6, 18.2, 19.0 | 0.83 | faster |
| move into the scope: local commit | 1,000 | 2.2, 2.4, 3.6 | 2.0, 2.1, 2.4 | 0.88 | |
| move into the scope: upload | 1,000 | 30.9, 42.2, 54.2 | 38.8, 34.1, 33.7 | 0.81 | |
| move into the scope: author's sync | 1,000 | 74.5, 50.7, 66.2 | 75.1, 41.6, 50.0 | 0.76 | |
| move into the scope: other device's sync | 1,000 | 22.0, 26.1, 30.4 | 38.1, 31.8, 38.4 | 1.46 | slower |
| delete: local commit | 1,000 | 50.2, 60.3, 56.6 | 97.6, 55.9, 60.9 | 1.08 | |
| delete: upload | 1,000 | 198, 177, 203 | 59.4, 54.0, 58.4 | 0.29 | faster |
| delete: author's sync | 1,000 | 25.9, 24.1, 25.3 | 19.5, 15.3, 13.3 | 0.60 | faster |
| delete: other device's sync | 1,000 | 16.1, 18.6, 15.8 | 27.4, 14.7, 15.0 | 0.93 | |
| JSON: insert every node | 1,000 | 579, 311, 289 | 292, 252, 265 | 0.85 | |
| JSON: set a field of every node by path | 1,000 | 275, 257, 428 | 460, 328, 251 | 1.19 | |
| JSON: set one field (mean) | 1,000 | 30.5, 28.9, 37.3 | 30.8, 37.6, 32.7 | 1.07 | |
| JSON: read the subtree | 1,000 | 93.8, 72.0, 88.4 | 81.9, 164, 78.8 | 0.93 | |
| diff: every node changed | 1,000 | 185, 150, 182 | 150, 190, 143 | 0.82 | |
| diff: one node changed | 1,000 | 23.1, 21.4, 21.2 | 16.2, 29.2, 25.4 | 1.19 | |
| feed: 100 orders | 1,000 | 140, 107, 134 | 105, 177, 109 | 0.81 | |
| history: 100 versions | 1,000 | 118, 61.7, 93.3 | 82.5, 97.6, 67.6 | 0.88 | |
| history: newest 100 versions | 1,000 | 47.7, 28.5, 42.7 | 31.2, 45.5, 27.5 | 0.73 | |
| inbox: 10 refusals | 1,000 | 64.7, 52.0, 76.0 | 61.4, 61.9, 53.9 | 0.95 | |
| JSON: delete the subtree | 1,000 | 375, 240, 273 | 138, 179, 131 | 0.51 | faster |
| create: local commit | 50,000 | 682, 689, 659 | 945, 683, 654 | 1.00 | |
| create: upload | 50,000 | 980, 450, 469 | 521, 473, 468 | 1.01 | |
| create: author's sync | 50,000 | 1424, 628, 593 | 775, 723, 672 | 1.15 | |
| snapshot read | 50,000 | 1575, 608, 424 | 645, 520, 587 | 0.97 | |
| first sync | 50,000 | 446, 263, 273 | 277, 298, 281 | 1.03 | |
| sync without changes | 50,000 | 13.5, 15.3, 13.5 | 14.0, 18.5, 16.6 | 1.23 | |
| reprice all: local commit | 50,000 | 463, 434, 441 | 522, 462, 486 | 1.10 | |
| reprice all: upload | 50,000 | 548, 486, 458 | 547, 577, 478 | 1.13 | |
| reprice all: author's sync | 50,000 | 759, 586, 630 | 573, 673, 578 | 0.92 | |
| reprice all: other device's sync | 50,000 | 407, 383, 415 | 351, 482, 367 | 0.90 | |
| reprice 1%: local commit | 50,000 | 5.8, 6.5, 6.7 | 5.9, 6.3, 5.5 | 0.91 | |
| reprice 1%: upload | 50,000 | 62.2, 48.5, 55.6 | 49.7, 53.4, 44.3 | 0.89 | |
| reprice 1%: author's sync | 50,000 | 26.3, 23.1, 23.1 | 22.7, 28.6, 23.9 | 1.03 | |
| reprice 1%: other device's sync | 50,000 | 20.2, 24.8, 20.4 | 18.6, 23.0, 19.5 | 0.96 | |
| snapshot read before the repricing | 50,000 | 504, 576, 529 | 588, 593, 534 | 1.11 | |
| durable local order, median of 101 | 50,000 | 1.6, 1.6, 1.9 | 1.4, 1.8, 1.4 | 0.87 | |
| durable local order, maximum | 50,000 | 6.9, 4.1, 4.5 | 8.3, 6.6, 7.1 | 1.58 | |
| sync of those orders | 50,000 | 72.6, 60.5, 97.3 | 54.8, 123, 114 | 1.57 | |
| move within the scope: local commit | 50,000 | 1.7, 2.6, 2.3 | 1.7, 3.8, 1.9 | 0.83 | |
| move within the scope: upload | 50,000 | 15.1, 22.5, 26.6 | 27.4, 29.5, 24.2 | 1.22 | |
| move within the scope: author's sync | 50,000 | 17.2, 31.6, 23.1 | 17.2, 27.2, 26.7 | 1.16 | |
| move within the scope: other device's sync | 50,000 | 8.8, 17.2, 14.1 | 12.0, 16.7, 14.9 | 1.06 | |
| move out of the scope: local commit | 50,000 | 1.6, 1.8, 2.8 | 1.6, 2.0, 1.6 | 0.89 | |
| move out of the scope: upload | 50,000 | 36.7, 37.2, 42.2 | 40.6, 42.7, 31.0 | 1.09 | |
| move out of the scope: author's sync | 50,000 | 1045, 813, 793 | 758, 1010, 872 | 1.07 | |
| move out of the scope: other device's sync | 50,000 | 217, 224, 174 | 178, 236, 191 | 0.88 | |
| move into the scope: local commit | 50,000 | 2.0, 1.9, 1.6 | 1.5, 1.8, 1.4 | 0.79 | |
| move into the scope: upload | 50,000 | 14.0, 23.9, 37.4 | 29.2, 28.3, 22.5 | 1.18 | |
| move into the scope: author's sync | 50,000 | 920, 825, 804 | 864, 822, 792 | 1.00 | |
| move into the scope: other device's sync | 50,000 | 368, 350, 341 | 307, 477, 327 | 0.93 | |
| delete: local commit | 50,000 | 863, 808, 750 | 1154, 1212, 1024 | 1.43 | slower |
| delete: upload | 50,000 | 1172, 1071, 1014 | 64.8, 27.2, 23.8 | 0.03 | faster |
| delete: author's sync | 50,000 | 202, 229, 164 | 180, 336, 189 | 0.94 | |
| delete: other device's sync | 50,000 | 216, 186, 160 | 164, 252, 192 | 1.03 | |
| JSON: insert every node | 50,000 | 2270, 1240, 1032 | 1294, 1595, 996 | 1.04 | |
| JSON: set a field of every node by path | 50,000 | 1948, 2714, 1960 | 1541, 1971, 982 | 0.79 | |
| JSON: set one field (mean) | 50,000 | 25.8, 25.8, 27.2 | 24.7, 29.2, 21.4 | 0.96 | |
| JSON: read the subtree | 50,000 | 675, 886, 860 | 1084, 1157, 752 | 1.26 | |
| diff: every node changed | 50,000 | 1189, 1214, 1216 | 1588, 1655, 1213 | 1.31 | |
| diff: one node changed | 50,000 | 9.9, 16.1, 16.1 | 20.1, 19.9, 17.4 | 1.24 | slower |
| feed: 5000 orders | 50,000 | 436, 474, 385 | 398, 485, 416 | 0.95 | |
| history: 5000 versions | 50,000 | 4772, 4457, 3380 | 364, 503, 355 | 0.08 | faster |
| history: newest 100 versions | 50,000 | 17.0, 27.4, 18.1 | 11.3, 32.9, 14.7 | 0.81 | |
| inbox: 500 refusals | 50,000 | 258, 230, 206 | 161, 210, 178 | 0.77 | |
| JSON: delete the subtree | 50,000 | 2335, 4214, 2933 | 1225, 1250, 1185 | 0.42 | faster |
| restart a killed node until it votes | 153,000 | 1867, 2181, 1847 | 2272, 2121, 1944 | 1.14 | |
| stop the cluster | 153,000 | 935, 1025, 1015 | 990, 986, 967 | 0.97 | |
| restart the cluster | 153,000 | 2539, 2677, 2586 | 2640, 2572, 2447 | 0.99 | |

### The local commit of a large delete

The same command ran again, with the flight recorder and a log of collections in the devices' JVM. Only the row of 50,000 nodes was kept.

| | 224fa856, release 0.4.0 | 45292849 |
|---|---|---|
| ms | 766, 1,307, 946 | 1,527, 1,014, 953 |
| Of that, pauses for collections | 7, 14, 8 | 8, 7, 7 |
| Samples in `Observations.observe`, of all in the row | 21/21, 39/39, 33/33 | 32/32, 24/24, 19/20 |
| Of those, in `DiscardedFacts.computeHash` | 11, 18, at most 10 | 15, 13, 10 |
| Seconds that the cores waited for the host, over the whole run | 7, 48, 0 | 7, 4, 0 |

The median is 7% higher and within the release's range, so **the loss is not confirmed**. It is not excluded either: the later commit was slower in five of the six pairs of both comparisons, and this host was contended in four runs.
Both commits spend the row in listing and hashing the subtree. The samples are too few to show a smaller difference. The only change in `observe` for a delete is the lookup of one node's coverage.

**Wrong guess:** that a collection had moved into the row.

## Nine nodes below saturation

The storms with 300 GB were [slower than the run before](three-runs-at-full-size.md#300-gb-on-30-servers), on other machines. Here the code of both runs alternated on one machine,
with enough nodes for leases on shared partitions. Every run had 0 violations.

```sh
echo '{"cluster":{"nodeCount":9,"shardCount":36,"jvmOptions":["-Xmx3g"]}}' > nine.json
bench/measure-sync --devices 8000 --rate 200 --feed --server-cores 0-23 nine.json
```

| | dc67a136, the earlier run's code | 37b2a14d |
|---|---|---|
| CPU ms for each sync | 21.8, 20.5, 20.5 | 20.5, 19.8, 20.1 |
| p50 ms | 23.6, 23.3, 23.2 | 23.5, 23.0, 23.3 |
| p99 ms | 91.1, 48.6, 46.3 | 42.7, 44.9, 46.4 |

**The later code is not slower here.** The data fits into the caches and no node fails, so this says nothing on reads from the disk or on new leaders.
