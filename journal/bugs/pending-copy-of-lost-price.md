# After a restore, a pending order broke `copyOf` for good

Found by a model's load test of a restore, with up to 1,520 such verdicts, and then by the script `pending_order_price`.

**How it showed.** The price was 10 at the backup, 12 when a rep saved an order offline, and then 14. Both changes were resent. The order
and each automatic retry were `RULE_VIOLATED`.

**Cause.** The rule read the price at the pin, which lies in the lost history and shows the backup, and at the base of the retry.

**Fix.** For work whose base a restore has lost, each value that the source has had since the backup counts. A client could name any
of these times anyway, so the rule is no weaker. It also covers a price list that the operator imports again.

**Failed attempts.** Testing whether the pin lies between the backup and the epoch's first timestamp failed in the simulation, where the new
cluster's clock is behind the lost history. Skipping the rule for such work would let any device name any price.

**Cost.** A copy that matches neither timestamp takes a shared lock on the source, and two more rounds. Not measured.

**Open.** If a second device's later change of that price returns first, the earlier change has no effect, and no version holds its value.
Only the transaction log does, which has no index by field. The order then needs a person.
`RuleScriptTest.pendingCopyCommitsAlthoughTheResendOfItsPriceWasSuperseded` is expected to fail.

**Test.** `RuleScriptTest.pendingCopyOfALostPriceCommitsAlthoughThePriceHasChangedAgain`, which fails without the fix.
