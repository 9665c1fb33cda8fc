# The write side of the archive, and the output gate

A backup was a day old, so tablets were the redo log, and imports, JSON transactions and revocations had none. The plan was: queue each
decision in the replicated store, upload it in segments, close timestamps with manifests, and let replies wait. It came from reading the code. This file has
what changed when it was built. [archive-restore.md](archive-restore.md) has the read side.

## Changes to the plan

| Plan | Built | Why |
|---|---|---|
| A segment is named by its first and last position, so duplicates are harmless | By its first position only, and created if absent. A leader that finds one compares timestamps with its queue, and adopts it | Two leaders cut the queue at different positions, so readers would meet overlaps, and an erasure would have to find every copy. The comparison also detects a stale copy that has passed the manifest's position with other commits, which a comparison of positions misses |
| A manifest lists its segments | It has each shard's next position | The queue is truncated before the manifest exists, so a new leader would need a stored list. Now one damaged manifest loses nothing |
| Archive the `Decision` | `ArchiveEntries` takes its chunk, partition writes, resolutions and device record, as bytes | The home writes are store keys, most of them indexes. The layout of the store is about to change |
| The root's leader starts a round if a queue is not empty | A shard with entries asks for a round, with the request that a waiting reply uses | Polling would cost an idle cluster messages |
| The feed's fence suffices | It also awaits the last append with a timestamp | Revocations and other settings are no attempts. `Leadership.append` gives them a timestamp, as it does a decision that only moves a pin |
| A reply waits for its verdict's timestamp | It probes all shards, and waits for their clocks | One wrapper covers transactions, repeats, settings and imports, and no handler can forget it. It costs a round of probes, and a repeat forces a round |
| After 5 s a reply is sent | Only the first ones wait 5 s. Later ones wait 0.1 s until the archive answers | A sequential client would make one request in 5 s for a whole outage |
| At the limit, "a new base is required" | Until that base exists, replies have `archived: false` and the feed waits | Manifests go on, but no restore reaches them, so `true` would be wrong. The same holds after turning the archive on |
| A shard behind the manifest stops | All shards stop | The others have taken part in its lost commits |
| Nothing | A header with a random cluster ID and archive ID | Without the first, a second cluster could write a segment at a position that the live one has not reached, and so stop it. The second shows an emptied archive, and a directory that is not shared |
| Nothing | A missing `archive` in node.json keeps the queue. Only `none` ends it | During a rolling restart, or with one stale file, a leader would drop entries |

`archived` is absent without an archive. With `false` there, the commands could not tell an outage from a choice, and would warn at every write.

Segments are not compressed. The chunk already is, as are large blocks, and the budget is CPU.

## Wrong guesses

- Reading the header every 10 s seemed enough to notice an emptied archive. Once base backups forced rounds, a test showed a manifest for segments that
  were gone, with `archived: true` in between. Each round then read the header, in parallel with its fences.
- The header does not reveal a copy of the archive, which is how an operator moves one: copy it, and switch the nodes one by one. Manifests would cover segments that only the original has.
  A round now reads its last manifest instead, and `SegmentVerifier` reads the segments around each change of leader. A missing one raises `complete_after`. Hashing the location into
  the archive ID would be shorter, but nodes that mount one directory under two paths could then never archive.
- Both checks ran before or beside the writes, and later ones read only what the leader had written itself. [A run on real processes](promise-review.md) replaced the
  directory between a round's check and its manifest. Manifest 62 followed manifest 29, every later check passed, and replies had `archived: true` although no restore reached them.
  Likewise, a leader whose mount alone was gone wrote its segments into the empty mount point. Now a check follows each write: of the previous manifest, and of the header before the queue
  is truncated. A new connection needs a base if the last manifest has no predecessor. That adds two sequential reads to a round, which the figures below do not include.
- A reply first got `archived: false` at once while a base was needed, and the feed an empty page. So a consumer found nothing directly after the restore of a
  small backup, whose base takes a second. Both now wait for the base like for a manifest.
- 300 random seeds did not notice a fence without `awaitRunningAttempts`: a simulated evaluation takes at most 0.2 ms. `coversACommitThatIsStillEvaluatedWhenTheRoundBegins`
  delays it, and fails without that wait. The seeds do catch a fence without `ReadGate.admit`.
- 13 of 4,000 seeds reported missing segments or manifests. A majority of the clocks had jumped by days, so the retention had deleted them. The check now reads deleted objects too.
- The tests on old copies of all disks first stopped at Raft's own check, probably because messages of the newer state were still in flight. They now wait before the restart.

## Pacing

A waiting reply starts a round at once. A tight feed consumer or gated syncs would then run rounds back to back, with an object for each shard in each.
So an urgent round starts 1 ms after the previous one for each entry of that, and at most 50 ms. One sequential client does not notice, and a busy cluster writes at most 20 manifests a second.

## CPU

```sh
bench/run-nomadtree 16-24 25-27 connections=48,duration=25,open_loop_duration=15,open_loop_rate=300,profile=cpu.collapsed
```

Three nodes, three shards, no TLS, no rules, and an encrypted archive in a local directory. The machine has 32 cores and was overloaded, so only the shares of a profile are usable.

| Share of the nodes' CPU samples | One `doFinal` for each object (17,303 samples, load 46) | Slices of 1 KiB (6,380 samples, load 277) |
|---|---|---|
| Encryption and the directory store | 5.74% | 0.36% |
| `ArchiveEntries` | 0.28% | 0.25% |
| `ArchiveQueue` | 0.49% | 0.47% |
| The package `archive` | 0.21% | 0.38% |
| **Sum** | **6.7%** | **1.5%** |
| All writes to the write buffers and all flushes, of which the queue causes a part | 4.8% | 3.8% |

