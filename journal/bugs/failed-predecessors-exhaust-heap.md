# Refused predecessors exhaust the heap

Found by a model's testing of the core, with `failed_predecessors_exhaust_heap.py`. Fixed in 0.4.0 by [summaries of predecessors](../read-memory.md), which replaced
the attempt and the tests below.

## How it shows

A store uploads transactions of 25,000 inserts under a deleted node, one in each request, all with the same base. On one node with a heap of 384 MB, on a busy machine, the
first took 0.6 s, the 10th 3.4 s and the 25th 27.7 s. After 26 refusals the node exited with an `OutOfMemoryError`. This was one run.
Without the delete, 28 such transactions committed, the last in 0.2 s.

## Cause

A refusal has an effective base. For it, `Chain` loads all stored predecessors above the base, and keeps their decoded operations outside `EvaluationMemory`.
Each upload does so again. Most of the heap went to `OperationIndex`, of which a chain has three, each with three facts for every insert.

## Attempt: index a refused transaction's own nodes on demand (kept, but no fix)

`OperationIndex` now omits a failed stored predecessor's facts on the nodes of its own nonce, until a lookup names such a node. It then adds them in queue order,
so every lookup has the same result as before. Each figure is from one run, on one node with 384 MB, on a busy machine.

| Outbox | Before | After |
|---|---|---|
| The script's 40 transactions, of which only the last has pending predecessors | Exit after 26 refusals | All 40 refused, the 25th in 1.0 s |
| Each has all predecessors pending, as in a real outbox | Exit after 14 refusals, the 14th in 14.2 s | Exit after 79 refusals, the 14th in 1.0 s and the 79th in 49.2 s |

The decoded operations, and an entry for each in the indexes, remain. So the heap still grows with the outbox, and the time with its square.
An evaluation that asks for a node of every refused predecessor saves nothing, and makes one more pass over their operations. That case was not measured.

## Why it stayed open in 0.3.0

Omitting the operations of failed predecessors that are not pending would help this script, but no real outbox, in which they are pending.
The search for dependencies reads those, so a fix needs a stored index of the facts that they name. A limit would turn refusals that can be retried with
their dependencies into verdicts without them.

## Test

`ChainTest.loadsABoundedNumberOfRefusedPredecessors` is expected to fail. It counts the loaded transactions, and does not run a node out of memory.
`indexesTheNodesOfARefusedPredecessorOnlyOnDemand` fails without the attempt, with 301 indexed facts instead of 1.
`keepsTheQueueOrderOfOperationsThatAreIndexedOnDemand` passes with and without it.

A second model's testing compared each lookup with that of the former index, in a patched simulator, over 3,400 seeds (`conflict`, `resend` and `reorder`).
All 2.5 million were equal, and 4,645 of them indexed a predecessor on demand. It did not measure the heap again.
