# A model's review of the witnesses and the copied bytes

A model that had written none of this code tried to break the changes since `addcaa23`. It found no loss and no wrong answer in the server.
It found gaps in the tests, and seven statements that were wrong or missing in the docs. All runs were on a busy machine.

## The promises and the doubts

| Path | Promise | Doubt | Result |
|---|---|---|---|
| Witness of a prepare or decision | 1 and 5: a proved entry is committed | The leader loses its disk after its offer, and rejoins before the entry arrives | The rejoin request closes the witness before it is answered. Both sides take their witness before the offer can exist |
| | | The call that follows a missing proof reserves its stock twice | A repeated lock is widened, not added |
| | | A finish reaches a new leader, which has no witness | It fails, and is sent again after the decision is applied |
| | | A split, backup, salvage or the archive sees a participant's effects without the decision | The decision is on two disks by then, and the coordinator holds its locks and its timestamps until it has applied it |
| The reply to the device | 1 | It precedes the last round | It still waits for the coordinator's and each writer's apply |
| Early confirmation | 4: a sync sees what was acknowledged before it began | A deposed leader serves the scan, and its successor the confirmation | The terms differ, so the scan is repeated |
| Sales that can only fall back | 2: the verdicts are those of the timestamp order | A restock commits below such a sale | The bound counts the increases of all holders |
| Fields that are stored once | 1: a resend gets its verdict | Pruning, an erasure or a split changes the record first | Each rewrites the transaction first |
| Copied downloads, named scopes, restores by the nodes | 2 and 4 | Read, and covered by the seeds | Nothing found |
| Deferred heads, the feed's stored bytes, the shorter timeouts | 1, 2 and the feed's order | Only run, not read | Nothing found |

## What the seeds reached

JaCoCo over 300 seeds of the full scenario showed that they run nearly every new line of the witnesses, the copied downloads and the shared fields. They missed these:

| Gap | Change |
|---|---|
| No witness ever failed to prove a decision | `StormScenario` drops the Raft messages of a node whose calls still arrive |
| Only the full scenario had distant nodes | A third of the seeds of restores, the archive, salvage, erasures, indexes and the back office have them too |
| No name had a second Unicode spelling | Every fourth seed of `ConflictScenario` has them. Before that, 2,550 seeds of four scenarios passed with such names |

| Planted bug | Of 40 seeds of `StormScenario`, failing |
|---|---|
| A participant finishes without a proof | 17 |
| A coordinator takes a prepare without a proof | 15 |
| A sale falls back although a restock is prepared | 29 |
| A scan counts whatever term was confirmed | 0. `ScanClientTest` now fails |

The first version of that scenario isolated a node half of the time, and made only 78 commits in a seed. Two short isolations give 140.

At `58a9253b`, 2,000 fresh seeds passed: 600 `full`, 120 `storm`, 900 `conflict`, 100 each of `reorder`, `resend` and `rules`, and 40 each of `restore` and `archive`.
So did 400 `conflict` and 30 `storm` with the server's changes up to `5ab9b03e`.

## Real processes

[The runs](../experiments/promise-review/README.md) had four nodes with TLS, an archive and a feed consumer. Each node was killed or paused about once a minute, and one returned with old and empty disks.

| Commit | Recorder | Between the nodes | Faults | Transactions | Violations |
|---|---|---|---|---|---|
| `7365e645` | The independent one, with a split, pruning, a backup and its restore | 20 ms | 20 | 3,980 | 0 |
| `e35f12a3` | `nomadtree simulate`, with rules and 504 devices | 20 ms | 9 | 25,453 | 0 |
| `58a9253b` | The independent one | Loopback | 12 | 6,563 | 0 |
| `58a9253b` | `nomadtree simulate`, as above | 20 ms | 19 | 25,650 | 0 |

Two earlier runs failed, both with an archive whose directory did not exist:

- The recorder took `"hasMore":false` for the end of the feed, and had no event. The feed holds back what is not archived, but the manual called that answer a proof of having every acknowledged commit. The manual was corrected.
  Answering `true` would make `feed` and `mirror` loop for as long as the archive is down.
- The simulator set its rules without an idempotency key. A resend committed them again, and the checker reported the commit that it did not know.

No run had a partition, a power loss or a wrong clock. The seeds have those.

## The checker

`ForgedNameTest` and `ForgedLostVerdictTest` have 40 new histories for the spellings, the receipts and the views with a lost verdict. The checker judged each as the contract does.
It does not compare a receipt with the verdict that the device had, as it does for a claim. That checks an SDK which no longer changes.

A resend of an SDK before 0.4.0 claims no fallback, so a backorder can commit as a sale. The changelog said only that such work waits more often.

## The rule in 600 words

| Clause | The shorter text said | It means |
|---|---|---|
| Rule 4 | No plain merge forwards from an ensured node | Only the merge of an ensured node does not |
| A claim | It has the lowest timestamp of any verdicts | Only if the work has committed |
| Work without a claim | "Earlier work", and any later epoch's start lowers its base | Work of earlier epochs, and only the epochs that its upload lists |
| A resent retry | It undoes a dismissal, and waits | Only if it meets one |
| To skip | Nothing | To omit the operation |

The section now has 596 words.