The first profile missed the budget of 5% because of AES-GCM. The JVM uses the CPU's instructions only from compiled code, and a few calls a second are never compiled.
On objects of 2 MiB, one call stayed at 72 MB/s. With slices of 1, 4, 16 and 64 KiB, the second 60 MiB ran at 1,528, 1,620, 161 and 256 MB/s.

The sum omits the queue's part of the last row, garbage collection, and the log entries that truncate the queue.

## Against release 0.3.0

[Performance](earlier-figures.md#the-cost-of-a-sync) has the command: `saturation.json` with TLS, rules, 15,000 devices and a warm-up of 45 s.
The virtual machine had 32 AMD EPYC cores and 128 GB, and ran nothing else. The nodes shared 12 cores. Release 0.3.0 is `6f69a246`, without a backup.
The runs are in their order, and all had 0 violations.

| Commit | CPU ms for each sync | Syncs/s | p50 and p99, s | Wait for the host's CPUs in the whole run, s |
|---|---|---|---|---|
| `6f69a246` | 13.82 | 673 | 12.0, 21.1 | 18.1 |
| `0e99824a` | 14.20 | 672 | 11.9, 21.2 | 11.0 |
| `6f69a246` | 13.96 | 648 | 11.8, 22.0 | 46.3 |
| `0e99824a` | 11.86 | 783 | 9.9, 18.0 | 1.0 |
| `6f69a246` | 11.99 | 772 | 10.2, 18.3 | 2.3 |
| `0e99824a` | 12.34 | 762 | 10.5, 18.5 | 1.0 |

The archive was on: each run of `0e99824a` left 683 MiB in 635 to 705 files there, which includes the load of the tree.

The ratio of the CPU's medians is 0.89, but that is no gain. The host was contended during the first three runs, and two of those were of 0.3.0.
The pairs' ratios are 1.03, 0.85 and 1.03, and the second pair spans the end of the contention.

The commits also differ in validation and much else, so this does not test the archive's budget of 5%. That needs `no_archive=true` on one commit and
a quiet machine, which has not been run.

## The gate on syncs

The plan was three alternating rounds of `no_archive=true`, the default and `hold_syncs=true`. Only these runs were made, in this order, because the machine was needed for tests.
All passed their checks. The open loop offered 300 syncs/s, which was about all that the starved nodes could serve.

| Run | Load | Syncs/s | CPU ms for each sync | Closed loop p50 and p99, ms | Open loop p50 and p99, ms |
|---|---|---|---|---|---|
| No archive | 281 | 386 | 8.52 | 119, 235 | 40, 128 |
| Archive, with the profiler | 277 | 309 | 8.63 | 149, 281 | 97, 423 |
| Archive, `holdSyncs` | 258 | 293 | 9.76 | 157, 306 | 264, 660 |
| No archive | 176 | 453 | 7.31 | 100, 200 | 86, 361 |

Two earlier runs, with the slow encryption, had 7.04 ms with the archive (load 46) and 7.12 ms without (load 61).

The two runs without an archive differ by 17% in CPU, so these runs neither confirm nor refute the 5%. The gated run was the slowest by every measure. Repeat them on a quiet machine.

`holdSyncs` is off by default. It adds a round to every sync, and with S3 that is two remote writes, which were not measured. It protects only against losing the cluster and the
device within the same second, since devices resend what the archive lacks.

## The archive's share of a sync

Three alternating runs at fb63b677 on an idle machine, without TLS or rules, and with the profiler on both sides. All checks passed.

    NODE_JVM_OPTIONS=-Dnomadtree.warmUpSeconds=20 bench/run-nomadtree 0-11 12-31 connections=96,duration=30,no_archive=true,profile=FILE

| Archive | CPU ms for each sync | Syncs/s | p99 ms |
|---|---|---|---|
| Off | 4.80, 4.16, 4.66 | 1,955, 2,240, 2,016 | 98, 74, 81 |
| On | 5.17, 4.71, 4.86 | 1,857, 2,008, 1,952 | 104, 92, 96 |

It adds 4.3% by the medians and 8.2% by the means, and the runs without it differ by 15%. So the goal of 5% is not shown. Its own stacks are 1.9% of the samples, without the flushes and
garbage collection that it causes.

## Paired runs

Sequential runs differ by a quarter, which hides 5%. So at `c0070489`, two clusters ran `bench/measure-sync --rate 400` at the same time, each with 9 cores for the nodes and 7 for the devices.

| Pair | The archive's half of the machine | CPU ms for each sync: with; without | p99 ms | Allocated MB | Disk writes, KB |
|---|---|---|---|---|---|
| 1 | Second | No result | | | |
| 2 | First | 9.60; 9.18 | 44.7; 43.5 | 2.09; 1.96 | 1,440; 1,406 |
| 3 | Second | 9.19; 9.23 | 48.2; 47.2 | 2.10; 1.96 | 1,494; 1,455 |

The host was contended in the first pair, and a timeout of 200 s ended both runs during their checks. The others had 0 violations. Their mean difference is 2.1%, within the budget, but two pairs do not bound it.

A fourth pair with TLS and rules, at `5ce92489` on the idle development machine, had 9.55 ms with the archive and 9.38 ms without it, or 1.8%. Three earlier runs of `82f1f329`, one after the other on a contended host,
had 9.66, 7.11 and 9.10 ms with it and 6.09, 6.14 and 8.41 without. Equal runs differed by over a third there, which is why the pairs run at the same time.
