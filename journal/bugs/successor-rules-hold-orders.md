# The rules for successors hold back orders that had committed

Found by a model's testing of 7df8df1f and a130696f, on separate processes with both SDKs. It ran the same histories on db25fc4d and on 4fd4f8c5.

**How it showed.** Twenty scripted cases ran with four assignments of devices, with and without a restore. A fuzzer saved about 20,000 transactions in 2,400 subtrees, with no, one or two restores.
Without a restore, no result differed. In the fuzzer, three more transactions waited in the inbox, all after two restores, and none of them had an `insert`. None was lost or applied twice.

| Work that now waits | Cause | Test in `PendingWorkGapScriptTest` |
|---|---|---|
| An order that uses the ID of an ensured node after its device has downloaded that node's merge. So does a person's retry that is pending at the restore, although its order predates the merge | [The server assumes a reopening](order-follows-seen-merge.md). An unchanged retry on the device presents the same pending base, and fails again. The inbox's retry commits | `pendingOrderFollowsADownloadedMergeOfItsEnsuredParent` |
| A resent order that was moved out of its parent, which an earlier transaction had ensured and offline work has deleted | [That `ensure` no longer reopens the parent](resend-undoes-pending-ensure.md). Without the `ensure`, the order also waited before. It commits after any new `ensure` | `resentOrderCommitsBehindAnEnsureThatAPendingDeleteSuperseded` |
| A resent order whose `max`, `min` or `set` had changed nothing, behind a successor's `add` | [The receipt does not say what the write changed](counter-writes-change-order.md). If both orders have the `max`, it also waited before | `resentOrderWithAnIneffectiveMaximumCommitsBehindAPendingAddition` |
| An order whose guard needs an edit that waits for earlier work. With `otherwise`, it runs its fallback | [The edit depends on that work](retry-overwrites-own-edit.md). Before, a waiting `add` was silently applied to the edit's value | `orderThatNeedsAnEditCommitsIfEarlierWaitingWorkNeverDoes` |
| After two restores, a resent `ensure` with a `move` or `add`, behind a delete or merge that was saved between them | A pending base has no epoch. That of the second epoch is above the receipt of the first, so the delete counts as a successor | `resentEnsureReopensANodeThatWasDeletedBetweenTwoRestores` |

**Open.** No fix was attempted. The rules stay, because each replaces a silently wrong tree with an inbox entry. An exact rule needs more data: whether the view had an operation's
node, the epoch of a pending base, and whether a write had an effect.
