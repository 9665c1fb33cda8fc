# One rule for recovered work

## Problem

After a restore, devices return in any order. Release 0.3.0 [recomputed](resend-order.md) each resend into its original position, with signed receipts and about
forty special cases. Of 92 known issues, 40 concerned restores, and seven of those were wrong values. Each fix had added a case that the next report broke.
Every ordinary commit paid too: two HMACs, and for a delete a read of its former children.

## Decision

Nothing is recomputed. Recovered work stamps its writes with its position in the lost history, and an operation that would land on top of a successor's write waits.
[The contract](../docs/concepts/validation.md#after-a-restore) went from 1,936 words to under 600. The first commit deleted 2,942 lines and added 1,344.
The rule came from a [model](recovery-model.md). These parts differ from it, or were not in it.

| Question | Options | Choice |
|---|---|---|
| The order within a store | The device sends its outbox sequence, or the server uses the timestamp of the upload's verdict | The timestamp. A store uploads in queue order, so the two agree, and it also exists for the outboxes of earlier SDKs |
| Who decides that work is recovered | Each SDK, or the server | The server, once. Calling all work of an earlier epoch recovered was simpler still, but a restore that loses one second would then forbid amendments for a whole day's refusals |
| Pending work behind a resend | Always recovered, as in the model, or only if a predecessor waits, is missing or gained a fallback | The latter. Behind repeated predecessors it has seen only its base and its own store, so nothing that precedes it can still arrive |
| Waiting work at a further restore | Judged again, as in the model, or failed like a refusal | Failed. The lost history can hold its dismissal and the order that replaced it. It keeps its claim, so a person's retry is still checked |
| How a person skips an operation | A flag on the operation, a list of indexes, or omission | Omission. Views, the feed and `Chain` would each have had to learn a flag. The server matches the retry against hashes of the waiting operations, which also finds amendments |
| A waiting retry | An inbox entry of its own, or the entry of its first attempt | The first attempt's. Its nodes have that attempt's nonce, and only that `resolve` keeps the work from committing twice. A marker in place of the resolution names the waiting attempt |
| The stamp of an `ensure` of a live node | A header, or the self-reference that a merge leaves on its survivor | The self-reference. Each live header of an ensured node opens a validity interval |
| Grants of a lost commit | Keep them, or authorize as always | As always. A claim is unsigned, so it must confer nothing. An order for an account that only lost work had put in the territory now needs a person |

A stamp's stored form omits the home key and sequence where they equal the writer's. The stored first commits of 0.3.0 then parse as stamps without a migration.

## Wrong guesses

- **"Unchanged" is safe whenever the base is at or below the cut.** It is not, if an acknowledged move out of a subtree now waits: the chain does not count it as pending,
  and the following delete would discard the child. So such a predecessor loses the view.
- **The claimed timestamp tells which cut lost it.** The scan for successors began at the highest cut below the claim. If the next epoch's clocks start lower, that is the second cut, and a
  successor from the second backup was missed. The scan now begins at the cut of the work's epoch.
- **A dismissal needs no order.** One that was pending at the restore ended a resent retry that waited, so acknowledged work was in no inbox. The first fix compared only the dismissal's base
  with the waiting verdict. That stopped the office's new dismissals too, because an office device lists the inbox beyond its base.
- **Forwarding needs only clause 4.** Lost work had reopened a merged ensured node, and an addition to it returned first and followed the old merge to another account. 0.3.0 had a rule with
  timestamps for this. Now such a merge forwards no recovered work at all. Plain merges of ensured nodes are rare, and the rule is one sentence.
- **A merge only reads its survivor.** A late rename of a namesake carried off the orders that a later merge had combined into it.
- **The old verdict of a waiting retry is enough.** 0.3.0 stored nothing that leads from the first attempt to such a retry, so after the upgrade a person's retry inherited no claim, and added on top
  of a later `set`. A backup written by 0.3.0 showed it. The shard now looks through the work's failed retries if there is no marker.
- **A merge does not depend on its survivor's children.** A later merge of a namesake returned first, and the resent merge copied a child that it had combined.
- **Waiting for a reopening is enough.** The converse also happens: an addition that the merge had forwarded waited, a successor reopened the node, and the retry added there. 3 of 24,000 seeds showed it.

A model's scripts and seeds found all but the first and the one about 0.3.0, within half an hour of the first landing. The model of the rule lacks those features.

## What waits that 0.3.0 committed

- An edit of an uncarried field, a delete of a partly carried subtree, and a merge of a referenced node, if the base is above the cut. Accepting "unchanged since the cut" there was considered.
  For a delete it is unsafe: a lost move can have taken a child out.
- The earlier of two writes of one field that return in the wrong order. Usually it already waits for its observed value.

## Measurements

`ResentOrderRateTest` runs the real server and SDK in the simulation, with the example app's rules: an `allow` list, bounds, a seal and a `copyOf` of the price. Each rep loses one sync of 25 orders
with three lines, on products that follow Zipf's law. After each sync the office counts a stock or changes a price, by the same law, and ships an order. Its edits are lost and resent too, which is
the worst case: an archive keeps the office's JSON transactions.

| Reps, runs | Products | Resent orders | Wait | New fallback | Office edits that wait |
|---|---|---|---|---|---|
| 40, 5 | 1,000, with ample stock; the office picks any alike | 5,000 | 0 | 0 | 11 of 400 |
| 40, 50 | 200, with scarce stock | 50,000 | 0 | 11.7% | 843 of 4,000 |
| 150, 1 | The same | 3,750 | 0 | 24.2% | 67 of 300 |

The first row was too easy, and was replaced by the second. An order seldom waits because a count that followed it waits first: its observed value lacks that order. But a count that waits
withholds its restock, and that is where the new fallbacks come from. In the last row, 1,160 orders were waiting once all devices had returned, and the server's retries then committed all of them. A run with 300 reps read the devices while those retries were
under way, and so gave no result. To repeat a row, run the test with `-Dnomadtree.repCount` and `-Dnomadtree.runCount`.

## Operations of earlier SDKs

A review listed about 170 lines that served only old programs. Reading their callers showed that three of the branches also serve today's:

| Branch | Result |
|---|---|
| A delete without a hash | Stays. The importer sends these. Only the allowances for own placements went, so such a delete behind own inserts needs consent |
| `expectChildren` without a hash | Stays. Both SDKs send it for a node that they do not carry |
| An `expect` of a pin without its timestamp | Stays, for the same reason. When it is replayed, any write above its base now fails it, which closes the missed renewal |
| A merge without a hash | Needs consent. That replaces the two checks for merges that SDK 0.1.0 had expanded or misread |
| Hashes without timestamps or abbreviation | Deleted. The history decides, and a retry needs consent |
| Several leading resolves | Invalid unless each but the last is a retry |

## The report of unobserved writes

A computed balance and a last-order number upload the same bytes, so the server cannot refuse only the first. The verdict now lists what replaced unobserved data. For edits that is free.
A delete has to hash its whole subtree even when the history has proved it safe. In 0.3.0 each delete did that for its receipt once a backup had run, so it costs nothing new, but it is the one
saving that the end of receipts does not bring. A flag from the SDK that says whether the view carried the whole subtree avoids the read, and [was built later](slower-features.md).

## Grants and causes

- **A refusal named a merge that had only forwarded.** The search added the existence of every node that the operation named. The report was about a `repoint`, but a `move`, an `insert` with a reference,
  and an edit of a deleted node had the same fault, and `MergeScriptTest` even asserted it. The search now adds only the nodes that the failed guard depends on.
- **An own merge reached a reassigned account's new child.** The second attempt of [that report](bugs/own-merge-enters-reassigned-account.md) is now the rule. Its honest order goes to the inbox.
  A node counts if it was below any survivor on the way, or a later merge with children would stop orders that commit today.
  The first version still stopped an order behind two merges, because the ID of its ensured parent counted only the first survivor. A seed found that. The first script for it passed without the fix,
  since the order's own `ensure` had created the parent, which needs no grant.
- **A missed redirect [showed its target](bugs/missed-redirect-reveals-target.md).** It now needs a read grant on the source. The office's retry has one, and so still gets the redirect.
- **A withdrawn grant on the root covered nodes that were created after the base.** The check skipped the path for such a grant. A restore seed found it, because a lowered base makes later nodes common.

## Retries and dismissals by another store

A model's reading of the rule left four suspicions. Each became a script in `WaitingRetryScriptTest` or `LostReplyScriptTest`.

| Suspicion | Result | Fix |
|---|---|---|
| A backup omits the marker of a retry whose first attempt has not returned | True. After a second restore a pending dismissal ended the acknowledged retry, and the inbox was empty | Markers had travelled with the chunk of their first attempt. They now have a span of their own, as plain entries, since pages are restored in any order |
| Found with it: a resolution during the backup replaces the marker | True. The restored work had no claim | A resolution keeps the marker's fields, and the backup removes what lies above its timestamp |
| A waiting retry of 0.3.0 by another store passes on no claim | True. The entry was not listed as waiting | `RetryLinkMigration` also sends these to the first attempt's shard. It runs in the background, so a retry in the first seconds after the upgrade or restore can still miss the claim |
| The server retries a dismissal of committed work without end | True, and also of a retry. The server's retry has the current epoch, and so got `NOT_FOUND`. The retrying device also listed the committed order as waiting for good | One predicate says whether a `resolve` predates the restore. The device gets a resolution that names the first attempt |
| A commit whose reply was lost gives a wrong value | Only the order can differ, see below | None |

Writing the migrated marker under the resolution's key would have saved a key space, but without the lock it could replace a resolution, and the work could commit twice.
Markers in an append-only key space would replace both special cases, and also cover a marker that another marker replaces during a backup. That changes the archive's log and was not built.

Two gaps remained, and a script reproduced each.

| Gap | Fix | Rejected |
|---|---|---|
| A retry overtakes the background migration | An upload with a retry waits until all shards have sent their links. Only the root's shard asks them all, and each shard logs the answer, so a later retry needs no other shard | Holding all uploads: a shard that is down after a restore would stop the whole fleet. `UNAVAILABLE` from the evaluator: it fails the first retries after every restore |
| A second marker replaces the first during a backup | A verdict that replaces or deletes a record keeps the old one under its own timestamp. A backup reads the record as it was at its timestamp. This also keeps a dismissal that a resend undoes during the backup | A list of earlier markers in the record: a device could make it grow without limit. Deriving all markers again after a restore: the retry's shard cannot tell whether its author may resolve the work |

The second gap needs two retries that each committed in a lost history, and so two restores. Any other retry inherits the claim and writes no marker.

**A lost reply.** The store uploads the same bytes whether its request or the reply was lost, so the server must give both one verdict, and that is right for the lost request.
A later `set`, delete or edit that observed the write lacks its observation, waits, and commits behind it. A `max`, a consent, or a write whose observed value matches by chance commits first:
`add -1` and then `max 40` give 39 instead of 40. No fact is overwritten unseen, and nothing commits twice. A durable flag for "was sent" does not help. Each device that tries to sync during the outage would set it,
and all its orders would then wait behind any resent stock count.

The first script for the marker failed with the fix too. Its clerk carried no data, so the retry had never committed.

## A merge lost the mark on its survivor

Restore seed 205008 committed a resent `rename` behind a later `mergeWithChildren` into the same node. The claim in the checker's message suggested the order of epochs, which was a wrong guess.
A merge marks its survivor with a reference from the node to itself. This merge also copied an ensured child that had a live reference to the survivor. The index key of a reference is its target and its
operation, so the second write replaced the mark. The same mark makes an import's delete refuse a survivor.

The merge now writes the mark and the references to one target together. Joining them when the index is derived would also repair stored records, but not the index keys that earlier formats stored, and it would
cost every record a map. `SuccessorScriptTest.renameWaitsForAMergeThatAlsoCopiesAReferenceToItsSurvivor` fails without the fix.

## A view that had a lost verdict

Seeds 31000456 and 31001346 of `RestoreScenario` got `GUARD_FALSE_AT_BASE` for a guard that the device had checked. The device had uploaded without a download, so its base was below the cut, but its view
showed a commit with the verdict's redirects. The resend came before the merge, and was not forwarded. A view now counts as lost if it had the verdict of any resend. Comparing the redirects would need them in the claim.

## Epochs whose clocks were behind

A known issue suspected that a resend can miss a successor after two restores. `EpochOrderScriptTest` showed it in four ways. An `add -5` had committed at 100, and again at 15 in an epoch whose clocks were behind.
A `max 20` saw it there and committed at 20. After the second restore its origin 20 was below the claim 100, so the addition committed on top and gave 15.

| Option | Result |
|---|---|
| Advance the clock above each claim | Claims are unsigned, so one device could use up the timestamps |
| Start each epoch far ahead | No margin bounds a wrong clock, and two restores of one backup still overlap |
| Let work wait whose claim is in the future | All resends of such an epoch would wait |
| An epoch in each claim and stamp | Exact, but the cluster cannot order the epochs that were lost before a backup |
| The claim has the lowest timestamp, and the origin the highest | Chosen. With right clocks nothing changes. With wrong ones, some work waits needlessly |

Lowering only the claim is not enough: a later commit that is repeated below an earlier one would lose its origin. Work without an epoch also began its scan at the highest cut below its claim, and now begins at the lowest.

SDK 0.3.0 sends no claims, and lists an epoch only after a whole sync there. We first called its case undetectable, but its receipt has the verdict's timestamp, which now lowers the assumed first commit.
Counting all unclaimed work from the cut would need no receipt, but a rep's second edit of one field would then wait behind the first. Taking the receipt as a full claim was not tried: it lacks the fallbacks.

Seeds 361 and 375 of `RestoreScenario` had another cause. The server's retry has no device that lists the epochs, so for work of an epoch without a backup it scanned from the lowest cut, and met a stamp that the author had seen.
A waiting verdict now stores its cut.

## 35,000 further seeds

At `9411072f`, 20,000 seeds of `ReorderScenario`, 10,000 of `ConflictScenario`, 3,000 of `RestoreScenario` and 2,000 of `ArchiveScenario` had four failures, and no silent difference in a tree.

| Seed | Cause |
|---|---|
| reorder 31009179 | A merge waited for the move of a node that had left its survivor. An evaluation lists a written node under every parent that it has had. Fixed |
| restore 31000456 and 31001346 | [A view that had a lost verdict](#a-view-that-had-a-lost-verdict). Fixed |
| restore 31000349 | One second after a restore, the timeline lacked a correction of the backup's. The scenario was wrong: that correction, of four days, lay between a step of the clocks and their return, which withdraws it. The scenario now exempts exactly those |

Seed 48000122 of `ArchiveScenario` at `58aadbcc` asked for a cut that a retention of 1 s had rightly pruned, and got a clear error. The scenario took a backup horizon of 0 for an unpruned log,
but a fault can end a base between its descriptor and its record. It now also counts the descriptors.

## Forwarding through a reopened node

Seed 70201606 of `ConflictScenario` fails promise 3 at `a484c070`. The server follows the contract and the checker does not. No data is lost or wrong: both expect the server's retry to wait
with `SUCCESSOR_CONFLICT` at operation 1, for the same delete. Only the conflicting operations differ, which are 1 and 2 at the server, and 1, 4 and 5 in the checker.

Two merges forward the parent of operation 2 to the child `a` of the merge target `/c`. A successor had deleted `/c`, and later work ensured `/c` and `/c/a`. By clause 3, an operation conflicts
with a successor that has ended a node which it is forwarded through. `NodeResolver.forward` checks every node on the path. The checker's `SuccessorSearch` checks the final target and
`Forwarding.passedNodes`, which holds only the nodes that are ended now, so it misses `/c`. The server skips operation 2, and stops at operation 3, whose parent it was to ensure.

In this script the gap changes the status too. The server lets the addition wait for the delete, and the checker expects a commit:

1. The office ensures `/east/survivor`, and a backup is made.
2. The rep commits an `add` on `/west/acme/contact`, and then a `delete` of `/east/survivor`.
3. After the restore, the office merges `/west/acme` into `/east/survivor`, without its children.
4. The rep syncs. The addition waits, and the delete commits.
5. The office ensures `/east/survivor/contact` and its parent, and the server retries the addition.

In a trial, `Forwarding.follow` also collected the live nodes on the path, and `SuccessorSearch` applied `checkUse` to them. The seed and the script then passed, and so did 500 seeds each
of `ConflictScenario` and `ReorderScenario` from 70201400. Only this seed among them reached the case. The checker of 0.5.0 has that change, and `ForwardedResendScriptTest` the script.

## A forwarded ensure and its namesake

Seed 80004389 of `ReorderScenario` had a silent difference, the first in about 55,000 of its seeds on the release's builds. An `ensure` under a merged account had adopted the survivor's child of that name, and added 1 to it. A later commit moved that child away.
After the restore the move returned first, so the `ensure` created a new child, which took the addition. The contract was incomplete: only `mergeWithChildren` conflicted with changes to a survivor's children, although a forwarded
`ensure` depends on them in the same way. Both now share that clause and its code. Comparing only children of the same name would make less work wait, and was not built.

## 300,000 seeds on the release

`e7fb10c5` ran seeds from 80000000 on: 171,700 small histories, 96,000 of `ReorderScenario` and 2,000 with rules, 24,000 of `ConflictScenario`, 2,500 each of the full scenario and `ResendScenario`, 500 of `RestoreScenario`,
400 of `ArchiveScenario`, 300 of `OrderScenario` and 100 storms. The first few thousand had run before the last fix. None had a silent difference. Of 42,175 resent orders, 28 waited for a person.

One failed. In conflict 80021370, after a restore, a store that had a copy used an ensured node whose creator, its own earlier transaction, had been refused. The node never existed, so the work rightly failed. But its verdict is
`GUARD_FALSE_AT_BASE`, although the device had checked that guard. A later reading of its history suggests this cause, which no script has confirmed.
The ensure had committed in the lost epoch, so the view rightly showed the node, and the later work did not count it as pending. The copy still had the ensure as pending, and uploaded it first, without a claim.
It was refused as ordinary work. A predecessor that failed without a claim does not make a view lost, and one that was not pending cannot be named. Release 0.5.0 [confirms and fixes that](bugs/refused-copy-hides-lost-view.md).
