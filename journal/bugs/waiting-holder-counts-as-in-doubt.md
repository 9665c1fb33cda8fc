# A holder that waited on another shard counted as in doubt

Found by a model, testing the area of hangs and starvation: `stalls/waiting_holders_starve_one_lock`.

**How it showed.** 60 reps took turns on an account's balance, and each order also checked a price on another shard. A `set` of that price had no verdict after 60 s.

**Cause.** An order kept the price's shared lock while it waited for its turn. So some holder was always over 1 s old, which the lock table took for a failed coordinator. The `set` failed at once, and left no claim.

**Fix.** A holder is in doubt if its coordinator does not answer the polls, or if it outlasts its own lock timeout by 3 s. The timeout of an ordered attempt grows with its upload's age, so the `set` outlasts the holders. See [fair locks](../fair-locks.md). No attempt failed.

**Cost.** Later orders for the product wait while the earlier ones drain. A request behind a slow holder with a live coordinator fails after 3 s or more, in place of 1 s.

**Tests.** `LockFairnessScriptTest.repricesProductWhoseOrdersWaitOnAnotherShard` failed without the fix: already one of its orders had no verdict after 15 s. `LockTableTest.waitsForLiveHolderUntilItOutlastsItsLockTimeout` has the rule. In the script, the `set` took 7 s in one run.
