# The memory of reads and of chains

All figures are single runs on a shared 32-core machine, at load averages of 25 to 280. Three nodes shared 12 cores.

## The problem

A model's stress test of 0.3.0 ended nodes in two ways. Both were repeated before any change, with the default heap.

| Case | Before | After |
|---|---|---|
| `GET /v1/transactions?order=newest&limit=10`, 30 shards, 600 transactions of 2,000 inserts | 503 after 17 s and 27 lost leaderships; the second request ended all three nodes | 207 and 93 ms, no full collection |
| One page of the feed there | 24 MB between nodes | 3 MB |
| One store: 50 commits of 50,000 additions with 250-byte names, then one small conflict, repeated | The conflicts took 8 and 22 s, and the third ended all three nodes | 2.5, 1.8, 1.9 and 1.8 s; no exit |

The common cause: memory was counted after it was allocated, or never. A limit of 16 concurrent listings did not bound what one of them loads.

## One mechanism

`MemoryBudget` is the former `EvaluationMemory`. A task that cannot grow gives up all that it holds, waits, and starts again, so nobody waits while holding memory.
The accepting node and the shards have separate budgets, because one waits for the other.

| Option for responses of unknown size | Result |
|---|---|
| Reserve the largest page before each call | Rejected: 64 MB for a read of one node, held while its shard is down |
| Reserve a full page on the shard for each comparison | Built and removed: one diff over 200 shards filled the queue, and got `OVERLOADED` |
| Ask all shards for a small share at once, and then the first ones again | Built and replaced with batches of 16: each shard computed a page that nobody used. 24 such diffs caused 475 full collections |
| State the reserved size in the call; the shard answers with the size that it needs | Kept. A response above the guess is computed twice |

A listing and the feed first merge keys, so they know the sizes. A snapshot read asks for 32 KiB first, and then for eight times what it has.

## Chains

| Option | Result |
|---|---|
| A stored index of the facts that each transaction named | Rejected: it adds writes to every commit, and needs a migration |
| A Bloom filter for each predecessor | Rejected: a lookup tests every filter |
| Hashes of nodes in place of facts | Rejected: a refused outbox under a deleted account names its children in every transaction, and each lookup of its existence would load them all |
| Summaries with hashes of facts, cached on the node; operations on demand in an LRU cache | Kept |

Guards use only the newest of the operations on a fact that they cannot tell apart (`OwnOperation.Traits`), so 7.5 million additions to a field are one entry.
The simulation draws budgets from 4 KiB to 16 GiB, so many seeds hold one predecessor at a time. Of 6,000 fresh `conflict` seeds and 2,000 `full` ones, one failed:
`conflict` 770001004, on a grant, and alike before the change.

The cost still grows with the transactions since the base, by about 1 KiB each and 12 bytes a fact, and past an eighth of the heap the upload is refused.
A leader's first read of a chain holds the upload's locks. The speed of an ordinary sync was not measured: it loads no predecessor, and allocates one more loader for each evaluation.

## Audit at 200 shards

Three nodes with 1.5 GB each held all 200 shards, 1.2 million rows, 400 failed transactions of 2,000 rows, and 1,000 texts of 900 kB. Each request ran alone and then 24 or 64 times at once.
No node exited. About 1.1 GB of each heap was in use without any request.

