# The memory budgets exceeded the heap

N36 to N39. Found by a model's review of causes, by arithmetic.

**How it showed.** Nodes with 1 GB and 200 replicas had exited, and large requests ended nodes in three rounds of tests. No script fills all budgets at once.

**Cause.** Caches, write buffers, requests and twelve pools of tasks each took a part of the heap, and nothing added them: 181% by default. Several limits were constants, or applied to each peer or shard.

**Fix.** [One account](../heap-account.md), `NodeMemory`, whose shares sum to 90% of the heap.

| Structure | Before | Now |
|---|---|---|
| Rows, index parts with the field catalog, net changes, the change tail, shared pages, steps, leased scans, chain summaries | Fixed parts of the heap | The same full sizes, which shrink under charges |
| Tokens, ancestors, pages of sources | Constants; 100,000 ancestors of any size | Such caches, in bytes and in proportion to the heap |
| Paths of live updates, redactions | 32 MiB for each segment, and 8 MiB for each shard | One such cache each for the node. An evicted segment is read again |
| The last segment of a change tail | Up to 4 MiB for each leader, after its eviction | Not retained |
| Tasks | Twelve separate pools, with 87% of the heap | 19% for all pools |
| Requests | 512 MB | At most 20% |
| Sources of copies | 128 MiB and 500,000 entries | 5%, with the entries' overhead |
| Queues to peers | 64 MiB for each peer and channel | 5% for all, with a limit that falls as they grow |
| The latest log entries | 4 MiB for each replica | 2.5% for all |
| The replicas' tables, the index of the log | In no budget | Charged |
| Connections and their request heads | 65,536 of up to 192 KiB | 20%, and charged. Past it, idle connections are closed each second |

**Cost.** None was measurable in the morning sync. Large tasks evict the caches, and fewer of different kinds run at once. Below the default heap, a node admits fewer requests and connections, and its write buffers have a fifth of the heap in place of a quarter.
With over 16 replicas on the default heap, a lagging follower is served from disk sooner.

**Tests.** `NodeMemoryTest` has the sum for heaps of 16 MiB to 1 TiB, and `NodeMemoryScriptTest` that of an assembled node. Also `SendQueueTest`, `ReplicaMemoryTest`, `ConnectionMemoryTest`, `AdmissionTest`, `EvictedPathsScriptTest` and a rule in `ArchitectureTest`.
`Scenario.runUnderMemoryPressure` resizes the caches under faults, with the checker. These tests use the new account, so they could not be run on the earlier code.
