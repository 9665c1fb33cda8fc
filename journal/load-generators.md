# Cheaper load generators

## Problem

Servers that are three times faster would have measured their clients. The comparison's client took 1.25 ms of CPU for
each sync, and a simulated device 14 to 20 ms and 0.55 MB of heap. No check was changed.

## The comparison's client

| Share of its profile | Change |
|---|---|
| 28%: building, sizing and writing protobuf objects | `OperationEncoder` writes the same bytes directly, which a test compares |
| About 30%: OkHttp, its watchdog and pool threads, and writes of 8 KiB | One blocking HttpCore connection, with one write for each request |
| 4%: a zstd context for each chunk | One for each thread |

Together they gave about 0.65 ms. They were not measured one by one.

## The simulator

`saturation.json` on 8 cores, one run each, with a profiler attached:

| | Heap for each device | Collector | JIT compiler | CPU ms for each sync |
|---|---|---|---|---|
| Before | 0.55 MB | 32% | 13% | 20.5 |
| A full collection before the storm (on another machine) | 0.55 MB | | | 13.9 |
| … and a restart of each app, which frees its local view, with compact headers | 0.30 MB | 12% | 18% | 13.0 |

With less inlining, in runs of 24,000 to 30,000 devices with TLS, a sync takes 11 to 12 ms. The rest is flat: the SDK's
own work, the replica's digest and the history. Hashing only a download's changes would save about 3%, but would no longer
check what the store holds, so it was not built.

## The importer

Loading the archives waited for path lookups: four sequential requests for each account, and a third of the importer's CPU.
It now reads a small subtree in one request, which makes two for each territory. Three servers of 4 cores took 3.7 GB in 220 s before,
and in 114 s afterwards, but the second run had the new data path, one round of 100 KB for each account instead of 33 KB, and one client instead of two.
