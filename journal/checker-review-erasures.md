# A model's review of the checker's erasures, parts and epochs, and of the changed tests

A model that had written none of this code read the changes since `eda4ec00`, and forged histories against the checker. It also traced restore seed 205008 to
[a bug of the server](recovered-work.md#a-merge-lost-the-mark-on-its-survivor).

## Forgeries

The checker accepted eight, and now reports each.

| Change | Forgery | Why it passed |
|---|---|---|
| Erasures, `9ea560c0` | Any wrong read or verdict, after one write of an erased field before every shard knew the erasure | All later differences were unconfirmed, and `isPassed()` ignores those |
| | The erasure's commit leaves the current value | The event's removals were trusted |
| | A read before the rewrite has a value that was never written | Both sides were redacted before the comparison |
| | A read of the past is in the wrong order | Any later erasure turned that check off |
| | A late guard on a deleted node is `GUARD_FALSE_AT_BASE`, and names no delete | The alternative verdict applied to every kind of failure |
| | Two copies of a verdict have different found values | Both were cleared |
| Unicode forms, `c70ba87d` | A forwarded `ensure` creates the other form of a sibling's name | Only the plain `ensure` checked it. The server's correct refusal was reported |
| | A node is renamed to a mixed form, whose NFC form it has itself and whose NFD form a sibling has | The search ended at the first holder |

The first one hid real differences in two of the eight seeds of `ErasureScriptTest.completesThroughFaults`. Both were legal: a shard that already knew the erasure had redacted late work.
The event now lists the work that was redacted on arrival, and no difference is excused. Reporting such a run as incomplete was the alternative, but that test would then check nothing after the erasure.
The two erasure suites passed with 60 seeds.

| Change | Tried without success |
|---|---|
| Epochs, `f41a6b0e` | A commit on top of a successor, a claim without the lowest timestamp or without the origin, a stamp with the lower origin, and a wait behind new work: `ForgedEpochOrderTest` |
| Parts, `9d11c7ca` | 20 random histories with one part per device, and four mutated verdicts in each. Both checks agreed on all: `PartitionedSimulationTest` |

The checker still ignores a waiting verdict's `cut`. It is no part of the written contract, and a wrong one shows only if it changes the verdict of a retry.

## Changed tests

| Test | Change | Judgment |
|---|---|---|
| `ResendScriptTest` | A wait of 60 s was added, so that no clock is behind | Loosened. It passes without the wait again, which is removed |
| `UnicodeNameTest` | The test that an NFC grant does not open an NFD name used a mixed name instead | Weaker: it would miss the [second attempt](bugs/k46-stored-unicode-form.md). Restored |
| `FailoverTest`, `IdleGroupTest` | A leader must survive a pause of 250 ms instead of 1.4 s | The documented timeout fell from 1.8 s to 0.4 s, and the two cannot both hold. Followers keep 1.4 s, new tests keep it for an overloaded leader, and the limits of a failover are tighter |
| `FailoverTest.queuesMoreRequestsThanRaftCanHold` | It drops acks instead of isolating the leader | An isolated leader is now replaced. The load, time and assertion are the same |
| `ShardRouterTest` | 20 to 41 queries in 10 s instead of 5 to 11 | It follows the shorter timeout, with both bounds |
| `IssuedTimestampScriptTest` | The request has an epoch | It was expected to fail, and now also shows that the bare timestamp is valid |
| `SimulateCommandTest` | Reads of regions replace the read of the whole tree | The audit checks that the regions are complete. No count proves that the reads cover every node. The fault tests keep the whole read |
| `AcceptQueueTest`, `WebAssetsTest`, the tests of `tree`, `PageReaderTest`, `MigrationScriptTest` | Cases of the former HTTP server and storage layouts | They tested deleted code. `RandomTreeTest` writes the former layouts and migrates them |
| `link.test.ts` | It ignores requests to `/peer-failure` | They carry no sync |
| `ConcurrentSaleScriptTest`, `SyncMessageScriptTest`, `RepeatedImportTest`, `ForgedClaimTest`, `ForgedWaitingWorkTest` | The setup follows a changed contract or layout | As strict |

## What cannot be detected

- **A lost timestamp without its epoch.** The argument holds. The same request is a valid read of the new epoch.
- **The resend of an SDK before 0.4.0.** It is false for SDK 0.3.0, which sends the epoch and timestamp of each commit in a receipt. The server no longer parses that field.
  Using its timestamp as an upper bound of the claim would fix it, and needs a change of the contract and the checker. It is a known issue, found by reading.
- **Names that look the same.** A stored name in a mixed form still gets an NFC sibling. `mergeWithChildren` compares names by their bytes, and so can also put NFC beside NFD. Both are a known issue.
