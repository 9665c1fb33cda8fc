# A transaction that needed two busy keys never got both

Found by a model, testing the area of hangs and starvation: `stalls/two_hot_locks_starve`.

**How it showed.** With 10 ms between the nodes, a repricing of two products or a move of two accounts had no verdict after 45 s, while over 10,000 orders committed. The order behind it stayed pending too.

**Cause.** A request gets all of its locks or none, and claimed only the keys that blocked it at that moment. When one key drained, the claim ended and the orders behind it got the key again.

**Fix.** A waiter keeps each claim until it has its answer, and waiters are served by the age of their upload. See [fair locks](../fair-locks.md). No attempt failed.

**Cost.** Orders on the first key wait until the second has drained. Requests that commute with a claim pass it.

**Tests.** `LockFairnessScriptTest.repricesTwoBusyProducts`, `movesTwoKeyAccounts` and `decidesRandomExclusiveWork` failed without the fix. `LockTableTest` has each rule. In the script, both uploads now take under a second.
