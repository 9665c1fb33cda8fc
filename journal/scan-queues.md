# Why the scans of one partition queued for seconds

## Problem

After a zone's loss at [full size](where-the-time-goes.md), some warehouses' new leaders took up to 19 s for a scan, for half a minute, while uploads on the same shards took 0.4 s. Two cores waited for the disk.
When all devices came at once, the price list's leader had 62% of all time in scans, and 41% of the cores were idle.

## What we found

All local figures are from a busy machine, and prove no gain in time.

| Suspect | Check | Finding |
|---|---|---|
| A warehouse's summary is built again by each waiting scan | Three nodes, one warehouse of 1,000 reps with three storms of history, 0.6 GB of imported rows and an empty page cache. Its leader was paused in a storm of 60 s | **Wrong guess.** The summary is built once, and the new leader's slowest scan took 0.38 s |
| The price list's summary | A profile of a new leader, which answered no scan for 3 s | It loaded the block of each changed price, for a header that a scope of the whole partition never uses |
| Waiting scans hold threads | Reading | All but one of the bulk threads waited on the summary's monitor, for each shard |
| **The handover of a permit** | The same cluster with all reps at once, on starved cores | The warehouse's scans took 4.7 s at the median and up to 11 s. Those of the five other shards took 25 to 150 ms |

A partition has a permit for each bulk thread but one: two on four cores. A scan that was given a released permit went to the *end* of the pool's queue, and held the permit meanwhile. If a pass through that queue takes D, any other scan
is late by D, but a busy partition serves only 2 / D scans a second. A warehouse needs 17, so its backlog grows without bound from D = 120 ms on.

That fits the run at full size. Two new leaders on a node each preloaded their heads without a pause, in steps that waited for the disk: two cores, on two of three threads. Only the warehouses were slow, and only until the preloads ended.
It also fits the price list: after a repricing every scan misses the cache until the first has ended, and those then left two at a time. **Both are inferences.** In [the release's run](where-the-time-goes.md#the-releases-run), no sync took a second after the loss of a zone, but many other changes were in it too.

## Changes

| Change | Gain by itself |
|---|---|
| The thread that ends a scan resumes the next waiting one (`ScanPool`). One thread of a node always stays with the queue | By construction, up to 256 scans in a pass instead of one for each permit. Not timed against a slow disk |
| Only an indexed summary stores headers | A summary of 5,000 changed prices, each in its own block, on RocksDB with empty tree caches: 65 to 92 ms of CPU before, and 9 to 15 ms after. On a cold JVM, 283 to 309 ms and 36 to 45 ms. Three alternating runs |
| Earlier changes are read outside the monitor, and a scan that needs them waits without a thread or a permit | `ScanTest` shows it. Not timed |

**A local burst showed no gain, and cannot rule out a small loss.** 1,000 reps of one warehouse arrived within 1 s at three new nodes with three cores each, warm data and a busy machine. The cores are the limit there, not the permits.
The later builds also have other changes of the same day. Each row has three runs in alternation, and all passed the checker.

| Build | p99 ms | Server CPU seconds |
|---|---|---|
| Before | 492, 576, 1,076 | 10.5, 10.2, 13.2 |
| With the [push](read-gate.md) and the cheaper summary | 672, 924, 1,131 | 11.2, 12.1, 12.6 |
| With the handover too | 854, 908, 729 | 11.0, 11.6, 11.3 |

## What remains

- A summary whose range has a move, rename or delete still looks up each changed node when a page is computed.
- A scan whose watermark is behind the last few versions of a field reads it from the index. In the backlog above that was a quarter of the node's scan CPU.
- A follower keeps no summary, so a new leader reads each busy partition's records since the oldest watermark, once.
