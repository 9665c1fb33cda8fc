# A model's review of the last changes of 0.4.0

A model that had written none of this code read the changes since `224fa856`, and compared each changed test with its earlier form.

## The round trips of a sync

`RoundTripScriptTest` requires a median below 320 ms, which is four round trips. It failed with the [push](read-gate.md), and went from 31 to 101 samples in the same commit.
That needs a reason other than the failure, so the case with 12 other sellers ran with 401 samples, in virtual time:

| Commit | Median of the first 31, ms | Median; mean; p90 of 401 | Syncs of 320 ms or more | Of 12 disjoint series of 31, those that fail |
|---|---|---|---|---|
| The parent of `2f15b6c8` | 298 | 283; 298; 339 | 34% | 1 |
| `2f15b6c8` | 335 | 281; 297; 340 | 33% | 2 |
| `12bc9181` | 336 | 283; 300; 340 | 37% | 3 |

The two cases without sellers have a median of 258 ms at all three commits. **There is no regression: the test was wrong**, since the earlier code also failed one of its series.
The bound is unchanged, and the test now decides it better. With independent samples, it fails in 0.1% instead of 4% of the runs if 35% of the syncs are slow, and in 98% instead of 87% if 60% are.
In return it is less likely to notice a share just below half: 16% instead of 29% at 45%. The test never required that.

## The other changed tests

| Test | Change | Judgment |
|---|---|---|
| `DeadShardScriptTest.leaveInDoubt` | Heartbeats pass for the first 100 ms | As strict. It still asserts a prepared attempt, and no caller's assertion changed. The earlier setup now ends in an abort, which `ReadGateScriptTest` covers |
| `SyncMessageScriptTest.coversEarlierCommitOfShardWhoseClockIsAhead` | A read raises the ceiling by 1 s | As strict. It still asserts the scan's objection and the watermark |
| `PinnedReferenceScriptTest`, `ReleasedTransactions` | A delete of 0.3.0 has no `coverage` | As strict. That SDK cannot send the field |
| `HomeRoutingTest` | Expects node 1 instead of node 3 | As strict: one exact node for ten minutes. `FailoverOrderTest` has the spread |
| `DeviceProcessTest` | Expects the new error for a bad timestamp | Stricter. It now names the key too |
| `browser-files.test.ts` | Interrupts a migration at 30 steps instead of 16 | Stricter |
| `HistoryCheckerTest` | An uncertainty of 4 ns instead of 2 | As strict. It extends only forwards now, so the width is the same |
| `MirrorTest` | Expects only the root's link, and has a mapping with gaps | Stricter. It compares the links themselves, where it counted them |
| `ArchiveScenario` | Selects no cut below the latest of two bases | Narrower, and right: that log can be pruned |
| `RestoreScenario` | Expects no correction that a return of the clocks has withdrawn | Narrower, and right. It takes the returns from the timeline under test |
| `SimulatedCluster` | Records the traffic below the relay | The counts now include the relay's messages |
| `FullDiskTest`, `LargeReplyTest`, `OnlineTransactionTest`, `pattern-query.test.ts`, `hashes.test.ts`, `failover-order.test.ts`, `SourceCacheTest`, `ScanTest` | Further cases or assertions | Stricter |
| `ReadGateTest`, `FeedPagesTest`, `query.test.ts` and the other fixtures | Names and signatures | As strict |

## A stored total kept an erased value

Both SDKs stored a large total under a key with its conditions and search words in plain text. An erasure deleted the total, and stored it again with that key.
So a device confirmed an erasure while a file had the value that the app had searched for. The tests had looked only for the values of groups.
The stored key is now a SHA-256. Somebody who has the file and knows the query can still test a guess of the value.

## What was tried without a finding

The scripts were not kept.

| Change | Check |
|---|---|
| The push | 300 scripts with the checker: after a push, the participant's or the coordinator's leader lost power, paused or was cut off, with a clock up to 500 ms wrong. A coordinator that answers with too high a timestamp failed 1 of the first 60 |
| Batched scans | Only read. A batch shares a message and no answer: each scan keeps its request, and its leader confirms the term after it has arrived |
| Stored totals in Java | 25 series of 80 random saves, moves, downloads, refusals, erasures and restarts, against a recomputation. A snapshot without its local changes failed 2 of the first 10. TypeScript's were only read |
| A delete's coverage | No guard reads it, so it cannot discard unseen work. 100 seeds each of `conflict` and `restore` passed. The reading **missed** a wrong report of unobserved data, which a seed of `full` then showed. With its fix, `1c9f888b`, that seed passed, as did 200 of `conflict`, 60 of `full`, and four scripts in which a child that was inserted with its parent leaves |
| The feed's slices and fence | Read, and part of the run below |
| The batched history | Only read |
| Real processes | One `bench/check-faults` with 700 devices on 4 cores: 15 faults of all eight kinds, and one split. Two more splits were refused for a node that was down. 71,985 commits, 2,320 replicas and 35,972 events had no violation |
