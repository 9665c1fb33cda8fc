# Removing passes from the commit path

## Problem

The commit path is the code of `commit`, `validation`, `rules` and `shard`, with the reads and writes of the tree that it calls. It was 30% of the nodes' CPU in
`bench/measure-sync`, and allocated 1.19 of a sync's 2.35 MB. The target was a little over a third of that CPU. **It is missed: these changes took off 12%.**

## Method

async-profiler on `bench/measure-sync`, one run for each version on a busy machine, where equal runs differ by a fifth. So the times are scaled: the zstd and LZ4
compression of a sync, which did not change, counts as 600 µs. A row of 20 µs has about 80 samples.

| Stage before the changes | % of the nodes' CPU, without the JIT compiler |
|---|---|
| Reading the upload; planning | 2.3; 1.7 |
| Locks; reading facts; decoding them | 2.0; 2.6; 0.8 |
| Evaluating | 10.9 |
| Encoding the decision, of which zstd is about two thirds | 3.2 |
| Applying on three replicas: the tree; the archive's queue; the rest | 2.1; 1.0; 1.4 |
| Futures, messages and the response | 2.4 |

## What each change gained

| Change | µs in its frames, before | After | Kept |
|---|---|---|---|
| The archive's queue holds the log entry, and only the uploading replica translates it | 71 | 31 | yes |
| The locations of a chunk are one packed list, and a decision's record is a range of its entry | 136 | 107 | yes |
| The evaluation reuses the planner's lock on a field | 62 | 20 | yes |
| Short decimals are parsed in place | 30 | 16 | yes |
| Values are encoded without `CodedOutputStream` | 106 | 78 | yes |
| A transaction's outcomes are allocated on demand | 31 | 21 | yes |
| A node is known to be live until a header changes | 23 | 11 | yes |
| The grants at a source's timestamp are set up without a stream, and with a smaller table | 23 | 8 | yes |
| Short names are compared in a loop | 20 | 6 | yes |
| A memo of the last node's grants | 58 | 51 | no |
| A memo of the last node's rules | 40 | 42 | no |

The Java code of the path went from 1,860 to 1,630 µs, and a sync's allocation from 2.38 to 2.15 MB. Changes to other parts landed between the two runs.

## What stands in the way

The earlier entries blamed cache misses, and proposed flat arrays. Three measurements say that these would not reach the target.

| Measurement | Result |
|---|---|
| Evaluating each upload again, at once and on the same thread | The second evaluation takes 79% of the first. So data misses are a fifth of it |
| The evaluations of the last 2,400 rounds | 10 were discarded, all for a price that was not cached. No pass is repeated |
| The JVM's default inlining, after 40 s of warm-up | Java code takes 7.12 times the compression's CPU, against 7.11. C2 has compiled 95% of the path's samples |

What remains is about 2 µs for each operation, in some 60 methods of which none takes over 0.3% of a sync. Each implements a clause of the contract: existence, forwarding,
grants at the base and at the arrival, successors, seals, permissions, types and copied prices. The spike's evaluator has almost none of these.

These were estimated from the profile, and not built:

| Design | Bound on its gain | Cost |
|---|---|---|
| A second evaluator for orders, compiled from the rules | 6 to 7% of a sync | Each rule exists twice, and the two can disagree about an order |
| Followers ingest the leader's flushed files, and apply nothing | Two thirds of applying and flushing, or 9% | A new leader first replays a whole write buffer |
| One key for the IDs of an upload | 2% | See [commit-speed.md](commit-speed.md#keys-and-records-by-upload) |
| Followers read entries without protobuf | 0.5% | A second parser of `ShardWrites` |
| No logged prepare | 2%, and one log round | A new leader needs all coordinators; see [commit-latency.md](commit-latency.md#fewer-rounds) |

A participant that only reads would save its log entries, but in this workload the accounts and the stock are all written.

## Wrong guesses

- We expected the repeated lookups of a node's path to matter. Most nodes are named once, so the first lookup is the cost.
- We expected a warm evaluation to take a third of a cold one.
