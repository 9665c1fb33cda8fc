# Requests, facts and effects as indexed bytes

## Problem

[request-cpu.md](request-cpu.md) ended with a flat profile. Counting, parsing, checking and planning an upload,
encoding its queries, decoding its facts, authorizing, evaluating, and encoding its effects and its decision took
1.38 of 9.55 ms. The target was a third of that. The [spike](../experiments/engine-spike/README.md), which does
much less, takes about 0.25 ms. **We reached about half, and missed the target.**

The time went to cache misses, and not to instructions. `Operation.hasAdd` compares one integer, and took 165 ns
for each call: the evaluation comes a round trip after parsing, and each of an operation's six to twenty objects
had left the caches.

## Method

async-profiler on `bench/run-nomadtree`, with 96 connections on 6 cores of a virtual AMD EPYC machine. A part's time
is its share of the samples times the run's CPU for each sync. The host's other guests changed its speed by a factor
of two: the same zstd call took 63 to 133 µs.

Each column is one run, after the numbered change below. Between columns 2 and 3, batches and the new storage,
transport and download landed, and the host was at its fastest. So column 3 isolates nothing, and flatters the result.

| µs for each sync | Before | 1. Reader | 2. Entries | 3. Answers in order |
|---|---|---|---|---|
| Counting objects, and splitting the request | 70 | 95 | 77 | 28 |
| Parsing the token's grants | 24 | 35 | 26 | 18 |
| Reading and checking | 309 | **91** | 85 | 35 |
| Planning, and encoding locks and queries | 126 | 141 | **103** | 49 |
| Decoding facts | 72 | 99 | **159** | **48** |
| Authorizing | 102 | 93 | 91 | 50 |
| The rest of the evaluation | 451 | 419 | **250** | 141 |
| Effects | 75 | 99 | 78 | 37 |
| The decision, with zstd | 150 | 201 | 168 | 89 |
| **Sum** | **1,378** | **1,272** | **1,036** | **496** |
| The whole sync | 9,550 | 10,200 | 10,090 | 3,690 |

The fair comparison alternates the commit before step 1 with the finished work, for 15 s after 45 s of warm-up. The
new version has all other changes of the engine too. Every run passed its checks.

| µs for each sync, three runs | Before | After | Spike |
|---|---|---|---|
| Reading and checking | 319, 335, 342 | 63, 72, 71 | |
| Planning, and encoding locks and queries | 165, 159, 129 | 69, 95, 96 | |
| Decoding facts | 92, 91, 91 | 51, 56, 63 | |
| Authorizing and evaluating | 596, 607, 470 | 216, 267, 285 | |
| Effects | 98, 102, 74 | 54, 67, 52 | |
| Counting, splitting, grants and the decision | 294, 308, 256 | 159, 223, 204 | |
| **Sum** | **1,565, 1,602, 1,360** | **612, 780, 772** | **About 250** |
| The whole sync | 11,560, 10,730, 8,730 | 4,980, 6,130, 5,310 | |

What remains is flat. After step 3 these parts still
allocated about 0.5 of a sync's 1.8 MB, estimated from samples. Facts are decoded into `Header` and `Value` objects, and
not read through views. Views could save at most the row for facts and a part of the evaluation, about 2% of a sync.
The effects are still copied into the decision's entry, and once more for another shard.

## The changes

1. **The reader.** `TransactionReader` checks and decodes in one pass. Inserted fields stay a range of the request.
   The chain keeps a separate index of the operations that failed or were mispredicted, and no longer indexes all
   others to find them. That was 1.0% of `saturation.json`, where an upload can have a refusal before
   its pinned references, and is now 0.2%.
2. **Entries.** Seven hash tables held the same keys: planned nodes and fields, locks, histories, field facts, and
   the overlay's nodes and fields. Now one object holds all that is known about a key.
3. **Answers in order.** Step 2 had doubled the decoding of facts, because each lookup followed three cold pointers.
   A participant now answers in the order of the query, without keys.
4. **The rest.** Nonces are not boxed. The authorizer walks the current tree, which only labels the commit, only if a
   path can have changed.

### Three ways to read a request

