# A large erasure ended a node with many shards, at every restart

Found by a model, testing the limits of a node after [the account of the heap](../heap-account.md) was built (`erasure_on_many_shards_exhausts_heap`).

**How it showed.** The erasure of 100,000 `spread` nodes ended a node of 1 GiB that led 48 or 128 shards. So did each restart, and no command cancels an erasure.

**Cause.** Every shard knows every erasure, and each leader built its own structures over all of its partitions: three hash maps in the registry, which each saved progress built again, a hash set in the sweep, and a copy of the nodes.
The document of 3.2 MB also went to all shards at once.

**Fix.** The leaders on a node share the index (`ErasedPartitions`) and the `Redaction` of equal erasures. The sweep holds sorted arrays. A request to all shards has at most 16 MiB of copies in flight.

**Failed attempts.** Sharing the index alone let 48 shards pass, but not 128. With the shared redaction and the limit on copies too, the node exited later, when the sweep's sets held 11 million entries.

**Cost.** A request above 16 MiB divided by the number of shards takes several rounds. Not measured.

**What remains.** Each leader still holds 8 bytes for each partition of every erasure, and two or three times that during a sweep. Neither those nor the shared index are charged to the account.

The same test found that the erasure of 195,000 `spread` nodes gets `LIMIT_EXCEEDED`, although the stated limit is 200,000: its removal is one transaction, whose effects exceed 30 MiB. No fix was tried.
It needs a removal in several transactions, while an erasure has one timestamp. The refusal changes nothing, and the subtree can be erased in parts.

**Tests.** `RedactionCacheTest`, `MemoryBudgetScriptTest`; the sweep's arrays are shown only by the script. `LargeEndingScriptTest.erasesAsManySpreadNodesAsTheLimitStates` is expected to fail.
