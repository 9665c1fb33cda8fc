# Download speed: busy partitions and hot state

## Problem

`back-office.json` gives each device a warehouse of 5,000 stock counters that 1,000 reps share. At
`06a0250` its 50 syncs a second fell to about one for two minutes, and the p99 wait was 257 s. 80% of
the servers' samples were in the loop that reads a partition's change index: every download read
every addition since its base, and looked up each counter's value once for each page.

A profile of the PostgreSQL comparison's steady workload showed a second cost. RocksDB seeks were
18% of all CPU: 5.4 points to apply an addition on each replica, 4.5 to read fields for guards, 2.5
to find a partition's first change, 2.3 for counter values in downloads, 2.1 for blocks and 1.0 for
names. Both profiles were taken on a machine with a load average near 80, so only shares are quoted.

## Options for busy partitions

| Option | Outcome |
|---|---|
| Read the change index, and merge repeated fields within a page | Built first. Costs the additions, not the counters, and repeats each hot counter in every page |
| Race the index against a top-down comparison of the scope, in growing steps | Built first, with the above. It counted records, but a record holds five additions and each costs a seek, so it picked the index when the comparison was cheaper. The comparison itself is a seek for each counter and device. Deleted |
| Cache deltas over aligned time intervals, and send the logarithmic number that cover a range | Not built. A hot counter is in every interval, so the download is several times the net change |
| An index by last change on disk | Not built. A delete and a put for every field write on all three replicas, also for partitions that nobody downloads |
| **A summary in memory of each field's last change, extended by downloads** | Chosen |

The summary needs no hook in the write path. A download extends it only up to its own watermark,
which is final, so it can never be stale, and a replica that does not lead pays nothing. If it would
pass an eighth of the shard's cache, the download falls back to the change index.

Inserted nodes of a busy partition are a different case: each is a net change. Their pages were
cached by watermark, which never repeats on a key account. A range without moves or deletes is now
cut where the hash of a record's timestamp has seven zero bits, so devices with different bases
reach the same pages, and a full page is valid for every later watermark.

## Options for seeks

- **Applying an addition.** The coordinator has already read the value. The write now carries it,
  with the number of the write batch after which it was read. A replica seeks only if a hashed table
  shows a later batch that wrote the field. We first meant to compare timestamps, which is wrong:
  a concurrent holder can apply a *lower* timestamp after the read.
- **Field and name caches** are direct-mapped arrays validated by the same table. A general cache
  with invalidation has a race: a reader loads the old value, the write invalidates and is evicted,
  and the reader stores what it loaded.
- **Blocks** decode a node only when it is used, and the check that an inserted ID is unused is a
  point lookup, which a bloom filter answers.

## Result

`876a8bf` against its parent, alternately on an idle 32-core machine, with the nodes on 12 cores:
`back-office.json` cut to 400 devices and one warehouse, in a 12 s storm, on new JVMs. Every run had
0 violations.

| | Server CPU seconds | p50 ms | p99 ms |
|---|---|---|---|
| Before | 103.1, 80.9, 78.3 | 203, 121, 117 | 947, 328, 342 |
| After | 54.8, 56.7, 60.3 | 47, 51, 50 | 205, 199, 183 |

The changes landed together, so this is their sum. By itself, each shows in the profile shares of
the steady workload (6 shards before, 3 after; busy machine): applying entries fell from 9.2% to
2.0%, and scans from 12.7% to 8.4%. Reading facts did not fall (9.7% and 9.5%): the cached prices
were the cheap lookups, and the accounts of that workload are cold.

## Wrong guesses

- We budgeted a seek at 3 to 6 µs, from a single-threaded measurement. In the running server it
  costs 25 to 40 µs, and the design's 400 seeks a sync were the whole CPU budget several times over.
- We took the first figure of 44 ms of CPU a sync for noise from the busy machine. An idle one gave 41.

## Left to do

- A leader could keep the change records that it has just applied, which saves a seek for each
  changed account (about 3% of CPU).
- Every replica could serve scans once the leader has admitted the watermark.
  [Shared pages](shared-pages.md) let every node serve them instead.
- A subtree that moves within a device's scope is sent whole: 1.6 to 2.9 s for 100,000 nodes. A
  [later entry](request-cpu.md#large-inputs) fixes that within a partition.
