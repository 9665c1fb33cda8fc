# Comparing with PostgreSQL

## Problem

The target is three times the syncs per second of a tuned PostgreSQL design. A ratio means something only if both systems do the same work, and the two have different data models, guards and download protocols. [bench/README.md](../bench/README.md) describes the workload and the commands.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who generates and times the load | One `Workload` and one `LoadDriver` for both. The baseline's schema, statements and server configuration are unchanged | A second copy of the loop could drift unnoticed |
| nomadtree's client | Protobuf over HTTP keep-alive. It decompresses every chunk and counts the versions | The SDK would add SQLite work that the baseline's client does not do |
| Price guard | An `expect` on each of the 5 prices, so 13 operations for each transaction | A pinned reference alone is the usual model and cheaper, but it refuses nothing and the baseline does |
| Placement | A partition for each account, on any shard, so an upload touches nearly every shard | A device's accounts are random, so there is no territory to place them in |
| A base that is another device's watermark | The device's real cursor, signed again with that watermark | The device's own previous watermark is 30,000 syncs old, not 1,000 |
| JIT warm-up | 15 s on a separate tree of 1,000 devices; `jit_warmup=0` turns it off | Each run starts new JVMs on a copy of the data, whereas a server in service is compiled by 8 a.m. Warming up on the measured tree would also fill the caches. The gain was not measured by itself |
| Alternation | PostgreSQL is set up and stopped in each round | Idle servers could vacuum or checkpoint during nomadtree's run |

nomadtree also verifies a token, authorizes each operation and advances a pin. The baseline does none of these.

## Evidence that the work is the same

| | PostgreSQL | nomadtree |
|---|---|---|
| Refused, steady | 0.11% | 0.11% |
| Refused, storm | 0.97% | 0.97% |
| Refused on the key account, storm | 3.00% | 3.00% |
| Versions for each download, steady | 780 | 656 |
| Versions for each download, storm | 8,830 | 7,118 |

nomadtree sends fewer versions because a balance or leaf that changed several times is one net update, where the baseline sends a row for each change.

## First figures

Before any tuning, at commit 1308958. An otherwise idle 32-core AMD EPYC virtual machine, 12 server cores, 32 connections, 6 shards. The last three PostgreSQL storms ran on a second such machine. nomadtree ran only once, and the runs did not alternate three times, so the ratios are preliminary.

| System | Scenario | Syncs/s | p99 (ms) | Server CPU for each sync (ms) |
|---|---|---|---|---|
| PostgreSQL | steady | 895 (first on its machine), 1,612, 1,607 | 161, 49, 49 | 8.0, 6.0, 6.0 |
| nomadtree | steady | 267 | 230 | 41 |
| PostgreSQL | storm | 772 (first on its machine), 584 (likewise), 844, 847 | 161, 198, 153, 148 | 12.4, 15.3, 12.8, 12.8 |
| nomadtree | storm | 182 | 858 | 62 |

Against PostgreSQL's later runs, that is 0.17 for steady and 0.22 for the storm. nomadtree kept 11 of the 12 cores busy, so it was bound by CPU. Three times the baseline allows 2.5 ms of server CPU for a steady sync, and 4.7 ms in the storm.

## Wrong guesses

- The baseline was expected at about 850 and 570 syncs/s. Those figures resemble its first invocation on a new machine; later ones are 1.8 and 1.4 times as fast. The cause was not isolated. A comparison of a single round therefore favours nomadtree, and the median of three rounds does not.
- The first `compare-postgres` advanced its scenario index in a subshell and labelled the storm as steady. Its first complete run showed that.

## Limits

- A steady run lasts 15 s, so neither system reaches a steady state of vacuum, checkpoints or compaction.
- The three replicas share one disk and the loopback interface.

## A stricter comparison

The steady runs lasted 15 s with 32 connections for both systems. That hid compaction, vacuum and checkpoints,
and no run compared latency at equal load. Now a sweep selects each system's connection count, the steady phase
lasts 120 s, and an open loop follows.

- **One cluster for the sweep, the steady phase and the open loop.** A fresh copy for each step costs about a
  minute of start, warm-up and checks. On one cluster, the open loop also inherits the steady phase's compaction
  and vacuum. All three are in `LoadDriver`, so an earlier release can run them with its own load client.
- **The peak is PostgreSQL's steady rate**, and not its best step of the sweep. 90% of a burst can exceed the
  sustained rate, and the queue would then favor us.
- **The storm reuses the steady count.** A sweep of storms would take a fresh copy for each count. The best count
  for a storm may differ; that was not measured.
- **Observed values.** `LeafHistory` gives each edit the hash that an SDK would record. Waiting for every upload
  in progress on a leaf would serialize the key account's devices in the client, so it waits only for those sent
  before the base was issued.

A rehearsal, once, on a virtual machine with 6 server cores and 2 client cores, with steps of 2 s, a steady phase
of 15 s, an open loop of 10 s at 385 syncs/s, and without the nodes' own warm-up:

| | Sweep at 16, 32, 96, 192 | Steady syncs/s; CPU ms | Open-loop p99 ms | Storm syncs/s; CPU ms |
|---|---|---|---|---|
| PostgreSQL | 477, 449, 425, 473 | 427; 10.0 | 204 | 345; 15.1 |
| nomadtree | 242, 292, 376, 331 | 496; 11.5 | 506 | 373; 15.4 |

Steps of 2 s did not separate PostgreSQL's counts, and with the selected 16 it used only 4.3 of the 6 cores, so
these ratios may favor us. The default step is 4 s. nomadtree was still compiling during its sweep.

## The last steady figures of the 15 s method

At `e79d1c2`, with three shards, 32 connections, the nodes' warm-up and 15 s of syncs on another tree. The systems
ran alternately on an idle machine, whose host was short of CPU during the first round.

| System | Syncs/s | p99 ms | CPU ms for each sync |
|---|---|---|---|
| nomadtree | 1,237, 1,273, 1,233 | 59, 55, 55 | 7.7, 8.0, 8.2 |
| PostgreSQL 18 | 977, 1,672, 1,588 | 182, 48, 50 | 7.7, 5.6, 5.9 |

The ratio of the medians was 0.78, and the p99 goal was missed. Between these runs, `9282ed7` gave 524, 931 and
1,009 syncs/s; the median of `e79d1c2` was 1.33 times that.

The stricter method, shortened to steady phases of 40 s, gave 0.91 at `48a34c6`:
668, 878 and 1,063 syncs/s against 636, 970 and 1,108. That is no evidence of a gain: the method differs, the host
was short of CPU in every round, both systems' medians were lower, and no earlier commit ran beside it. Steps of 3 s
selected a different connection count for PostgreSQL in each round, which may favor us.
