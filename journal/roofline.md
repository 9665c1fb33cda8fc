# Roofline of one sync

This entry is about the data path up to `f144a83`. [engine.md](engine.md) has the one that replaced it.

## Problem

PostgreSQL handles 1,610 steady syncs a second on 12 cores, not the 850 that the target assumed
([postgres-comparison.md](postgres-comparison.md)). Three times that leaves 2.5 ms of CPU for each
sync, over all three replicas. At `e065259` we used 22 to 25 ms, and at `794029d` 9.7.

## What the design of `e065259` had to spend

The unit costs were measured in the running server ([platform-speed.md](platform-speed.md),
[commit-speed.md](commit-speed.md)). The products are arithmetic.

| Part | Count for one sync | Unit cost | ms |
|---|---|---|---|
| Puts, from memtable to first compaction | about 130 on each of 3 replicas | 5 µs | 2.0 |
| Seeks for guards and the download | about 150 on leaders | 20 µs | 3.0 |
| Log entries, all replicas | 11, of 5 KB on average | up to 0.25 ms | up to 2.7 |
| Planning, evaluating and encoding the upload | 325 operations | | 3.9 |

That is about 11 ms before HTTP, RPC, downloads, garbage collection and the JIT compiler, which was
still 16% of the CPU after a 15 s warm-up. Tuning cannot reach the target. The first two rows alone
are twice the budget.

## What we expected to have to change

- **One record for each upload and shard** instead of five for each transaction, with the tree's
  indexes built later and in bulk, or kept in memory for recent data. That removes most puts.
- **Whole hot partitions in memory** on leaders, filled by the apply path. A cold account now costs a
  seek for its block, one for each field and one for its changes.
- **Fewer log entries.** This workload's 50 random accounts put every upload on all six shards. One
  entry for each shard and batch of uploads would share that cost.
- **Evaluating from the serialized bytes**, without an object for each operation, field and fact.

## What was done instead

| Expected | Built | Where |
|---|---|---|
| One record for each upload and shard | The same records, through a write buffer that makes a put cheap. A record for each node lost by 40% | [storage-layout.md](storage-layout.md) |
| Whole hot partitions in memory | Blocks with their newest fields, and the tail of the change index | The same |
| Fewer log entries by batching uploads | Three shards instead of six, fewer messages, one worker pool | [event-scheduling.md](event-scheduling.md) |
| Evaluating from bytes | Operations decoded once into dense maps; resolved subscriptions in the cursor | [request-cpu.md](request-cpu.md) |

One limit was not CPU at all: without `TCP_NODELAY` in the client, an idle machine stalled at 500 syncs/s.
The figures for `e065259` include that handicap.

## The profile at `d418adb`

An idle machine at `d418adb` with a larger heap and three shards: 1,061 to 1,113 syncs/s at 9.2 ms. These
are the largest parts.

| Part | ms for each sync |
|---|---|
| Compaction and flushes | 1.4 to 1.8 |
| Netty, the shared log, parking, RPC and Raft | 1.8 |
| JIT compiler | 0.9 |
| Reading facts | 0.85 |
| Applying on three replicas | 0.85 |
| Scans, with compression | 0.8 |
| Evaluating | 0.6 |
| Loading the upload | 0.5 |
| Garbage collection; HTTP | 0.4; 0.3 |

No part is more than a fifth of the whole. Storage alone, with apply, is at the budget of 2.5 ms, so further
tuning cannot reach three times PostgreSQL either; it might reach parity. The goal needs fewer bytes and
fewer copies of the work; [storage-cpu.md](storage-cpu.md) continues with the bytes. We named three designs:

- An order's nodes are stored three times on each replica: in its block, in the change index and in the
  stored transaction. One copy would remove about half of the flushed and compacted bytes.
- Each replica sorts, compresses and compacts the same data. A leader could send its files instead.
- Three sequential consensus rounds set the latency, and with 32 connections they limit the rate too.
  Participants could log their writes in parallel with a staged decision.

## What came of those designs

| Design | Outcome | Where |
|---|---|---|
| Fewer stored bytes | Packed nodes, tiered compaction and an ID filter: storage from 4.0 to 2.75 ms | [storage-cpu.md](storage-cpu.md) |
| Leaders send their files | Not built | The same |
| Fewer rounds | Not built, because it adds CPU. Streaming Raft entries gained 5 to 9% | [commit-latency.md](commit-latency.md) |
| A warm-up, and other JVM options | Built | [jvm-warm-up.md](jvm-warm-up.md) |

Together they raised the steady rate from 931 to 1,237 syncs/s, at 8.0 ms for each sync. These are the shares of
one profile after the warm-up, at about `26389ca`, before the new JVM options. The machine was so busy that a sync
took 18 ms, which inflates the first row.

| Part | Share |
|---|---|
| Sockets, Netty, waking threads and fsyncs | 29% |
| Stores and the tree: reads, apply, flushes, compaction | 20% |
| Parsing, locks, evaluation and encoding | 16% |
| Garbage collection | 11% |
| Downloads, with compression | 5% |
| Raft and RPC | 5% |
| HTTP and tokens | 5% |
| JIT compiler | 4% |
| Other | 5% |

No class of ours has more than 7%, with the native code below it. The floor of this design is well above the budget of 2.5 ms: one flush and one merge on three replicas cost
1.2 ms, and the commit logic about as much. PostgreSQL's standbys replay pages, and it runs one commit on one
process. We see no path to three times its rate that keeps three sharded replicas of a versioned tree, and we
expect further tuning to end near parity.

## Wrong guess

Before any code we estimated 5 ms for this design, from single-threaded figures: 3 µs for a seek and
2.5 µs for a put. In three JVMs that share 12 cores, a seek costs about seven times that and a put
twice, and waking a thread costs more than most of the tasks that it then runs.

## Nordane's workload

A sync of `nordane.json` costs 32 ms of server CPU, both at 50 a second and in a saturated storm of 20 s,
so 12 cores complete about 354 a second and a storm of 60 s needs 500. At 50 a second nothing is batched: in
one profile on a busy machine, before [the ensure lock](ensure-lock.md), the JIT compiler was 21%, Netty 16%,
and parking, the shared log and scans 9% each. The saturated storm was not profiled. It is short enough for
the compiler to matter, and its six shards cost more than three did in the other benchmark.
