# After a restore, `add`, `max` and `min` on one field changed their order silently

Found by a model's run of a variant of `ReorderScenario`. One device also held pending work at the restore, and the tree was compared with that of the same seed without a restore.
Of 15,000 seeds, 24 differed with an empty inbox. Eleven had this bug, and five had the one of own waiting work, below. In five, a live reference was forwarded by a merge that had followed it, as its verdict
reports. Two have [an empty ensured node](resend-undoes-pending-ensure.md) too many or too few, and one used [the ID of a merged node](order-follows-seen-merge.md).

**How it showed.** A field had 10. A commit applied `max 12`, and a rep who had seen it added 5 offline. The rep returned first, the resend changed nothing, and the field had 15 for 17.

**Cause.** A resend failed behind a successor only if it would change the current value. That holds for a successor's `set`, but a relative write keeps the effect of what preceded it.

**Fix.** A resent write fails behind a successor's `add`, `max` or `min` of another kind. That also covers a `set` whose value the addition happened to reach.

**Cost.** That resend needs a person, also if it had changed nothing at first. A field with one kind of write is not affected.

**Test.** `SuccessorScriptTest.resentMaximumIsNotDroppedBehindAPendingAddition`, which failed without the fix.

**Own waiting work.** A pending `add`, `max` or `min` also overtook another kind of write in the device's own waiting work. That work's retry now fails behind such a [follower](retry-overwrites-own-edit.md), and waits for a person.
`SuccessorScriptTest.maximumFollowsAnOwnWaitingAddition` failed without that. Recomputing the field was rejected on paper: with 10, two waiting `add 6` and a `max 20`, each addition alone changes nothing, but the result is 22.

**Failed attempt.** The server made the `max` depend on the waiting `add`. It has no guard, so the SDK retried it at once, without that predecessor, and it still committed first.
Both SDKs and `retry-base-lost` would have to hold it back. For an `add`, that would hold up each later order on the counter.