| Option | Result |
|---|---|
| An `int[]` of offsets with views, as in the spike | Not built. Every guard would take a view in place of `NodeId` and `Value`, and the SDKs share the field rules. The chosen reader takes 70 µs with all its objects |
| A parser of every valid encoding | Not built. The stored bytes are later read by protobuf, and any disagreement about repeated or unknown fields would let the feed show another transaction than the one that was validated |
| **A parser of the canonical encoding only** | Chosen. Protobuf first re-encodes any other input, so the rules exist once. A test compares both parsers on 30,000 mutations |

The Java SDK serializes each operation and runs the same reader. Only the check for unpaired surrogates stays on
strings, because encoding destroys them. Writing the reader showed that an observed decimal was never checked, and
reached `BigDecimal` as it was.

### The first answer wins

Without keys, a node can be answered twice: as an item, and as the ancestor of a later item. The first draft let the
later answer replace the earlier one. A commit that creates the node between the two reads would then have left a live
node with fields and names from before its creation. We found that by reading; no seed had run yet.

## Rounds that the comparison does not have

The comparison's accounts have one parent, which is always cached. A count of the rounds in `saturation.json` showed
two more reasons to evaluate an upload again, with its locks held.

| Reason | Change | Uploads' further rounds |
|---|---|---|
| The authorizer lacked the account's territory | The participant adds the parents on its own shard, if nothing can still commit below the base | Not counted before. After it, 111 for 5,237 uploads |
| A refusal may name its conflict only if the node was readable at that commit. The cache ended earlier, so the upload locked its territory, and then the directory of all territories | The added parents are final up to the shard's oldest attempt, and a miss refreshes the cache | 2,579 for 5,237 uploads before; 90 for 3,164 after |

The last count is from a smaller fleet that also amends orders. With 5,000 devices on 4 cores, these parts took 3.7 ms of
29.0 before, and 2.4 ms of 22.9 after step 3; that is one run each, before the change for refusals. Such a short storm
measures mostly unoptimized code: the JIT compiler took a quarter of the CPU. We did not run `nordane.json`.

## zstd on the stored transactions

Synthetic uploads of the comparison, 24,488 bytes each, on one core of a busy machine:

| Setting | Bytes | µs |
|---|---|---|
| **Level 1, as before** | 6,575 | 45 |
| Level 1 with a hash table of 4,096 or 1,024 entries | 6,580; 6,646 | 44; 45 |
| Level -1 | 7,218 | 35 |
| Level -5 | 9,227 | 30 |
| Level 3 | 6,533 | 55 |

Three replicas log, flush and compact each byte, which we estimate at 30 µs for each KB. So no setting gains.

## The JSON delete

A delete of 50,000 children read each node twice: for the observed hash, and in the guard
([inbox-retries.md](inbox-retries.md)).

| Option | Result |
|---|---|
| **The guard skips the walk if the partition has no write above the base, and no child elsewhere** | Chosen. It also serves devices |
| **`/v1/transact` observes at most 10,000 nodes, in place of 100,000** | Chosen. The cost: the retry of a larger delete needs consent, and such a delete is refused after a change that was undone |
| The shard computes the hash | Not built. It works only for one partition that the transaction has not changed, so the other way would stay beside it, and it still reads every node |

`bench/time-features 50000` on 8 cores, alternately, in milliseconds. A third pair was not run.

| | `f144a83` | Now |
|---|---|---|
| JSON delete | 913, 286 | 206, 294 |
| A device's delete: upload | 212, 197 | 33, 52 |
| A device's delete: local commit, which computes the hash | 8, 6 | **575, 937** |
| JSON set of a field of every node, which observes each | 1,524, 2,495 | **3,237, 4,216** |
| JSON insert of every node | 1,557, 2,422 | **1,987, 2,953** |
| Upload of a full repricing | 1,140, 1,310 | 546, 668 |

The bold rows are still slower than `f144a83`. We did not profile them.

The filter of last changes ignores records that hold only references, which the guard needs. The first version tracked
those for small partitions alone. The scripts passed, and 14 of 4,000 seeds failed, some with a lost reference.

## Wrong guesses

- We expected the reader to speed up the evaluation too. It gained 7%: the misses moved to the hash tables.
- We expected entries to make facts cheaper to decode, and they doubled that cost.
- `Chain.updateIndex`, 3.4% in the previous profile, was about 0.2% before we began: the benchmark's edits had since got
  observed values.
