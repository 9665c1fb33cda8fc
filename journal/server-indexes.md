# Indexes on the server

The goal is a declared index over a path pattern and a field, exact at a snapshot. An account by phone among 2 million, or a page of the orders on hold, should take under 50 ms,
and two indexes should add at most 5% to a sync's CPU. [The architecture](../docs/internals/architecture.md#server-indexes) has the result. The other options were reasoned about, not built.

| Option | A commit | A query |
|---|---|---|
| Global: entries are sharded by value | Gains a participant for each index, with its locks, log entries and messages | Asks one shard |
| Built from the feed | Pays nothing | Waits for the feed, and needs a store of its own, with replication, splits and restores |
| Local and versioned: each replica writes that a node took or lost a value | Needs the previous value when it applies a record, and the final result of additions that arrive out of order | Trusts the entries |
| **Local candidates: a query checks each entry against the tree** | Writes one key, and reads nothing | Asks every shard, and reads each candidate, which it needs for the path and the fields anyway |

The versioned design came first. It would have put a disk read on the thread that applies the log, and demanded resident values of the storage layout.
With candidates, only a missing entry can make an answer wrong. The layout was then replaced without a change in the `index` package.

- A shard cannot know a node's path, so it indexes each node that has the field. A move or a delete then writes no entry. The price is a field name that is common outside the pattern.
- An overwrite leaves a pending key, which the leader resolves after the read gate has made its timestamp final. The keys begin with that timestamp, so a scan skips the deleted ones.
- Entries of deleted nodes end when a query meets them. Finding them in the background would read a random partition for each entry.
- The token of a full page was first omitted if no candidate followed. With a range and a limit of 1, that told a caller whether a hidden value lay in the range, so a full page now always has one.
- A query timed out for 60 s in a test run under heavy load, on "a commit that overlaps the read is in doubt". It waited also for attempts that only read, and each retry of the client
  began at a later timestamp, behind new attempts. It now waits only for writers, and three times as long at one timestamp. The attempt was the [rehearsal of a delete](lock-budget.md#nested-partitions) of 10,000 levels,
  in a test that ran for 61 s on the same cluster. That delete made queries fail for 76 s on real nodes, and with the change the slowest took 0.08 s.

## Measurements

[Performance](earlier-figures.md#indexes-and-the-sql-mirror) has the times on an idle machine. One run on 8 cores at a load average of over 100 had a p99 of 26 ms after the build, and 1.5 s after the restart.

In one profile of `measure-sync --indexes` on busy cores, with a mirror running, applying records for the indexes took 1.5% of the nodes' CPU, and resolving pending keys 1.5%.
That leaves out the store's work for the keys. Runs with and without the indexes were not compared, so the limit of 5% is not shown.

## The share of a sync's CPU

Three runs each on an idle machine took 7.6, 7.7 and 8.1 ms with two indexes, and 9.7, 7.1 and 9.1 ms without, so whole runs cannot resolve 5%. Allocation rose from 2.03 to 2.27 MB.
One profile on busy cores gave these shares of a sync without indexes:

| Part | Share | From |
|---|---|---|
| Scanning each record on three replicas | 1.8% | The profile |
| Resolving pending keys, mostly loading the node's block | 1.4% | The profile |
| Garbage collection | About 1% | 12% more allocation, and 8.7% for all collections |
| The keys in the write buffer | Under 2% | An estimate: the buffer takes 9.8%, and the indexes write under a fifth of its keys |

That is 5 to 6%. The scan decoded every field write, to compare its name as a string. It now compares the bytes in place, and decodes only a record with a block or a match.
That was not profiled again, so the limit of 5% is likely but not shown.
