# Resends reopened or ended an ensured node against later offline work

Found by [a model's testing of the restore fixes](pending-work-before-seen-resends.md).

**How it showed.** A pending delete returned first, and a resent `ensure` that its view had shown reopened the node. Or a pending `ensure` returned first, and a resent delete ended the empty node.

**Causes.** The guard of an `ensure` looked at later resends, and not at successors. An `ensure` of a live node writes no version, so it is no successor.

**Fix.** A resent `ensure` has no effect if a successor has ended its node, unless its transaction has an `insert`. The base is only a claim, but all that it can suppress is an empty node which
its author may delete.

**Cost.** A later resend that inserts into that node without ensuring it now waits in the inbox, as under any deleted parent. It had committed, and left the node reopened.

**Failed attempt.** A pending `ensure` of a live node stored a reference from the node to itself, and a resent delete failed on that successor. That passed `pendingEnsureSurvivesAResentDelete`,
and broke a history that ends right today: a delete, an order that ensures the node again, and the pending `ensure`. The delete failed for good, and the acknowledged order waited for it.
`SuccessorScriptTest.pendingEnsureDoesNotBlockAnOrderThatReopenedItsNode` holds that case. The delete cannot tell the two histories apart, so it must commit. A fix has to reopen the node after it,
by a version that belongs to no operation.

**Second failed attempt.** A pending `ensure` waited for the delete if its node had been live since the backup, and its transaction neither used that node nor had an `insert`. The node then survived,
and the trees of `SuccessorScriptTest` stayed right. But a redundant `ensure` waited for a delete that had never happened, and held back the debit in its transaction.
To tell the two apart, an `ensure` would have to record whether its view lacked the node. That new field was not built.

**Open.** The pending `ensure` before a resent delete, and the `ensure` of an order that was later moved out. The order needs its parent, so it reopens it, and the parent stays behind empty.

**Test.** `SuccessorScriptTest.pendingDeleteSurvivesAResentEnsure`, which failed without the fix.
