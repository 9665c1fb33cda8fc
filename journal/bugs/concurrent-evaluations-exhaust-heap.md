# Concurrent large transactions exhausted their leader's heap

Found by a model's reading, as a lead of [the importer's guards](import-guards-exhaust-heap.md).

**How it showed.** 18 clients each uploaded 240,000 `ensure`s (8 MB) to three nodes with the default heap. In two runs of 75 s, garbage collection kept
deposing leaders and at most 5 uploads got a verdict. In the second, a node exited with a full heap. On 256 MB, 24 small uploads that each delete a large subtree ended the node too.

**Cause.** Only the accepting node counted memory, and only that of the request. A leader evaluated any number of uploads at once.
One of the 18 took the heap from about 30 to 392 MB. A delete of 20,000 nodes with 0.44 MB of first facts took several tens of MB.

**Fix.** `EvaluationMemory` admits a node's evaluations by an estimate: 768 bytes for an operation, 16 for an encoded byte, and 64 for a byte of facts.
An upload waits before it reads state or takes locks. An attempt whose facts outgrow the free memory aborts, and waits for twice that size.
Estimates of 24 MiB or more have their own pool, so that no order waits behind them. All 18 uploads then had their verdict
(`LIMIT_EXCEEDED`, for their effects) after 44 s, without a full collection.

**Failed attempt.** With 16 bytes for a byte of facts, the deletes of 20,000 nodes committed, but with 342 full collections.

**Cost.** With the default heap, a node evaluates about 250,000 operations of large transactions at a time. Past about eight times that, further ones get `OVERLOADED`.
The peer protocol has one more field. Throughput was not measured.
A small transaction that reads over about 384 kB counts as large. Behind 12 of those uploads, with a heap of 1.5 GB and two pauses of the leader,
a `max` on a text of 600 kB waited 32 s. Plain additions took at most 4.5 s, which was one pause.

**What remains.** These are not counted, and were not seen to end a node: the locks that a shard holds for other nodes' evaluations,
and evaluations below 1 MiB. The answers of a round [did end nodes later](concurrent-facts-exhaust-heap.md).
One attempt to exhaust the heap with the answers did not: on one node with 256 MB, after a backup, 24 simultaneous deletes of subtrees with
12 MB of values each all committed. Nor did the locks: on 12 nodes with 256 MB and one replica, 12 simultaneous JSON transactions, each with 60,000
or 110,000 `expect`s of one node, all committed. The small evaluations were not tried. No failure is known, so none is listed as a known issue.

**Tests.** `ConcurrentEvaluationTest`, whose node exited in both tests without the fix; `EvaluationMemoryTest`.
