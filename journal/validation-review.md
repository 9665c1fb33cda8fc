# A model's review of validation

A model that had written none of the code reviewed the checker, the simulation and the evaluator. It
had about half an hour, on a machine that was overloaded, so all times below are single noisy runs.

## Wrong histories

`ForgedHistoryTest` began with 17 directed histories, and the checker passed 10 of them. A second
batch of 3 passed too. The computed verdict was never the weak part. Most holes were in what the checker
took from the device on trust.

| The checker passed | Why | Now |
|---|---|---|
| A replayed `set` with a fresh observation, which overwrites unseen data | Without a matching original, the display check was skipped | Rejected |
| A retry that replays one addition twice | The same | Rejected |
| A retry that drops `is_replayed` and keeps the stale observation of a `set` | It looked like a consent | Rejected |
| An order that is invalid at a timestamp below its base | Every invalid verdict was exempt from that check | Rejected |
| A commit above the backup that its store never resends | No check | Rejected |
| A commit resent as failed; a refusal resent as not failed | `failed_nonces` was trusted | Rejected |
| A commit under a token that was issued later | Any token of the author counted as possibly recorded | Rejected |
| A dependent verdict that reveals a redacted conflict | Only its predecessor's conflict was checked | Rejected |
| A retry reported as a dismissal | The flag was not compared | Rejected |
| An older cause of a broken bound, without any concurrency | The shared lock was always assumed | Rejected |
| A commit under a grant that was withdrawn before the base | Any earlier token counts as possibly recorded | Open |
| A recorded view with a value that nobody wrote | Views are trusted | Open |

I tried to close the last one by comparing each view of the whole tree with the base plus the pending
work. It reported 7 of 300 conflict seeds. In those that I read, a clone had committed pending work, which
the view then shows twice until the verdict arrives, or the work could not apply and the contract does
not say how it is shown. With those cases excluded, seeds 78 and 472 still differed, both behind work that
had committed above the base. I did not find out why, and left the comparison out.

`VerdictMutationTest` changes one verdict of a recorded run in 18 ways. Of 311 mutations on 20 seeds, one
passed. A restore can cut off a transaction without a verdict, and later differences in that epoch are
only counted as unconfirmed. The test accepts that count as a detection, and passes on its 10 seeds.

The display check alone rejects the unseen overwrites and endings that I tried: of a fallback, of a debit
under a `mergeWithChildren`, of an order that a refused delete hid, and of an order in the backup. For
the effects of a failed transaction it checks only the copies of an earlier SDK's merge. The comparison of
replicas with the model covers the others.

## Planted bugs

Each ran against 300 conflict seeds, the sample of short histories, the resend seeds and the scripts.
The seeds with faults failed without a planted bug at that commit, so they were not used.

| Bug | Caught by |
|---|---|
| A replayed write accepts the new value | Conflict seeds |
| A mispredicted fallback counts as predicted | Conflict seeds |
| No check for unseen namesakes | Conflict seeds |
| Clause (c) ignores own placements | Conflict seeds |
| References are read from the base, not the effective base | Conflict seeds |
| A lost verdict makes no lost view | Conflict seeds |
| A name slot is not rolled back | Conflict seeds |
| The stored subtree of a moved node is not read | Short histories |
| Clause (c) ignores failed moves | Scripts only |
| A merge's copy does not register its references | Survived; now `MergeCopyScriptTest` |
| The view's copy lacks its fields | Survived; now `MergeCopyScriptTest` |
| Reopening an ensured node takes no exclusive lock | Survived; now `ProtocolScriptTest` |
| A withdrawn grant is not limited to own writes | Survived; now `WithdrawnGrantScriptTest` |
| The view does not list a moved node | Survived; now `SubtreeScriptTest` |
| The view keeps the mark of a move that it rolled back | Survived. It lists only a node that it displays as discarded, so nothing unseen is lost |

## Long transactions

Seconds for one upload on the simulated cluster.

| Transaction | N | Before | After |
|---|---|---|---|
| N deletes | 32,000 | 4.1 | |
| `mergeWithChildren` of N plain children, namesakes, ensured children | 32,000 | 2.3, 4.8, 7.3 | |
| N `mergeWithChildren`, then N deletes | 8,000 | 23 | 2.3 |
| N merges of an earlier SDK | 8,000 | 3.9 | 0.7 |
| N sets of one field that observed nothing | 32,000 | 31 | 0.7 |
| A delete of the target of N own references | 32,000 | 22 | 2.9 |
| A delete of N targets that one node references | 8,000 | 28 | 1.1 |
| N renames of one node | 8,000 | 8.3 | Still quadratic |
| N times `ensure` and `delete` of one ID | 8,000 | 30 | Still quadratic |

The fixes are an index of the failed and mispredicted operations, a search that continues where it
stopped, one read of each source of references, and rounds that double in size. The last two rows remain
because each operation copies and scans all headers of its node, and headers are never pruned.

Reading the evaluator, I found no way to lose an order, commit a failed effect or block a queue.
