# Code review

This is a model's review. The model wrote none of the code before it began. It then wrote the fixes
below, which [another model reviewed](#review-of-the-fixes).

## Server

It read the packages `tree`, `download`, `rpc`, `shard`, `retention` and `sync`, the coordinator, and
parts of the evaluator, for what a single-threaded simulation cannot show: races, stalls, leaks and
input that the SDK never sends.

| Finding | Evidence | Outcome |
|---|---|---|
| A device that chose the nonce of an existing node's insert made that node count as new. It could edit or delete an ancestor in its partition without a grant or a guard | A script committed the delete of a territory with a grant on one account | Fixed: the transaction is `invalid`. `AccessScriptTest` |
| `expectChildren` committed although its children had ended, if the same upload reopened the deleted parent | A seed, then a script | Found and fixed at the same time by the simulation's author. `SubtreeScriptTest` |
| Each read that timed out behind an in-doubt lock stayed attached to it, with its exception. Retrying devices would fill the heap during a long loss of a majority | Reading | Fixed. `ReadGateTest` |
| The cache of download steps did not weigh its keys' scopes, which can have 10,000 paths | Reading | Fixed. `StepCacheTest` |
| A home key is not bound to a subject. A device that knows another's transaction ID can name it as its predecessor, and those writes then count as seen. It still needs its own grants, current or recorded | Reading | Fixed later by [a store secret](store-ownership.md) |
| A queued upload has no timeout. While every running upload of a home shard waits for another shard, the last of 256 can wait 160 s | Reading | Fixed later: it fails after 10 s. `ShardRouterTest` |

These suspicions were wrong:

- **A cache can be newer than a reader's cursor.** It can, but an entry counts only while no later
  batch has written its slot, and facts carry the reader's lower batch number.
- **A rename leaves the name cache stale if the edge has no record of its own.** Every header change
  writes the old edge as absent.
- **Pruning hashes a pruned transaction again, so that a resend is `ID_REUSED`.** The position of the
  pass is in the same log entry as the chunks.
- **Skipping the probe of a shard that the upload prepared on misses a commit.** The prepare is
  logged after the request arrived, and its proposal exceeds the shard's clock.

## Speed changes

| Change | Checked | Outcome |
|---|---|---|
| Compressed chunks of transactions; packed locks and facts; unparsed forwarding | Resends, pruning, and the threads of an attempt | No finding |
| Sold-out counters are shared without `otherwise` | Every order of the holders, and holders that arrive later | No finding |
| One holder with an effect shares a counter with those that always fail | A holder whose effect is applied but whose lock is not yet released | No finding |
| Bulk threads have a higher nice value | Which threads inherit it | A commit or scheduler thread whose first task came from a bulk thread kept the lower priority for good. Fixed: all threads start with their pool. `SystemEnvironmentTest` |
| The segmented Raft log | Torn tails, recycled files, a crash between each two steps of a rotation or removal | No finding. Damage inside the last segment looks like a torn write, so only the rejoin rule protects the entries after it |

## Checker

It read each change in [the simulation's list](deterministic-simulation.md#changes-to-the-checker)
against the rules in `docs/concepts.md`. It found none that accepts a commit or a snapshot that those
rules forbid. Three accepted too many failed verdicts, and each now has a test that expects the
violation.

| Accepted | Now |
|---|---|
| `GUARD_FALSE_AT_BASE` for a guard that held in the author's view, if an unseen delete had ended its node | Only a guard on a value can be false with the predecessors' effects too |
| Any unseen write to the field that decides an `otherwise`, as the conflict | The write must have changed the value |
| `NOT_AUTHORIZED` on an own order that a merge had forwarded, which was the bug that lost orders | A violation in the same transaction. In a later one too, if the parent that the insert named existed and was granted at the base |

The checker still accepts more than it must in two cases. It does not check that the write behind an
`otherwise` moved the value toward the bound. It accepts as a cause whatever blocks any possible
forwarding path, not only the path that was taken.

One seed showed the opposite error, which was fixed later. The author moved a subtree out of a node and
deleted that node. The move was refused, but an unseen move had taken the subtree out, so the delete
committed. The checker then counted the subtree as ended in the author's view, and reported a
correct `expectChildren` inside it.

With the stricter checker, seeds 1 to 3,000 passed shortly before eaee1ab, and one of the seeds 3,001
to 18,000 failed at eaee1ab. In that one, 5945, an `ensure` depends on a failed predecessor that was
to reopen its merged parent, and the checker forwards it instead. That involved none of
the three changes, and was fixed later.

## Use as a new user

On a local cluster, these behaved as documented: every device request and operation shape, about 30
bad requests, a byte order mark and CRLF, the `curl` example, a restricted token, the `transactions`
and `devices revoke` commands, `cluster start` after a kill, after a wiped data directory and after
an older copy of one, and `simulate` with `smoke.json`.

| Finding | Outcome |
|---|---|
| `docs/concepts.md` said both that a merge of a deleted node is refused and that it has no effect | Fixed: it has no effect |
| It said that a pin ends after 90 days without a sync. It ends after 90 days without advancing | Fixed |
| The checker's comments cited a document that is not in the repository | Fixed |

A search for repeated code found declarations and constructors, and no logic worth merging.

## Review of the fixes

A second model read each fix above, and the checker changes of 66c7723. It had written none of them.

| Fix | Finding |
|---|---|
| A nonce that is part of an existing node's ID | Incomplete. It saw only the nodes among the facts. One in another partition, such as the holder of a name or an ancestor, still counted as new, and the upload ended in an internal error on every resend. Two `curl` users with the nonce 1 would meet it. Fixed: the evaluation asks for that node. `StoreOwnershipScriptTest` |
| Timed-out reads | No finding. Completions run as later tasks, so the map does not change while it is iterated |
| The weight of scopes | No finding. The largest scopes stay below the range of `int` |
| Threads start with their pool | It missed the HTTP layer's codec pool, which now does the same. Found by reading, with no test |
| The three stricter checks | No finding |
| A failed delete resets the value in the view | Follows from "`ensure` opens a new validity interval with no fields" |
| A later `ensure` ends an alias | Follows: the author's ID then names a real node |
| A delete leaves the descendants of a node that had moved out known | Follows: the known state has the effects of commits, and there it had none |
| A failed move out needs no `dependsOn` if the author deleted an ancestor of the destination | Too loose by one case, an ancestor that was reopened before the destination came below it. Made stricter |

Two comparisons with the contract changed the product:

- **A `merge` of an ended node** was refused if its target had ended too, as when both duplicates were
  in a deleted territory, or the same merge had committed and its target was merged again. The contract
  gives it the guard of `delete`, so it now has no effect. The checker had the same error, and also
  allowed a refusal for any merge of a deleted node; it now demands the commit.
- **Base inheritance** was [too narrow](device-store.md#what-inherits-a-base).

## The changes after 9282ed7

A third model read every change to the code of the server, the SDKs, the checker and the fault tests
after that release. It had written none of them. It looked for wrong answers, races between real
threads, unbounded memory, and old data that no longer opens. It found no wrong answer and no loss.

| Finding | Evidence | Outcome |
|---|---|---|
| Back-office replies counted in the downloads' half of the request memory, even after their rejection. A few large ones made every download on the node fail with `OVERLOADED` | A failing test | Fixed: they have their own three eighths. `AdmissionTest` |
| An ID filter that did not fit its budget read all of its hash records every 5 s, through the block cache | A failing test | Fixed: it counts them once. `KeyFilterTest` |
| A copied live reference committed although an unseen delete had ended its target, in the server and in the checker | Reading, against the table of guards | Fixed by its author: only a seen end is exempt. `MergeScriptTest` |
| The simulation's store ignored `putNew`. On a real store, a wrong use brings a deleted value back | Reading | It now checks the precondition. No wrong use was found |
| `DiskFaultTest` tore the largest log file, which with zero-filled files need not be the last | Reading | It damages the last segment that has records |
| `FieldConflicts` had four jobs in 540 lines; four methods of the local cluster had no caller | Reading; a count of names | Split; deleted |

These suspicions were wrong:

- **The ID filter can hide a key.** A hash is added before its key is written, and reaches the disk in
  the same file. A load writes the buffered hashes before it reads the records, and gets later ones directly.
- **A snapshot's deferred cursor can see a later write.** The flusher opens it while it still holds
  the flush lock, and a range delete takes that lock.
- **A patched page can miss a field.** The page, the range before it and the range after it cover every
  last change, and a header change in either range rules the page out.
- **An early probe can be too old.** The promise concerns commits acknowledged before the sync began.
- **A restore target can create its own idempotency secret.** It rejects the request until the restore ends.
- **A fork can wrongly count as later than a rollback.** A replica that has caught up holds every entry
  that was committed before, so a fork above that index is later.

### Is the checker as strict as before?

Several changes accept more causes, and the monitor of checked guards has new exemptions. Each follows
from the contract, but reading cannot show how much else it admits. So both checkers judged the same
histories of the new server.

The checker and monitor of 9282ed7 passed seeds 1 to 300 with faults and 1 to 1,500 of the conflict
scenario, at 7d130ce. No seed of the test suite depends on a looser rule.

Then each failed verdict of 250 conflict seeds was falsified in up to eight ways, one at a time:

| Falsification | Histories | Old checker accepts | New one | After the fix |
|---|---|---|---|---|
| Another committed operation as the conflict | 12,438 | 236 | 247 | 236 |
| A dependency on another failed predecessor | 8,870 | 405 | 405 | 405 |
| `invalid` in place of `refused` | 3,273 | 74 | 74 | 74 |

The 11 additional ones were `NODE_ENDED`. The checker had begun to accept a delete on a forwarding path
behind an unseen merge, where the contract names the merge. It rejects that again (`IndirectCauseTest`),
and the two checkers now agree on every one of these histories. A guard often has several true causes,
so an accepted falsification need not be wrong; those that both accept were not examined.

The comparison was repeated at 5bafae5, after the last changes to the checker. Of the same 24,581
histories, the new checker accepts one that the old one rejects. In it, a merge depends on the failed
predecessor that was to insert its target, which is a true dependency. The rarest new clauses came from
far more seeds than these, and were judged by reading alone.

The model also read the two fixes of forks (00a07e1 and e3b2683) and found no fault. The flag `is_copied`
is durable before a trim, because a range delete flushes first. A store that 9282ed7 left in the middle of
a trim lacks the flag, and is not protected.

`ClusterCommandsTest` now waits until the joined node reports a replica. Its assertion is unchanged.
The upgrade runs of [the promise review](promise-review.md) changed to the released SDK. That is the
right client for the released server, but the model read only the description of that change, not the harness.

`RestoreScenario` now follows page tokens. It compares the same nodes as before, and no promise says that
they fit one page.

### Left alone

- The monitor no longer checks a guard on an ensured node's field if the view can have skipped a write to
  it, nor a taken name or a cycle after an own move from an older view. That is looser than before, and the
  falsifications do not measure it.
- The simulation has no ID filter, no tiers and no spare log files. Only tests on real files cover them.
- The indexes and filters of flushed files are outside `storageMemoryMegabytes`.
- Each `POST /v1/transact` with a new key also looks for the key's ID of the last release, so it needs one more shard.
- The report's commit gap omits a gap that lasts until the end of the storm.
- The three device stores repeat their delegations to a replica. Merging them would save no logic.
