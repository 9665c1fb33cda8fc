# One transaction within the limits ended a small node at each resend

Found by a model, testing the limits of a node after [the account of the heap](../heap-account.md) was built (`large_upload_exhausts_small_heap`).

**How it showed.** One sync with 150,000 `spread` inserts ended a node of 256 MB. The device resent it, and the node exited again.

**Cause.** The only task of a pool started whatever its estimate, and nothing compared a transaction with the heap.

**Measured,** on one node, one run each, with each row's transactions in sequence:

| Heap | Inserts | Committed | Ended the node |
|---|---|---|---|
| 256 MB | `near` | 80,000, 120,000, 160,000, 200,000 | |
| 256 MB | `spread`, after 15 texts of 1 MB, which committed | 50,000, 70,000 | 90,000 |
| 256 MB, a new node each | none: a delete with `spread` children | 40,000, 60,000 | 85,000 |
| 512 MB | `spread` | 160,000 | 200,000 |

**Fix.** Before each round, an attempt counts 768 bytes for an operation, 8 for an encoded byte and 1,700 for a partition, or 3,300 for each beyond the number of operations. Above three quarters of the heap, the upload gets `OVERLOADED` with the heap that it needs.
That is no verdict: the transactions before it commit, and it commits once the heap is raised.

The admission had the same mistake: on 256 MB, a sync with 10,000 subscriptions of 128 names was admitted alone (`deep_subscriptions_exhaust_heap`). It now refuses a request above half of the heap. With three quarters, paths of 70 names still ended the node.

**Rejected.** Refusing by the reservation. That is an upper bound and ignores partitions: it is 240 MB for the 15 texts, which commit, and 122 MB for the 90,000 inserts, which do not.

**Cost.** A transaction near the bound can be refused although it would have fitted, such as the 160,000 inserts on 512 MB. The store's later transactions wait behind it.

**What remains.** The bound is fitted to inserts and deletes on an idle node. It does not count facts, large effects, other tasks, or a replica with a smaller heap than its coordinator's.
`NodeMemoryTest.oversizedTasksOfSeveralKindsStayWithinTheHeap` is still expected to fail.

**Test.** `UploadMemoryScriptTest`, `AdmissionTest`.
