# The dirty partitions had no bound

Script: `limits/dirty_partitions_exhaust_heap`; also N36. Found by a model's review of causes, and by a model, testing the limits.

**How it showed.** A node with 1 GiB spent over half of its time in full collections after 3.5 million new accounts. `ConcurrentEvaluationTest`, whose node has 256 MB, timed out now and then.
[A heap dump](../slower-features.md#what-fills-that-heap) of that test had 46 MB of rows for its 360,000 partitions, among 212 MB of live objects.

**Cause.** `DirtyPartitions` had a row for each partition written in the last 15 minutes, or in a whole restore, on every replica. Its queue also kept up to 4,096 evicted partitions of any size. No budget counted either.

**Fix.** The rows are a bounded cache of the stored markers. A partition that finds no free row gets only its marker, whose value is then the number of its last batch, so a head clears it exactly when it would clear a row.
While such markers can exist, a load without a row gets the marker. After each entry with heads, the replica moves more markers into the freed rows, and the leader stores their heads in turn.
The rows of a node take a quarter of what its tree caches have above 64 MiB, and at least a sixteenth of those caches: 189 MiB by default, and 5 MiB in the test.
The evicted partitions take up to a sixteenth. One that does not fit stays dirty.

Release 0.4.0 ignores a marker's value, and a start treats each marker as written by its last batch. So no format changes.

| Not chosen | Why |
|---|---|
| The leader stores heads early above a limit | It bounds neither a restore, nor a follower with a smaller heap, nor a writer that is faster than the heads. It also moves the heads into the morning's peak |
| The oldest row is evicted | Its last batch number would need another write, and the oldest rows are the next to get their heads |
| The rows count toward the partition cache | They would take up to half of that cache during the peak |

**Cost.** None below the limit. Above it, each record of a partition without a row writes its marker again, and a load takes one more get, and a seek if the partition is dirty. The rate of syncs above the limit was not measured.
A replica whose share falls, as after a split, frees the excess only once it has no dirty partition.

**That was not enough for the test.** Its caches filled up during the deletes, and a full collection still left about 200 MB. In a heap dump, the dirty rows had 5 MB, and the largest owner was the `SlabPool`, with 32 MB of idle arrays.
The pool now keeps only as many bytes as the write buffers' budget has above 64 MiB: 384 MiB by default, and none in the test.

| `ConcurrentEvaluationTest`, one run each on 32 cores, at a load average of about 35 to 60 | Time, s | Full collections | Pauses, s | Heap after a full collection during the deletes, MB |
|---|---|---|---|---|
| Before: **it timed out** | 303 | 361 | 140 | 193 to 227 |
| The bounded rows | 261 | 274 | 95 | 184 to 201 |
| Also without idle arrays | 233 | 129 | 61 | 152 to 169 |
| The same on later code, at a load average of up to 220: **it timed out** | 321 | 136 | 94 | 150 to 177 |

**So the test can still fail on a starved machine.** Its 24 deletes run one at a time and must all end within a sync's 3 minutes, and collections take a third of their time.
In a profile with the bounded rows, about half of the node's work was the evaluation of the deletes, and half of that the comparison of their hashes. The rest of the heap is caches and write buffers within their budgets, whose sum no account limits.

**Test.** `DirtyPartitionsTest` and `SlabPoolTest`. The simulation's small caches also exceed the limit.
