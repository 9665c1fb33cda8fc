# The CPU of storage: tiers, an ID filter and packed nodes

## Problem

At `9282ed7`, flushes, compaction, applying, reading facts and encoding effects took 3.5 ms of each
sync, over three replicas. The goal for them was 1.2 ms. **It was missed**: see
[what is left](#what-is-left).

One upload of 25 orders wrote this on each replica:

| Records | Keys | KB before | KB now |
|---|---|---|---|
| Change index | 25 | 25.1 | 16.0 |
| Blocks | 25 | 19.1 | 9.8 |
| Field versions | 50 | 6.1 | 6.1 |
| Edges; transaction IDs | 25; 25 | 1.5; 0.7 | 1.5; 0.7 |
| Compressed transactions with their index entry; device record | 2; 1 | 5.2; 1.5 | 5.2; 1.5 |
| Decision and prepared rounds, deleted before the flush | 6 | 19.9 | 13.8 |

## Method

- **Replay.** One thread fed the benchmark's 100,000 first uploads through the real encoder, three
  `ShardState`s and their stores, with the reads of a leader. It was a throwaway program, with assumed
  sizes for locks and device records. Its apply path is a leader's, which is dearer than a follower's.
  The variants ran at the same time, once, on 16 cores of a busy machine. Differences under 10% are noise.
- **Cluster.** `bench/run-nomadtree` with `connections=48,duration=35,jit_warmup=10` and the profiler, on
  12 cores of an idle machine, alternating, three runs each. A part is its share of the profile times
  the run's CPU.

## What each step gained

The replay, in µs for each sync. The sum counts the last three columns three times.

| Step | IDs | Reads | Encode | Apply | Flush | Compaction | Sum | KB written |
|---|---|---|---|---|---|---|---|---|
| `9282ed7` | 434 | 202 | 310 | 186 | 329 | 383 | 3,641 | 57 |
| ID filter, tiers, new sort | 44 | 235 | 377 | 200 | 237 | 264 | 2,759 | 47 |
| Packed nodes | 37 | 176 | 245 | 177 | 212 | 149 | 2,074 | 34 |
| Effects without messages, overlapped cache misses, 16 KiB blocks, fewer tombstones | 38 | 178 | 230 | 167 | 182 | 135 | 1,900 | 33 |
| Filters of flushed files outside the cache, recent versions | 36 | 179 | 247 | 172 | 179 | 143 | 1,942 | 33 |

The first flush figure covers 80,000 uploads, because a thread then ended with its counter. In two profiles of the replay, the new sort took ordering and
fetching the records from 163 to 55 µs. Most of the compaction that packing seems to save is a merge that now
falls after the last upload: a long run pays for it.

The cluster, for the first two steps (`9125e62` against `ce427f6`), in ms for each sync:

| | Flush | Compaction | Apply | Facts and IDs | Encode, unpack | These parts | Whole server |
|---|---|---|---|---|---|---|---|
| Before | 0.91, 0.77, 0.73 | 1.27, 1.53, 1.43 | 0.61, 0.55, 0.52 | 1.02, 0.91, 0.84 | 0.27, 0.23, 0.24 | 4.08, 3.98, 3.76 | 11.72, 10.54, 9.81 |
| After | 0.65, 0.56, 0.62 | 0.82, 0.64, 0.74 | 0.61, 0.52, 0.58 | 0.54, 0.44, 0.48 | 0.34, 0.31, 0.32 | 2.96, 2.47, 2.75 | 10.08, 8.43, 9.26 |

## Compaction

Keys are random, so a leveled compaction rewrites the level below for every few flushes. Universal
compaction had been tried with RocksDB's default rule, which also merges small runs into large ones. It
now merges ten runs of similar size. One pass costs about 0.7 ms for each sync over three replicas, and a
record takes one pass for each tenfold growth: two before a shard of the benchmark's rate splits, three on
a node whose many replicas make the flushes small.

| Cost or option | Finding |
|---|---|
| Cold reads consult more runs | With the tree's cache off, the replay's reads of 25 accounts took 1.9 against 1.7 ms over 60,000 uploads, and 3.0 against 2.4 ms in the last third. The files were in the page cache; reads from disk were not compared |
| Deleted data stays longer | A split deletes the other half's files at once, and all runs are merged every three days |
| Tombstones stay until such a merge, and a new leader scans those of decisions | A key that is created and deleted in one buffer gets none |
| LZ4 with acceleration 5, and no whole-key filters | 17% less LZ4 time, 8% more disk, dearer gets, and the same sum. Not kept |
| Merging 16 runs | Not measured. It saves the second pass, but three tiers could be 45 runs |
| A column family for the change index | Not built. Java cannot ingest into two atomically, and its runs need one merge too |
| Blob files | Not possible with ingested files |

## Proving IDs unused

An upload makes 50 gets that find nothing, and each probes a filter in every run, so tiers would have made
them dearer still. `multiGet` would only divide that cost. A filter in the heap needs all keys, and a scan of
8 GiB after each change of leader is too slow. So every flush stores four bytes for each ID, and a leader loads
only those. Hashes are never removed: after many splits, a shard's filter is several times as large as it needs to be.
A filter that does not fit its budget is not loaded, and the gets go to RocksDB.

## Packed nodes

A block held the bytes that a download sends, with two IDs, a timestamp and all field names for each node.
Unpacking them costs downloads 0.06 ms for each sync, and the effects in the log are a third smaller.

Keeping only one of the two copies was not built. A change record without nodes costs a download a seek for each
order. A block that points into the change record doubles cold reads, and pruning and backups would have to
write it after all. After packing, either would save only a quarter of the bytes.

## Concurrent additions

In one cluster profile, additions that raced with another, or only shared its hash slot, cost 0.11 ms in seeks
on the three replicas. The replay has almost none. A ring buffer of recent versions now answers most of them:
in one profile before and one after, on a busy machine, they fell from 1.3% to 0.4% of the CPU.

## What is left

**Wrong guess:** that bytes were the cost. Packing removed a third of them and a tenth of a flush. A key costs
about 0.8 µs in each flush and each pass, whatever its size, and an upload still has 150.

So one flush and one pass on three replicas take about 1.2 ms, the whole goal, as long as every replica sorts and
merges these keys in RocksDB. Going lower needs a leader that sends its files to the followers, or a tree whose
blocks, edges and versions are derived from one record for each transaction.
