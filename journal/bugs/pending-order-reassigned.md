# After a restore or a forced rejoin, a pending order lost its grant

Found by a model's load test of a restore, with 12 such verdicts, and then by the script `pending_order_reassigned`.

**How it showed.** A rep saved an order offline, and the office then moved the account to another territory. After a restore the order was
`BASE_LOST`, and each automatic retry was `NOT_AUTHORIZED`.

**Causes.**

1. A retry has a new base, after the move, and the pin has advanced to it.
2. The tree at a lost base is the backup, which lacks an account that was created or assigned since.
3. A forced rejoin lowers the base below a pin that it has kept.

**Fix.** The receipt of the first failure proves that a pin covered its base, with a signature over the work. Unchanged retries are authorized at
that base, by the grants that the device's record still holds, so `devices retire` ends them. The signed resends up to the lost base
also count as the tree at the base. After a forced rejoin, the original base counts if the pin does not cover the lowered one.

Keeping the pin back until the work is resolved was rejected: the pin would end, and take the grants of all later work with it.

**Cost.** About 25 bytes and an HMAC for each such verdict. `retry-base-lost` has no pin, so these orders wait for their device.
A store that first synced after the backup has no pin either.

**Test.** The first three tests of `PendingWorkScriptTest` with their parameters, of which three cases fail without the fix, and
`ForcedRejoinScriptTest.commitsAPendingOrderOfAnAccountThatWasReassigned`.

A receipt with a pinned base keeps the `pending_base` of the first attempt through a second restore, because that is the view which the author saw.
Raising it to the retry's base was tried and undone: it moves the tree on which the grants are checked, and the checker rejected it in 93 of 150 seeds of `RestoreScenario`.
