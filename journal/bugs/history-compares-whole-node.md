# The history of a large node stopped all downloads

Found by a model, testing the limits of a node after [the account of the heap](../heap-account.md) was built (`abandoned_history_blocks_listings`, `history_of_many_fields_exhausts_heap`).

**How it showed.** Four requests for the history of a node with 300,000 fields stopped downloads and listings for a minute after their clients had left. Eight for a node with 2 million fields ended a node of 1 GiB.

**Cause.** Each version compared the whole node at both timestamps, and each page first built four uncharged objects for every field. These tasks took all threads of the bulk pool, also after their calls had timed out.

**Fix.** For a node above 64 KiB, a version reads only the fields that its commit wrote. `WriteQueue` keeps the fields of the newest commits, up to the page's limit or 50,000 fields, and charges them.
Histories and diffs leave one bulk thread free, and no read of `InspectionService` starts after the timeout of its call.

**Cost.** A node's histories and diffs have one thread less. A page of a node with many fields can end earlier.

**What remains.** A page still scans the keys of all written fields. A shard does not learn that a client has left, so it runs that client's page if its turn comes within 60 s.

**Tests.** `LargeHistoryScriptTest`, `LimitedExecutorTest`. The timeout has no test.
