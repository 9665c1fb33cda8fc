# The effects of a small transaction exhausted the heap

Script: `core/effects_exhaust_heap`. Found by a model's testing of the core server.

**How it showed.** A transaction of 300 kB with 5,000 `max` operations on a text of 1 MB ended two of three nodes.

**Cause.** Each relative write carries the field's previous value. The limit on effects was checked only after the whole transaction had been
encoded, and the one on a log entry only after the whole chunk.

**Fix.** `EffectWriter` counts while it encodes, and stops at `CommitLimit.EFFECTS`. The coordinator then halves the chunk, and a single transaction
is `LIMIT_EXCEEDED`. That limit is above the size of a log entry, so it refuses nothing that could commit before.

**Cost.** One addition for each part. It was not timed.

**Test.** `LargeFactsTest.transactionWhoseEffectsExceedHeapGetsItsVerdict`. A first version also sent twelve transactions with 20 MB of effects each to
nodes with a tenth of the default heap. The chunk was halved, but a node stopped after the first commit, probably because log entries of 40 MB do not fit in 256 MB.
Two small tests cover the chunk. `EffectWriterTest` fails without the check in `EffectWriter`. `LargeEffectsScriptTest` fails if the coordinator
does not halve the chunk after that check. It passes without the check itself, because the limit on a log entry then halves the chunk.

A second model's testing reran the script. A chunk of twelve such transactions commits with the default heap. [Those of 250 stores at once](concurrent-effects-exhaust-heap.md) did not.
