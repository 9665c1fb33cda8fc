# The effects of concurrent small transactions exhausted the heap

Script: `core/concurrent_effects_exhaust_heap`. Found by a model's testing of [the bound on effects](effects-exhaust-heap.md).

**How it showed.** On 12 shards, 250 stores each uploaded 500 `max` operations on a text of 40 kB, which is 20 MB of effects. All three nodes exited with
their default heap full, and served again after a restart. 64 stores on three shards had passed.

**Cause.** `EvaluationMemory` estimated such an upload at 3 MB, from its operations and facts.

**Fix.** An attempt also reserves six times the size of its effects before it encodes its decision, or aborts and waits for that memory.
All 250 uploads then committed. No attempt failed.

**Cost.** Such an upload can be evaluated twice. The estimate of a usual one already covers its effects. Throughput was not measured.
Effects are not counted during the evaluation itself, where each thread holds at most 48 MiB.

**Test.** `ConcurrentEvaluationTest.commitsSimultaneousTransactionsWithLargeEffects`.

A second model's testing reran the script. It also mixed effects of 0.3 to 20 MB with usual uploads: from 40 stores that shared a counter, and from 80
while one node was killed and another paused. Each transaction committed once, within 33 s, and no node exited by itself. Usual uploads took up to 12 s on a busy host.
