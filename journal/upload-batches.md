# Batches of uploads

## Problem

The [engine spike](../experiments/engine-spike) fell from 2.2 to 1.4 ms for each sync when it committed all waiting
uploads in one attempt, with 192 connections. It retried on a lock clash, which can starve an upload. The product had to get that gain
and keep its fair waits.

## Options

| Option | Outcome |
|---|---|
| One attempt for many uploads, as in the spike | Not built. Every upload would wait for the slowest one's lock or second round. Two coordinators take their own shard's locks first, so two batches that clash on both shards always deadlock, and that gets likelier with the square of the batch. Few keys repeat within a batch, so it would save little work on locks and facts |
| One request with the prepares of many attempts | Not built. A reply would wait for the slowest member. The [workers](worker-pool.md) already put all messages of one task into one write, and all its entries into one fsync |
| **Attempts that start together, each with its own locks** | Built: `AttemptBatcher` |

A batch is all attempts that arrived while the last one was being prepared. The next starts when more than half of the last has its answers,
or after 20 ms. Below four active attempts nothing waits. The same class limits a coordinator to 32 attempts. That replaced
each sender's window of 8, which would have allowed 384 with 48 nodes, and only 8 once devices sync at their home leader.

## Measurements

The comparison's steady workload. On 6 cores of a virtual machine, against `c3e09b0`, before the other steps, in alternating order:

| Version | Connections | Syncs/s | CPU ms for each sync | Longest sync, ms |
|---|---|---|---|---|
| Before | 96 | 561, 529, 596 | 9.8, 10.1, 9.3 | 630, 677, 808 |
| Batches, 32 attempts | 96 | 621, 551 | 9.0, 9.7 | 570, 535 |
| Batches, 16 attempts | 96 | 560, 556 | 9.7, 9.8 | 548, 904 |
| Before | 192 | 619 | 9.2 | 2,230 |
| Batches, 64 attempts | 192 | 513, under a profiler | 11.1 | 9,899 |
| No batches and no limit | 192 | 590 | 9.7 | 8,666 |

On 12 cores of an idle machine, at `9ad7fdb4` with switches, for 25 s after 25 s of warm-up. The first row's runs were the first and the last.

| Variant | Connections | Syncs/s | CPU ms for each sync | Longest sync, ms |
|---|---|---|---|---|
| Batches, 32 attempts | 96 | 2,347, 2,221 | 4.15, 4.51 | 265, 197 |
| No batches, 32 attempts | 96 | 2,192 | 4.72 | 256 |
| Batches, 64 attempts | 192 | 2,091 | 4.94 | 4,909 |
| No batches, 64 attempts | 192 | 2,290 | 4.55 | 4,663 |
| Each node pinned to 4 of the cores; batches, 32 attempts | 96 | 1,878 | 4.86 | 192 |
| The same, 64 attempts | 192 | 2,081 | 4.49 | 4,149 |
| The JVM's default inlining; batches, 32 attempts | 96 | 2,166 | 4.69 | 196 |

**Batches show no gain beyond the noise.** What the runs do show is that the limit matters: with 64 attempts the longest sync takes seconds.
We kept the batches because they cost a few lines beside that limit, and were not slower at 32.

## Wrong guesses

- We expected 10 to 15%. While the CPU is the limit, queues form batches by themselves: sockets, the log and wake-ups were about 13% of the
  profile before, and most of a sync's cost is for each operation, not for each message.
- We expected more uploads in flight to help, as in the spike. They lengthen the time for which locks are held. The likely cause of the long syncs
  is the key account's contested field, whose exclusive lock 1% of the uploads take in turn. We did not trace it.
- We expected three JVMs on separate cores to miss the caches less. They lost more by not sharing idle cores.

## The lock table

Granted locks were in a `HashMap`, and each read tested its partitions against a boxed set for each holder. The table's links are now
in the entries, and a holder has a sorted array of partitions behind two filter words. This was not timed by itself. The encoding of locks is unchanged, because released data directories hold prepared attempts.
