# Concurrent listings repeated their first round many times

N60. Found by a model's [audit at 200 shards](../read-memory.md#audit-at-200-shards), where 24 listings took up to 64 s.

**Cause.** A round reserved the heap for one call at a time. The first call that did not fit ended the try, which started again with only that much, and then with twice as much.
Each try asked all shards for their keys again. A diff had also sent a part of its round each time.

**Fix.** A listing, the feed and a diff reserve a whole round before they send any of it. In the simulation, 12 listings on 24 shards sent 560 calls for keys, where one round of each has 192. They now send at most two rounds.

**Not shown.** The listings and diffs were not run again on real nodes with 200 shards, so their times, and whether diffs still cost leaderships there, are unknown.

**Cost.** None.

**Tests.** `MemoryBudgetScriptTest.concurrentListingsRepeatTheirFirstRoundAtMostOnce` and `fanOutSendsNoCallOfARoundThatDoesNotFit`.
