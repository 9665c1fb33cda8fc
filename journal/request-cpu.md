# The Java work of one sync

## Problem

[commit-speed.md](commit-speed.md) left the upload path at more than the whole budget of a sync. In
the real servers, parsing, planning, locking, evaluating and encoding an upload, planning its
download and verifying its token took 4.6 of 29.7 ms. The target was 0.8 ms, and 0.5 MB of allocation.
**We reached 2.7 ms and 1.3 MB, and missed both.**

## Method

CPU is from async-profiler on the three nodes of `bench/run-nomadtree` (steady, 32 connections), by
the frames of each part, without the store's reads and the sending of messages. The machine was busy
with other work, and each column is one run, so differences below about 20% mean nothing. The rest of
the server changed between the columns too. "Driver" is three nodes in the single-threaded simulation
with the same uploads and downloads, one run before and one after the first change.

Annotated frames showed that nearly all of this code ran compiled by C2. It was slow for two other
reasons:

- **Data misses.** Evaluation runs a round trip after parsing, on another core. One lookup in the map
  of field facts took 0.86 µs, because it hashed a string that had left the caches.
- **Code that runs once for each sync.** A stream pipeline over an *empty* map took 55 µs, and
  `chars().anyMatch` on a subject of a dozen characters 16 µs.

## What each change gained

| Part, µs for each sync | Before | After | Driver | Change |
|---|---|---|---|---|
| Evaluating | 1,146 | 536 | 1,181 to 487 | Operations are decoded while they are hot; `CellMap` in place of hash maps of records; a lock that is held is not collected again; the authorizer remembers only parents |
| Encoding locks, queries and facts | 466 | 236 | 371 to 216 | Plain arrays; no table of unique names; stored values are passed on unparsed |
| Lock table | 297 | 179 | 217 to 120 | One linked entry for each lock, in place of a list and a second map |
| Planning | 289 | 75 | 177 to 72 | Decoded operations and `CellMap` |
| Building prepares | 190 | 68 | 71 to 24 | The plan's locks are the held locks, without two copies |
| Effects | 268 | 103 | 229 to 91 | Inserted nodes are written without builders, from fields that were encoded while hot |
| Parsing, checking and decoding | 267 | 334 | 242 to 303 | A cost: it now does the first part of the work above |
| Token | 231 | 113 | | A cluster token has a constant header, so only its MAC is checked and its claims are parsed. It is no longer cached: in a morning storm each device syncs once |
| Download planning and tasks | 663 | 426 | | No streams, cheaper paths and scopes, and one round fewer |
| Decision, device record, request decoding, futures | 772 | 600 | | Recorded grants stay serialized; the rest is unchanged, or noise |
| **Sum** | **4,587** | **2,671** | | |

The first change, which is all that the driver column shows, took the driver's sum from 3.1 to 1.8
ms and its allocation from 1.67 to 1.28 MB.

**Subscriptions resolved in the cursor** also removed work from the shards. Every download walked
`/accounts` to look up 50 names, 0.79 ms in a round of its own, before it could ask the accounts'
shards. That walk no longer appears in the profile. The cursor now holds the 50 IDs, which makes it
1 KB larger in each direction. It is safe because:

- Edges are stored in the parent's partition, so a move, rename, delete or insert of a named child
  changes that partition. If it has not changed since the cursor, nothing needs to be read.
- Otherwise the parent's shard looks the names up as before, in the same round. New siblings that
  the device does not carry therefore waste nothing.
- No chunk is sent before the check has returned. If it fails, the round's results are dropped.

## Considered and not built

| Idea | Why not |
|---|---|
| An own parser for uploads | The largest item left: 0.2 ms and 270 KB. `TransactionFormat` and `FieldRules` work on the generated messages and are shared with the SDK, so the input checks would exist twice |
| Fewer bytes in decisions and finishes | All copying and checksums together were under 0.8 of 16.4 ms. The log and the network cost by the message |
| One lock for the price list in place of 125 | It would conflict with every writer in that partition, such as a stock counter beside a price |
| No lookup of each new nonce and block (0.3 ms of point reads) | They detect a reused transaction ID, and a nonce that another store has used |
| Caches of parsed grants and scopes | They would hit in a benchmark that cycles through its devices, and miss in the storm |
| The watermark's probe inside the first scan | A shard cannot tell the commits that were acknowledged before the sync from later ones, so under load nearly every scan would be repeated |

## Wrong guesses

- We suspected the JIT compiler's lower tiers. They were about 3% of these samples.
- We expected dense arrays to cut allocation to a third. They took away a quarter: protobuf's parser
  makes a builder for each message, and the effects are copied four times on their way to the log.

