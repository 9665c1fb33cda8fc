# A rep's own merge reaches a node that was moved into a reassigned account

Found by a model's testing of [the fix for old merges](own-merge-bypasses-grant.md), on real processes. [Fixed since](../recovered-work.md#grants-and-causes).

**How it showed.** A rep of `/west` had `/west/scratch/secret`. The office moved `/west/acme` to `/east`, and then `/east/secret` into it. On the old base, the rep merged
`/west/scratch` into the account. An `add`, an `insert` and a `move` that named the rep's own node then landed on `/east/acme/secret`. An `insert` that names that node itself is `NOT_AUTHORIZED`.

**Cause.** The grant at the base allows the merge. As a merge above the base, it then replaces the grant on the target, as docs/security.md says. That rule is meant for the merges of others.
The rep needs the node's name and a pin from before the move, which `devices retire` ends.

**Attempts.** Two rules were coded in `NodeResolver`. Each denies the access, and each rejects the offline order below, which commits today.

1. A merge by the work's own author replaces no grant. Two subjects could also still do it together.
2. No merge replaces the grant on a target below the survivor whose parent has changed since the base.

The order: a rep's tablet queues an `insert` and a bounded `add` on `/west/duplicate/orders`. The office moves `acme` to `/east`, and merges
the east's record of that customer into it, which brings the child `orders`. The rep's phone, offline too, merges `duplicate` into `acme`, and uploads first.

**Why no rule tells them apart.** In both histories the subject names only nodes that it could write at its base, its merge is authorized at that base,
its stores have downloaded neither change of the office, and the target has never been under its grants. The operations are the same too, because an order
inserts, adds and tests. The office can bring the child by a move or by a merge in either. Only the reason why the two children have one name differs, and the
server does not see that. A rule on who created the named child fails as well: the rep's own earlier order can have inserted `orders`.
So a rule that denies the forwarded work sends such an order to the inbox.

Denying the merge would not close the gap: the rep can merge before the reassignment, under a current grant, and hold another store's pin back. That was not coded.

**Test.** `ForwardingGrantScriptTest.deniesWorkThatAnOwnMergeLeadsToANodeThatWasNeverGranted`, which is expected to fail.
`forwardsOrderThroughOwnMergeToAParentThatTheReassignedAccountGained` has the order, and fails with either attempt.
