# Speed of the upload path

## Problem

A whole sync may cost about 2.5 to 3.5 ms of CPU over all three replicas. The first profile had 41 ms
on a quiet machine and 56 ms on a busy one. An upload of the benchmark has 25 transactions and 22 KB,
and touches all six shards. It became 11 log entries of 76 KB, and 172 keys of 103 KB, on each
replica. `back-office-plain.json` also failed: 707 of 3,000 syncs timed out on locks.

## Method

The machine had 32 cores and a load of 30 to 190, and equal runs differed by up to 40%. So the
figures below come from a throwaway driver, which runs three `NodeCore`s and Raft in the
deterministic simulation.

- **CPU:** 1,600 uploads of the benchmark's shape after 3,200 for warm-up, sampled with
  async-profiler, without the simulated store, network and Raft. Three runs of each version,
  alternating or side by side. Bytes and message counts are exact.
- **Contention:** 32 devices in a closed loop, for one second of virtual time. An upload has 5
  orders with 4 decrements each, on 1,000 counters of Zipf popularity. CPU costs no virtual time.

## CPU and bytes

| Change | Before | After | Kept |
|---|---|---|---|
| One zstd record for a decision's transactions; forward them unparsed; hash only when pruning | 4.32, 4.34, 4.64 ms | 3.35, 4.03, 4.15 ms | yes |
| The same, in bytes per replica | log 76 KB, store 103 KB | 57 KB, 84 KB | |
| A packed encoding of locks, queries and facts (with the tree's caches in both versions) | 3.82, 4.12, 4.48 ms | 3.94, 3.95, 3.98 ms | yes |
| The same, in only the frames that it changes | 1.76, 1.84, 2.02 ms | 1.48, 1.53, 1.55 ms | |
| The same, in bytes per replica and allocation | log 57.5 KB; 4.0 MB | 53.7 KB; 3.6 MB | |
| No probe of a shard that the upload has logged on; one sync at a time | 25.1 RPC and 112 Raft messages | 17.2 and 90 | yes |
| The same, 25 syncs at a time, which shared probes already | 18.4 and 12.9 | 17.2 and 12.8 | |
| Load and plan in one task, while the parsed upload is in the CPU's cache (one run each) | planner 0.27 ms | 0.16 ms | yes |
| No allocation in the authorizer's memo; `NodeId.of` through a `VarHandle`; timestamps issued off the shard's thread (one run each) | 3.30 ms | 3.52 ms | no |

The shard's thread cannot be seen in a single-threaded simulation, so the last row says nothing about
that part. Similar wake-ups were each about 0.1% of a real profile, too little to pay for a clock
that threads share.

Considered and not built, by a real profile of 30 ms per sync at a load of 100:

| Idea | Why not |
|---|---|
| Compress the remote writes in the decision and its record | Copying bytes was about 0.3 ms. The cost is in keys (skip list, 1.3 ms) and in parking and waking threads (1.9 ms) |
| Batch concurrent uploads into one log entry | Replication already batches messages: 90 for a lone upload, 13 with 25 at once. The keys would stay |
| Store the device's grants apart from its pin | It saves 1 KB of 81, and adds a read |
| Fewer records that locate transactions (25 of 177 keys) | Nonces are random, so finding a reused one would read all of a store's uploads |
| Do not log a participant's locks | A new leader would have to ask every coordinator before it serves, so one unavailable shard would stop others |

**Wrong guesses.** We expected bytes and `BigDecimal` to matter most. What remains is flat: evaluation
1.1 ms, reading facts 0.6 ms, applying on three replicas 0.5 ms, and five more parts of 0.15 to 0.25
ms. Its hottest frames are first accesses to objects, such as `Transaction.getOperations`, which
suggests cache misses on the parsed upload. **The path alone still costs more than the whole budget
on this machine.** The next step would be to evaluate from the serialized bytes, with one array
index for each node and field in place of the hash maps of planner, facts, locks and evaluator.
[request-cpu.md](request-cpu.md) continues from here.

## Contention

Uploads per second of virtual time:

| Workload | Before | After | Change |
|---|---|---|---|
| Unbounded decrements | | 1,459 | |
| Bounded, ample stock; no refusal | 1,399 | 1,473 | |
| 5% of the products sold out, no `otherwise` | 203 | 1,176 | Holders whose guards always fail share the counter, as those with `otherwise` did |
| All products run out during the run, no `otherwise` | 483, 488, 512 | 486, 555, 723 | The only holder with an effect shares with those that always fail |
| The same with `otherwise` | 1,151, 1,289 | 1,235, 1,373 | The same |

The outcome for the last units of a product depends on the order, so those uploads still take turns.

The first attempt's lock timeout is a trade-off. A short one aborts attempts that only had to wait
for one holder, and a long one prolongs deadlocks between shards. We chose 50 ms. A simulated upload
takes about 20 ms, and a real one under load takes longer.

| Workload | 2 ms | 10 ms | 50 ms | 200 ms |
|---|---|---|---|---|
| All products run out | 602, 654 | 486, 555 | 662, 847 | 734, 747 |
| Ten `min`s a second on the three hottest counters | 1,258 | 1,267 | 1,434 | 1,411 |
| Each upload sets 2 of 64 fields on any shards | 696 | 753 | 1,015 | 995 |
| Each upload sets 2 of 8 fields on any shards | 190 | 179 | 127 | 54 |

A waiter also rechecks only the keys that blocked it, before all its others. That was not measured
by itself.

## Real processes

These ran at `dd66c06` with `nomadtree simulate`, at a load of 30 to 110, and had no violation.

| Run | Result |
|---|---|
| `back-office-plain.json` | All 3,000 syncs complete at 50 a second; p99 127 ms, maximum 276 ms |
| 1,200 devices within 2 s on 200 stocked products, 8 cores, new JVMs | Bounded: 98, 102, 80 syncs/s, no refusal. With the bounds removed: 68, 64, 89. The difference is noise; CPU was 87 to 92 s and 84 to 94 s |
| 40 syncs/s; a leader killed, and later one paused for 8 s | Every sync ends within 3.6 s. In the second of the kill, 3.7 devices wait on average |

The report has no commit gap. In the simulation, the longest time without a commit was 64 and 77 ms
after a kill, and 1.7 and 1.8 s after a pause; the slowest upload took 0.5 s and 2.1 s.

## Keys and records by upload

A sync of 53 transactions writes 66 records and 74 other keys on each replica. We meant to store both by upload, and built neither.

- **Transaction IDs.** Their keys cost about 2% of a sync's CPU, estimated from a profile: lookups, log entry, write buffer and flush. One list of nonces for each upload would save most of that.
  But each new nonce must be proved unused, and a false positive of the filter would then read all lists of the store, cold. At 53 lookups for each upload, even 0.1% of them costs half of the gain, and an importer's store has millions.
- **Records.** The uploads to a shared partition interleave by timestamp, and downloads and pruning read records in that order. Merging those of one upload saves only keys.