What remains is flat. The largest single items are protobuf's parser, 0.2 ms, and zstd on the stored
transactions, 0.1 ms.

## Large inputs

`bench/time-features 100000` at `10efba8` and `20d560d`, alternately on an idle 32-core machine. Other
changes landed between them; each row names the one that its frames point to.

| ms | Before | After | Change |
|---|---|---|---|
| First sync | 1,002, 825, 765 | 616, 653, 823 | Inserts of 50 rows. By itself, 100,000 rows took 332 to 509 ms of CPU instead of 570 to 735 |
| Download of a full repricing | 1,032, 885, 1,167 | 754, 768, 764 | `UPDATE` of the payload, without the index: 267 to 381 instead of 487 to 645 |
| Download of a delete | 494, 471, 593 | 338, 339, 339 | The recursive query collects only parents: 397 to 491 instead of 657 to 768 |
| Download of a move within the scope | 1,078, 1,292, 1,138 | 21, 18, 23 | One node in place of a removal and the whole subtree |
| Upload of a full repricing | 1,672, 1,054, 1,407 | 1,086, 1,035, 1,236 | None; both have the changes above |

An upsert in place of `INSERT OR REPLACE`, and temporary tables in memory, gained nothing clear. In
[device-store.md](device-store.md) the payload `UPDATE` had not beaten the noise; timing the statements
alone made it visible.

A move counts as one node only if one task can prove that the device keeps both parents, so they must
be in one partition and one subscription. Between partitions, the task of the old parent would have
to know what that of the new one finds. Such a move of 100,000 nodes still takes 1.5 to 1.7 s. The
guard of a delete still visits every node of the subtree, which takes 0.3 s for as many. In new
processes, more than half of the servers' CPU in this benchmark is the JIT compiler.

## First syncs that a repricing overtakes

The key of a cached page held the partition's last change, or the download's watermark if that was
lower. So once a price changed, every first sync still in progress had a key of its own, and walked
the rest of the list by itself. In a run on 96 servers, such walks were 35% of the samples on the
price list's leader. Those downloads now share the lowest watermark seen before the same next change,
after checking in the change index that nothing lies in between.

The first draft used the *first* watermark seen. That is wrong if it is the higher one: a reader can
lack a commit above its own watermark, and would take two different states for one. The gain has not
been measured on a large cluster, and concurrent misses still compute the same page.

## The profile before requests become indexed bytes

[indexed-requests.md](indexed-requests.md) has what came of it. It is one run for each column of `bench/run-nomadtree` at
`b8987b5`, with 96 connections on 6 server cores of a virtual machine: 11.2 ms of CPU for each sync.
The JIT compiler still took 10% of the samples after 40 s of warm-up.

| Part | CPU, % | Allocation, % |
|---|---|---|
| `Chain.updateIndex`, for sets without an observed value | 3.4 | 10.0 |
| The rest of the evaluation | 5.6 | 10.1 |
| Parsing, checking and decoding | 2.7 | 12.0 |
| Counting the request's objects before that | 0.5 | 0.0 |
| Planning, and encoding locks and queries | 1.2 | 4.4 |
| Decoding locks, and the lock table | 1.9 | 1.4 |
| Reading facts, of which `tree` is about 6.9% of the CPU | 7.9 | 6.6 |
| Decoding facts | 0.7 | 4.8 |
| Encoding the decision, of which zstd is 1.1% of the CPU | 1.8 | 2.8 |
| Garbage collection, of which page faults are 2.0% | 8.8 | |

It suggests this order:

1. `hasMispredicted` indexes every operation of the chain by fact, and reads only the misleading ones.
   A separate index of those would skip most of that work. A contested edit takes the same path.
2. Inserts are about two thirds of a request's messages. Their fields can stay bytes, with
   `TransactionFormat` reading a view, and the chain parsing an operation only when a guard asks.
3. Half of the lock table's time is in the look-ups and removals of its hash map.

The new validation was compared with `f144a83` on a saturated storm of 5,000 devices, with 5 server
cores and 3 for the devices, in the order old, old, new, new, old, new. Every run passed the checker
with the same counts of commits and refusals. The medians of the CPU are equal, but the old version's
runs differ by a fifth, so a small loss would not show.

| Version | Server CPU ms for each sync | Syncs/s |
|---|---|---|
| `f144a83` | 27.2, 32.1, 33.2 | 166, 138, 133 |
| `c7d2900` | 31.4, 33.0, 32.1 | 141, 133, 131 |