| Route | Bound | How checked |
|---|---|---|
| Feed | 60,000 keys, then one page of 4 MiB and its last event | Run: 200 or 429; all 24 answered in 19 s |
| Transactions, inbox, `/v1/transactions/find` | The same, and 4 MiB of waiting attempts and of conflicts | Run: 200 or 429; 24 at once took up to 64 s. `MemoryBudgetScriptTest` |
| One transaction by ID | Its size, reserved before it is sent | Read. The run's large transaction was not accepted |
| Bulk actions | One page of the inbox, and one retry at a time | Run as a dry run: 200 or 429 |
| History, later writes | One page of one shard, reserved before it is sent. The shard counts each part of up to 4 MiB after reading it | History run; later writes read |
| Diff | 16 shards at a time, until 1 MiB of scans or 4 MiB of comparisons | Run before the batches: no exit, but 429, 503 and lost leaderships. The batches have `MemoryBudgetScriptTest` and `HistoryAndDiffTest`, and were not run at 200 shards |
| `/v1/read`, `/v1/nodes`, `/v1/tree` | Each call is reserved before it is sent | Run: 200, 413 or 429. `MemoryBudgetScriptTest` |
| Devices, rules | 16 shards at a time, folded into one page | Run, but with no device and no rule |
| Watch | 32 MiB of paths for each shard's poll, outside the budgets | Run: 60 streams during 400,000 inserts |
| Overview, `/metrics` | One status for each node | `/metrics` run; the overview was not |
| `nomadtree backup` | 4 pages of 2 MiB for each node | Run: 2 GB in 25 s |
| Base backup | The same. It had two pages for each shard | Run into an emptied archive. `MemoryBudgetScriptTest` |
| Archive uploads | Their budget. It was 8 MiB and its copies for each shard | Run after an outage with 900 MB queued. `MemoryBudgetScriptTest` |
| Retries on the server | 256 keys for each shard, and one transaction at a time in the cluster, outside the budgets | Read |

The requests after the diffs also saw lost leaderships, at load averages above 90. The run cannot tell the machine from the requests there.

With 1 GB, the nodes exited at startup: each replica had 4.5 MB of hash tables. Their size now follows the number of replicas on the node.

## Open

[One account](heap-account.md) has since covered the first two points, and a read [repeats its first round only once](bugs/waiting-reads-repeat-rounds.md).

- Each replica keeps up to 4 MiB of log entries in the heap, and 0.9 MB of other tables. With 200 replicas and large writes, that and the caches can exceed the default heap.
- `maxRequestMemoryMegabytes` is 512 whatever the heap.
- A participant decompresses the chunk of a transaction that an evaluation asks about, and the coordinator that of a resent one, without a reservation. Neither parses its operations any more, unless it must compare them.
- A leader that takes over reads an existing segment of the archive without a reservation.
- A read that starts again repeats its first round, which makes many concurrent listings slow.

## Large commits on a heap of 256 MB

After the change to heads and segments, `commitsSimultaneousTransactionsWithLargeEffects` ended its node in 5 of 10 runs. Two earlier fixes, made from reading, had not
removed that. Two heap dumps had only about 150 MB in large arrays. Each commit of 10 MB exists as effects, a Finish message, a log entry and a write batch, and now also in a fold
(10 to 20 MB) and in a reader's derived tail (up to 40 MB). The heap had 32 regions of 8 MB, of which each such array took two adjacent ones.

| Region size | Runs that passed, 10 to 14 at a time |
|---|---|
| 8 MB | 5 of 10 |
| 1 MB, the JVM's default for that heap | 12 of 12 |
| **2 MB**, at which a value of 1 MB is still an ordinary object | 14 of 14 |

Both launchers now use 2 MB below a heap of 500 MB. 
Omitting the repeated previous values of a `max` was rejected: it would shrink this test's commits, and not those that write different fields.

Folds and derived tails had reserved nothing. A tail was limited to 16 MiB of records plus one commit, on any heap and in any number of partitions at once.

| Option | Finding |
|---|---|
| Pointers in place of large values in a tail | Small operations take more heap than large ones of the same bytes |
| No reader derives a tail above 1 MiB | Each repricing would make its partition unavailable until the fold, also on a large heap |
| The head owns the reservation until the fold | A deposed leader never folds, and would keep it |
| **The open readers of a tail share one reservation, and a fold is a restartable task** | Only tails that are due for a fold count, so a refused read always has a fold to wait for |

**Wrong guess:** that callers retry a refused read. `LargeNodeTest` then failed on a busy machine, with a read directly after a commit of 111,000 nodes. The leader now repeats it.

One fold still takes a whole commit, so its estimate can exceed the pool. It then runs alone.
