# The second rounds of orders passed a waiter without end

Found by a model, testing the area of hangs and starvation: `stalls/later_round_passes_waiter`.

**How it showed.** With 10 ms between the nodes, the `set` that freezes a key account, or the move of a merge's survivor, had no verdict after 45 s, while 10,000 to 16,000 orders committed.

**Cause.** Any attempt that held a lock on the shard passed all waiters, because they could be waiting for it. Orders lock a seal's field and a survivor only in their second round, so those keys never drained.

**Fix.** A holder passes only the waiters that it blocks. Behind the others it waits, and after a timeout its upload takes all locks in shard order. Such a timeout does not count towards the limit on retries. See [fair locks](../fair-locks.md). No attempt failed.

**Cost.** An order can need one more attempt. A cycle through two waiters lasts until the short lock timeout.

**Tests.** `LockFairnessScriptTest.freezesKeyAccount` and `movesSurvivorOfMerge` failed without the fix. `LockTableTest.laterRoundPassesOnlyWaiterThatItBlocks` has the rule. In the script, both uploads now take under a second.
