# Rules that the server enforces

## The problem

With the documented rep token, a device could edit a shipped order, raise its customer's credit to 9,999,999, write a price of 0.01, and drive stock to
-999,993. An offline `add` silently recreated a field that the office had renamed. Grants say only where a token writes. Rules were to cost a sync at most 5%,
and to put no lock or round on one shard for each sync.

## Which version judges a transaction

| Option | Verdict |
|---|---|
| The rules at the transaction's base | The client chooses its base, and a rename must reach work that was saved before it. Not built |
| Read `/.rules` under a shared lock | Exact, but every upload prepares on the root's shard. Not built |
| The rules at the commit timestamp minus a lease | Needs no lock, but all commits stop once the root's shard has been down for a lease. Not built |
| One transaction that locks every shard | Exact, but needs a new kind of lock in the commit protocol. Not built |
| Commit to the tree, and then log a copy on every shard, as for ended tokens | Chosen. Splits and backups carry the copy |

The evaluator takes the copy after it has its locks and timestamps. So a migration that follows `rules set` also follows each commit that the old rules judged.
The price is that the shards have different versions for a while. `rules show` reports that, and the root's leader [completes a failed `rules set`](bugs/committed-rules-not-installed.md).

Devices get the rules in a verdict frame, from their home shard. A subscription to `/.rules` would have put a scan of the root's partition into every download.

## Paths, bounds and seals

The nodes of a locked partition have current positions, so moving an account into a sealed archive is exact. Ancestors in other partitions come from the cache that
authorization uses, because locking them is the global lock again. [The manual](../docs/concepts/rules.md#which-rules-and-paths-count) states that limit.

Under a shared counter lock, the value that an addition reads is not stable. An `add` whose own bounds imply the rule needs no read and keeps the shared lock.
Any other takes the lock alone. Rejecting all additions without bounds was simpler, but would have failed harmless work that was saved before the rule.

A move could bring unchecked nodes under a rule, or take sealed ones out. Comparing the automaton's states of both paths finds that without reading the subtree.
My first version forgot the permissions of descendants.

A write to a renamed field fails, and its retry uses the new name. Forwarding it at the commit would need no person, but the verdict, the feed, both views and the
checker would all need a redirect for fields.

## Sources of copies

Reading each pinned price from its shard is a round on one shard for each sync. A cache for each price does not help, because a newer base outdates every entry.
So a node caches a partition as a whole: one answer lists what has changed, and extends all other entries. A miss also loads the 256 neighbors that the same
transaction inserted.

## Cost

`saturation.json` with 2,000 devices, 1,000 territories and 100,000 products, of which 2% are repriced before each of three mornings. The third is measured, without and with
`overrides/rules.json`. Three nodes ran on 6 of a virtual machine's 8 cores, which the devices shared, and under a profiler. The JIT compiler took 18 to 19% of the samples, and
each run committed the same 106,259 transactions. The rows are in the order of the runs.

| Version | Rules | Server CPU seconds | Syncs a second | Samples in the rules' code | Of those, for sources |
|---|---|---|---|---|---|
| A changed price is dropped from the cache, and each upload loads by itself | On | 52.0 | 101 | 3.5% | 2.3% |
| The same | Off | 47.2 | 129 | | |
| The answer holds the changed prices, and a node runs one load at a time | On | 44.4 | 127 | 2.2% | 0.7% |
| The same | Off | 45.1 | 117 | | |
| The same | On | 38.2 | 150 | 2.1% | 0.6% |
| The same | Off | 43.9 | 107 | | |
| The same | On | 46.8 | 101 | 2.2% | 0.7% |
| The same | Off | 39.9 | 136 | | |

The first version missed the target: after a repricing, all uploads in flight read the same pages. The two fixes were not measured apart. With them the difference is below the
noise of these runs. The medians are 44.4 and 43.9 s, but single runs differ by a fifth, and the server is not fully compiled. So only the profile supports the 5% for a warm one.

## A cold cluster

On 12 and 24 servers of 2 cores, a storm stalled at about 10 syncs a second for its first 20 s. Every node loaded all 100,000 prices, and the leader of the price list read each history again for each node:
54% of its samples, and 19% for serializing. It now keeps the serialized pages, which stay valid until the partition's next write. The gain on such a cluster has not been measured.
