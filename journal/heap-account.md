# One account for the heap

## The problem

A model's review added up the budgets of 0.4.0: 181% of the default heap, and 227% of 1 GiB. Eleven kinds of structure were in none.
Three rounds of fixes had each bounded one case. [The bug's entry](bugs/budgets-exceed-heap.md) lists the structures and the tests.

## Options

Only the third was built. The figures of the others are arithmetic.

| Option | Finding |
|---|---|
| Fixed parts that sum to 80% | Caches, write buffers and requests alone had 105%. The caches would lose over half of their size for good, to make room for large tasks that a morning sync never runs |
| One pool for all tasks | A read waits for reads of shards, which wait for folds, so one pool can deadlock. An archive that is down would also hold the memory of uploads |
| **Shares for what cannot be evicted, and caches that use whatever is not charged** | A usual node keeps its cache sizes. Large work evicts them |

The shares sum to 90%, and not to the review's 80%. With 80%, the default caches would not fit beside the write buffers on an idle node.

Each cache registers its full size, and all are scaled by one factor, so no table of caches can be out of date. A `cacheMegabytes` above the heap is scaled down alike.
A charge only adds to a counter. The eviction runs on its own scheduler, in steps of a 128th of the heap, so no event loop or replica waits for it.

## Wrong guesses

- **That all tasks can compete for one share.** An upload of about 1,400 operations is already a counted task, so one large delete would have made a node evaluate them one at a time. Each kind now has a guaranteed part for tasks below 24 MiB.
- **That the constant caches can stay constant.** The caches of tokens, ancestors and source pages are mostly empty, but with 128 MiB they would have halved the tree's caches on a heap of 256 MB. They follow the heap now.
- **That a request can always count in full.** A fifth of a small heap is less than the largest request, which would then never be admitted. It counts at most three quarters of the share, and is charged in full.

## The morning sync

`bench/measure-sync --server-cores 0-11 --devices 8000 --warm-up-seconds 10`, alternately, on a virtual machine with 32 cores. The charge for long request heads came later, and is not in these runs.

| Run | Parent: syncs/s, CPU ms, p99 ms | With the account |
|---|---|---|
| 1 | 979, 8.22, 280 | 1,150, 7.12, 166 |
| 2 | No result in 150 s, on a contended host | The same |
| 3 | 1,123, 7.05, 186 | 1,049, 8.01, 208 |

The ranges overlap, so this shows no change, and cannot exclude one of about 10%. The data of that workload is small. The rate with full caches beside large tasks was not measured.

## Open

- **The only task of a pool always starts**, so oversized tasks of several kinds can exceed the heap together. Making a task wait for the other kinds does not help if they arrive in the order in which they wait for each other:
  a read that holds its memory needs the read of a shard, which needs the fold. That takes preemption, or tasks of bounded size. `NodeMemoryTest` has the case, marked as expected to fail.
- Tasks below 1 MiB are not charged. A task of an ended term need not complete, so each would risk a lasting charge.
- The index of the log and the fixed cost of replicas are charged, but nothing limits them.
- Token endings, position leases, and the queues of schedulers and of the log behind a slow disk are not charged. Leases end within 5 s, and the callers' limits bound the queues.
